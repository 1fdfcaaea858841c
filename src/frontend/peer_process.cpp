#include "frontend/peer_process.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <utility>

#include "frontend/process_channels.h"

namespace twinblock {
namespace {

constexpr int kFirstVncPort = 5900;

std::string read_program_name(int process_id, std::error_code& error) {
  const std::string name =
      std::filesystem::read_symlink(fmt::format("/proc/{}/exe", process_id), error).filename();
  return name.substr(0, name.find_first_of(". "));  // As in "nc.openbsd" and "fio (deleted)".
}

ProcessImage read_image(int process_id) {
  ProcessImage image;
  std::ifstream command_line(fmt::format("/proc/{}/cmdline", process_id));
  for (std::string argument; std::getline(command_line, argument, '\0');) image.arguments.push_back(argument);
  std::ifstream mappings(fmt::format("/proc/{}/maps", process_id));
  for (std::string line; !image.uses_libnbd && std::getline(mappings, line);)
    image.uses_libnbd = line.find("/libnbd.so") != std::string::npos;
  return image;
}

bool has_option(const ProcessImage& image, std::string_view name) {
  return std::ranges::any_of(image.arguments,
                             [&](const std::string& argument) { return argument.starts_with(name); });
}

// nbdsh runs `python3 -mnbd`, whose standard input has commands and no client.
bool is_command_input(const ProcessImage& image, const ProcessChannel& channel) {
  const auto& arguments = image.arguments;
  const bool is_nbd_shell = (arguments.size() > 1 && arguments[1] == "-mnbd") ||
                            (arguments.size() > 2 && arguments[1] == "-m" && arguments[2] == "nbd");
  return is_nbd_shell && channel.descriptor == STDIN_FILENO && channel.kind == ProcessChannel::Kind::kOther;
}

// An emulator starts an NBD server only by a monitor command, so such a listener belongs to something else.
bool is_on_command_line(const ProcessImage& image, const ProcessChannel& listener) {
  for (size_t index = 1; index < image.arguments.size(); ++index) {
    const std::string& option = image.arguments[index - 1];
    const std::string& value = image.arguments[index];
    const auto has_field_end = [fields = value + ','](const std::string& text) {
      return fields.find(text + ',') != std::string::npos;
    };
    if (option == "-chardev" && has_field_end(fmt::format(",fd={}", listener.descriptor))) return true;
    if (listener.port == 0) {
      if (has_field_end("unix:" + listener.path) || has_field_end(",path=" + listener.path)) return true;
    } else if (has_field_end(fmt::format(":{}", listener.port - (option == "-vnc" ? kFirstVncPort : 0))) ||
               has_field_end(fmt::format("port={}", listener.port)) ||
               value.find(fmt::format(":{}-", listener.port), value.find("hostfwd=")) != std::string::npos) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::optional<PeerKind> find_kind_by_name(int process_id) {
  // The proxies among these can work without a socket for their client.
  static const std::map<std::string_view, PeerKind> kKindsByProgram = {
      {"fio", PeerKind::kDirectClient},
      {"nbd-client", PeerKind::kLinux},
      {"nbdcopy", PeerKind::kDirectClient},
      {"nbdkit", PeerKind::kNbdkit},
      {"nc", PeerKind::kProxy},
      {"ncat", PeerKind::kProxy},
      {"qemu-img", PeerKind::kQemuClient},
      {"qemu-io", PeerKind::kQemuClient},

      {"qemu-storage-daemon", PeerKind::kQemuServer},
      {"socat", PeerKind::kProxy},
      {"socat1", PeerKind::kProxy}};  // Since version 1.8, socat is a link to it.
  if (process_id == 0) return PeerKind::kUninspected;
  if (process_id == getpid()) return PeerKind::kLinux;  // The socket pair of an nbd-device.
  std::error_code error;
  const auto found = kKindsByProgram.find(read_program_name(process_id, error));
  if (error == std::errc::no_such_file_or_directory) return PeerKind::kExited;
  // A process that is reaped during the call also gives EACCES.
  if (error) return getpgid(process_id) < 0 && errno == ESRCH ? PeerKind::kExited : PeerKind::kUninspected;
  return found == kKindsByProgram.end() ? std::nullopt : std::optional(found->second);
}

PeerProcess::PeerProcess(int process_id, uint64_t tcp_inode)
    : process_id_(process_id), tcp_inode_(tcp_inode), kind_(identify_program()) {
  // A relay can have one process for each direction. libnbd cannot be split in that way, but the owner of a
  // TCP socket can be any program that has inherited it.
  if (ends_with_process(kind_) && (program_ == Program::kOther || tcp_inode != 0) &&
      shares_socket_with_relay(process_id, tcp_inode))
    kind_ = PeerKind::kNbdClient;
  // A Unix socket that has not been accepted yet has no peer. An NVMe host has had time for that.
  if (tcp_inode == 0) descriptor_count_.reset();
}

PeerKind PeerProcess::identify_program() {
  if (const std::optional<PeerKind> kind = find_kind_by_name(process_id_)) return *kind;
  std::error_code error;
  const std::string name = read_program_name(process_id_, error);
  image_ = read_image(process_id_);
  if (name == "qemu-nbd") {
    program_ = Program::kQemuNbd;
    // Its client is then the kernel, which fails its requests when this process ends.
    const bool has_device = has_option(image_, "-c") || has_option(image_, "--connect");
    return has_device ? PeerKind::kQemuClient : PeerKind::kQemuServer;
  }
  if (name.starts_with("qemu-system-") || name == "qemu-kvm") {
    program_ = Program::kEmulator;
  } else {
    program_ = image_.uses_libnbd ? Program::kLibnbd : Program::kOther;
  }
  return inspect_channels().value_or(PeerKind::kUnknown);
}

std::optional<PeerKind> PeerProcess::inspect_channels() {
  using Kind = ProcessChannel::Kind;
  const size_t descriptor_count = count_descriptors(process_id_);
  // The kernel takes milliseconds to list its TCP sockets.
  if (program_ == Program::kEmulator) {
    const std::set<uint64_t> previous_inodes = std::exchange(socket_inodes_, list_socket_inodes(process_id_));
    if (!socket_inodes_.empty() && std::ranges::includes(previous_inodes, socket_inodes_)) {
      descriptor_count_ = descriptor_count;
      return PeerKind::kQemuClient;
    }
  }
  const std::optional<std::vector<ProcessChannel>> channels = list_channels(process_id_, tcp_inode_);
  if (!channels) return std::nullopt;
  descriptor_count_ = descriptor_count;
  const bool is_server = std::ranges::any_of(*channels, [this](const ProcessChannel& channel) {
    if (program_ == Program::kEmulator)
      return channel.kind == Kind::kListener && !is_on_command_line(image_, channel);
    if (program_ == Program::kLibnbd) return channel.kind == Kind::kListener || !channel.path.empty();
    return channel.kind != Kind::kOther;
  });
  if (program_ == Program::kEmulator) return is_server ? PeerKind::kQemuServer : PeerKind::kQemuClient;
  if (channels->empty() || (channels->size() == 1 && is_command_input(image_, channels->front())))
    return PeerKind::kDirectClient;
  if (program_ == Program::kLibnbd) return is_server ? PeerKind::kNbdServer : PeerKind::kNbdClient;
  return is_server ? PeerKind::kProxy : PeerKind::kNbdClient;
}

void PeerProcess::read_nbdkit_parameters() {
  const ProcessImage image = read_image(process_id_);
  shares_connection_ = has_option(image, "shared=") && !has_option(image, "shared=false");
}

bool PeerProcess::update_kind() {
  if (program_ == Program::kNone || program_ == Program::kQemuNbd || !is_final_reader(kind_) ||
      count_descriptors(process_id_) == descriptor_count_)
    return true;
  const std::optional<PeerKind> kind = inspect_channels();
  if (kind && (ends_with_process(kind_) || !ends_with_process(*kind))) kind_ = *kind;
  return kind.has_value();
}

}  // namespace twinblock
