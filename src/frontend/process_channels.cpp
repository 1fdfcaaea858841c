#include "frontend/process_channels.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/major.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <map>
#include <set>
#include <sstream>

#include "platform/uring/socket_delivery.h"

namespace twinblock {
namespace {

// Well below the timeout of PeerQuery, after which a direct client would count as a possible proxy.
constexpr std::chrono::milliseconds kRelaySearchTimeout{500};

struct OpenFile {
  int process_id = 0;
  int descriptor = 0;
  mode_t type = 0;
  uint64_t inode = 0;
  uint32_t device_major = 0;
};

// The columns of a table in /proc/PID/net, by inode.
using SocketRows = std::map<uint64_t, std::vector<std::string>>;

// In descending order.
std::vector<int> list_numbered_entries(const std::string& directory) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (std::isdigit(name.front()) != 0) numbers.push_back(std::stoi(name));
  }
  std::ranges::sort(numbers, std::greater());
  return numbers;
}

std::vector<OpenFile> list_open_files(int process_id) {
  std::vector<OpenFile> files;
  for (const int descriptor : list_numbered_entries(fmt::format("/proc/{}/fd", process_id))) {
    // With a sync, it could wait for a file server.
    struct statx status{};
    if (statx(AT_FDCWD, fmt::format("/proc/{}/fd/{}", process_id, descriptor).c_str(), AT_STATX_DONT_SYNC,
              STATX_TYPE | STATX_INO, &status) == 0)
      files.push_back(
          {process_id, descriptor, status.stx_mode & mode_t{S_IFMT}, status.stx_ino, status.stx_rdev_major});
  }
  return files;
}

bool contains_socket(const std::vector<OpenFile>& files, uint64_t inode) {
  return std::ranges::any_of(
      files, [&](const OpenFile& file) { return file.type == S_IFSOCK && file.inode == inode; });
}

// Moves the sockets that the table has from `inodes` to `rows`.
void read_socket_table(int process_id, std::string_view name, std::set<uint64_t>& inodes, SocketRows& rows) {
  const size_t inode_column = name == "unix" ? 6 : 9;
  std::ifstream table(fmt::format("/proc/{}/net/{}", process_id, name));
  for (std::string row; !inodes.empty() && std::getline(table, row);) {
    std::istringstream text(row);
    std::vector<std::string> columns(std::istream_iterator<std::string>(text), {});
    if (columns.size() <= inode_column) continue;
    const uint64_t inode = std::strtoull(columns[inode_column].c_str(), nullptr, 10);
    if (inodes.erase(inode) > 0) rows[inode] = std::move(columns);
  }
}

class ChannelFinder {
 public:
  ChannelFinder(int process_id, const std::vector<OpenFile>& files, uint64_t tcp_inode) : files_(files) {
    std::set<uint64_t> inodes;
    for (const OpenFile& file : files_) {
      if (file.type == S_IFSOCK) inodes.insert(file.inode);
    }
    read_socket_table(process_id, "unix", inodes, unix_rows_);
    for (const char* name : {"tcp", "tcp6"}) read_socket_table(process_id, name, inodes, tcp_rows_);
    if (tcp_rows_.contains(tcp_inode)) server_address_ = tcp_rows_[tcp_inode][2];
  }

  std::optional<ProcessChannel> find_channel(const OpenFile& file) const {
    if (file.type == S_IFSOCK && unix_rows_.contains(file.inode)) return find_unix_channel(file);
    if (file.type == S_IFSOCK && tcp_rows_.contains(file.inode)) return find_tcp_channel(file);
    const uint32_t major = file.device_major;
    const bool is_terminal = major == TTY_MAJOR || major == TTYAUX_MAJOR || major == UNIX98_PTY_SLAVE_MAJOR;
    if (file.type == S_IFSOCK || (file.type == S_IFIFO && !has_write_end(file)) ||
        (file.type == S_IFCHR && major != MEM_MAJOR && !is_terminal))
      return ProcessChannel{.descriptor = file.descriptor};
    return std::nullopt;
  }

 private:
  std::optional<ProcessChannel> find_unix_channel(const OpenFile& file) const {
    const std::vector<std::string>& columns = unix_rows_.at(file.inode);
    if (columns.size() > 7) {  // An accepted socket has the path of its listener.
      const bool is_listening = columns[3] == "00010000";
      return ProcessChannel{
          is_listening ? ProcessChannel::Kind::kListener : ProcessChannel::Kind::kConnection, file.descriptor,
          columns[7]};
    }
    const std::optional<uint64_t> peer_inode = find_unix_peer_inode(file.inode);
    if (peer_inode && (*peer_inode == 0 || contains_socket(files_, *peer_inode) ||
                       contains_socket(own_files_, *peer_inode)))
      return std::nullopt;
    return ProcessChannel{.descriptor = file.descriptor};
  }

  std::optional<ProcessChannel> find_tcp_channel(const OpenFile& file) const {
    const std::vector<std::string>& columns = tcp_rows_.at(file.inode);
    if (columns[2] == server_address_) return std::nullopt;
    const std::string port_text = columns[1].substr(columns[1].find(':') + 1);
    return ProcessChannel{
        .kind = columns[3] == "0A" ? ProcessChannel::Kind::kListener : ProcessChannel::Kind::kConnection,
        .descriptor = file.descriptor,
        .port = static_cast<uint16_t>(std::strtoul(port_text.c_str(), nullptr, 16))};
  }

  // The link of a descriptor has its access mode.
  bool has_write_end(const OpenFile& pipe) const {
    return std::ranges::any_of(files_, [&](const OpenFile& file) {
      struct stat link{};
      return file.type == S_IFIFO && file.inode == pipe.inode &&
             lstat(fmt::format("/proc/{}/fd/{}", file.process_id, file.descriptor).c_str(), &link) == 0 &&
             (link.st_mode & S_IRUSR) == 0;
    });
  }

  const std::vector<OpenFile>& files_;
  std::vector<OpenFile> own_files_ = list_open_files(getpid());
  SocketRows unix_rows_;
  SocketRows tcp_rows_;
  std::string server_address_;
};

}  // namespace

size_t count_descriptors(int process_id) {
  const std::string directory = fmt::format("/proc/{}/fd", process_id);
  // The size is the count since Linux 6.2, and 0 before.
  struct stat status{};
  return stat(directory.c_str(), &status) == 0 && status.st_size > 0
             ? status.st_size
             : list_numbered_entries(directory).size();
}

std::set<uint64_t> list_socket_inodes(int process_id) {
  std::set<uint64_t> inodes;
  for (const OpenFile& file : list_open_files(process_id)) {
    if (file.type == S_IFSOCK) inodes.insert(file.inode);
  }
  return inodes;
}

std::optional<std::vector<ProcessChannel>> list_channels(int process_id, uint64_t tcp_inode) {
  const std::vector<OpenFile> files = list_open_files(process_id);
  if (files.empty()) return std::nullopt;
  const ChannelFinder finder(process_id, files, tcp_inode);
  std::vector<ProcessChannel> channels;
  for (const OpenFile& file : files) {
    if (std::optional<ProcessChannel> channel = finder.find_channel(file))
      channels.push_back(std::move(*channel));
  }
  // An exit in between would have hidden some.
  if (count_descriptors(process_id) == 0) return std::nullopt;
  return channels;
}

bool shares_socket_with_relay(int process_id, uint64_t tcp_inode) {
  const std::vector<OpenFile> peer_files = list_open_files(process_id);
  const auto is_shared_socket = [&](const OpenFile& file) {
    return file.type == S_IFSOCK && contains_socket(peer_files, file.inode);
  };
  std::vector<OpenFile> files = peer_files;
  const auto deadline = std::chrono::steady_clock::now() + kRelaySearchTimeout;
  const pid_t session_id = getsid(process_id);
  std::vector<int> other_ids = list_numbered_entries("/proc");
  // The processes of a relay start together, so their ids are close.
  std::ranges::sort(other_ids, {}, [&](int other_id) { return std::abs(other_id - process_id); });
  for (const int other_id : other_ids) {
    if (other_id == process_id || getsid(other_id) != session_id) continue;
    const std::vector<OpenFile> other_files = list_open_files(other_id);
    if (tcp_inode != 0 && contains_socket(other_files, tcp_inode)) return true;
    if (std::ranges::any_of(other_files, is_shared_socket))
      files.insert(files.end(), other_files.begin(), other_files.end());
    if (std::chrono::steady_clock::now() >= deadline) break;
  }
  if (files.size() == peer_files.size()) return false;
  // They count as one process, so a pipe or socket pair between them is no channel.
  const ChannelFinder finder(process_id, files, tcp_inode);
  return std::ranges::any_of(files,
                             [&](const OpenFile& file) { return finder.find_channel(file).has_value(); });
}

int find_socket_owner(uint64_t inode) {
  // The next connection is likely to have the same owner.
  static std::atomic<int> last_owner_id;
  std::vector<int> process_ids = list_numbered_entries("/proc");
  process_ids.insert(process_ids.begin(), last_owner_id);
  for (const int process_id : process_ids) {
    if (contains_socket(list_open_files(process_id), inode)) return last_owner_id = process_id;
  }
  return 0;
}

}  // namespace twinblock
