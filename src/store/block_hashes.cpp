#include "store/block_hashes.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/crc64.h"
#include "base/random.h"

namespace twinblock::store {
namespace {

constexpr GroupId kHashGroupId{UINT32_MAX};
constexpr GroupId kPreviousHashGroupId{UINT32_MAX - 1};

// The fields of a log entry that hold hashes.
struct HashFields {
  uint32_t segment_index = 0;
  uint32_t checksum = 0;
  NamespaceId namespace_id{};
  Version version;
};
using HashArray = std::array<uint32_t, kHashesPerEntry>;

LogEntry encode_hashes(GroupId group_id, const HashArray& values) {
  const auto fields = std::bit_cast<HashFields>(values);
  return {{group_id, fields.segment_index, fields.namespace_id},
          {.payload = 1,
           .entry_kind = to_integer(EntryKind::kSettle),
           .version = fields.version,
           .checksum = fields.checksum,
           .flags = kRunZero}};
}

HashArray decode_hashes(const LogEntry& entry) {
  const HashFields fields{entry.segment.index, entry.extent.checksum, entry.segment.namespace_id,
                          entry.extent.version};
  return std::bit_cast<HashArray>(fields);
}

}  // namespace

uint32_t compute_block_hash(ByteSpan block) {
  const uint64_t checksum = compute_reflected_crc64(block);
  return static_cast<uint32_t>(Random(checksum)());
}

SectorHashes compute_sector_hashes(ByteSpan block) {
  SectorHashes hashes{};
  for (size_t index = 0; index < hashes.size(); ++index)
    hashes[index] = compute_block_hash(block.subspan(index * kSectorSize, kSectorSize));
  return hashes;
}

bool is_block_intact(ByteSpan block, const HashedEntry& extent) {
  return compute_crc32c(block) == extent.checksum &&
         (extent.hash == 0 || compute_block_hash(block) == extent.hash);
}

bool is_hash_entry(const LogEntry& entry) {
  return entry.get_kind() == EntryKind::kSettle && entry.segment.group_id >= kPreviousHashGroupId;
}

void append_hash_entries(std::span<const uint32_t> hashes, std::vector<LogEntry>& entries) {
  for (size_t index = 0; index < hashes.size(); index += kHashesPerEntry) {
    HashArray values{};
    std::copy_n(hashes.begin() + index, std::min(values.size(), hashes.size() - index), values.begin());
    entries.push_back(encode_hashes(kHashGroupId, values));
  }
}

std::vector<SectorHashes> list_previous_hashes(std::span<const LogEntry> entries) {
  std::vector<SectorHashes> hashes;
  for (size_t index = 0; index < entries.size(); index += get_entry_length(entries[index])) {
    if (is_hash_entry(entries[index]) && entries[index].segment.group_id == kPreviousHashGroupId)
      hashes.push_back(decode_hashes(entries[index]));
  }
  return hashes;
}

std::vector<HashedEntry> list_data_extents(std::span<const LogEntry> entries) {
  std::vector<HashedEntry> extents;
  size_t hashed_count = 0;
  for (size_t index = 0; index < entries.size(); index += get_entry_length(entries[index])) {
    const LogEntry& entry = entries[index];
    if (is_write(entry.get_kind()) && entry.extent.has_data()) extents.push_back({entry.extent});
    if (!is_hash_entry(entry) || entry.segment.group_id != kHashGroupId) continue;
    for (const uint32_t hash : decode_hashes(entry)) {
      if (hashed_count < extents.size()) extents[hashed_count++].hash = hash;
    }
  }
  return extents;
}

}  // namespace twinblock::store
