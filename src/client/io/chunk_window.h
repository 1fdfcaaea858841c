#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/ids.h"
#include "io/synchronization.h"

namespace twinblock {

// Limits the chunks of one attachment that are in flight at once, which keeps large IO from filling the
// connections ahead of other IO. The chunks of a stalled group count only against a window of that group.
//
// Small and large requests each get half of the units, and within each class the oldest goes first: requests
// that advance in turn could all time out. A chunk takes its group's and the common units together, because
// a younger request that held the former would delay the oldest.
class ChunkWindow {
  struct GroupWindow;

 public:
  static constexpr uint64_t kSize = 64;

  struct Priority {
    bool is_small = false;
    uint64_t rank = 0;  // From draw_rank().
  };

  // Must not outlive the window.
  class Slot : public AutoUnlinkHook {
   public:
    Slot(ChunkWindow& window, GroupWindow& group, uint64_t unit_count, bool is_small);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    // Call when the chunk has ended without a timeout.
    void record_progress() { group_.tick_count = 0; }
    void release_common_units() { window_.common_units_.free_count += std::exchange(common_unit_count_, 0); }

   private:
    ChunkWindow& window_;
    GroupWindow& group_;
    uint64_t unit_count_;
    uint64_t common_unit_count_;
  };

  explicit ChunkWindow(Environment& environment) : environment_(environment) {}

  uint64_t draw_rank() { return ++last_rank_; }
  // Yields null at the deadline. Precondition: no other waiter has that rank.
  Task<std::unique_ptr<Slot>> acquire_slot(GroupId group_id, uint64_t unit_count, TimePoint deadline,
                                           Priority priority);
  // Call every PauseClock::kTickInterval.
  void run_tick();

 private:
  struct Request;

  struct UnitPool {
    void take_units(uint64_t unit_count, bool is_small);
    // Returns the one whose turn it is. Either may be null.
    Request* select_request(Request* small_request, Request* large_request) const;

    uint64_t free_count = kSize;
    uint64_t small_turn_count = 0;  // The units that small requests may take before the next large chunk.
  };

  struct GroupWindow {
    bool is_stalled() const { return tick_count >= 2; }
    // One chunk per tick shows whether a stall has ended. More would prolong that of a slow group.
    bool admits_large_chunk() const { return !is_stalled() || !has_recent_large_chunk || slots.empty(); }

    UnitPool units;
    std::map<uint64_t, Request*> small_requests;  // By rank.
    std::map<uint64_t, Request*> large_requests;
    IntrusiveList<Slot> slots;
    uint64_t tick_count = 0;              // With chunks in flight, since the last progress.
    bool has_recent_large_chunk = false;  // Since the last tick.
  };

  // Returns null if the request whose turn it is lacks units. No other may take them meanwhile.
  Request* find_admissible_request() const;
  void notify_admissible_request() const;

  Environment& environment_;
  UnitPool common_units_;
  uint64_t last_rank_ = 0;
  std::map<GroupId, GroupWindow> groups_;
  std::set<GroupId> waiting_group_ids_;
};

}  // namespace twinblock
