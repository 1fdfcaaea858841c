// Synchronization between the tasks of one Environment. A notification never resumes a task inline: it goes
// through the run queue, so the notifier is not re-entered. Waiters are served in order.
#pragma once

#include <coroutine>
#include <cstdint>
#include <utility>

#include "io/environment.h"
#include "io/task.h"

namespace twinblock {

// Suspends a task until a notification or a deadline. co_await yields false at the deadline.
class Waiter final : public Runnable {
 public:
  Waiter(Environment& environment, IntrusiveList<Waiter>* queue, TimePoint deadline)
      : environment_(environment), queue_(queue), deadline_(deadline) {}

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    handle_ = handle;
    if (queue_ != nullptr) queue_->push_back(*this);
    if (deadline_ != kNoDeadline) environment_.arm_timer(timer_, deadline_);
  }
  bool await_resume() const { return is_notified_; }

  void notify() {
    is_notified_ = true;
    timer_.cancel();
    environment_.schedule(*this);
  }
  void run() override { handle_.resume(); }

 private:
  Environment& environment_;
  IntrusiveList<Waiter>* queue_;
  TimePoint deadline_;
  Timer timer_{*this};
  std::coroutine_handle<> handle_;
  bool is_notified_ = false;
};

// Always suspends. A duration of zero lets the shard poll for events before the task continues.
[[nodiscard]] inline Waiter sleep_until(Environment& environment, TimePoint deadline) {
  return {environment, nullptr, deadline};
}
[[nodiscard]] inline Waiter sleep_for(Environment& environment, Duration duration) {
  return sleep_until(environment, environment.get_time() + duration);
}

// Suspends background work until the shard has nothing else to do, but no longer than `deadline`.
class LowPriorityWaiter final : public Runnable, public std::suspend_always {
 public:
  LowPriorityWaiter(Environment& environment, TimePoint deadline)
      : environment_(environment), deadline_(deadline) {}

  void await_suspend(std::coroutine_handle<> handle) {
    handle_ = handle;
    environment_.schedule_at_low_priority(*this);
    environment_.arm_timer(timer_, deadline_);
  }
  void run() override {
    timer_.cancel();
    handle_.resume();
  }

 private:
  Environment& environment_;
  TimePoint deadline_;
  Timer timer_{*this};
  std::coroutine_handle<> handle_;
};

[[nodiscard]] inline LowPriorityWaiter yield_at_low_priority(Environment& environment, Duration timeout) {
  return {environment, environment.get_time() + timeout};
}

// A condition variable: test the condition in a loop.
class WaitQueue {
 public:
  explicit WaitQueue(Environment& environment) : environment_(environment) {}

  [[nodiscard]] Waiter wait(TimePoint deadline = kNoDeadline) { return {environment_, &waiters_, deadline}; }
  bool has_waiters() const { return !waiters_.empty(); }
  void notify_one() {
    if (has_waiters()) waiters_.front().notify();
  }
  void notify_all() {
    while (has_waiters()) waiters_.front().notify();
  }

 private:
  Environment& environment_;
  IntrusiveList<Waiter> waiters_;
};

// A counting semaphore that grants in order. It must outlive its permits and waiters.
class Semaphore {
 public:
  class [[nodiscard]] Permit {
   public:
    Permit() = default;
    Permit(Semaphore& semaphore, uint64_t count) : semaphore_(&semaphore), count_(count) {}
    Permit(Permit&& other) noexcept { *this = std::move(other); }
    Permit& operator=(Permit&& other) noexcept {
      std::swap(semaphore_, other.semaphore_);
      std::swap(count_, other.count_);
      return *this;
    }
    ~Permit() {
      if (semaphore_ != nullptr) semaphore_->release(count_);
    }
    explicit operator bool() const { return semaphore_ != nullptr; }

   private:
    Semaphore* semaphore_ = nullptr;
    uint64_t count_ = 0;
  };

  Semaphore(Environment& environment, uint64_t count) : environment_(environment), available_count_(count) {}

  // Does not suspend if `count` units are available and nobody waits. The permit is empty at the deadline.
  Task<Permit> acquire(uint64_t count = 1, TimePoint deadline = kNoDeadline);
  uint64_t get_available_count() const { return available_count_; }

 private:
  struct Request;

  void release(uint64_t count);

  Environment& environment_;
  uint64_t available_count_;
  IntrusiveList<AutoUnlinkHook> requests_;
};

}  // namespace twinblock
