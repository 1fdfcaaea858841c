// Reads the log tail during recovery.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "io/drive.h"
#include "store/disk_format.h"

namespace twinblock::store {

struct LogRecord {
  RecordHeader header;
  uint32_t zone = 0;
  uint32_t offset_bytes = 0;
  uint32_t size_bytes = 0;
  bool is_summary = false;  // Stands for all records of its zone.
  std::vector<LogEntry> entries;
  SlotBitmap torn_blocks{};  // See TornRecord.
};

// Returns the record at the start of `bytes`, if its header and entries are intact.
std::optional<LogRecord> decode_record(const Geometry& geometry, uint64_t salt, ByteSpan bytes);

struct LogEnd {
  LogPosition position;
  bool has_unknown_tail = false;          // A record at `position` has damaged or unreadable entries.
  std::optional<TornRecord> torn_record;  // Before `position`. The superblock lacks it, but has room for it.
};

// Calls `apply` for each record after the checkpoint whose entries are intact, and makes those records
// durable. Fails with kDataLoss if a record before the last is unreadable.
Task<Result<LogEnd>> replay_log(Drive& drive, const Superblock& superblock,
                                std::function<Status(const LogRecord&)> apply);

// Erases what follows `end`, so that a later write cannot complete the remains of a torn record.
Task<Status> truncate_log(Drive& drive, const Geometry& geometry, LogPosition end);

}  // namespace twinblock::store
