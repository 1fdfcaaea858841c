#include "tools/local_cluster/process_control.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <set>
#include <sstream>
#include <thread>

#include "base/file_descriptor.h"
#include "base/files.h"
#include "server/process/process_support.h"

namespace twinblock {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 2ms;
constexpr Duration kStopTimeout = 5s;
constexpr Duration kExitTimeout = 20s;
// Both are counted from the last notification.
constexpr Duration kStartTimeout = 60s;
constexpr Duration kOptionalRegistrationTimeout = 5s;
constexpr int kNotificationPollMs = 50;
constexpr int kInheritedLockDescriptor = 3;
constexpr std::streamoff kLogTailBytes = 1000;
constexpr uint64_t kExitingFlag = 0x4;  // PF_EXITING in /proc/PID/stat.

void refresh_process(LocalProcess& process) {
  process = get_local_process(process.directory.parent_path(), process.kind, process.number);
}

bool is_exiting(pid_t pid) {
  const auto stat = read_small_file(fmt::format("/proc/{}/stat", pid));
  const auto status = read_small_file(fmt::format("/proc/{}/status", pid));
  if (!stat.is_ok() || !status.is_ok() || stat->find(kStoppingThreadName) != std::string::npos) return true;
  std::istringstream fields(stat->substr(stat->rfind(')') + 1));
  std::string flags;
  for (int index = 0; index < 7; ++index) fields >> flags;
  constexpr std::string_view kPendingSignalsKey = "ShdPnd:";
  const size_t key_offset = status->find(kPendingSignalsKey);
  const uint64_t pending_signals =
      key_offset == std::string::npos
          ? 0
          : std::strtoull(&(*status)[key_offset + kPendingSignalsKey.size()], nullptr, 16);
  constexpr uint64_t kFatalSignals = 1 << (SIGKILL - 1) | 1 << (SIGTERM - 1) | 1 << (SIGINT - 1);
  return (std::strtoull(flags.c_str(), nullptr, 10) & kExitingFlag) != 0 ||
         (pending_signals & kFatalSignals) != 0;
}

void wait_for_exit(LocalProcess& process, TimePoint deadline) {
  const pid_t pid = process.pid;
  for (refresh_process(process); process.is_running && process.pid == pid && Clock::now() < deadline;
       refresh_process(process))
    std::this_thread::sleep_for(kPollInterval);
}

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  return pointers;
}

// The receiving end of systemd's readiness protocol.
class NotificationSocket {
 public:
  Status bind_socket() {
    const int is_enabled = 1;
    sockaddr_un address{.sun_family = AF_UNIX};
    socklen_t address_size = sizeof(address);
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    // An address of only the family makes the kernel choose an abstract name.
    if (setsockopt(socket_.get(), SOL_SOCKET, SO_PASSCRED, &is_enabled, sizeof(is_enabled)) != 0 ||
        bind(socket_.get(), generic_address, sizeof(sa_family_t)) != 0 ||
        getsockname(socket_.get(), generic_address, &address_size) != 0) {
      return make_system_error(errno, "cannot create the notification socket");
    }
    name_ = std::string("@") + &address.sun_path[1];
    return {};
  }

  const std::string& get_name() const { return name_; }

  // Returns the pid of the sender and the text, or nothing after a short wait.
  std::optional<std::pair<pid_t, std::string>> receive_notification() const {
    pollfd request{.fd = socket_.get(), .events = POLLIN};
    if (poll(&request, 1, kNotificationPollMs) <= 0) return std::nullopt;
    char text[64];
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(ucred))];
    iovec vector{text, sizeof(text)};
    msghdr message{
        .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof(control)};
    const ssize_t size = recvmsg(socket_.get(), &message, 0);
    if (size < 0 || CMSG_FIRSTHDR(&message) == nullptr) return std::nullopt;
    ucred sender{};
    std::memcpy(&sender, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof(sender));
    return std::pair(sender.pid, std::string(text, size));
  }

 private:
  FileDescriptor socket_{socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  std::string name_;
};

bool is_any_manager_running(const std::filesystem::path& cluster_directory) {
  return std::ranges::any_of(list_local_processes(cluster_directory), [](const LocalProcess& process) {
    return process.kind == ProcessKind::kManager && process.is_running;
  });
}

// A failure of one process does not end the wait for the others.
Status wait_for_notifications(const NotificationSocket& socket, std::map<pid_t, LocalProcess> pending,
                              bool is_registration_required) {
  const bool can_register = is_any_manager_running(pending.begin()->second.directory.parent_path());
  std::set<pid_t> listening_pids;
  Status first_error;
  for (TimePoint progress_time = Clock::now(); !pending.empty();) {
    if (const auto notification = socket.receive_notification()) {
      const auto& [pid, text] = *notification;
      if (!pending.contains(pid)) continue;
      progress_time = Clock::now();
      listening_pids.insert(pid);
      if (text == kRegisteredNotification || pending.at(pid).kind != ProcessKind::kTarget || !can_register)
        pending.erase(pid);
      continue;
    }
    std::erase_if(pending, [&](const auto& entry) {
      const auto& [pid, process] = entry;
      const bool is_optional = listening_pids.contains(pid) && !is_registration_required;
      Status status = check_child_running(process);
      if (status.is_ok()) {
        if (Clock::now() - progress_time < (is_optional ? kOptionalRegistrationTimeout : kStartTimeout))
          return false;
        if (is_optional) {
          spdlog::warn("{} is running, but has not registered with a leading manager", process.id);
          return true;
        }
        status = make_error(ErrorCode::kTimeout, "{} did not become ready; see {}", process.id,
                            (process.directory / kProcessLogFileName).string());
      }
      if (first_error.is_ok()) first_error = status;
      return true;
    });
    if (is_registration_required && !first_error.is_ok()) break;
  }
  return first_error;
}

}  // namespace

void wait_if_exiting(LocalProcess& process) {
  if (process.is_running && is_exiting(process.pid)) wait_for_exit(process, Clock::now() + kExitTimeout);
}

Status spawn_process(LocalProcess& process, const std::vector<std::string>& arguments,
                     const std::string& notify_socket_name) {
  const std::string pid_path = process.directory / kProcessPidFileName;
  const FileDescriptor pid_file(open(pid_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (!pid_file.is_valid()) return make_system_error(errno, "cannot open " + pid_path);
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(pid_file.get(), F_OFD_SETLK, &lock) != 0)
    return make_error(ErrorCode::kBusy, "{} is running", process.id);
  if (ftruncate(pid_file.get(), 0) != 0) return make_system_error(errno, "cannot truncate " + pid_path);

  std::vector<std::string> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("NOTIFY_SOCKET=")) variables.emplace_back(*variable);
  }
  if (!notify_socket_name.empty()) variables.push_back("NOTIFY_SOCKET=" + notify_socket_name);

  const std::string log_path = process.directory / kProcessLogFileName;
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pid_file.get(), kInheritedLockDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kInheritedLockDescriptor + 1);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addchdir_np(&actions, process.directory.c_str());
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  // A shell starts background commands with SIGINT ignored.
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  const int error_number =
      posix_spawnp(&process.pid, arguments.front().c_str(), &actions, &attributes,
                   make_pointer_array(arguments).data(), make_pointer_array(variables).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error(error_number, "cannot run " + arguments.front());
  process.is_running = true;
  if (dprintf(pid_file.get(), "%d\n", process.pid) > 0) return {};
  Status error = make_system_error(errno, "cannot write " + pid_path);
  kill(process.pid, SIGKILL);
  return error;
}

Status check_child_running(const LocalProcess& process) {
  if (waitpid(process.pid, nullptr, WNOHANG) == 0) return {};
  const std::string log_path = process.directory / kProcessLogFileName;
  std::ifstream log(log_path, std::ios::ate);
  const std::streamoff tail_offset = std::max<std::streamoff>(log.tellg() - kLogTailBytes, 0);
  log.seekg(tail_offset);
  std::string tail(std::istreambuf_iterator(log), {});
  // Drops a truncated first line, unless it is the only one.
  if (const size_t line_end = tail.find('\n'); tail_offset > 0 && line_end + 1 < tail.size())
    tail.erase(0, line_end + 1);
  return make_error(ErrorCode::kUnavailable, "{} exited; {} ends with:\n{}", process.id, log_path, tail);
}

Status start_processes(std::vector<LocalProcess> processes, bool is_registration_required) {
  std::error_code error;
  const std::string program_path = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_system_error(error.value(), "cannot read /proc/self/exe");
  NotificationSocket socket;
  TWINBLOCK_RETURN_IF_ERROR(socket.bind_socket());
  std::map<pid_t, LocalProcess> started;
  for (LocalProcess& process : processes) {
    wait_if_exiting(process);
    const Status status =
        spawn_process(process,
                      {program_path, process.kind == ProcessKind::kManager ? "manager" : "target", "run",
                       "--config", process.directory / kProcessConfigFileName},
                      socket.get_name());
    if (status.get_code() == ErrorCode::kBusy) continue;
    TWINBLOCK_RETURN_IF_ERROR(status);
    started.emplace(process.pid, process);
  }
  return started.empty() ? Status()
                         : wait_for_notifications(socket, std::move(started), is_registration_required);
}

Status stop_processes(const std::vector<LocalProcess>& processes, int signal_number) {
  std::vector<LocalProcess> remaining = processes;
  for (const auto& [next_signal, next_timeout] :
       {std::pair(signal_number, kStopTimeout), std::pair(SIGKILL, kExitTimeout)}) {
    for (LocalProcess& process : remaining) {
      refresh_process(process);
      if (process.is_running && kill(process.pid, next_signal) == 0) kill(process.pid, SIGCONT);
    }
    const TimePoint deadline = Clock::now() + next_timeout;
    for (LocalProcess& process : remaining) wait_for_exit(process, deadline);
    std::erase_if(remaining, [](const LocalProcess& process) { return !process.is_running; });
  }
  if (remaining.empty()) return {};
  return make_error(ErrorCode::kTimeout, "{} (pid {}) did not exit", remaining.front().id,
                    remaining.front().pid);
}

}  // namespace twinblock
