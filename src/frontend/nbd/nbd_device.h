#pragma once

#include "frontend/connection.h"
#include "frontend/kernel_device.h"

namespace twinblock {

// /dev/nbdN, on a socket pair whose other end becomes an NbdConnection in `connections`.
std::unique_ptr<KernelDevice> make_nbd_device(UringEnvironment& environment, ConnectionSet& connections,
                                              uint64_t instance_id, std::optional<uint32_t> index);

// Executes NBD_CMD_RECONFIGURE, and blocks. For the device helper.
Status reconfigure_nbd_device(ByteSpan encoded_attributes);

}  // namespace twinblock
