// Owns the space of the drive: which zones are free, in the log or hold slots, and what is live in each.
//
// References change only while a checkpoint is built, and freed space is reusable only once that checkpoint
// is durable, so the previous checkpoint and its log tail stay intact until then.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "store/disk_format.h"
#include "store/store_drive.h"

namespace twinblock::store {

enum class ZoneState : uint8_t {
  kUnbacked,  // Free, and possibly a hole in a sparse file.
  kFree,
  kLogTail,     // Needed for replay.
  kLog,         // Holds records of which only some data blocks are still live.
  kEvacuating,  // A zone whose live blocks the running checkpoint moves into slots.
  kSlots,
};

// Map pages are short-lived and evacuated data is not, so each fills zones of its own.
enum class SlotUse : uint8_t { kMetadata, kData };

class ZoneAllocator {
 public:
  struct Zone {
    ZoneState state = ZoneState::kUnbacked;
    SlotUse use = SlotUse::kData;
    bool has_unaligned_block = false;
    bool is_needed_for_replay = false;  // In the tail of the last durable checkpoint.
    uint16_t unmerged_count = 0;        // Blocks of a log zone that no checkpoint has merged yet.
    uint16_t reserved_count = 0;
    SlotBitmap used_slots{};            // In a log zone: the slots in which a block of the map pages starts.
    SlotBitmap reserved_slots{};        // Used, or freed since the last checkpoint.
    TimePoint evacuation_retry_time{};  // Set once an evacuation has failed to read one of its blocks.

    uint32_t count_used_slots() const;
  };

  ZoneAllocator(Environment& environment, StoreDrive& drive, const Geometry& geometry)
      : drive_(drive), geometry_(geometry), backing_lock_(environment, 1), zones_(1) {}

  // Zones from this index on have not been used.
  uint32_t get_zone_limit() const { return zones_.size(); }
  const Zone& get_zone(uint32_t zone) const { return zones_[zone]; }
  uint32_t get_free_zone_count() const { return free_zones_.size(); }
  uint32_t get_slot_zone_count() const { return slot_zone_count_; }
  uint32_t get_backed_zone_count() const { return zones_.size() - 1 - unbacked_zones_.size(); }
  uint64_t get_hole_count() const { return hole_count_; }
  uint64_t get_free_slot_count() const {
    return hole_count_ + uint64_t{get_free_zone_count()} * geometry_.get_slots_per_zone();
  }

  // Recovery. These return false if the argument contradicts what is already known.
  bool restore_zone(const CheckpointZone& saved);
  bool restore_slot(Sector sector);
  bool restore_tail_zone(uint32_t zone);
  bool restore_unaligned_block(Sector sector);
  void finish_restore();

  bool has_unbacked_zone() const { return get_backed_zone_count() + 1 < geometry_.zone_count; }
  // Whether the last attempt to get space from the file system failed.
  bool is_backing_exhausted() const { return is_backing_exhausted_; }
  // Awaited for each zone that back_zone() makes free.
  void set_zone_initializer(std::function<Task<>(uint32_t zone)> initializer) {
    initialize_zone_ = std::move(initializer);
  }
  // Makes one more zone free. Returns false if there is none, or the file system is full.
  Task<bool> back_zone(bool should_write_zeros = false);
  // After recovery. A sparse copy of the file has holes in the unwritten parts of the zones in use.
  Task<> allocate_used_zone(uint32_t zone);
  uint32_t get_formerly_backed_zone_count() const { return formerly_backed_zones_.size(); }
  // Whether the zone is unbacked only because the store was opened, and may still have its space.
  bool is_formerly_backed(uint32_t zone) const { return formerly_backed_zones_.contains(zone); }
  // Returns the space of one formerly backed or free zone to the file system.
  Task<> unback_zone();

  // Precondition: a zone is free.
  uint32_t allocate_log_zone();
  void add_unmerged_block(Sector sector) {
    Zone& zone = zones_[geometry_.get_zone(sector)];
    ++zone.unmerged_count;
    zone.has_unaligned_block |= to_integer(sector) % kSectorsPerBlock != 0;
  }
  // Until the next call, a few log zones with these sectors are not reclaimed, even without a live block.
  void pin_zones(std::span<const Sector> sectors);
  bool is_pinned(uint32_t zone) const { return pinned_zones_.contains(zone); }
  // Moves all of the tail but its current and next zone out of it, for a checkpoint that covers them.
  void truncate_tail();
  // Turns a log zone into a slot zone whose holes are its garbage, if its blocks are aligned and merged.
  // Call only before a checkpoint changes any reference.
  bool try_convert_to_slots(uint32_t zone);
  // Also for a slot zone, under the same condition.
  void mark_evacuating(uint32_t zone);
  // The emptiest slot zone in which evacuation has found no damage, or 0.
  uint32_t find_reclaimable_slot_zone() const;
  bool is_evacuating(Sector sector) const {
    const uint32_t zone = geometry_.get_zone(sector);
    return zone < evacuating_zones_.size() && evacuating_zones_[zone];
  }
  // Notes a block of an evacuating zone that could not be copied.
  void retain_block(Sector sector, TimePoint retry_time);
  // The same for all that is left in the evacuating zones after the merge: the blocks of lost pages.
  void retain_remaining_blocks(TimePoint retry_time);
  // A retained zone is a log zone whose only live blocks are those that evacuation could not copy.
  bool is_in_retained_zone(Sector sector) const {
    return retained_zones_.contains(geometry_.get_zone(sector));
  }
  uint32_t get_retained_zone_count() const { return retained_zones_.size(); }
  // A retained zone becomes a slot zone if the log can spare it. Each of its unaligned blocks then takes a
  // second slot. A checkpoint saves them as a record with this key, which earlier releases ignore.
  static constexpr std::string_view kUnalignedBlocksKey = "unaligned-blocks/1";
  const std::set<Sector>& get_unaligned_blocks() const { return unaligned_blocks_; }
  // After the merge: the zones of the retained blocks are log zones again, in which only those are live.
  void cancel_incomplete_evacuations();

  // Whether data goes into scattered holes although zones are free.
  void set_should_fill_holes(bool should_fill_holes) { should_fill_holes_ = should_fill_holes; }
  bool should_fill_holes() const { return should_fill_holes_; }
  std::optional<Sector> allocate_slot(SlotUse use);
  void add_log_reference(Sector sector);
  void remove_reference(Sector sector);
  // Mark and sweep. `references` has a bitmap for each zone, and lacks those that are new.
  void mark_reference(std::vector<SlotBitmap>& references, Sector sector) const;
  void remove_unmarked_references(const std::vector<SlotBitmap>& references);

  // After a checkpoint is durable: makes what it freed in one zone reusable, and returns how many slots.
  uint32_t release_freed_space(uint32_t zone);

 private:
  ZoneState get_state(Sector sector) const {
    const uint32_t zone = geometry_.get_zone(sector);
    return zone < zones_.size() ? zones_[zone].state : ZoneState::kUnbacked;
  }
  uint32_t get_slot_index(Sector sector) const;
  uint32_t get_zone_hole_count(const Zone& zone) const {
    return geometry_.get_slots_per_zone() - zone.reserved_count;
  }
  bool can_add_slot_zone() const;
  Zone& get_restored_zone(uint32_t zone);
  uint32_t take_free_zone(ZoneState state);
  uint32_t open_slot_zone(SlotUse use);
  void free_zone(uint32_t zone);
  uint32_t add_slot_zone(uint32_t zone);
  // Forgets the unaligned blocks of the zone that are no longer live, and adds the second slots of the
  // others.
  SlotBitmap collect_needed_slots(uint32_t zone);

  StoreDrive& drive_;
  const Geometry geometry_;
  Semaphore backing_lock_;
  std::function<Task<>(uint32_t zone)> initialize_zone_;
  std::deque<Zone> zones_;
  std::vector<bool> evacuating_zones_;  // Repeats a state compactly, because a checkpoint tests every extent.
  std::deque<uint32_t> unbacked_zones_;  // Below the zone limit; the last is backed first.
  std::vector<uint32_t> free_zones_;     // The last is used first, while it may still be in a cache.
  std::set<uint32_t> formerly_backed_zones_;
  std::map<Sector, TimePoint> retained_blocks_;
  std::map<uint32_t, std::vector<Sector>> retained_zones_;  // With their blocks.
  std::set<Sector> unaligned_blocks_;
  std::set<uint32_t> pinned_zones_;
  std::deque<uint32_t> tail_zones_;
  // By SlotUse: the hole count and index of each slot zone that has holes and is not open.
  std::array<std::set<std::pair<uint32_t, uint32_t>>, 2> zones_by_hole_count_;
  std::array<uint32_t, 2> open_slot_zones_{};  // By SlotUse.
  uint32_t untried_zone_count_ = 0;
  uint32_t slot_zone_count_ = 0;
  uint64_t hole_count_ = 0;
  bool should_fill_holes_ = false;
  bool is_backing_exhausted_ = false;
};

}  // namespace twinblock::store
