#pragma once

#include "frontend/connection.h"
#include "frontend/kernel_device.h"

namespace twinblock {

// A resize may wait for the device's requests while it holds the lock that each reconnect of any device
// needs.
enum class NbdResizeMethod : uint8_t {
  kDirect,          // The kernel does not wait.
  kWithEmptyQueue,  // It waits, and a write to sysfs keeps the queue frozen until then.
  kAtNextAttach,    // Neither is known.
};
// `kernel_release` is as in `uname -r`.
NbdResizeMethod select_nbd_resize_method(std::string_view kernel_release, bool is_forced);

// /dev/nbdN, on a socket pair whose other end becomes an NbdConnection in `connections`.
std::unique_ptr<KernelDevice> make_nbd_device(UringEnvironment& environment, ConnectionSet& connections,
                                              uint64_t instance_id, std::optional<uint32_t> index,
                                              bool forces_resize);

// Executes NBD_CMD_RECONFIGURE, and blocks. For the device helper.
Status reconfigure_nbd_device(ByteSpan encoded_attributes);

}  // namespace twinblock
