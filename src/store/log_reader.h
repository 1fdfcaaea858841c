// Reads the log tail during recovery.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "io/drive.h"
#include "store/block_store.h"
#include "store/disk_format.h"

namespace twinblock::store {

struct LogRecord {
  RecordHeader header;
  uint32_t zone = 0;
  uint32_t offset_bytes = 0;
  uint32_t size_bytes = 0;
  bool is_summary = false;   // Stands for all records of its zone.
  bool is_degraded = false;  // One of the two copies of its header and entries is damaged.
  std::vector<LogEntry> entries;
  SlotBitmap torn_blocks{};  // See TornRecord.
};

// Returns the record at the start of `bytes`, if its header and entries are intact.
std::optional<LogRecord> decode_record(const Geometry& geometry, uint64_t salt, ByteSpan bytes);

struct LogEnd {
  LogPosition position;
  bool has_unknown_tail = false;               // A record at `position` has damaged or unreadable entries.
  std::optional<uint64_t> watermark_sequence;  // The record that an intact watermark names.
  std::optional<TornRecord> torn_record;  // Before `position`. The superblock lacks it, but has room for it.
  bool has_degraded_record = false;
  std::set<uint64_t> stale_copy_offsets;  // Where a header copy of a record at `position` may be.
};

// Calls `apply` for each record after the checkpoint whose entries are intact, and makes those records
// durable. Omits a damaged record above the watermark. Fails with kDataLoss if a record before the last is
// unreadable.
Task<Result<LogEnd>> replay_log(Drive& drive, const Superblock& superblock,
                                std::function<Status(const LogRecord&)> apply);

// Returns the record at `position`, if a copy of its header and entries is intact. Writes nothing.
Task<std::optional<LogRecord>> read_log_record(Drive& drive, const Superblock& superblock,
                                               LogPosition position);

// Whether replay_log() would find both copies of all records up to `last_sequence`. Writes nothing.
Task<bool> is_log_intact(Drive& drive, const Superblock& superblock, uint64_t last_sequence,
                         const ReadPacer& pace_read);

// Returns the sequence of a record or summary in the zone that is above `record_sequence`.
std::optional<uint64_t> find_later_record(const Superblock& superblock, ByteSpan zone_bytes,
                                          uint64_t record_sequence);

// Erases what follows `end`, so that a later write cannot complete the remains of a torn record.
Task<Status> truncate_log(Drive& drive, const Geometry& geometry, const LogEnd& end);

}  // namespace twinblock::store
