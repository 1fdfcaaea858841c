// R7: a last log record of which opening could read neither copy of the entries. The fault may be transient,
// so the record stays in its zone, and the log continues in other zones.
#pragma once

#include <set>
#include <string_view>

#include "base/checksum.h"
#include "store/disk_format.h"

namespace twinblock::store {

struct UnknownTail {
  // A checkpoint saves it as a record with this key, after the records whose changes it tracks.
  static constexpr std::string_view kRecordKey = "unknown-tail/1";
  static constexpr std::string_view kSlotsKey = "unknown-tail-slots/1";
  // Beyond this, the store no longer keeps the tail.
  static constexpr size_t kMaxChangedKeyCount = 2048;

  static uint32_t hash_key(std::string_view key) { return compute_crc32c(to_bytes(key)); }
  uint64_t get_checkpoint_bytes() const {
    return 2 * sizeof(CheckpointRecord) + kRecordKey.size() + kSlotsKey.size() +
           slots.size() * sizeof(Sector) + sizeof(position) + changed_key_hashes.size() * sizeof(uint32_t);
  }

  LogPosition position;
  std::set<uint32_t> changed_key_hashes;  // Of the records that have changed since.
  std::vector<Sector> slots;              // Those that may hold its data.
};

}  // namespace twinblock::store
