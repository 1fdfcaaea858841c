// The writes that T6 has refused on one replica, and that will be sent again. Without this table, steady lock
// traffic refuses every resend too. It records the grants in their ranges exactly, and from the second
// refusal on it defers new lock requests there until the resend is due.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "io/synchronization.h"

namespace twinblock {

class RetriedWrites {
 public:
  // For a lock request, and so the longest delay that a dead writer causes.
  static constexpr Duration kMaxLockDeferral = 1s;

  explicit RetriedWrites(Environment& environment) : environment_(environment), removals_(environment) {}

  // `grant_count` is that of the refusal.
  void record_refusal(const BlockRange& range, Version version, uint64_t grant_count);
  void remove_write(const BlockRange& range, Version version) {
    if (!writes_.empty()) [[unlikely]]
      erase_write(range, version);
  }
  void remove_all_writes();

  void record_grant(const BlockRange& block, uint64_t grant_count);
  // Empty unless all grants in `range` after `grant_count` have been recorded here.
  std::optional<bool> has_grant_after(const BlockRange& range, uint64_t grant_count) const;

  // Until when a lock request must wait, if at all. It waits for no write that was first refused after
  // `arrival_time`, so writes cannot starve it.
  std::optional<TimePoint> find_deferral_end(const BlockRange& block, TimePoint arrival_time) const;
  [[nodiscard]] Waiter wait_for_removal(TimePoint deadline) { return removals_.wait(deadline); }

 private:
  struct Write {
    BlockRange range;
    Version version;
    uint64_t first_grant_count = 0;  // At the first refusal.
    uint64_t last_grant_count = 0;   // Of the latest grant in `range` since then.
    TimePoint first_refusal_time;
    TimePoint last_refusal_time;
    TimePoint deferral_end;
  };

  std::vector<Write>::iterator find_write(const BlockRange& range, Version version);
  void erase_write(const BlockRange& range, Version version);
  void erase_expired_writes();

  Environment& environment_;
  std::vector<Write> writes_;
  WaitQueue removals_;
};

}  // namespace twinblock
