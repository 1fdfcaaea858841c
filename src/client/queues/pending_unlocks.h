#pragma once

#include <map>
#include <mutex>
#include <utility>

#include "protocol/data_message.h"

namespace twinblock {

struct BlockUnlock {
  BlockRange range;
  LockId lock_id{};
};

// Q4: the unanswered unlocks of the queues in one group. An unlock outlives its request, so its queue may be
// idle or closed when it needs a resend. Thread-safe.
class PendingUnlocks {
 public:
  void add_unlock(const BlockUnlock& unlock) {
    const std::lock_guard lock(mutex_);
    recent_unlocks_.emplace(unlock.lock_id, unlock);
  }
  void remove_unlock(LockId lock_id) {
    const std::lock_guard lock(mutex_);
    recent_unlocks_.erase(lock_id);
    old_unlocks_.erase(lock_id);
  }
  // Removes those that were already pending at the previous call.
  std::map<LockId, BlockUnlock> take_old_unlocks() {
    const std::lock_guard lock(mutex_);
    return std::exchange(old_unlocks_, std::exchange(recent_unlocks_, {}));
  }

 private:
  std::mutex mutex_;
  std::map<LockId, BlockUnlock> recent_unlocks_;
  std::map<LockId, BlockUnlock> old_unlocks_;
};

}  // namespace twinblock
