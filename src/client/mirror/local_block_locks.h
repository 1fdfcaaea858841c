#pragma once

#include <atomic>

#include "client/mirror/block_write.h"
#include "client/queues/optional_mutex.h"
#include "io/synchronization.h"

namespace twinblock {

// Orders the writes of one attachment to one group. Overlapping locks are granted in arrival order. A shared
// lock costs a list insertion unless a partial write is in progress. The locks may belong to different
// queues.
class LocalBlockLocks {
 public:
  explicit LocalBlockLocks(OptionalMutex& mutex) : mutex_(mutex) {}

  // Call on the thread of `requester`, once that is fenced.
  void notify_waiters(const Requester& requester);

  // Requested by its constructor and released by its destructor.
  class Lock : public AutoUnlinkHook {
   public:
    Lock(LocalBlockLocks& table, const IoContext& io, const BlockRange& range, bool is_exclusive,
         const BlockUpdate* update = nullptr);
    Lock(const Lock&) = delete;
    Lock& operator=(const Lock&) = delete;
    ~Lock();

    bool is_granted() const { return blocker_ == nullptr; }
    Task<Status> wait_for_grant();

    // For the granted lock of an `update`: applies the partial writes of its queue that wait directly behind
    // it to `block`. If its write then fails, each of them is executed by itself. That changes nothing if the
    // failed write took effect, because their sectors are disjoint, provided that no other attachment writes
    // the block.
    void merge_waiting_updates(MutableByteSpan block);
    void complete_merged_updates();
    // Whether the write of an earlier lock has completed this lock's update.
    bool is_update_complete() const { return is_update_complete_; }

   private:
    friend class LocalBlockLocks;

    bool has_conflict(const Lock& other) const;
    bool is_on_same_thread(const Lock& other) const {
      return &io_.get_requester() == &other.io_.get_requester();
    }
    const Lock* find_blocker_before(const Lock& end) const;
    void release();
    bool is_too_late() const;
    void grant_later_locks();
    void notify_waiter(Lock& waiter) const;

    LocalBlockLocks& table_;
    const IoContext& io_;
    BlockRange range_;
    bool is_exclusive_;
    std::atomic<const Lock*> blocker_ = nullptr;  // The last earlier lock that conflicts.
    bool is_update_complete_ = false;
    const BlockUpdate* update_;
    uint64_t merge_id_ = 0;                // Equal for the updates of one write.
    std::optional<TimePoint> grant_time_;  // Set if it had to wait.
    WaitQueue grant_;
    std::optional<Mailbox> mailbox_;  // From the first wait on a node with queues.
  };

 private:
  OptionalMutex& mutex_;
  IntrusiveList<Lock> locks_;
  int exclusive_count_ = 0;
  uint64_t last_merge_id_ = 0;
  // After an outage, the oldest waiter always expires during its write. While holders time out, this grows,
  // and a waiter with less time left yields to later ones.
  Duration min_remaining_time_{};
};

}  // namespace twinblock
