// Finds and decodes the log records of one format.
#pragma once

#include <memory>

#include "io/drive.h"
#include "store/disk_format.h"

namespace twinblock::store {

struct LogRecord {
  RecordHeader header;
  uint32_t zone = 0;
  uint32_t offset_bytes = 0;
  uint32_t size_bytes = 0;   // With the rest of its zone, if it ends that.
  bool is_summary = false;   // Stands for all records of its zone.
  bool is_degraded = false;  // One of the two copies of its header and entries is damaged.
  bool is_single_unit = false;
  bool is_from_successor = false;  // Only the repetition of its entries is intact.
  std::vector<LogEntry> entries;
  std::vector<LogEntry> repeated_entries;  // Of its predecessor.
  SlotBitmap torn_blocks{};                // See TornRecord.
};

class RecordReader {
 public:
  RecordReader(Drive& drive, const Superblock& superblock)
      : drive_(drive), superblock_(superblock), geometry_(superblock.geometry) {}
  virtual ~RecordReader() = default;

  // Empty if no copy of its entries is intact.
  virtual Task<Result<std::optional<LogRecord>>> read_record(LogPosition position) = 0;
  // For such a record: whether it may have become durable. Fails if a later one is intact.
  virtual Task<Result<bool>> inspect_log_end(LogPosition position) = 0;
  // These three follow inspect_log_end(). Damaged data of a record for which the last is true is a torn
  // write.
  virtual bool has_found_partial_record() const { return false; }
  virtual bool detects_interrupted_commits() const { return true; }
  virtual bool is_commit_incomplete(uint64_t /*record_sequence*/) const { return false; }
  // They may be readable from a cache without being durable. Writing the same bytes cannot tear them.
  virtual Task<Status> rewrite_entries(const LogRecord& record) = 0;

  void unload_zone() { loaded_zone_ = 0; }
  // Such an area can hide several records, so the end of the log must be intact.
  const Status& get_large_area_error() const { return large_area_error_; }

 protected:
  Task<Status> load_zone(uint32_t zone);
  // Of the zone that the record at `position` starts.
  Task<std::optional<LogRecord>> read_summary(LogPosition position);
  virtual std::optional<LogRecord> decode_summary(uint64_t offset_bytes, ByteSpan bytes) const = 0;
  Status make_gap_error(uint64_t missing_sequence, uint64_t later_sequence) const;

  Drive& drive_;
  const Superblock& superblock_;
  const Geometry geometry_;
  uint32_t loaded_zone_ = 0;
  Buffer zone_bytes_;
  std::vector<size_t> unreadable_offsets_;

 private:
  Status large_area_error_;
};

std::unique_ptr<RecordReader> create_sector_record_reader(Drive& drive, const Superblock& superblock);
// For versions 1 and 2.
std::unique_ptr<RecordReader> create_legacy_record_reader(Drive& drive, const Superblock& superblock);

}  // namespace twinblock::store
