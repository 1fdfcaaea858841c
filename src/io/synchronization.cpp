#include "io/synchronization.h"

namespace twinblock {

struct Semaphore::Request : AutoUnlinkHook {
  Request(Semaphore& owner, uint64_t requested_count)
      : semaphore(owner), count(requested_count), grant(owner.environment_) {}
  // A request that leaves the head of the queue may unblock smaller ones behind it.
  ~Request() {
    unlink();
    semaphore.release(0);
  }

  Semaphore& semaphore;
  uint64_t count;
  WaitQueue grant;
  Permit permit;
};

Task<Semaphore::Permit> Semaphore::acquire(uint64_t count, TimePoint deadline) {
  if (requests_.empty() && count <= available_count_) {
    available_count_ -= count;
    co_return Permit(*this, count);
  }
  Request request(*this, count);
  requests_.push_back(request);
  co_await request.grant.wait(deadline);
  co_return std::move(request.permit);
}

void Semaphore::release(uint64_t count) {
  available_count_ += count;
  while (!requests_.empty()) {
    auto& request = static_cast<Request&>(requests_.front());
    if (request.count > available_count_) return;
    available_count_ -= request.count;
    request.unlink();
    request.permit = Permit(*this, request.count);
    request.grant.notify_one();
  }
}

}  // namespace twinblock
