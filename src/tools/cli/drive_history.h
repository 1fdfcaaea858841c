#pragma once

#include "io/drive.h"
#include "tools/cli/admin_session.h"

namespace twinblock {

// For a drive that the metadata does not list. Fails if it holds volumes of another history, as after a loss
// of the metadata. Writes nothing.
Status check_same_history(UringEnvironment& environment, Drive& drive, AdminSession& session,
                          const pb::ClusterStatus& status);

}  // namespace twinblock
