// What `manager run` and `target run` share.
#pragma once

#include <spdlog/spdlog.h>

#include <chrono>
#include <thread>

#include "base/metrics_sink.h"
#include "base/time.h"
#include "platform/security/credentials.h"

namespace twinblock {

// The kernel releases the ports and locks of a killed process some time after it has gone.
constexpr Duration kResourceReleaseTimeout = 10s;

inline Status get_error(const Status& status) { return status; }
template <typename Value>
Status get_error(const Result<Value>& result) {
  return result.get_status();
}

// Calls `attempt`, which returns a Result or a Status, until it does not fail with kBusy or the timeout has
// passed.
template <typename Attempt>
auto retry_while_busy(Attempt attempt,
                      TimePoint deadline = std::chrono::steady_clock::now() + kResourceReleaseTimeout) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    auto result = attempt();
    if (result.get_code() != ErrorCode::kBusy || std::chrono::steady_clock::now() >= deadline) return result;
    if (is_first_attempt)
      spdlog::info(
          "waiting up to {} s: {}",
          std::chrono::ceil<std::chrono::seconds>(deadline - std::chrono::steady_clock::now()).count(),
          get_error(result));
    std::this_thread::sleep_for(5ms);
  }
}

void collect_credential_metrics(const Credential& credential, MetricsSink& sink);

// Tells systemd and `cluster up` that the process is about to exit.
void announce_stop(int signal_number);

// Logs an error status. Stores must survive a crash at any point, so the process exits without a teardown,
// which a hung drive could block.
[[noreturn]] void exit_process(const Status& status);

}  // namespace twinblock
