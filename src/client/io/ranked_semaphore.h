#pragma once

#include <map>

#include "io/synchronization.h"

namespace twinblock {

// A semaphore that grants to the lowest rank first. It must outlive its permits and waiters.
class RankedSemaphore {
 public:
  // Waits behind at most one ranked request.
  static constexpr uint64_t kNoRank = 0;

  RankedSemaphore(Environment& environment, uint64_t count)
      : environment_(environment), units_(environment, count) {}

  // The permit is empty at the deadline. Precondition: no other waiter has `rank`, unless it is kNoRank.
  Task<Semaphore::Permit> acquire(uint64_t count, TimePoint deadline, uint64_t rank) {
    return rank == kNoRank ? units_.acquire(count, deadline) : acquire_in_order(count, deadline, rank);
  }
  uint64_t get_available_count() const { return units_.get_available_count(); }

 private:
  struct Request;

  Task<Semaphore::Permit> acquire_in_order(uint64_t count, TimePoint deadline, uint64_t rank);

  Environment& environment_;
  Semaphore units_;
  std::map<uint64_t, Request*> requests_by_rank_;
  const Request* acquiring_request_ = nullptr;  // The only ranked request that waits for units_.
};

}  // namespace twinblock
