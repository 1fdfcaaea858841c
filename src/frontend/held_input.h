#pragma once

#include <deque>

#include "frontend/input_backlog.h"
#include "io/environment.h"
#include "protocol/frontend.pb.h"

namespace twinblock {

// G5: how long the unstarted input of a connection has waited for the drain of a planned restart.
class HeldInput {
 public:
  // `held_bytes` of input are waiting, and `interval` has passed since the last call.
  void record_sample(size_t held_bytes, Duration interval) {
    const uint64_t end_bytes = consumed_bytes_ + held_bytes;
    for (Part& part : parts_) {
      part.end_bytes = std::min(part.end_bytes, end_bytes);
      part.wait_time += interval;
    }
    if (end_bytes > (parts_.empty() ? consumed_bytes_ : parts_.back().end_bytes))
      parts_.push_back({end_bytes});
  }
  // Call it for each message.
  void consume_bytes(size_t size_bytes, TimePoint now) {
    consumed_bytes_ += size_bytes;
    // The client was blocked in the send of this message, so its next requests have waited with it.
    if (!parts_.empty() && parts_.back().end_bytes < consumed_bytes_ &&
        size_bytes >= InputBacklog::kLargeMessageBytes) {
      blocked_wait_time_ = parts_.front().wait_time;
      blocked_input_deadline_ = now + kMaxBlockedInputDelay;
    }
    while (!parts_.empty() && parts_.front().end_bytes <= consumed_bytes_) parts_.pop_front();
  }
  bool may_have_blocked_client(TimePoint now) const { return now < blocked_input_deadline_; }
  void record_empty_input(TimePoint now, uint64_t successful_write_count) {
    empty_input_ = {now, successful_write_count};
  }
  // A client that was blocked sends its next request at once, and does not wait for a reply first.
  void record_input(TimePoint now, uint64_t successful_write_count, bool has_running_request) {
    const std::optional<EmptyInput> empty_input = std::exchange(empty_input_, std::nullopt);
    if (!empty_input) return;
    if (now - empty_input->time > InputBacklog::kMaxSendDelay ||
        (!has_running_request && successful_write_count != empty_input->successful_write_count))
      blocked_input_deadline_ = TimePoint::min();
  }
  // Of the next byte.
  Duration get_wait_time(TimePoint now) const {
    if (!parts_.empty()) return parts_.front().wait_time;
    return may_have_blocked_client(now) ? blocked_wait_time_ : Duration();
  }

  void save_state(pb::ConnectionState& state) const {
    for (const Part& part : parts_) {
      pb::HeldInput& input = *state.add_held_input();
      input.set_end_bytes(part.end_bytes - consumed_bytes_);
      input.set_wait_ms(part.wait_time / 1ms);
    }
  }
  void restore_state(const pb::ConnectionState& state) {
    for (const pb::HeldInput& input : state.held_input())
      parts_.push_back({input.end_bytes(), input.wait_ms() * 1ms});
  }

 private:
  static constexpr Duration kMaxBlockedInputDelay = 1s;

  struct Part {
    uint64_t end_bytes = 0;
    Duration wait_time{};
  };

  struct EmptyInput {
    TimePoint time;
    uint64_t successful_write_count = 0;  // Of the export.
  };

  std::optional<EmptyInput> empty_input_;
  uint64_t consumed_bytes_ = 0;
  std::deque<Part> parts_;
  Duration blocked_wait_time_{};
  TimePoint blocked_input_deadline_ = TimePoint::min();
};

}  // namespace twinblock
