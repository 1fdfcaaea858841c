#pragma once

#include <map>
#include <memory>

#include "base/ids.h"
#include "client/io/ranked_semaphore.h"

namespace twinblock {

// Limits the chunks of one attachment that are in flight at once, which keeps large IO from filling the
// connections ahead of other IO. The chunks of a stalled group count only against a window of that group.
class ChunkWindow {
 public:
  static constexpr uint64_t kSize = 16;

  // Must not outlive the window.
  struct Slot : AutoUnlinkHook {
    Semaphore::Permit group_permit;
    Semaphore::Permit common_permit;
  };

  explicit ChunkWindow(Environment& environment)
      : environment_(environment), common_units_(environment, kSize) {}

  // Requests that advance in turn could all time out, so each draws a rank, and the lowest one goes first.
  uint64_t draw_rank() { return ++last_rank_; }
  // Yields null at the deadline.
  Task<std::unique_ptr<Slot>> acquire_slot(GroupId group_id, uint64_t unit_count, TimePoint deadline,
                                           uint64_t rank);
  // Call when a chunk of the group has ended without a timeout.
  void record_progress(GroupId group_id) { groups_.at(group_id).tick_count = 0; }
  // Call every PauseClock::kTickInterval.
  void run_tick();

 private:
  struct GroupWindow {
    explicit GroupWindow(Environment& environment) : units(environment, kSize) {}

    bool is_stalled() const { return tick_count >= 2; }

    RankedSemaphore units;
    IntrusiveList<Slot> slots;
    uint64_t tick_count = 0;  // With chunks in flight, since the last progress.
  };

  Environment& environment_;
  RankedSemaphore common_units_;
  uint64_t last_rank_ = 0;
  std::map<GroupId, GroupWindow> groups_;
};

}  // namespace twinblock
