#include "client/io/congestion_window.h"

#include "base/simulation_hooks.h"

namespace twinblock {

Task<> CongestionWindow::Ticket::wait_for_admission(TimePoint deadline) {
  Environment& environment = window_.environment_;
  try_admit(environment.get_time());
  if (is_admitted()) co_return;
  mark_coverage("client_congestion_wait");
  deadline_ = deadline;
  window_.waiting_tickets_.push_back(*this);
  while (is_linked()) {
    co_await admission_.wait(std::min(deadline, environment.get_time() + kCongestionTime));
    const TimePoint now = environment.get_time();
    if (!is_linked() || (now < deadline && window_.is_congested(now))) continue;
    unlink();
    // Without an overload, the running IO waits for an outage that may not concern this one.
    if (now < deadline) admit(now);
  }
}

void CongestionWindow::Ticket::exempt_from_limit() {
  if (is_linked()) {
    unlink();
    admission_.notify_one();
  } else if (std::exchange(running_count_, 0) > 0) {
    --window_.running_count_;
  } else {
    return;
  }
  is_exempt_ = true;
  window_.admit_waiting_io();
}

void CongestionWindow::remove_limit() {
  limit_ = kNoLimit;
  admit_waiting_io();
}

void CongestionWindow::adapt_limit(const Ticket& ticket) {
  const TimePoint now = environment_.get_time();
  last_latency_ = now - ticket.start_time_;
  if (is_congested(now) && last_latency_ > max_latency_) {
    // By Little's law, this many would have had the maximum latency.
    const auto count = static_cast<size_t>(ticket.running_count_ * max_latency_ / last_latency_);
    limit_ = std::clamp<size_t>(count, 1, limit_);
    // Behind a link, only the attachment's own IO has made it that long, so the next will be faster.
    if (is_limited_by_link()) last_latency_ = last_latency_ * limit_ / ticket.running_count_;
  } else if (limit_ != kNoLimit && running_count_ + 1 >= limit_) {
    ++limit_;
  } else if (!is_congested(now)) {
    limit_ = kNoLimit;
  } else if (limit_ == kNoLimit) {
    // Latencies show a growing backlog only seconds later.
    limit_ = running_count_ + 1;
  }
  admit_waiting_io();
}

void CongestionWindow::admit_waiting_io() {
  const TimePoint now = environment_.get_time();
  const TimePoint min_deadline = now + 2 * std::max(last_latency_, max_latency_);
  while (!waiting_tickets_.empty() && waiting_tickets_.front().deadline_ < min_deadline)
    late_tickets_.splice(late_tickets_.end(), waiting_tickets_, waiting_tickets_.begin());
  while (running_count_ < limit_ && !(waiting_tickets_.empty() && late_tickets_.empty())) {
    // Once some IO has to time out, the newest goes first, because it is the least likely to expire in
    // flight.
    IntrusiveList<Ticket>& tickets = waiting_tickets_.empty() ? late_tickets_ : waiting_tickets_;
    Ticket& ticket = late_tickets_.empty() ? tickets.front() : tickets.back();
    ticket.unlink();
    ticket.admit(now);
    ticket.admission_.notify_one();
  }
}

}  // namespace twinblock
