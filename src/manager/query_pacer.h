#pragma once

#include "io/synchronization.h"
#include "protocol/control.pb.h"

namespace twinblock::manager {

// Runs queries in order, and pauses after each 64 KiB of replies. The event loop then handles heartbeats and
// failovers, however many queries wait.
class QueryPacer {
 public:
  explicit QueryPacer(Environment& environment) : environment_(environment), permits_(environment, 1) {}

  Task<Result<pb::ControlMessage>> run_query(Task<Result<pb::ControlMessage>> query) {
    const Semaphore::Permit permit = co_await permits_.acquire();
    const TimePoint pause_end_time = last_reply_time_ + kPauseDuration;
    if (environment_.get_time() >= pause_end_time) burst_bytes_ = 0;
    if (burst_bytes_ >= kMaxBurstBytes) {
      co_await sleep_for(environment_, kPauseDuration);
      burst_bytes_ = 0;
    }
    auto reply = co_await query;
    burst_bytes_ += kQueryOverheadBytes + (reply.is_ok() ? reply->ByteSizeLong() : 0);
    last_reply_time_ = environment_.get_time();
    co_return reply;
  }

 private:
  static constexpr size_t kMaxBurstBytes = 64 << 10;
  static constexpr size_t kQueryOverheadBytes = 512;
  static constexpr Duration kPauseDuration = 2ms;

  Environment& environment_;
  Semaphore permits_;
  size_t burst_bytes_ = 0;
  TimePoint last_reply_time_;
};

}  // namespace twinblock::manager
