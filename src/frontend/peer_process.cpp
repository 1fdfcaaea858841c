#include "frontend/peer_process.h"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace twinblock {
namespace {

constexpr Duration kPollInterval = 1s;

}  // namespace

PeerKind identify_peer_process(int process_id) {
  if (process_id == getpid()) return PeerKind::kNbdClient;  // The socket pair of an nbd-device.
  const std::filesystem::path directory = "/proc/" + std::to_string(process_id);
  std::error_code error;
  const std::string program = std::filesystem::read_symlink(directory / "exe", error).filename();
  if (program.starts_with("qemu-")) return PeerKind::kQemu;
  if (program == "nbd-client") return PeerKind::kNbdClient;
  std::ifstream mappings(directory / "maps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.find("/libnbd.so") != std::string::npos) return PeerKind::kNbdClient;
  }
  return PeerKind::kUnknown;
}

void ClientProcessWatcher::watch_process(int process_id) {
  remove_writes_of_exited_clients();  // The id may have been reused.
  const auto descriptor = static_cast<int>(syscall(SYS_pidfd_open, process_id, 0));
  if (descriptor < 0 && errno != ESRCH) return;
  processes_[process_id] = FileDescriptor(descriptor);
  environment_.arm_timer(poll_timer_, environment_.get_time());
}

void ClientProcessWatcher::remove_writes_of_exited_clients() {
  if (processes_.empty()) return;
  std::erase_if(processes_, [this](const auto& process) {
    pollfd state{.fd = process.second.get(), .events = POLLIN};
    if (process.second.is_valid() && poll(&state, 1, 0) <= 0) return false;
    writes_.remove_abandoned_entries(
        [&](const WriteTable::Entry& entry) { return entry.client_id == get_client_id(process.first); });
    return true;
  });
  environment_.arm_timer(poll_timer_, environment_.get_time() + kPollInterval);
}

}  // namespace twinblock
