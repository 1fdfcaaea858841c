#include "frontend/resend/client_process_watcher.h"

#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace twinblock {
namespace {

constexpr Duration kPollInterval = 1s;

// Returns 0 if it is unknown.
uint32_t get_pid_namespace_id() {
  struct stat status{};
  return stat("/proc/self/ns/pid", &status) == 0 ? status.st_ino : 0;
}

}  // namespace

// A process id that has been reused only keeps its records for longer.
ClientProcessWatcher::ClientProcessWatcher(Environment& environment, WriteTable& writes)
    : environment_(environment), writes_(writes) {
  for (const WriteTable::SavedProcess& process : writes_.list_saved_processes()) {
    if (process.namespace_id != get_pid_namespace_id() || !watch_process(process.id))
      writes_.remove_process(process.id);
  }
  schedule_poll(0s);
}

bool ClientProcessWatcher::watch_process(int process_id) {
  const auto descriptor = static_cast<int>(syscall(SYS_pidfd_open, process_id, 0));
  if (descriptor < 0 && errno != ESRCH) return false;
  processes_[process_id].descriptor = FileDescriptor(descriptor);
  return true;
}

bool ClientProcessWatcher::add_session(int process_id) {
  if (!is_polling_) return false;
  remove_writes_of_exited_clients();  // The id may have been reused.
  if (!processes_.contains(process_id)) {
    if (!watch_process(process_id)) return false;
    writes_.save_process({process_id, get_pid_namespace_id()});
    schedule_poll(kPollInterval);
  }
  if (has_exited(process_id)) return false;
  ++processes_[process_id].session_count;
  return true;
}

void ClientProcessWatcher::remove_session(int process_id) { --processes_.at(process_id).session_count; }

bool ClientProcessWatcher::has_exited(int process_id) const {
  pollfd state{.fd = processes_.at(process_id).descriptor.get(), .events = POLLIN};
  return state.fd < 0 || poll(&state, 1, 0) > 0;
}

void ClientProcessWatcher::remove_writes_of_exited_clients() {
  if (!is_polling_) return;
  std::erase_if(processes_, [this](const auto& process) {
    if (process.second.session_count > 0 || !has_exited(process.first)) return false;
    writes_.remove_abandoned_entries(
        [&](const WriteTable::Entry& entry) { return entry.process_id == process.first; });
    writes_.remove_process(process.first);
    return true;
  });
  schedule_poll(kPollInterval);
}

void ClientProcessWatcher::schedule_poll(Duration delay) {
  if (!processes_.empty()) environment_.arm_timer(poll_timer_, environment_.get_time() + delay);
}

void ClientProcessWatcher::stop_polling() {
  remove_writes_of_exited_clients();
  is_polling_ = false;
  poll_timer_.cancel();
}

}  // namespace twinblock
