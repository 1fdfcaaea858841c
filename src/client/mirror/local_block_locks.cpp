#include "client/mirror/local_block_locks.h"

#include "base/simulation_hooks.h"

namespace twinblock {
namespace {

constexpr Duration kMaxYieldedTime = 1s;

uint32_t get_sector_mask(const BlockUpdate& update) {
  return ((1U << update.data.size() / kSectorSize) - 1) << update.offset_bytes / kSectorSize;
}

}  // namespace

void LocalBlockLocks::notify_waiters(const Requester& requester) {
  const std::lock_guard guard(mutex_);
  for (Lock& lock : locks_) {
    if (&lock.io_.get_requester() == &requester) lock.grant_.notify_one();
  }
}

LocalBlockLocks::Lock::Lock(LocalBlockLocks& table, const IoContext& io, const BlockRange& range,
                            bool is_exclusive, const BlockUpdate* update)
    : table_(table),
      io_(io),
      range_(range),
      is_exclusive_(is_exclusive),
      update_(update),
      grant_(io.get_environment()) {
  const std::lock_guard guard(table.mutex_);
  table.locks_.push_back(*this);
  table.exclusive_count_ += is_exclusive ? 1 : 0;
  if (table.exclusive_count_ > 0) blocker_ = find_blocker_before(*this);
}

LocalBlockLocks::Lock::~Lock() {
  const std::lock_guard guard(table_.mutex_);
  if (!is_linked()) return;
  if (is_exclusive_ && is_granted()) {
    const TimePoint now = io_.get_environment().get_time();
    table_.min_remaining_time_ = grant_time_ && now >= io_.get_deadline()
                                     ? std::min(2 * (now - *grant_time_), kMaxYieldedTime)
                                     : Duration();
  }
  release();
}

void LocalBlockLocks::Lock::release() {
  if (table_.exclusive_count_ > 0) grant_later_locks();
  unlink();
}

bool LocalBlockLocks::Lock::is_too_late() const {
  return is_exclusive_ && !is_update_complete_ &&
         io_.get_deadline() < *grant_time_ + table_.min_remaining_time_ &&
         std::any_of(
             std::next(table_.locks_.iterator_to(*this)), table_.locks_.cend(),
             [this](const Lock& later) { return later.blocker_ == this; });
}

void LocalBlockLocks::Lock::grant_later_locks() {
  table_.exclusive_count_ -= is_exclusive_ ? 1 : 0;
  // Each search continues where the last one ended, so a waiting lock visits every earlier one only once.
  for (auto later = std::next(table_.locks_.iterator_to(*this)); later != table_.locks_.end(); ++later) {
    if (later->blocker_ != this) continue;
    later->blocker_ = later->find_blocker_before(*this);
    if (later->is_granted()) notify_waiter(*later);
  }
}

void LocalBlockLocks::Lock::notify_waiter(Lock& waiter) const {
  if (is_on_same_thread(waiter)) return waiter.grant_.notify_one();
  if (waiter.mailbox_) waiter.mailbox_->get_sender().send([&waiter] { waiter.grant_.notify_one(); });
}

bool LocalBlockLocks::Lock::has_conflict(const Lock& other) const {
  return (is_exclusive_ || other.is_exclusive_) && is_overlapping(range_, other.range_);
}

const LocalBlockLocks::Lock* LocalBlockLocks::Lock::find_blocker_before(const Lock& end) const {
  for (auto earlier = table_.locks_.iterator_to(end); earlier != table_.locks_.cbegin();) {
    if (has_conflict(*--earlier)) return &*earlier;
  }
  return nullptr;
}

void LocalBlockLocks::Lock::merge_waiting_updates(MutableByteSpan block) {
  const std::lock_guard guard(table_.mutex_);
  merge_id_ = ++table_.last_merge_id_;
  uint32_t sector_mask = get_sector_mask(*update_);
  for (auto later = std::next(table_.locks_.iterator_to(*this)); later != table_.locks_.end(); ++later) {
    if (!has_conflict(*later)) continue;
    if (!is_on_same_thread(*later)) return;
    const BlockUpdate* const update = later->update_;
    // A merged update runs again after a failure, which would repeat an addition.
    if (update == nullptr || update->addition != nullptr || update_->addition != nullptr ||
        !update->expected.empty() || (get_sector_mask(*update) & sector_mask) != 0 ||
        later->io_.get_access_generation() != io_.get_access_generation() ||
        later->io_.get_write_options().max_attach_count != 0 ||
        !later->io_.get_write_options().approve_immediate_transmission()) {
      return;
    }
    mark_coverage("client_merged_update");
    sector_mask |= get_sector_mask(*update);
    apply_update(*update, block);
    later->merge_id_ = merge_id_;
    later->io_.record_sent_write();
  }
}

void LocalBlockLocks::Lock::complete_merged_updates() {
  const std::lock_guard guard(table_.mutex_);
  for (Lock& other : table_.locks_) {
    if (other.merge_id_ == merge_id_) other.is_update_complete_ = true;
  }
}

Task<Status> LocalBlockLocks::Lock::wait_for_grant() {
  if (is_granted()) co_return Status();
  if (const PostFunction& post = io_.get_requester().post) {
    const std::lock_guard guard(table_.mutex_);
    mailbox_.emplace(post);
  }
  for (;;) {
    if (is_granted() && !grant_time_) {
      const std::lock_guard guard(table_.mutex_);
      grant_time_ = io_.get_environment().get_time();
      if (!is_too_late()) co_return Status();
      release();
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(io_.get_requester().fence_status);
    if (io_.has_expired())
      co_return Status(ErrorCode::kTimeout, "IO timed out behind a write to the same block");
    co_await grant_.wait(io_.get_deadline());
  }
}

}  // namespace twinblock
