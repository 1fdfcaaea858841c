// T8: limits the running IOs of one attachment while targets report an overload. A request that has been sent
// cannot be taken back, so without a limit the drives would work only on IO that has already timed out.
// The same holds for bulk IO behind a full link, where each request would expire when it is half sent.
#pragma once

#include "io/synchronization.h"

namespace twinblock {

class CongestionWindow {
 public:
  // One IO, from its submission to its end.
  class Ticket : public AutoUnlinkHook {
   public:
    Ticket(CongestionWindow& window, bool is_bulk) : window_(window), is_bulk_(is_bulk) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() {
      if (running_count_ > 0) window_.finish_io(*this);
    }

    bool is_admitted() const { return running_count_ > 0 || is_exempt_; }
    bool is_bulk() const { return is_bulk_; }
    void try_admit(TimePoint now) {
      is_exempt_ |= !is_bulk_ && window_.is_limited_by_link();
      if (is_exempt_) return;
      window_.stop_growth_if_congested(now);
      if (window_.running_count_ < window_.limit_) admit(now);
    }
    // Returns at the admission or at `deadline`.
    Task<> wait_for_admission(TimePoint deadline);
    // Admits a waiting or running IO without counting it, because it waits for an outage and not for a drive.
    void exempt_from_limit();
    // Gives up the admission, for an IO that is about to wait for something else. It may then wait for
    // another.
    void withdraw() {
      exempt_from_limit();
      is_exempt_ = false;
    }

   private:
    friend class CongestionWindow;
    void admit(TimePoint now) {
      running_count_ = ++window_.running_count_;
      start_time_ = now;
    }

    CongestionWindow& window_;
    size_t running_count_ = 0;  // Of the window, at the admission.
    bool is_bulk_;
    bool is_exempt_ = false;
    TimePoint start_time_;
    TimePoint deadline_;
    WaitQueue admission_{window_.environment_};
  };

  // `busy_time` is when a target last reported an overload to the node.
  CongestionWindow(Environment& environment, const TimePoint& busy_time, Duration io_timeout)
      : environment_(environment),
        busy_time_(busy_time),
        max_latency_(std::min<Duration>(1s, io_timeout / 4)),
        max_link_wait_(io_timeout / 10 * 9) {}

  // Call while the link's window holds back transfers. `age` is that of the oldest bulk IO.
  void record_link_wait(Duration age, TimePoint now) {
    if (age > max_link_wait_) link_backlog_time_ = now;
  }
  bool has_limit() const { return limit_ != kNoLimit; }
  // Admits all waiting IO.
  void remove_limit();

 private:
  static constexpr Duration kCongestionTime = 2s;
  static constexpr size_t kNoLimit = SIZE_MAX;
  static constexpr size_t kMinInitialLimit = 4;

  bool is_congested(TimePoint time) const {
    return time < std::max(busy_time_, link_backlog_time_) + kCongestionTime;
  }
  bool is_limited_by_link() const { return link_backlog_time_ > busy_time_ + kCongestionTime; }
  // Until the first completion, a slow drive could collect a backlog that times out before it runs.
  void stop_growth_if_congested(TimePoint now) {
    if (is_congested(now) && limit_ == kNoLimit && running_count_ >= kMinInitialLimit)
      limit_ = running_count_;
  }
  void finish_io(const Ticket& ticket) {
    --running_count_;
    if (limit_ != kNoLimit || is_congested(ticket.start_time_)) adapt_limit(ticket);
  }
  void adapt_limit(const Ticket& ticket);
  void admit_waiting_io();

  Environment& environment_;
  const TimePoint& busy_time_;
  TimePoint link_backlog_time_ = TimePoint::min();
  size_t limit_ = kNoLimit;
  size_t running_count_ = 0;
  Duration max_latency_;
  Duration max_link_wait_;  // A shorter backlog completes in order.
  Duration last_latency_{};
  IntrusiveList<Ticket> waiting_tickets_;
  IntrusiveList<Ticket> late_tickets_;  // Those that would probably time out while they run.
};

}  // namespace twinblock
