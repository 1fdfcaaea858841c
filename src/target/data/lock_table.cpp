#include "target/data/lock_table.h"

#include <algorithm>

#include "base/simulation_hooks.h"

namespace twinblock {
namespace {

// Locks are refused below the end of the counter, so that the queued ones still get a token.
constexpr uint64_t kMaxTokenCounter = (uint64_t{1} << kTokenCounterBits) - (uint64_t{1} << 32);

}  // namespace

void LockTable::QueueEntry::leave_queue() {
  if (!is_linked()) return;
  unlink();
  --table_.attachments_.at(holder_.attachment_id).lock_count;
  outcome_.notify_all();
}

template <typename Predicate>
void LockTable::dequeue_requests(BlockLock& lock, Predicate is_selected) {
  for (auto position = lock.queue.begin(); position != lock.queue.end();) {
    QueueEntry& entry = *position++;
    if (is_selected(entry.holder_)) entry.leave_queue();
  }
}

void LockTable::reject_queued_requests() {
  combiner_.release_all();
  retried_writes_.remove_all_writes();
  for (auto& [block, lock] : locks_)
    dequeue_requests(lock, [](const LockHolder& /*holder*/) { return true; });
}

void LockTable::begin_epoch(Epoch epoch) {
  reject_queued_requests();
  epoch_ = epoch;
  token_counter_ = grant_count_ = 0;
  recent_grants_.clear();
  range_locks_.begin_epoch();
  // A late lock request of an earlier epoch fails the epoch check, so its id need not be remembered.
  std::erase_if(attachments_, [](const auto& entry) { return entry.second.lock_count == 0; });
}

void LockTable::release_all() {
  reject_queued_requests();
  locks_.clear();
  attachments_.clear();
  range_locks_.release_all();
}

void LockTable::release_attachment(AttachmentId attachment_id) {
  range_locks_.release_attachment(attachment_id);
  if (!attachments_.contains(attachment_id)) return;
  for (auto entry = locks_.begin(); entry != locks_.end();) {
    dequeue_requests(entry->second,
                     [&](const LockHolder& holder) { return holder.attachment_id == attachment_id; });
    entry = entry->second.holder.attachment_id == attachment_id ? release_lock(entry) : std::next(entry);
  }
  attachments_.erase(attachment_id);
}

void LockTable::revoke_locks(AttachmentId attachment_id) {
  std::erase_if(locks_, [&](const LockMap::value_type& entry) {
    const BlockLock& lock = entry.second;
    if (lock.holder.attachment_id != attachment_id) return false;
    TWINBLOCK_CHECK(lock.queue.empty());
    mark_coverage("l9_lock_revoked");
    attachments_.at(attachment_id).revoked_locks[lock.holder.lock_id] = lock.write_state;
    return true;
  });
}

std::optional<Token> LockTable::issue_tokens(uint64_t token_count) {
  if (token_counter_ >= kMaxTokenCounter) return std::nullopt;
  return make_token(epoch_, std::exchange(token_counter_, token_counter_ + token_count) + 1);
}

void LockTable::record_grant(const BlockRange& block) {
  auto& grants = recent_grants_.try_emplace(block.segment.get_volume_id(), kRecordedGrantCount).first->second;
  grants.push_front({++grant_count_, block.segment.index, block.first_block});
  retried_writes_.record_grant(block, grant_count_);
}

bool LockTable::find_grant_after(const BlockRange& range, uint64_t grant_count) const {
  const auto entry = recent_grants_.find(range.segment.get_volume_id());
  if (entry == recent_grants_.end()) return false;
  for (const Grant& grant : entry->second) {
    if (grant.count <= grant_count) return false;
    if (grant.segment_index == range.segment.index && grant.block - range.first_block < range.block_count) {
      return true;
    }
  }
  return entry->second.full() && retried_writes_.has_grant_after(range, grant_count).value_or(true);
}

void LockTable::grant_lock(LockMap::value_type& entry, const QueueEntry& request, bool is_lock_owner) {
  BlockLock& lock = entry.second;
  const LockHolder& holder = lock.holder = request.holder_;
  lock.connection_id = request.connection_id_;
  lock.is_disconnected = false;
  lock.write_state = WriteState::kNone;
  lock.token = is_lock_owner ? make_token(epoch_, ++token_counter_) : Token{};
  lock.grant_time = environment_.get_time();
  ++attachments_[holder.attachment_id].lock_count;
  record_grant(entry.first);
  // L10. The batch is fixed now, so each member has arrived before the write that includes it is sent. In
  // another node's write, an addend would outlast its fence, and in another thread's, its error.
  lock.batch_sum = 0;
  for (QueueEntry& waiter : lock.queue) {
    waiter.preceding_sum_.reset();
    if (request.addition && waiter.addition && waiter.connection_id_ == request.connection_id_ &&
        waiter.holder_.attachment_id == holder.attachment_id &&
        waiter.addition->offset_bytes == request.addition->offset_bytes)
      waiter.preceding_sum_ = std::exchange(lock.batch_sum, lock.batch_sum + waiter.addition->addend);
  }
}

void LockTable::complete_batch(BlockLock& lock, uint64_t first_value) {
  for (auto position = lock.queue.begin(); position != lock.queue.end();) {
    QueueEntry& waiter = *position++;
    if (!waiter.preceding_sum_) continue;
    waiter.combined_addition = {first_value + *waiter.preceding_sum_, lock.write_version};
    waiter.leave_queue();
  }
}

LockTable::Outcome LockTable::request_lock(const BlockRange& block, QueueEntry& entry, bool is_lock_owner) {
  const LockHolder& holder = entry.holder_;
  const auto position = locks_.lower_bound(block);
  const bool is_locked = position != locks_.end() && position->first == block;
  if (is_locked && position->second.holder == holder) return Outcome::kGranted;

  AttachmentLocks& attachment = attachments_[holder.attachment_id];
  if (is_rule_enabled(ProtocolRule::kLateLockRequest) &&
      boost::icl::contains(attachment.released_ids, to_integer(holder.lock_id))) {
    mark_coverage("late_lock_request");
    return Outcome::kRefused;
  }
  if (attachment.lock_count >= kMaxLockCount || token_counter_ >= kMaxTokenCounter) return Outcome::kRefused;
  if (!is_locked) {
    grant_lock(*locks_.try_emplace(position, block), entry, is_lock_owner);
    return Outcome::kGranted;
  }
  if (!is_lock_owner) return Outcome::kRefused;
  position->second.queue.push_back(entry);
  ++attachment.lock_count;
  return Outcome::kQueued;
}

std::optional<Token> LockTable::find_token(const BlockRange& block, const LockHolder& holder) const {
  const auto entry = locks_.find(block);
  if (entry == locks_.end() || entry->second.holder != holder) return std::nullopt;
  return entry->second.token;
}

std::optional<std::pair<AttachmentId, Duration>> LockTable::find_holder(const BlockRange& block) const {
  const auto entry = locks_.find(block);
  if (entry == locks_.end()) return std::nullopt;
  return std::pair(entry->second.holder.attachment_id, environment_.get_time() - entry->second.grant_time);
}

LockTable::LockMap::iterator LockTable::release_lock(LockMap::iterator entry) {
  BlockLock& lock = entry->second;
  --attachments_.at(lock.holder.attachment_id).lock_count;
  if (lock.queue.empty()) return locks_.erase(entry);
  // A request that was resent on a new connection is in the queue twice.
  const QueueEntry& next = lock.queue.front();
  dequeue_requests(lock, [&](const LockHolder& holder) { return holder == next.holder_; });
  grant_lock(*entry, next, true);
  return std::next(entry);
}

void LockTable::unlock(const BlockRange& block, const LockHolder& holder,
                       std::optional<uint64_t> first_batch_value) {
  AttachmentLocks& attachment = attachments_[holder.attachment_id];
  attachment.lock_count -= attachment.revoked_locks.erase(holder.lock_id);
  auto& released_ids = attachment.released_ids;
  released_ids.add(to_integer(holder.lock_id));
  if (released_ids.iterative_size() > kReleasedIntervalCount)
    released_ids.add({0, std::next(released_ids.begin())->lower()});
  const auto entry = locks_.find(block);
  if (entry == locks_.end()) return;
  if (entry->second.holder == holder) {
    if (first_batch_value) complete_batch(entry->second, *first_batch_value);
    release_lock(entry);
  } else {
    dequeue_requests(entry->second, [&](const LockHolder& other) { return other == holder; });
  }
}

void LockTable::record_write_state(const BlockRange& block, const LockHolder& holder, Version version,
                                   WriteState state) {
  if (const auto entry = locks_.find(block); entry != locks_.end() && entry->second.holder == holder) {
    entry->second.write_state = std::max(entry->second.write_state, state);
    entry->second.write_version = version;
  } else if (const std::optional<WriteState> previous_state = find_revoked_lock(holder)) {
    attachments_.at(holder.attachment_id).revoked_locks[holder.lock_id] = std::max(*previous_state, state);
  }
}

std::optional<LockTable::WriteState> LockTable::find_revoked_lock(const LockHolder& holder) const {
  const auto attachment = attachments_.find(holder.attachment_id);
  if (attachment == attachments_.end() || !attachment->second.revoked_locks.contains(holder.lock_id))
    return std::nullopt;
  return attachment->second.revoked_locks.at(holder.lock_id);
}

bool LockTable::mark_disconnected_locks(uint64_t connection_id) {
  bool has_lock = false;
  for (auto& [block, lock] : locks_) {
    if (lock.connection_id == connection_id) has_lock = lock.is_disconnected = true;
  }
  return has_lock;
}

std::map<AttachmentId, bool> LockTable::list_stalled_holders() const {
  std::map<AttachmentId, bool> holders;
  for (const auto& [block, lock] : locks_) {
    if (lock.is_disconnected || environment_.get_time() - lock.grant_time >= kOldLockAge)
      holders[lock.holder.attachment_id] |= lock.is_disconnected;
  }
  return holders;
}

void LockTable::collect_grant_times(std::map<AttachmentId, TimePoint>& grant_times) const {
  for (const auto& [block, lock] : locks_) {
    TimePoint& time = grant_times.try_emplace(lock.holder.attachment_id, lock.grant_time).first->second;
    time = std::min(time, lock.grant_time);
  }
}

}  // namespace twinblock
