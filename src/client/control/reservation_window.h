// Limits the reservation commands of one attachment. The manager stores the idempotency keys of its last
// kMaxPendingReservationCommandCount changes, so no more may overlap a pending one, which can be resent.
#pragma once

#include <vector>

#include "io/synchronization.h"

namespace twinblock {

class ReservationWindow {
 public:
  // A change keeps its permit until no other change is pending.
  class PendingChange {
   public:
    PendingChange(ReservationWindow& window, Semaphore::Permit permit) : window_(window) {
      window.change_permits_.push_back(std::move(permit));
      ++window.pending_change_count_;
    }
    PendingChange(const PendingChange&) = delete;
    PendingChange& operator=(const PendingChange&) = delete;
    ~PendingChange() {
      if (--window_.pending_change_count_ == 0) window_.change_permits_.clear();
    }

   private:
    ReservationWindow& window_;
  };

  ReservationWindow(Environment& environment, uint64_t command_count)
      : permits_(environment, command_count) {}

  // The permit is empty at the deadline.
  Task<Semaphore::Permit> acquire_permit(TimePoint deadline) { return permits_.acquire(1, deadline); }

 private:
  Semaphore permits_;
  std::vector<Semaphore::Permit> change_permits_;
  int pending_change_count_ = 0;
};

}  // namespace twinblock
