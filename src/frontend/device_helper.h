// Runs the system calls that wait uninterruptibly for a device's IO in a child process.
//
// If the daemon is killed during such a call, nobody serves that IO. A thread of the daemon could then not
// exit, and would keep the state directory's lock and the sockets and ublk queues of all other exports. The
// child executes this program anew, so it shares no file and no mapping with the daemon.
#pragma once

#include <functional>
#include <string>

#include "platform/uring/uring_environment.h"
#include "protocol/frontend.pb.h"

namespace twinblock {

// argv[0] of the child. main() must then return run_device_helper(argv[1]).
constexpr std::string_view kDeviceHelperName = "twinblock-device-helper";

// Cancellation does not end the child. A valid `input` becomes its standard input. `freeze_callback` runs
// once the child has sent call.freeze_reply().
Task<Status> call_device_helper(UringEnvironment& environment, pb::DeviceCall call, FileDescriptor input = {},
                                std::function<void()> freeze_callback = {});
// Returns the exit status, which is an ErrorCode.
int run_device_helper(const std::string& encoded_call);

}  // namespace twinblock
