#pragma once

#include <array>
#include <boost/icl/interval_set.hpp>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/random.h"
#include "io/drive.h"
#include "io/environment.h"

namespace twinblock::sim {

struct DiskFaults {
  Duration latency = 100us;  // Per operation, with jitter.
  Duration extra_read_latency{};
  // If nonzero, reads, writes and syncs also queue for a device that takes this long for each.
  Duration serial_service_time{};
  uint64_t bytes_per_second = 0;  // Of all writes together. 0 is unlimited.
  bool is_hung = false;           // No operation completes until this is cleared.
  bool is_full = false;           // Allocating, or writing to unallocated space, fails with kNoSpace.
  uint64_t max_allocated_bytes = UINT64_MAX;  // From this size on, as with is_full.
  // The next so many operations fail with kIoError. A failed write stores a random subset of its sectors, and
  // a failed sync (or write_durably) loses a random subset of the sectors that it should have made durable.
  uint32_t failing_read_count = 0;
  uint32_t reads_before_failure_count = 0;
  uint32_t failing_write_count = 0;
  uint32_t failing_sync_count = 0;
  // The next so many reads that include this offset return a flipped bit there. The medium stays intact.
  uint64_t misread_offset_bytes = 0;
  uint32_t misread_count = 0;
};

struct DiskStatistics {
  uint64_t read_count = 0;
  uint64_t write_count = 0;  // Calls of write() and write_durably().
  uint64_t sync_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t last_read_offset_bytes = 0;
};

// The sparse medium behind a Drive, with a volatile write cache. It outlives crashes. Memory use follows the
// pages written, and copies share their pages.
class Disk : public std::enable_shared_from_this<Disk> {
 public:
  enum class PowerLoss : uint8_t { kRandomSectors, kRandomPages, kLoseAll, kKeepAll };

  Disk(std::string path, uint64_t size_bytes, uint32_t alignment_bytes, uint64_t seed);

  DiskFaults faults;
  DiskStatistics statistics;
  bool is_preallocated = false;  // Only what the Drive reports.
  // Called when a write has reached the cache but has not completed. To test a crash at each write boundary,
  // clone() the disk here and call lose_power() on the clone.
  std::function<void()> write_observer;

  // The drive aborts on an unaligned offset, size or buffer address, and on a range beyond the end.
  std::unique_ptr<Drive> open(Environment& environment);
  // Each sector that is not durable reverts to any content that it has had since it last was.
  void lose_power(PowerLoss mode = PowerLoss::kRandomSectors);
  // Copies the content and the cache, but not the faults. Each clone draws different random numbers.
  std::shared_ptr<Disk> clone();
  // Rolls the content back to that of an earlier clone.
  void restore(const Disk& snapshot);
  void erase_content();
  void flip_bit(uint64_t offset_bytes, int bit_index = 0);
  // Reads of the sector that contains `offset_bytes` fail until it is written again.
  void make_unreadable(uint64_t offset_bytes);
  const std::set<uint64_t>& get_unreadable_offsets() const { return unreadable_offsets_; }

  const std::string& get_path() const { return path_; }
  // Increases whenever the content or its durable part may have changed.
  uint64_t get_change_count() const { return change_count_; }
  size_t get_unsynced_page_count() const { return undo_records_.size(); }
  // The offsets of the 4 KiB pages that hold written data, ascending.
  std::vector<uint64_t> list_written_pages() const;
  std::vector<uint64_t> list_unchanged_pages(const Disk& snapshot) const;
  uint64_t get_allocated_bytes() const { return boost::icl::length(allocated_pages_) * kPageSize; }
  // Immediate access with no alignment rule. The write is durable.
  void read_bytes(uint64_t offset_bytes, MutableByteSpan data) const;
  void write_bytes(uint64_t offset_bytes, ByteSpan data);

 private:
  friend class SimulatedDrive;
  static constexpr uint64_t kPageSize = 4096;
  using Page = std::array<std::byte, kPageSize>;
  using PagePointer = std::shared_ptr<const Page>;  // Null for zeros.

  // The content of a page before a write that is not yet durable.
  struct UndoRecord {
    PagePointer page;
    uint64_t write_sequence = 0;
  };

  static PagePointer patch_page(const PagePointer& page, uint64_t offset_bytes, ByteSpan data);
  PagePointer find_page(uint64_t page_index) const;
  bool is_readable(uint64_t offset_bytes, uint64_t size_bytes) const;
  bool reserve_space(uint64_t offset_bytes, uint64_t size_bytes);
  void write_to_cache(uint64_t offset_bytes, ByteSpan data, uint64_t write_sequence);
  void make_range_durable(uint64_t offset_bytes, uint64_t size_bytes);
  void make_writes_durable(const std::function<bool(uint64_t write_sequence)>& is_selected);
  void release_space(uint64_t offset_bytes, uint64_t size_bytes);

  std::string path_;
  uint64_t size_bytes_;
  uint32_t alignment_bytes_;
  uint32_t medium_id_;  // A clone has another one; a restore keeps it.
  Random random_;
  std::map<uint64_t, PagePointer> pages_;
  std::map<uint64_t, std::vector<UndoRecord>> undo_records_;  // By page index, oldest first.
  boost::icl::interval_set<uint64_t> allocated_pages_;
  uint64_t write_sequence_ = 0;
  uint64_t change_count_ = 0;
  std::set<uint64_t> unreadable_offsets_;  // Of sectors.
};

}  // namespace twinblock::sim
