// F4: a pause of a virtual machine, or a suspend, stops its clocks too. Only the clock of another machine
// reveals it. This class keeps, for each target, an upper bound on how far that target's clock is ahead of
// the corrected time, which is the local time plus all hidden pauses so far. A reply that exceeds the bound
// proves a further pause. A target whose clock is new, or falls behind, only sets its bound.
//
// A target that restarts with another clock can hide a pause. The total is then unknown until a target with
// an earlier bound answers. If none does, the meter assumes a long pause.
//
// The targets can be paused too, so a reference clock, such as the hypervisor's, has a bound of the same
// kind. It can only add pauses, and a false one only makes remote hosts reconnect.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/time.h"

namespace twinblock {

class HiddenPauseMeter {
 public:
  static constexpr Duration kAssumedPause = 24h;  // Longer than any useful keep-alive timeout.

  // By the address of the shard. Each is relative to the local time.
  using Offsets = std::map<std::string, Duration>;

  // The other clock showed `time`, rounded down to `resolution`, between the two local times.
  struct Sample {
    TimePoint time;
    Duration resolution;
    TimePoint start_time;
    TimePoint end_time;
  };
  struct ReferenceClock {
    std::string name;  // Its key in Offsets.
    std::function<std::optional<Sample>()> read;
  };

  // Its cost is a lookup for each token, lock and probe reply, so only a daemon enables it.
  void enable(const Offsets& offsets, TimePoint now);
  // Precondition: enable() was called.
  void set_reference_clock(ReferenceClock clock);
  bool is_enabled() const { return is_enabled_; }
  // For the next process on this machine.
  Offsets get_offsets(TimePoint now) const;

  struct Reply {
    const std::string& address;
    uint64_t incarnation = 0;
    uint32_t clock_ticks = 0;  // As in ReplyHeader.
    TimePoint send_time;       // No later than the transmission of the request.
  };
  void record_reply(const Reply& reply, TimePoint now);
  // A lower bound. It covers a pause once a target with a bound has answered after it.
  Duration get_total_pause() const { return total_pause_; }
  // The same, after a reading of the reference clock. It matters only once a reply has fixed the order of a
  // write, so all calls between two replies share one reading.
  Duration measure_total_pause();
  // A target has answered a request of this time. It is TimePoint::min() while the total is unknown.
  TimePoint get_check_time() const {
    if (!is_enabled_) return TimePoint::max();
    return clock_change_time_ ? TimePoint::min() : check_time_;
  }

 private:
  struct Bound {
    Duration offset;
    TimePoint update_time;
    uint64_t incarnation = 0;  // 0 if it is unknown.
    bool is_verified = true;   // False if it was set while the total is unknown.
  };

  Duration compute_max_offset(const Sample& sample) const;
  // Returns the part of the other clock's lead that `bound` does not explain.
  Duration advance_bound(Bound& bound, const Sample& sample) const;
  void add_pause(Duration pause, const Bound& witness, TimePoint now);
  void verify_bounds(const Bound& replier, TimePoint now);

  bool is_enabled_ = false;
  ReferenceClock reference_clock_;
  bool is_reading_due_ = false;
  std::map<std::string, Bound> bounds_;
  Duration total_pause_{};
  TimePoint check_time_ = TimePoint::min();
  TimePoint detection_time_ = TimePoint::min();
  std::optional<TimePoint> clock_change_time_;  // Empty if all bounds are verified.
  std::optional<TimePoint> verification_deadline_;
};

}  // namespace twinblock
