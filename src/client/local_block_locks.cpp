#include "client/local_block_locks.h"

namespace twinblock {

LocalBlockLocks::Lock::Lock(LocalBlockLocks& table, const IoContext& io, const BlockRange& range,
                            bool is_exclusive)
    : table_(table), io_(io), range_(range), is_exclusive_(is_exclusive), grant_(io.get_environment()) {
  table.locks_.push_back(*this);
  table.exclusive_count_ += is_exclusive ? 1 : 0;
  is_granted_ = table.exclusive_count_ == 0 || !is_blocked();
}

LocalBlockLocks::Lock::~Lock() {
  unlink();
  if (table_.exclusive_count_ == 0) return;
  table_.exclusive_count_ -= is_exclusive_ ? 1 : 0;
  for (Lock& other : table_.locks_) {
    if (other.is_granted_ || !has_conflict(other) || other.is_blocked()) continue;
    other.is_granted_ = true;
    other.grant_.notify_one();
  }
}

bool LocalBlockLocks::Lock::has_conflict(const Lock& other) const {
  return (is_exclusive_ || other.is_exclusive_) && is_overlapping(range_, other.range_);
}

bool LocalBlockLocks::Lock::is_blocked() const {
  for (auto earlier = table_.locks_.begin(); &*earlier != this; ++earlier) {
    if (has_conflict(*earlier)) return true;
  }
  return false;
}

Task<Status> LocalBlockLocks::Lock::wait_for_grant() {
  while (!is_granted_) {
    if (io_.has_expired())
      co_return Status(ErrorCode::kTimeout, "IO timed out behind a write to the same block");
    co_await grant_.wait(io_.get_deadline());
  }
  co_return Status();
}

}  // namespace twinblock
