// Verifies the data of the last log record during recovery.
#pragma once

#include "io/drive.h"
#include "store/disk_format.h"

namespace twinblock::store {

// One bad read must not decide that the end of the log is damaged.
constexpr uint32_t kMaxRereadCount = 4;

struct RecordData {
  std::vector<HashedEntry> extents;
  Buffer blocks;
  SlotBitmap damaged_blocks{};        // By the index in `extents`.
  bool has_unwritten_sector = false;  // It still has its previous hash.
};

Task<RecordData> read_record_data(Drive& drive, const Geometry& geometry, std::span<const LogEntry> entries);
// They may be readable from a cache without being durable. Writing a damaged block would make a transient
// fault permanent.
Task<Status> rewrite_intact_blocks(Drive& drive, const RecordData& data);

}  // namespace twinblock::store
