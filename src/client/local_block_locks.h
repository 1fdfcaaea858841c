#pragma once

#include "client/io_context.h"
#include "io/synchronization.h"

namespace twinblock {

// Orders the writes of one attachment to one group. Overlapping locks are granted in arrival order. A shared
// lock costs a list insertion unless a partial write is in progress.
class LocalBlockLocks {
 public:
  // Requested by its constructor and released by its destructor.
  class Lock : public AutoUnlinkHook {
   public:
    Lock(LocalBlockLocks& table, const IoContext& io, const BlockRange& range, bool is_exclusive);
    Lock(const Lock&) = delete;
    Lock& operator=(const Lock&) = delete;
    ~Lock();

    bool is_granted() const { return is_granted_; }
    Task<Status> wait_for_grant();

   private:
    bool has_conflict(const Lock& other) const;
    bool is_blocked() const;

    LocalBlockLocks& table_;
    const IoContext& io_;
    BlockRange range_;
    bool is_exclusive_;
    bool is_granted_ = false;
    WaitQueue grant_;
  };

 private:
  IntrusiveList<Lock> locks_;
  int exclusive_count_ = 0;
};

}  // namespace twinblock
