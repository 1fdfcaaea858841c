#pragma once

#include "client/mirror/local_block_locks.h"
#include "client/mirror/range_lock_cache.h"
#include "client/mirror/write_order.h"

namespace twinblock {

// Q1: what orders the writes of one attachment to one group, on all of its queues.
struct WriteState {
  explicit WriteState(bool is_shared_by_queues = false) : mutex(is_shared_by_queues) {}

  void remove_range_locks(const BlockRange& range) {
    const std::lock_guard lock(mutex);
    range_locks.remove_locks(range);
  }
  LockId take_lock_id() {
    const std::lock_guard lock(mutex);
    return LockId{++last_lock_id};
  }
  void begin_shared_write(GuardedOptional<WriteOrder::Entry>& entry, const BlockRange& range, Epoch epoch) {
    const std::lock_guard lock(mutex);
    entry.emplace(write_order, range, epoch);
  }
  Epoch get_oldest_write_epoch(Epoch current_epoch) {
    const std::lock_guard lock(mutex);
    return write_order.get_oldest_epoch(current_epoch);
  }
  bool has_failed_write() {
    const std::lock_guard lock(mutex);
    return write_order.has_failed_write();
  }

  OptionalMutex mutex;  // For all members. local_locks takes it by itself.
  Version last_exclusive_version;
  WriteOrder write_order;
  LocalBlockLocks local_locks{mutex};
  Version last_zero_update_version;
  uint64_t last_lock_id = 0;  // Consecutive, so that a replica can keep the released ids as intervals.
  RangeLockCache range_locks;
};

}  // namespace twinblock
