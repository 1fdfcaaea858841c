// T3, R7: a record counts as durable only once a second write has named it in the watermark. Nothing has
// depended on a later record, so damage to one is a torn write, and not the corruption of acknowledged data.
#pragma once

#include <optional>

#include "io/drive.h"
#include "store/disk_format.h"

namespace twinblock::store {

constexpr uint64_t kWatermarkOffset = 4 * kBlockSize;

struct LogWatermark {
  uint64_t record_sequence = 0;
  uint64_t commit_sequence = 0;
};

// Returns one write unit.
Buffer encode_watermark(const Geometry& geometry, uint64_t salt, LogWatermark watermark);
// Empty if the format has no watermark, or it is damaged.
Task<std::optional<LogWatermark>> read_watermark(Drive& drive, const Superblock& superblock);

}  // namespace twinblock::store
