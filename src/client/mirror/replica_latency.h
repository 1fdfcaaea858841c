// What a node measures of one replica. See journal/decisions/slow-targets.md.
//
// Each sample compares a replica with the first one that answered the same step, so a slow or paused node,
// and a cluster that is slow everywhere, make no replica look slow.
#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"

namespace twinblock {

enum class LagKind : uint8_t { kWrite, kProbe };

struct LagTotals {
  Duration latency{};
  Duration first_reply_latency{};
  int64_t sample_count = 0;

  void add(const LagTotals& other) {
    latency += other.latency;
    first_reply_latency += other.first_reply_latency;
    sample_count += other.sample_count;
  }
};

// By LagKind, because probes would hide slow commits.
using ReplicaLag = std::array<LagTotals, 2>;

// Decides whether small reads should use another replica.
class ReadLatency {
 public:
  // `mirror_latency` is the lowest get_latency() of the other in_sync replicas.
  void record_read(TimePoint send_time, TimePoint now, Duration mirror_latency);
  Duration get_latency() const { return latency_; }
  bool is_avoided(TimePoint now) const { return now < avoided_until_; }
  bool has_slow_read() const { return slow_read_count_ > 0; }
  bool is_persistently_slow(TimePoint now) const { return slow_read_count_ > 1 && is_avoided(now); }

 private:
  Duration latency_{};
  TimePoint avoided_until_ = TimePoint::min();
  int slow_read_count_ = 0;  // Consecutive ones.
};

}  // namespace twinblock
