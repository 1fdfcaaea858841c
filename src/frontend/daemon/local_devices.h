// What a stopping daemon does for the block devices that this machine's kernel has on its exports.
#pragma once

#include "frontend/daemon/daemon_platform.h"

namespace twinblock {

// Both are empty if the kernel has no such device.
std::vector<pb::DeviceCall> make_flush_calls(const LocalEndpoints& endpoints);
std::vector<pb::DeviceCall> make_controller_deletions(const LocalEndpoints& endpoints);
// Runs them concurrently, so that an unavailable volume delays no other, and logs their errors.
Task<> run_device_calls(UringEnvironment& environment, std::vector<pb::DeviceCall> calls);

}  // namespace twinblock
