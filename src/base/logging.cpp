#include "base/logging.h"

#include <pthread.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <mutex>

#include "base/check.h"
#include "base/log_queue.h"
#include "base/log_rate_limiter.h"

namespace twinblock {
namespace {

constexpr Duration kFlushTimeout = 1s;

// Guards the state of every sink. It is held across fork(), so that the child finds that state consistent.
std::mutex sink_mutex;
// Never destroyed, because other threads keep running during exit().
LogQueue* log_queue = nullptr;
// Guards log_handler, and is held while that runs. It is taken before sink_mutex.
std::mutex handler_mutex;
LogHandler* log_handler = nullptr;  // Never destroyed either.
thread_local bool is_handler_running = false;

// Returns false if there is no handler, or if the message comes from the handler itself.
bool pass_to_handler(spdlog::level::level_enum level, const std::string& text) {
  if (is_handler_running) return false;
  const std::lock_guard lock(handler_mutex);
  if (!*log_handler) return false;
  is_handler_running = true;
  (*log_handler)(level, text);
  is_handler_running = false;
  return true;
}

void lock_before_fork() {
  handler_mutex.lock();
  sink_mutex.lock();
}

void unlock_after_fork() {
  sink_mutex.unlock();
  handler_mutex.unlock();
}

// The parent writes the lines that it has queued, and its writer thread may hold the queue's mutex.
void reset_after_fork() {
  struct AbandonedQueue {
    LogQueue* queue;
    AbandonedQueue* previous;
  };
  static AbandonedQueue* volatile abandoned_queues = nullptr;  // Keeps them reachable for leak checkers.
  abandoned_queues = new AbandonedQueue{log_queue, abandoned_queues};
  log_queue = new LogQueue(STDERR_FILENO);
  unlock_after_fork();
}

// The priority makes it run before all other static initializers, whose checks may fail.
[[gnu::constructor(101)]] void create_log_queue() {
  log_queue = new LogQueue(STDERR_FILENO);
  log_handler = new LogHandler;
  pthread_atfork(lock_before_fork, unlock_after_fork, reset_after_fork);
}

// Runs after the exit handlers, which may log.
[[gnu::destructor]] void flush_log_at_exit() { flush_log(); }

class QueueSink final : public spdlog::sinks::sink {
 public:
  void log(const spdlog::details::log_msg& message) override {
    const std::optional<std::string> text = admit_message(message);
    if (!text) return;
    if (message.level == spdlog::level::critical) {
      write_fatal_message(format_line(message, *text));
      pass_to_handler(message.level, *text);
    } else if (!pass_to_handler(message.level, *text)) {
      log_queue->push_line(format_line(message, *text));
    }
  }
  void flush() override { flush_log(); }
  void set_pattern(const std::string& pattern) override {
    set_formatter(std::make_unique<spdlog::pattern_formatter>(pattern));
  }
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    const std::lock_guard lock(sink_mutex);
    formatter_ = std::move(formatter);
  }

 private:
  std::optional<std::string> admit_message(const spdlog::details::log_msg& message) {
    std::string text(message.payload.data(), message.payload.size());
    const std::lock_guard lock(sink_mutex);
    if (message.level >= spdlog::level::info && message.level <= spdlog::level::err) {
      const auto suppressed_count = rate_limiter_.admit_message(text, std::chrono::steady_clock::now());
      if (!suppressed_count) return std::nullopt;
      if (*suppressed_count > 0) text += fmt::format(" ({} similar messages suppressed)", *suppressed_count);
    }
    return text;
  }

  std::string format_line(spdlog::details::log_msg message, const std::string& text) {
    const std::lock_guard lock(sink_mutex);
    message.payload = text;
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    return fmt::to_string(line);
  }

  LogRateLimiter rate_limiter_;
  std::unique_ptr<spdlog::formatter> formatter_ = std::make_unique<spdlog::pattern_formatter>();
};

}  // namespace

spdlog::sink_ptr create_log_sink() { return std::make_shared<QueueSink>(); }

void install_default_logger() {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("twinblock", create_log_sink()));
}

void set_log_handler(LogHandler handler) {
  TWINBLOCK_CHECK(!is_in_log_handler());
  const std::lock_guard lock(handler_mutex);
  *log_handler = std::move(handler);
}

bool is_in_log_handler() { return is_handler_running; }

void flush_log() { log_queue->wait_until_empty(kFlushTimeout); }

void write_fatal_message(std::string_view line) {
  log_queue->push_final_line(line);
  flush_log();
}

}  // namespace twinblock
