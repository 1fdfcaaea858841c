#pragma once

#include <mutex>
#include <optional>

namespace twinblock {

// Protects state that the queues of an attachment share, and does nothing for an attachment without queues.
// No critical section suspends, blocks or runs an application's code.
class OptionalMutex {
 public:
  explicit OptionalMutex(bool is_enabled = false) : is_enabled_(is_enabled) {}

  void lock() {
    if (!is_enabled_) return;
    // A critical section is far shorter than a sleep on the futex.
    for (int attempt = 0; attempt < kSpinCount; ++attempt) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }
  void unlock() {
    if (is_enabled_) mutex_.unlock();
  }

 private:
  static constexpr int kSpinCount = 64;

  bool is_enabled_;
  std::mutex mutex_;
};

// Holds a list entry whose destructor needs `mutex`. The caller locks it for every other use.
template <typename Value>
class GuardedOptional : public std::optional<Value> {
 public:
  explicit GuardedOptional(OptionalMutex& mutex) : mutex_(mutex) {}
  GuardedOptional(const GuardedOptional&) = delete;
  GuardedOptional& operator=(const GuardedOptional&) = delete;
  ~GuardedOptional() {
    const std::lock_guard lock(mutex_);
    this->reset();
  }

 private:
  OptionalMutex& mutex_;
};

}  // namespace twinblock
