// A second hash of each data block, which finds torn, lost and misdirected writes. CRC32C cannot: it has one
// value for all blocks that end with their own CRC32C, so the previous content of the sector can pass.
//
// The hashes fill the last entries of a log record. These settle a segment that cannot exist, so that every
// release ignores them in a replay.
#pragma once

#include <vector>

#include "store/disk_format.h"

namespace twinblock::store {

constexpr uint64_t kHashesPerEntry = 8;

constexpr uint64_t count_hash_entries(uint64_t data_block_count) {
  return divide_rounding_up(data_block_count, kHashesPerEntry);
}

using SectorHashes = std::array<uint32_t, kSectorsPerBlock>;

uint32_t compute_block_hash(ByteSpan block);
SectorHashes compute_sector_hashes(ByteSpan block);
bool is_block_intact(ByteSpan block, const HashedEntry& extent);
bool is_hash_entry(const LogEntry& entry);
void append_hash_entries(std::span<const uint32_t> hashes, std::vector<LogEntry>& entries);
// R7: release 1.2.0 could write a record together with its data. One such entry for each data block then has
// the previous hashes of its sectors, which tell an unwritten sector from a damaged one.
std::vector<SectorHashes> list_previous_hashes(std::span<const LogEntry> entries);
// The extents with data that `entries` write, in order. The record of an earlier release has no hashes.
std::vector<HashedEntry> list_data_extents(std::span<const LogEntry> entries);

}  // namespace twinblock::store
