// `twinblock target test`: compares the drives and links of a target with those of two others, by the probes
// that find slow targets. It touches no volume data, so the target may be drained or serving.
#pragma once

#include "manager/outbox.h"

namespace twinblock::manager {

// Takes about 5 s. A failed check is no error: the reply lists it.
Task<Result<pb::AdminReply>> test_target(ClusterState& state, Outbox& outbox, pb::ChangeTarget request);

}  // namespace twinblock::manager
