#include "client/io/ranked_semaphore.h"

#include "base/check.h"

namespace twinblock {

struct RankedSemaphore::Request {
  Request(RankedSemaphore& owner, uint64_t request_rank)
      : semaphore(owner), rank(request_rank), notification(owner.environment_) {
    TWINBLOCK_CHECK(semaphore.requests_by_rank_.emplace(rank, this).second);
  }
  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;
  // The next request resumes through the run queue, so a caller that acquires again at once still precedes
  // it.
  ~Request() {
    semaphore.requests_by_rank_.erase(rank);
    if (semaphore.acquiring_request_ == this) semaphore.acquiring_request_ = nullptr;
    if (!semaphore.requests_by_rank_.empty())
      semaphore.requests_by_rank_.begin()->second->notification.notify_one();
  }

  RankedSemaphore& semaphore;
  uint64_t rank;
  WaitQueue notification;
};

Task<Semaphore::Permit> RankedSemaphore::acquire_in_order(uint64_t count, TimePoint deadline, uint64_t rank) {
  Request request(*this, rank);
  while (acquiring_request_ != nullptr || requests_by_rank_.begin()->first != rank) {
    if (!co_await request.notification.wait(deadline)) co_return Semaphore::Permit();
  }
  acquiring_request_ = &request;
  co_return co_await units_.acquire(count, deadline);
}

}  // namespace twinblock
