#pragma once

#include "protocol/data_message.h"

namespace twinblock {

// Checks what needs no state: the opcode, the range, the runs and, for a write, the size and checksums of the
// data.
Status validate_request(const DataRequest& request);

}  // namespace twinblock
