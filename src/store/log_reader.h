// Reads the log tail during recovery.
#pragma once

#include <functional>

#include "store/block_repair.h"
#include "store/record_reader.h"

namespace twinblock::store {

struct LogEnd {
  LogPosition position;
  bool has_unknown_tail = false;  // A record at `position` has damaged or unreadable entries.
  bool detects_interrupted_commits = false;
  std::optional<TornRecord> torn_record;  // Before `position`. The superblock lacks it, but has room for it.
  bool has_degraded_record = false;
};

// Calls `apply` for each record after the checkpoint whose entries are intact, and makes those records
// durable. Omits a record that a power loss has interrupted. Fails with kDataLoss if a record before the last
// is unreadable.
Task<Result<LogEnd>> replay_log(Drive& drive, const Superblock& superblock,
                                std::function<Status(const LogRecord&)> apply);

// Returns the record at `position`, if a copy of its entries is intact. Writes nothing.
Task<std::optional<LogRecord>> read_log_record(Drive& drive, const Superblock& superblock,
                                               LogPosition position);

// Whether replay_log() would find both copies of all records up to `last_sequence`. Writes nothing.
Task<bool> is_log_intact(Drive& drive, const Superblock& superblock, uint64_t last_sequence,
                         const ReadPacer& pace_read);

}  // namespace twinblock::store
