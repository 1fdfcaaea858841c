// A second hash of each data block of a log record, with which recovery finds torn blocks. CRC32C cannot: it
// has one value for all blocks that end with their own CRC32C, so the previous content of the zone can pass.
//
// The hashes fill the last entries of the record. These settle a segment that cannot exist, so that every
// release ignores them in a replay.
#pragma once

#include <vector>

#include "store/disk_format.h"

namespace twinblock::store {

constexpr uint64_t kHashesPerEntry = 8;

constexpr uint64_t count_hash_entries(uint64_t data_block_count) {
  return divide_rounding_up(data_block_count, kHashesPerEntry);
}

uint32_t compute_block_hash(ByteSpan block);
void append_hash_entries(std::span<const uint32_t> hashes, std::vector<LogEntry>& entries);
// Empty for the record of an earlier release.
std::vector<uint32_t> decode_block_hashes(std::span<const LogEntry> entries, uint64_t data_block_count);

}  // namespace twinblock::store
