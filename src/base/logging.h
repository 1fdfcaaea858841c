// The process's log on standard error. All functions are thread-safe, and work in a forked child.
#pragma once

#include <spdlog/common.h>

#include <functional>
#include <string>
#include <string_view>

namespace twinblock {

// Replaces spdlog's default logger with one that never blocks (LogQueue), and that limits the rate of
// repeated messages at the levels info to error (LogRateLimiter). A critical message is treated as a fatal
// one.
void install_default_logger();
// The sink of such a logger.
spdlog::sink_ptr create_log_sink();
// Waits up to 1 s for the queued messages. exit() calls it; _exit() and exec do not.
void flush_log();
// Writes `line` after the queued messages, even if the queue is full, and calls flush_log().
void write_fatal_message(std::string_view line);

using LogHandler = std::function<void(spdlog::level::level_enum level, const std::string& message)>;
// The logger of install_default_logger() passes its messages to `handler`, one at a time, and writes only
// fatal ones to standard error. An empty handler restores the default. Precondition: !is_in_log_handler().
void set_log_handler(LogHandler handler);
// Whether the handler is running on this thread.
bool is_in_log_handler();

}  // namespace twinblock
