// The state of `twinblock serve VOLUME --nbd SOCKET`, which has no state directory of the user's choice.
//
// An NBD client that reconnects cannot tell a new attachment from its old one, and a command line does not
// show whether a person or a supervisor ran it. So a start that finds the state of a crashed process resumes
// that process's attachments under rule F3. A supervisor may also remove the socket, so its absence
// proves nothing before a reboot. A user asks for a new attachment with --forget-nbd-clients.
#pragma once

#include "frontend/daemon/daemon.h"

namespace twinblock {

// Returns SOCKET.state, which it creates if necessary. Fails if that belongs to another user.
Result<std::filesystem::path> create_socket_state_directory(const std::string& socket_path);
// Reduces the previous `state` to what a daemon with `options` resumes. Fails if that daemon must not start.
Status select_resumed_state(const DaemonOptions& options, DaemonPlatform& platform, pb::DaemonState& state);
// Does nothing if the directory still has anything for the next process.
void remove_socket_state_directory(const std::filesystem::path& state_directory);

}  // namespace twinblock
