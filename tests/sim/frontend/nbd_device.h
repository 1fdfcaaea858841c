#pragma once

#include "frontend/connection.h"
#include "frontend/kernel_device.h"
#include "sim/frontend/socket_table.h"

namespace twinblock::sim {

// Replaces the netlink calls of an `nbd-device` export. The kernel's host connects to "unix:" + get_path(),
// and starts without a handshake. `disconnect_host` is called during a removal.
std::unique_ptr<KernelDevice> create_nbd_device(Process& process, SocketTable& sockets,
                                                ConnectionSet& connections, uint64_t instance_id,
                                                std::function<void()> disconnect_host);

}  // namespace twinblock::sim
