#pragma once

#include "frontend/nvme_tcp/controller.h"

namespace twinblock {

// Whether sysfs shows that this machine's kernel has connected `controller` straight to `local_address`,
// which is "HOST:PORT". Through a proxy it would have another address.
bool is_connected_by_linux(const NvmeController& controller, const std::string& local_address);

}  // namespace twinblock
