// T7, on the lock owner: combines the writes of many nodes to one block. One writer, the leader, gets its
// token at once. The replies to the others wait until a higher version is settled, and then say "superseded",
// which is what every replica would answer to their data. This halves the messages per write.
//
// Tokens are issued as usual, so the choice of leaders and the timeout affect only speed.
#pragma once

#include <array>
#include <memory>

#include "io/synchronization.h"
#include "protocol/block_run.h"

namespace twinblock {

class WriteCombiner {
  struct Slot;

 public:
  // Waiting for a leader costs two round trips, which pays from about this many concurrent writers.
  static constexpr size_t kMinimumWriterCount = 8;
  // What a paused leader costs the other writers.
  static constexpr Duration kLeaderTimeout = 2ms;

  enum class Role : uint8_t { kIndependent, kLeader, kWaiting, kSuperseded };

  // A token whose reply is delayed.
  class Request : public AutoUnlinkHook {
   public:
    // Precondition: the last call of add_token() was for `block` and returned kWaiting.
    Request(WriteCombiner& combiner, const BlockRange& block, Token token);
    ~Request() { assign_role(Role::kIndependent); }
    Task<> wait_for_role();
    // Not kWaiting after wait_for_role().
    Role get_role() const { return role_; }

   private:
    friend class WriteCombiner;
    void assign_role(Role role);

    Environment& environment_;
    Slot& slot_;
    Token token_;
    Role role_ = Role::kWaiting;
    WaitQueue notification_;
  };

  explicit WriteCombiner(Environment& environment) : environment_(environment) {}
  ~WriteCombiner() { release_all(); }

  // `token` has been issued for a write of exactly `block`. Never returns kSuperseded.
  Role add_token(const BlockRange& block, Token token);
  void record_write(const BlockRange& range) {
    if (slots_ != nullptr) count_write(range);
  }
  void record_settled_runs(const SegmentId& segment, RunSpan runs);
  // Lets every waiting writer proceed by itself.
  void release_all();

 private:
  struct Slot {
    BlockRange block;
    size_t writer_count = 0;  // Tokens whose write has not arrived.
    Token leader_token{};
    size_t waiter_count = 0;
    IntrusiveList<Request> waiters;  // In token order.
  };
  using Slots = std::array<Slot, 16>;

  Slot& get_slot(const BlockRange& block);
  void count_write(const BlockRange& range);
  static void promote_last_waiter(Slot& slot, Token settled_token);
  static void release_slot(Slot& slot);

  Environment& environment_;
  std::unique_ptr<Slots> slots_;  // Allocated by the first token of a shared attachment.
};

}  // namespace twinblock
