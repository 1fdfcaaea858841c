#include "frontend/peer_process.h"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <iterator>
#include <set>
#include <sstream>

namespace twinblock {
namespace {

constexpr Duration kPollInterval = 1s;

bool has_listening_socket(const std::filesystem::path& process_directory) {
  struct SocketTable {
    const char* path;
    size_t state_column;
    std::string_view listening_state;
    size_t inode_column;
  };
  constexpr SocketTable kTables[] = {
      {"net/unix", 3, "00010000", 6}, {"net/tcp", 3, "0A", 9}, {"net/tcp6", 3, "0A", 9}};
  std::set<std::string> open_files;
  std::error_code error;
  for (std::filesystem::directory_iterator file(process_directory / "fd", error), end; file != end;
       file.increment(error)) {
    open_files.insert(std::filesystem::read_symlink(*file, error));
  }
  for (const SocketTable& table : kTables) {
    std::ifstream rows(process_directory / table.path);
    for (std::string row; std::getline(rows, row);) {
      if (row.find(table.listening_state) == std::string::npos) continue;
      std::istringstream text(row);
      const std::vector<std::string> columns(std::istream_iterator<std::string>(text), {});
      if (columns.size() > table.inode_column && columns[table.state_column] == table.listening_state &&
          open_files.contains("socket:[" + columns[table.inode_column] + "]"))
        return true;
    }
  }
  return false;
}

}  // namespace

PeerKind identify_peer_process(int process_id) {
  if (process_id == getpid()) return PeerKind::kNbdClient;  // The socket pair of an nbd-device.
  const std::filesystem::path directory = "/proc/" + std::to_string(process_id);
  std::error_code error;
  const std::string program = std::filesystem::read_symlink(directory / "exe", error).filename();
  // A process of another PID namespace has the id 0.
  if (process_id != 0 && error == std::errc::no_such_file_or_directory) return PeerKind::kExited;
  // QEMU's other programs, the emulators included, have an NBD server.
  if (program == "qemu-io" || program == "qemu-img") return PeerKind::kQemuTool;
  if (program == "nbdkit") return PeerKind::kNbdServer;  // With --single it has no listening socket.
  if (program == "nbd-client") return PeerKind::kNbdClient;
  std::ifstream mappings(directory / "maps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.find("/libnbd.so") != std::string::npos)
      return has_listening_socket(directory) ? PeerKind::kNbdServer : PeerKind::kNbdClient;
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
