#include "store/block_hashes.h"

#include <isa-l/crc64.h>

#include <algorithm>

#include "base/random.h"

namespace twinblock::store {
namespace {

constexpr GroupId kHashGroupId{UINT32_MAX};

// The fields of a log entry that hold hashes.
struct HashFields {
  uint32_t segment_index = 0;
  uint32_t checksum = 0;
  VolumeId volume_id{};
  Version version;
};
using HashArray = std::array<uint32_t, kHashesPerEntry>;

}  // namespace

uint32_t compute_block_hash(ByteSpan block) {
  const uint64_t checksum =
      crc64_jones_refl(0, reinterpret_cast<const unsigned char*>(block.data()), block.size());
  return static_cast<uint32_t>(Random(checksum)());
}

void append_hash_entries(std::span<const uint32_t> hashes, std::vector<LogEntry>& entries) {
  for (size_t index = 0; index < hashes.size(); index += kHashesPerEntry) {
    HashArray values{};
    std::copy_n(hashes.begin() + index, std::min(values.size(), hashes.size() - index), values.begin());
    const auto fields = std::bit_cast<HashFields>(values);
    entries.push_back(LogEntry::from_run(
        EntryKind::kSettle, {kHashGroupId, fields.segment_index, fields.volume_id},
        {.block_count = 1, .version = fields.version, .checksum = fields.checksum, .flags = kRunZero}));
  }
}

std::vector<uint32_t> decode_block_hashes(std::span<const LogEntry> entries, uint64_t data_block_count) {
  const uint64_t entry_count = count_hash_entries(data_block_count);
  size_t index = 0;
  while (index + entry_count < entries.size())
    index += std::min(get_entry_length(entries[index]), entries.size());
  if (index + entry_count != entries.size()) return {};
  std::vector<uint32_t> hashes;
  for (const LogEntry& entry : entries.last(entry_count)) {
    if (entry.get_kind() != EntryKind::kSettle || entry.segment.group_id != kHashGroupId) return {};
    const auto values = std::bit_cast<HashArray>(HashFields{entry.segment.index, entry.extent.checksum,
                                                            entry.segment.volume_id, entry.extent.version});
    hashes.insert(hashes.end(), values.begin(), values.end());
  }
  return hashes;
}

}  // namespace twinblock::store
