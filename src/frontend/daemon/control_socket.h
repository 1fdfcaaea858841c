// Both ends of the daemon's control socket. Its file permissions are its access control.
#pragma once

#include <filesystem>
#include <functional>

#include "base/file_descriptor.h"
#include "frontend/connection.h"

namespace twinblock {

constexpr uint32_t kDaemonRequestVersion = 1;

// Adds the exports that the request concerns to the reply.
using DaemonRequestHandler =
    std::function<Task<Status>(const Connection&, const pb::DaemonRequest&, pb::DaemonReply&)>;

std::unique_ptr<Connection> make_control_connection(Environment& environment, std::unique_ptr<Stream> stream,
                                                    DaemonRequestHandler handler);

// Blocks until the reply arrives. Fails with kUnavailable if no daemon answers, or with the daemon's error.
// `daemon_process` receives a pidfd, which is invalid if the daemon is in another PID namespace.
Result<pb::DaemonReply> call_daemon(const std::filesystem::path& state_directory, pb::DaemonRequest request,
                                    FileDescriptor* daemon_process = nullptr);

}  // namespace twinblock
