// F4: a pause of a virtual machine, or a suspend, stops its clocks too. Only the clock of another machine
// reveals it. This class keeps, for each target, an upper bound on how far that target's clock is ahead of
// the corrected time, which is the local time plus all hidden pauses so far. A reply that exceeds the bound
// proves a further pause. A target whose clock is new, or falls behind, only sets its bound.
#pragma once

#include <map>
#include <string>

#include "base/time.h"

namespace twinblock {

class HiddenPauseMeter {
 public:
  // By the address of the shard. Each is relative to the local time.
  using Offsets = std::map<std::string, Duration>;

  // Its cost is a lookup for each token, lock and probe reply, so only a daemon enables it.
  void enable(const Offsets& offsets, TimePoint now);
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
  // A target has answered a request of this time.
  TimePoint get_check_time() const { return is_enabled_ ? check_time_ : TimePoint::max(); }

 private:
  struct Bound {
    Duration offset;
    TimePoint update_time;
    uint64_t incarnation = 0;  // 0 if it is unknown.
  };

  bool is_enabled_ = false;
  std::map<std::string, Bound> bounds_;
  Duration total_pause_{};
  TimePoint check_time_ = TimePoint::min();
  TimePoint detection_time_ = TimePoint::min();
};

}  // namespace twinblock
