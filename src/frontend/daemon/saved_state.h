// How the daemon's exports reach its next process: through a file after a crash, and through memory in a
// planned restart. Only the second kind says that all started IO was answered (F3).
#pragma once

#include <filesystem>
#include <optional>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "protocol/frontend.pb.h"

namespace twinblock {

// frontend.proto marks the fields that each version has added.
constexpr uint32_t kDaemonStateVersion = 5;
constexpr uint32_t kFirstVersionWithLocalClients = 4;

// $TWINBLOCK_STATE_DIRECTORY; else /run/twinblock for root, and $XDG_RUNTIME_DIR/twinblock for others.
std::filesystem::path get_default_state_directory();
std::filesystem::path get_control_socket_path(const std::filesystem::path& state_directory);

// Creates the directory and locks it until the result is destroyed. Fails with kBusy if another daemon has
// it.
Result<FileDescriptor> lock_state_directory(const std::filesystem::path& state_directory);
Status write_state_file(const std::filesystem::path& state_directory, const pb::DaemonState& state,
                        bool may_use_reserve = true);

bool is_loopback_address(std::string_view address);
std::string read_boot_id();
// Returns an empty state if there is no such file.
Result<pb::DaemonState> read_state_file(const std::filesystem::path& path);
bool has_rebooted_since(const pb::DaemonState& state);
// Returns the state of a planned restart, else that in `state_directory`, which may be empty, else an empty
// state. Call it before starting any thread.
Result<pb::DaemonState> load_previous_state(const std::filesystem::path& state_directory);
// Replaces this process by `executable`, with the same arguments. Returns only if that fails.
Status restart_process(const std::filesystem::path& executable, pb::DaemonState& state);

}  // namespace twinblock
