#pragma once

#include <algorithm>

#include "frontend/operation_gate.h"

namespace twinblock {

// G5 for the requests that wait unread behind a connection's limit. Their arrival times are unknown. So when
// a request times out, up to a full queue of them counts as having waited since the connection stopped
// reading. Without a timeout the volume makes progress, and the wait fails nothing.
class InputBacklog {
 public:
  static constexpr size_t kLargeMessageBytes = 32 << 10;
  static constexpr Duration kMaxSendDelay = 100ms;

  explicit InputBacklog(Environment& environment) : environment_(environment) {}

  bool is_expiring() const { return get_wait_time() > 0s; }
  // Of the next request. It falls from decay_time_ on, because the volume may have returned.
  Duration get_wait_time() const {
    if (remaining_count_ == 0) return {};
    const Duration wait_time =
        std::clamp<Duration>(wait_time_ - (environment_.get_time() - decay_time_), 0s, wait_time_);
    if (!may_be_new_input_) return wait_time;
    return std::min<Duration>(wait_time, request_timeout_ - kMinTimeoutOfNewInput);
  }

  void record_pause() {
    if (!is_expiring()) pause_time_ = environment_.get_time();
  }
  // Precondition: the connection has not read since record_pause().
  void record_timeout(size_t max_unread_count, uint64_t successful_write_count, Duration request_timeout) {
    request_timeout_ = request_timeout;
    if (!is_expiring()) {
      remaining_count_ = max_unread_count;
      total_send_delay_ = 0s;
      decay_time_ = environment_.get_time() + kDecayDelay;
      successful_write_count_ = successful_write_count;
    }
    wait_time_ = std::clamp<Duration>(environment_.get_time() - pause_time_, 0s, request_timeout_);
  }
  void record_request() {
    was_input_empty_ = false;
    if (is_expiring()) --remaining_count_;
  }
  // `input_bytes` includes the start of a message that was presented before.
  void record_input(size_t input_bytes, uint64_t successful_write_count) {
    may_be_new_input_ = was_input_empty_ && input_bytes < kLargeMessageBytes;
    if (remaining_count_ > 0 && successful_write_count != successful_write_count_)
      decay_time_ = std::min(decay_time_, environment_.get_time() - kMinTimeoutAfterSuccess);
    if (!end_timer_.is_armed()) return;
    end_timer_.cancel();
    total_send_delay_ += environment_.get_time() - empty_input_time_;
    if (total_send_delay_ > kMaxTotalSendDelay) remaining_count_ = 0;
  }
  // A client that was blocked in the send of a large message needs a moment to send its next one.
  void record_empty_input(size_t last_message_bytes) {
    if (last_message_bytes < kLargeMessageBytes) remaining_count_ = 0;
    was_input_empty_ = true;
    empty_input_time_ = environment_.get_time();
    environment_.arm_timer(end_timer_, empty_input_time_ + kMaxSendDelay);
  }

 private:
  // Beyond it the client is sending new requests, and the volume may have returned.
  static constexpr Duration kMaxTotalSendDelay = 1s;
  static constexpr Duration kDecayDelay = 1s;
  // The write that has succeeded may have gone to another group.
  static constexpr Duration kMinTimeoutAfterSuccess = 2s;
  // A small request after an empty input may follow the last error, and the volume may have returned.
  static constexpr Duration kMinTimeoutOfNewInput = 2s;

  Environment& environment_;
  Duration request_timeout_{};
  TimePoint decay_time_;
  uint64_t successful_write_count_ = 0;  // Of the export, at the first timeout.
  TimePoint pause_time_;
  TimePoint empty_input_time_;
  Duration total_send_delay_{};
  Duration wait_time_{};
  size_t remaining_count_ = 0;
  bool was_input_empty_ = false;  // Since the last request.
  bool may_be_new_input_ = false;
  Callback end_callback_{[this] { remaining_count_ = 0; }};
  Timer end_timer_{end_callback_};
};

}  // namespace twinblock
