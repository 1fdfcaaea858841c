// L10: the additions that allow gaps, of one thread of a shared attachment. One of them, the leader, locks
// the block and writes for the others.
//
// The batch is chosen on the node, because only the node knows which calls have ended. A member must have
// been submitted before the lock request: the batch orders directly after the version that this request
// reads, and a write that began later than that may already have returned. It must still wait when the write
// is built, so that a write which follows its error supersedes it.
#pragma once

#include <map>

#include "client/mirror/block_write.h"
#include "io/synchronization.h"

namespace twinblock {

class AdditionBatches {
  struct BlockQueue;

 public:
  class Member : public AutoUnlinkHook {
   public:
    Member(AdditionBatches& batches, const IoContext& io, const BlockUpdate& update);
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member();

    // Yields its result, or nothing once it is the leader.
    Task<std::optional<Status>> wait_for_turn();

    // For the leader, in this order. Each attempt to lock starts with the first.
    void select_batch();
    void apply_batch(MutableByteSpan block);
    void complete_batch(const Status& status);

   private:
    AdditionBatches& batches_;
    const IoContext& io_;
    const BlockUpdate& update_;
    BlockQueue& queue_;
    bool is_selected_ = false;
    std::optional<Status> result_;
    WaitQueue notification_;
  };

 private:
  struct BlockQueue {
    IntrusiveList<Member> members;  // The oldest first, with the leader.
    const Member* leader = nullptr;
  };

  std::map<std::pair<BlockRange, uint32_t>, BlockQueue> queues_;  // By block and access generation.
};

}  // namespace twinblock
