// Bounds the bytes in flight through one bottleneck by its queueing delay (docs/internals/link-window.md).
//
// A round lasts about two round trips. If even its shortest delay exceeds the target, there is a standing
// queue, and the window shrinks far enough to empty it. Otherwise a window that has held back a transfer
// grows. The queue is therefore empty every few rounds, which keeps each sender's BaseRoundTrip right.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.h"

namespace twinblock {

constexpr size_t kMinTransferBytes = 16 << 10;
constexpr size_t kMaxTransferBytes = 128 << 10;

// The round trip without any queue. It grows with the size of the transfer.
class BaseRoundTrip {
 public:
  // Returns the base for `size_bytes`, which is at most `round_trip`. `may_have_risen` shortens the memory.
  Duration record_round_trip(size_t size_bytes, Duration round_trip, bool may_have_risen, TimePoint now);

 private:
  // By the binary logarithm of the size, from 4 KiB on. Zero if there was no sample.
  using Minima = std::array<Duration, 6>;

  Minima current_minima_{};
  Minima previous_minima_{};
  TimePoint period_start_time_;
};

struct RoundTripSample {
  TimePoint send_time;
  Duration round_trip{};   // Without target_time.
  Duration target_time{};  // In the target's queue and store.
  size_t size_bytes = 0;
};

class DelayWindow {
 public:
  // kNoDeadline while the window is full. A window below one transfer spaces the transfers instead.
  TimePoint get_next_send_time() const;
  void record_send(size_t size_bytes, TimePoint now);
  void release_bytes(size_t size_bytes) { in_flight_bytes_ -= size_bytes; }
  // A transfer has to wait for this window.
  void record_wait() { has_delayed_transfer_ = true; }
  // Of a small message. A sender that knows one does not take the queue of others for the base.
  void record_small_round_trip(Duration round_trip, TimePoint now) {
    base_round_trip_.record_round_trip(0, round_trip, false, now);
  }
  // Returns the queueing delay, without `explained_delay`, which has another cause than this bottleneck.
  Duration record_sample(const RoundTripSample& sample, Duration explained_delay, TimePoint now);

  // A small message waits for whole transfers, so a window holds several.
  size_t get_transfer_bytes() const;
  void reset_base();
  // Whether it has done that itself since the previous call.
  bool take_base_reset() { return std::exchange(has_reset_base_, false); }
  // The shortest of the last round.
  Duration get_standing_delay() const { return standing_delay_; }

 private:
  struct DelaySample {
    Duration base_round_trip{};
    Duration queueing_delay{};
    Duration target_time{};
  };

  struct ReductionStreak {
    TimePoint start_time;
    int round_count = 0;
  };

  void add_to_round(const DelaySample& sample, TimePoint send_time, TimePoint now);
  Duration get_target_delay(const DelaySample& sample) const;
  bool indicates_queue(const DelaySample& sample) const;
  void shrink_window(TimePoint now);
  void end_round(TimePoint now);

  double size_bytes_ = 256 << 10;
  size_t in_flight_bytes_ = 0;
  bool has_seen_queue_ = false;
  bool has_reset_base_ = false;
  bool is_in_slow_start_ = true;
  int growth_round_count_ = 0;  // Since the last reduction.
  std::optional<ReductionStreak> streak_;
  BaseRoundTrip base_round_trip_;
  Duration standing_delay_{};
  Duration last_delay_{};
  Duration jitter_{};  // The mean difference of successive delays.

  Duration pacing_round_trip_{};
  TimePoint last_send_time_;
  size_t last_send_bytes_ = 0;

  TimePoint round_start_time_;
  DelaySample best_sample_;
  int sample_count_ = 0;
  size_t peak_in_flight_bytes_ = 0;
  bool has_delayed_transfer_ = false;
};

}  // namespace twinblock
