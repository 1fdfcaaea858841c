#pragma once

#include <boost/container/flat_set.hpp>
#include <utility>

#include "io/synchronization.h"
#include "protocol/range_lock.h"

namespace twinblock {

// The range locks that a shared attachment was granted in one group, and the tokens reserved for them (L5). A
// lock may have been revoked since: the replicas check it with each write.
class RangeLockCache {
 public:
  // The token of a range-locked write, for as long as the write's outcome may have to be resolved (L8).
  class TokenUse : public AutoUnlinkHook {
   public:
    // Precondition: cache.can_write().
    explicit TokenUse(RangeLockCache& cache)
        : token(std::exchange(cache.next_token_, cache.next_token_ + 1)), index_(cache.use_count_++) {
      cache.uses_.push_back(*this);
    }
    const Token token;

   private:
    friend class RangeLockCache;
    uint64_t index_;
  };

  bool can_write(const BlockRange& range, Epoch epoch, uint32_t access_generation) const {
    return access_generation == access_generation_ && next_token_ < end_token_ &&
           get_token_epoch(next_token_) == epoch && is_within_lock_unit(range) &&
           units_.contains({range.segment.index, get_first_lock_unit(range)}) &&
           (uses_.empty() || use_count_ - uses_.front().index_ < kStoredVersionCount);
  }

  // Precondition: every replica has installed the lock.
  void add_lock(const BlockRange& range, Token lock_token, uint32_t access_generation) {
    const std::pair scope(get_token_epoch(lock_token), access_generation);
    const std::pair current_scope(get_token_epoch(end_token_), access_generation_);
    if (scope < current_scope) return;
    if (scope > current_scope) units_.clear();
    access_generation_ = access_generation;
    units_.emplace(range.segment.index, get_first_lock_unit(range));
    // All locks use the newest tokens, so the tokens of one attachment only increase.
    if (lock_token < end_token_) return;
    next_token_ = lock_token + 1;
    end_token_ = lock_token + kRangeLockTokenCount;
  }

  void remove_locks(const BlockRange& range) {
    units_.erase(units_.lower_bound({range.segment.index, get_first_lock_unit(range)}),
                 units_.upper_bound({range.segment.index, get_last_lock_unit(range)}));
  }

  // For the layers below the live one.
  void remove_locks_below(uint32_t segment_index) {
    units_.erase(units_.begin(), units_.lower_bound({segment_index, 0}));
  }

 private:
  boost::container::flat_set<std::pair<uint32_t, uint32_t>> units_;  // Segment index and unit index.
  uint32_t access_generation_ =
      0;  // A change of access erases the locks and their record (L8) on the replicas.
  Token next_token_{};
  Token end_token_{};
  uint64_t use_count_ = 0;
  IntrusiveList<TokenUse> uses_;
};

}  // namespace twinblock
