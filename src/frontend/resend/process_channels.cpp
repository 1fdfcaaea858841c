#include "frontend/resend/process_channels.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <map>
#include <ranges>
#include <set>
#include <sstream>

namespace twinblock {
namespace {

// The columns of a table in /proc/PID/net, by inode.
using SocketRows = std::map<uint64_t, std::vector<std::string>>;

std::vector<std::filesystem::path> list_descriptor_paths(int process_id) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process_id), error), end;
       entry != end; entry.increment(error))
    paths.push_back(entry->path());
  return paths;
}

// Returns nothing unless the file has the type `file_type`, such as S_IFSOCK.
std::optional<uint64_t> find_inode(const std::filesystem::path& path, int file_type) {
  // With a sync, it could wait for a file server.
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) != 0 ||
      (status.stx_mode & S_IFMT) != file_type)
    return std::nullopt;
  return status.stx_ino;
}

// Returns the inodes by descriptor.
std::map<int, uint64_t> list_sockets(int process_id) {
  std::map<int, uint64_t> sockets;
  for (const std::filesystem::path& path : list_descriptor_paths(process_id)) {
    if (const auto inode = find_inode(path, S_IFSOCK)) sockets[std::stoi(path.filename())] = *inode;
  }
  return sockets;
}

// Moves the sockets that the table has from `inodes` to `rows`.
void read_socket_table(int process_id, std::string_view name, std::set<uint64_t>& inodes, SocketRows& rows) {
  if (inodes.empty()) return;
  const size_t inode_column = name == "unix" ? 6 : name == "packet" ? 8 : 9;
  std::ifstream table(fmt::format("/proc/{}/net/{}", process_id, name));
  for (std::string row; !inodes.empty() && std::getline(table, row);) {
    std::istringstream text(row);
    std::vector<std::string> columns(std::istream_iterator<std::string>(text), {});
    if (columns.size() <= inode_column) continue;
    const uint64_t inode = std::strtoull(columns[inode_column].c_str(), nullptr, 10);
    if (inodes.erase(inode) > 0) rows[inode] = std::move(columns);
  }
}

struct PipeEnds {
  bool is_readable = false;
  bool is_writable = false;
  bool is_external_input = false;
};

// A descriptor that a program opens itself has O_CLOEXEC in all current runtimes.
bool is_inherited(int process_id, int descriptor) {
  std::ifstream fields(fmt::format("/proc/{}/fdinfo/{}", process_id, descriptor));
  int flags = 0;
  for (std::string name; fields >> name;) {
    if (name == "flags:" && fields >> std::oct >> flags) return (flags & O_CLOEXEC) == 0;
  }
  return false;
}

}  // namespace

size_t count_descriptors(int process_id) {
  const std::string directory = fmt::format("/proc/{}/fd", process_id);
  // The size is the count since Linux 6.2, and 0 before.
  struct stat status{};
  return stat(directory.c_str(), &status) == 0 && status.st_size > 0
             ? status.st_size
             : list_descriptor_paths(process_id).size();
}

std::set<uint64_t> list_socket_inodes(int process_id) {
  std::set<uint64_t> inodes;
  for (const auto& [descriptor, inode] : list_sockets(process_id)) inodes.insert(inode);
  return inodes;
}

bool has_pipe_channel(int process_id, bool ignores_standard_input) {
  std::map<std::string, PipeEnds> pipes;
  for (const std::filesystem::path& path : list_descriptor_paths(process_id)) {
    struct stat link{};
    if (!find_inode(path, S_IFIFO) || lstat(path.c_str(), &link) != 0) continue;
    const int descriptor = std::stoi(path.filename());
    std::error_code error;
    const std::string name = std::filesystem::read_symlink(path, error);
    const bool is_named = !name.starts_with("pipe:");
    // The mode of the link is that of the descriptor. A server opens a FIFO for both, so that it sees no end.
    const bool is_readable = (link.st_mode & S_IRUSR) != 0;
    const bool is_writable = (link.st_mode & S_IWUSR) != 0;
    PipeEnds& ends = pipes[is_named ? fmt::format("{}:{}", descriptor, name) : name];
    if (is_named && is_readable && is_writable) return true;
    ends.is_readable |= is_readable;
    ends.is_writable |= is_writable;
    ends.is_external_input |= descriptor == STDIN_FILENO ? !ignores_standard_input
                                                         : is_named || is_inherited(process_id, descriptor);
  }
  const auto is_input = [](const PipeEnds& ends) { return ends.is_external_input && !ends.is_writable; };
  const auto is_output = [](const PipeEnds& ends) { return !ends.is_readable; };
  return std::ranges::any_of(pipes | std::views::values, is_input) &&
         std::ranges::any_of(pipes | std::views::values, is_output);
}

std::optional<std::vector<ProcessChannel>> list_channels(int process_id) {
  const std::map<int, uint64_t> sockets = list_sockets(process_id);
  std::set<uint64_t> inodes;
  for (const auto& [descriptor, inode] : sockets) inodes.insert(inode);
  SocketRows unix_rows;
  SocketRows tcp_rows;
  SocketRows datagram_rows;
  // A service with a network namespace of its own inherits sockets from that of process 1, such as its
  // output.
  for (const int owner_id : {process_id, 1}) {
    read_socket_table(owner_id, "unix", inodes, unix_rows);
    for (const char* name : {"tcp", "tcp6"}) read_socket_table(owner_id, name, inodes, tcp_rows);
    for (const char* name : {"udp", "udp6", "netlink", "raw", "raw6", "icmp", "icmp6", "packet"})
      read_socket_table(owner_id, name, inodes, datagram_rows);
  }
  // A table also lacks a socket that has been closed meanwhile.
  const std::set<uint64_t> open_inodes = inodes.empty() ? inodes : list_socket_inodes(process_id);
  std::vector<ProcessChannel> channels;
  for (const auto& [descriptor, inode] : sockets) {
    if (const auto& columns = tcp_rows[inode]; !columns.empty()) {
      const auto port = std::strtoul(columns[1].substr(columns[1].find(':') + 1).c_str(), nullptr, 16);
      channels.push_back({columns[3] == "0A", descriptor, "", static_cast<uint16_t>(port)});
    } else if (unix_rows[inode].size() > 7) {  // An accepted socket has the path of its listener.
      channels.push_back({unix_rows[inode][3] == "00010000", descriptor, unix_rows[inode][7]});
    } else if (inodes.contains(inode) && open_inodes.contains(inode)) {
      channels.push_back({.is_listening = true, .descriptor = descriptor});
    } else if (descriptor == STDIN_FILENO) {
      channels.push_back({.descriptor = descriptor});
    }
  }
  // An exit in between would have hidden some.
  if (sockets.empty() || count_descriptors(process_id) == 0) return std::nullopt;
  return channels;
}

}  // namespace twinblock
