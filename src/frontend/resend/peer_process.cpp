#include "frontend/resend/peer_process.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>
#include <utility>

#include "frontend/resend/process_channels.h"

namespace twinblock {
namespace {

constexpr int kFirstVncPort = 5900;

std::string read_program_name(int process_id, std::error_code& error) {
  const std::string name =
      std::filesystem::read_symlink(fmt::format("/proc/{}/exe", process_id), error).filename();
  return name.substr(0, name.find_first_of(". "));  // As in "nc.openbsd" and "fio (deleted)".
}

std::vector<std::string> read_arguments(int process_id) {
  std::vector<std::string> arguments;
  std::ifstream command_line(fmt::format("/proc/{}/cmdline", process_id));
  for (std::string argument; std::getline(command_line, argument, '\0');) arguments.push_back(argument);
  return arguments;
}

bool uses_libnbd(int process_id) {
  std::ifstream mappings(fmt::format("/proc/{}/maps", process_id));
  for (std::string line; std::getline(mappings, line);) {
    if (line.find("/libnbd.so") != std::string::npos) return true;
  }
  return false;
}

bool has_option(const std::vector<std::string>& arguments, std::string_view name) {
  return std::ranges::any_of(arguments,
                             [&](const std::string& argument) { return argument.starts_with(name); });
}

// nbdsh is `python3 -m nbd`, and its standard input has commands.
bool has_piped_client(int process_id, const std::vector<std::string>& arguments) {
  const bool is_nbdsh = (arguments.size() > 1 && arguments[1] == "-mnbd") ||
                        (arguments.size() > 2 && arguments[1] == "-m" && arguments[2] == "nbd");
  return has_pipe_channel(process_id, is_nbdsh);
}

// An emulator starts an NBD server only by a monitor command, so such a listener belongs to something else.
bool is_on_command_line(const std::vector<std::string>& arguments, const ProcessChannel& listener) {
  for (size_t index = 1; index < arguments.size(); ++index) {
    const std::string& option = arguments[index - 1];
    const std::string& value = arguments[index];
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

std::optional<PeerKind> find_kind_by_name(std::string_view name) {
  static const std::map<std::string_view, PeerKind> kKindsByProgram = {
      {"fio", PeerKind::kLibnbdClient},
      {"nbd-client", PeerKind::kLinux},
      {"nbdcopy", PeerKind::kLibnbdClient},
      {"nbdkit", PeerKind::kSharedNbdkit},
      {"qemu-img", PeerKind::kQemuClient},
      {"qemu-io", PeerKind::kQemuClient},
      {"qemu-storage-daemon", PeerKind::kQemuServer}};
  const auto found = kKindsByProgram.find(name);
  return found == kKindsByProgram.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace

uint64_t read_boot_time_ticks() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  const int64_t ticks_per_second = sysconf(_SC_CLK_TCK);
  return time.tv_sec * ticks_per_second + time.tv_nsec * ticks_per_second / 1'000'000'000;
}

std::optional<uint64_t> read_process_start_ticks(int process_id) {
  constexpr int kFieldsBeforeStartTime = 19;  // After the program name, which can contain any character.
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  for (int index = 0; index < kFieldsBeforeStartTime; ++index) fields >> text;
  uint64_t ticks = 0;
  return fields >> ticks ? std::optional(ticks) : std::nullopt;
}

PeerProcess::PeerProcess(int process_id) : process_id_(process_id) {
  if (process_id == 0) return;
  if (is_own_process()) {
    kind_ = PeerKind::kLinux;
    return;
  }
  std::error_code error;
  const std::optional<PeerKind> kind = find_kind_by_name(read_program_name(process_id, error));
  kind_ = kind.value_or(PeerKind::kPossibleRelay);
  needs_inspection_ = !error && (!kind || is_nbdkit(kind_));
  // A process that is reaped during the call gives EACCES.
  has_exited_unclassified_ =
      error == std::errc::no_such_file_or_directory || (error && getpgid(process_id) < 0 && errno == ESRCH);
}

void PeerProcess::inspect() {
  std::error_code error;
  const std::string name = read_program_name(process_id_, error);
  const std::vector<std::string> arguments = read_arguments(process_id_);
  if (arguments.empty()) return;  // It has exited.
  if (is_nbdkit(kind_)) {
    if (!has_option(arguments, "shared=") || has_option(arguments, "shared=false")) kind_ = PeerKind::kNbdkit;
  } else if (name == "qemu-nbd") {
    // Its client is then the kernel, which fails its requests when this process ends.
    const bool has_device = has_option(arguments, "-c") || has_option(arguments, "--connect");
    kind_ = has_device ? PeerKind::kQemuClient : PeerKind::kQemuServer;
  } else if (name.starts_with("qemu-system-") || name == "qemu-kvm") {
    emulator_arguments_ = arguments;
    kind_ = PeerKind::kQemuClient;
    is_kind_final_ = false;
    update_kind();
  } else if (uses_libnbd(process_id_)) {
    socket_inodes_ = list_socket_inodes(process_id_);
    const bool has_pipes = has_piped_client(process_id_, arguments);
    const std::optional<std::vector<ProcessChannel>> channels = list_channels(process_id_);
    if (channels && channels->empty() && !has_pipes) kind_ = PeerKind::kLibnbdClient;
    is_kind_final_ = false;
  }
}

void PeerProcess::update_kind() {
  const bool is_emulator = kind_ == PeerKind::kQemuClient && !emulator_arguments_.empty();
  if (is_kind_final_ || (!is_emulator && kind_ != PeerKind::kLibnbdClient)) return;
  const size_t descriptor_count = count_descriptors(process_id_);
  if (std::exchange(descriptor_count_, descriptor_count) == descriptor_count) return;
  // The standard input was checked at the handshake.
  if (!is_emulator && has_pipe_channel(process_id_, true)) kind_ = PeerKind::kPossibleRelay;
  // The kernel takes milliseconds to list its TCP sockets.
  const std::set<uint64_t> previous_inodes = std::exchange(socket_inodes_, list_socket_inodes(process_id_));
  if (std::ranges::includes(previous_inodes, socket_inodes_)) return;
  for (const ProcessChannel& channel : list_channels(process_id_).value_or(std::vector<ProcessChannel>())) {
    if (!is_emulator) {
      kind_ = PeerKind::kPossibleRelay;
    } else if (channel.is_listening && !is_on_command_line(emulator_arguments_, channel)) {
      kind_ = PeerKind::kQemuServer;
    }
  }
}

}  // namespace twinblock
