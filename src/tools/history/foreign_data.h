#pragma once

#include "client/control/client_node.h"

namespace twinblock::history {

// Fails with kAlreadyExists if the volume has data that no recorder wrote. It attaches read-only, so it
// fences nobody. It reads every block that has data.
Task<Status> check_no_foreign_data(ClientNode& node, std::string volume_name);

}  // namespace twinblock::history
