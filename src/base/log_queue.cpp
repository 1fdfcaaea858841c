#include "base/log_queue.h"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <string>
#include <system_error>
#include <thread>
#include <utility>

namespace twinblock {
namespace {

// One write per line, so that the lines of processes that share a pipe do not interleave. An error, such as
// a full disk, discards the remaining lines.
void write_lines(int file_descriptor, std::string_view lines) {
  while (!lines.empty()) {
    const size_t line_bytes = std::min(lines.find('\n'), lines.size() - 1) + 1;
    const ssize_t written_bytes = write(file_descriptor, lines.data(), line_bytes);
    if (written_bytes > 0) {
      lines.remove_prefix(written_bytes);
    } else if (written_bytes < 0 && (errno == EAGAIN || errno == EINTR)) {
      pollfd request{.fd = file_descriptor, .events = POLLOUT};
      poll(&request, 1, -1);
    } else {
      return;
    }
  }
}

}  // namespace

// Every method but run_writer requires `mutex`.
struct LogQueue::State : std::enable_shared_from_this<State> {
  void append_dropped_count() {
    if (dropped_count == 0) return;
    pending_lines += fmt::format("warning: dropped {} log messages, because the log output was blocked\n",
                                 std::exchange(dropped_count, 0));
  }

  void start_writer() {
    if (has_writer || pending_lines.empty()) return;
    sigset_t all_signals;
    sigset_t previous_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    try {
      std::thread(&State::run_writer, shared_from_this()).detach();
      has_writer = true;
    } catch (const std::system_error&) {
      has_writer = false;  // The next call tries again.
    }
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  }

  void run_writer() {
    std::unique_lock lock(mutex);
    while (!pending_lines.empty()) {
      append_dropped_count();
      const std::string lines = std::exchange(pending_lines, {});
      lock.unlock();
      write_lines(file_descriptor, lines);
      lock.lock();
    }
    has_writer = false;
    writer_exit.notify_all();
  }

  int file_descriptor = -1;
  std::mutex mutex;
  std::condition_variable writer_exit;
  std::string pending_lines;
  uint64_t dropped_count = 0;
  bool has_writer = false;
};

LogQueue::LogQueue(int file_descriptor) : state_(std::make_shared<State>()) {
  state_->file_descriptor = file_descriptor;
}

void LogQueue::push_line(std::string_view line) {
  const std::lock_guard lock(state_->mutex);
  if (state_->pending_lines.size() < kCapacityBytes) {
    state_->pending_lines += line;
  } else {
    ++state_->dropped_count;
  }
  state_->start_writer();
}

void LogQueue::push_final_line(std::string_view line) {
  const std::lock_guard lock(state_->mutex);
  state_->append_dropped_count();
  state_->pending_lines += line;
  state_->start_writer();
  // The process may be ending because it cannot create a thread.
  if (!state_->has_writer) write_lines(state_->file_descriptor, std::exchange(state_->pending_lines, {}));
}

bool LogQueue::wait_until_empty(Duration timeout) {
  std::unique_lock lock(state_->mutex);
  state_->start_writer();
  return state_->writer_exit.wait_for(lock, timeout, [this] { return !state_->has_writer; }) &&
         state_->pending_lines.empty();
}

}  // namespace twinblock
