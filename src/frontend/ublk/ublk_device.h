#pragma once

#include "frontend/kernel_device.h"

namespace twinblock {

constexpr const char* kUblkControlPath = "/dev/ublk-control";

// /dev/ublkbN, with user recovery. The driver permits recovery only after the serving thread has exited.
std::unique_ptr<KernelDevice> make_ublk_device(UringEnvironment& environment, uint64_t instance_id,
                                               std::optional<uint32_t> index);

// Executes a control command that has no payload, and blocks. For the device helper.
// A start needs an NBD connection to the export on standard input; see partition_scan.h.
Status execute_ublk_command(uint32_t opcode, uint32_t device_index);

}  // namespace twinblock
