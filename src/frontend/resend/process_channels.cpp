#include "frontend/resend/process_channels.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <iterator>
#include <map>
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

// Returns the inodes by descriptor.
std::map<int, uint64_t> list_sockets(int process_id) {
  std::map<int, uint64_t> sockets;
  for (const std::filesystem::path& path : list_descriptor_paths(process_id)) {
    // With a sync, it could wait for a file server.
    struct statx status{};
    if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) == 0 &&
        S_ISSOCK(status.stx_mode))
      sockets[std::stoi(path.filename())] = status.stx_ino;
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
