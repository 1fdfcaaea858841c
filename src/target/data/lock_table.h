// The in-memory ordering state of one replica: tokens (T5), grant counts (T6), block locks (L1, L3, L9, L10)
// and range locks (L5).
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/icl/interval_set.hpp>
#include <map>
#include <optional>

#include "base/ids.h"
#include "base/status.h"
#include "io/synchronization.h"
#include "target/data/range_lock_table.h"
#include "target/data/retried_writes.h"
#include "target/data/write_combiner.h"

namespace twinblock {

struct LockHolder {
  AttachmentId attachment_id{};
  LockId lock_id{};
  bool operator==(const LockHolder&) const = default;
};

// L10: what a lock request of release 1.2.0 will add to a counter of its block.
struct CounterAddition {
  uint32_t offset_bytes = 0;
  uint64_t addend = 0;
};

struct CombinedAddition {
  uint64_t previous_value = 0;
  Version version;  // Of the write that includes it.
};

class LockTable {
 public:
  // For each attachment: its held and queued locks, and the intervals of released ids that are remembered
  // exactly. Outstanding ids separate those intervals, and would be refused if the intervals were merged.
  static constexpr size_t kMaxLockCount = 4096;
  static constexpr size_t kReleasedIntervalCount = 2 * kMaxLockCount;
  // For each volume. A write whose grant count is older than these gets kRetry.
  static constexpr size_t kRecordedGrantCount = 256;
  static constexpr Duration kOldLockAge = 1s;  // From which a lock is reported to the manager.

  // A position in the queue of a block. Destroying it leaves the queue.
  class QueueEntry : public AutoUnlinkHook {
   public:
    QueueEntry(LockTable& table, LockHolder holder, uint64_t connection_id = 0)
        : table_(table), holder_(holder), connection_id_(connection_id), outcome_(table.environment_) {}
    ~QueueEntry() { leave_queue(); }

    // Resumes when the entry has been granted or rejected; find_token() tells which.
    [[nodiscard]] Waiter wait() { return outcome_.wait(); }
    void leave_queue();

    std::optional<CounterAddition> addition;            // Set before request_lock().
    std::optional<CombinedAddition> combined_addition;  // Set in place of a grant.

   private:
    friend class LockTable;
    LockTable& table_;
    LockHolder holder_;
    uint64_t connection_id_;
    std::optional<uint64_t>
        preceding_sum_;  // Of the earlier members, if it is in the current holder's batch.
    WaitQueue outcome_;
  };

  enum class Outcome : uint8_t { kGranted, kQueued, kRefused };
  // Of the write under a lock. It only rises.
  enum class WriteState : uint8_t { kNone, kAdmitted, kStored };

  explicit LockTable(Environment& environment) : environment_(environment), combiner_(environment) {}
  ~LockTable() { reject_queued_requests(); }

  // Rejects the queued requests and restarts the counters. Held locks survive (L3).
  void begin_epoch(Epoch epoch);
  // E5.
  void release_all();
  // F1.
  void release_attachment(AttachmentId attachment_id);
  // L9. Call directly after begin_epoch(): within an epoch, two clients could each keep one replica's lock.
  void revoke_locks(AttachmentId attachment_id);
  // For a deleted volume. An epoch can outlast any number of them.
  void erase_grants(VolumeId volume_id) { recent_grants_.erase(volume_id); }

  // Returns the first of `token_count` consecutive tokens. Empty if the counter is exhausted.
  std::optional<Token> issue_tokens(uint64_t token_count);
  bool is_token_counter_low() const { return token_counter_ >> (kTokenCounterBits - 1) != 0; }

  uint64_t get_grant_count() const { return grant_count_; }
  void record_grant(const BlockRange& block);
  bool has_grant_after(const BlockRange& range, uint64_t grant_count) const {
    return grant_count < grant_count_ && find_grant_after(range, grant_count);
  }

  // Only the lock owner queues a request and issues a token. A request of the holder is granted again.
  Outcome request_lock(const BlockRange& block, QueueEntry& entry, bool is_lock_owner);
  // The token of the grant (0 on another replica than the lock owner), if `holder` holds the lock.
  std::optional<Token> find_token(const BlockRange& block, const LockHolder& holder) const;
  // The attachment that holds the lock, and for how long.
  std::optional<std::pair<AttachmentId, Duration>> find_holder(const BlockRange& block) const;
  // Releases the lock, cancels its queued requests, and refuses its future ones. With `first_batch_value`,
  // the members of its batch are complete (L10); otherwise they stay in the queue.
  void unlock(const BlockRange& block, const LockHolder& holder,
              std::optional<uint64_t> first_batch_value = {});
  // L10. Precondition: the block is locked.
  uint64_t get_batch_sum(const BlockRange& block) const { return locks_.at(block).batch_sum; }

  // Also for a revoked lock, because its write may still be in the store.
  void record_write_state(const BlockRange& block, const LockHolder& holder, Version version,
                          WriteState state);
  // Empty unless the lock was revoked, and has not ended otherwise since (L3).
  std::optional<WriteState> find_revoked_lock(const LockHolder& holder) const;
  // Returns whether a held lock was requested on that connection.
  bool mark_disconnected_locks(uint64_t connection_id);
  // The attachments with a disconnected lock (true), or else with one of at least kOldLockAge.
  std::map<AttachmentId, bool> list_stalled_holders() const;

  // F2: lowers the entry of each attachment to the grant time of its oldest lock.
  void collect_grant_times(std::map<AttachmentId, TimePoint>& grant_times) const;
  size_t get_lock_count() const { return locks_.size(); }
  RangeLockTable& get_range_locks() { return range_locks_; }
  RetriedWrites& get_retried_writes() { return retried_writes_; }
  WriteCombiner& get_combiner() { return combiner_; }

 private:
  struct BlockLock {
    LockHolder holder;
    Token token{};
    TimePoint grant_time;
    uint64_t connection_id = 0;
    bool is_disconnected = false;
    WriteState write_state = WriteState::kNone;
    Version write_version;
    uint64_t batch_sum = 0;
    IntrusiveList<QueueEntry> queue;
  };
  struct AttachmentLocks {
    size_t lock_count = 0;  // Held, queued and revoked.
    std::map<LockId, WriteState> revoked_locks;
    boost::icl::interval_set<uint64_t, std::less, boost::icl::closed_interval<uint64_t>> released_ids;
  };
  struct Grant {
    uint64_t count;
    uint32_t segment_index;
    uint32_t block;
  };
  using LockMap = std::map<BlockRange, BlockLock>;

  bool find_grant_after(const BlockRange& range, uint64_t grant_count) const;
  void grant_lock(LockMap::value_type& entry, const QueueEntry& request, bool is_lock_owner);
  static void complete_batch(BlockLock& lock, uint64_t first_value);
  // Grants the lock to the next in its queue, or erases it. Returns the following lock.
  LockMap::iterator release_lock(LockMap::iterator entry);
  template <typename Predicate>
  void dequeue_requests(BlockLock& lock, Predicate is_selected);
  void reject_queued_requests();

  Environment& environment_;
  Epoch epoch_{};
  uint64_t token_counter_ = 0;
  uint64_t grant_count_ = 0;
  RetriedWrites retried_writes_{environment_};
  WriteCombiner combiner_;
  LockMap locks_;
  std::map<AttachmentId, AttachmentLocks> attachments_;
  std::map<VolumeId, boost::circular_buffer<Grant>> recent_grants_;
  RangeLockTable range_locks_;
};

}  // namespace twinblock
