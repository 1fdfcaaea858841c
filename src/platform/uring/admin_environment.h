#pragma once

#include "platform/uring/uring_environment.h"

namespace twinblock {

// The event loop of an administrative command. It emulates io_uring where that is denied, as in a default
// container, so it must not be asked for a wait descriptor.
Result<std::unique_ptr<UringEnvironment>> create_admin_environment();

}  // namespace twinblock
