// A mutation is one logged change of the store. Operations append it with MutationWriter, a replay decodes it
// from the log, and both change the map with apply_mutation().
#pragma once

#include <boost/container/small_vector.hpp>

#include "base/time.h"
#include "store/block_repair.h"
#include "store/disk_format.h"

namespace twinblock::store {

class BlockMap;

struct RecordChange {
  std::string_view key;
  std::optional<std::string_view> value;  // Empty if the key is erased.
};

// Owns none of the bytes that it refers to.
struct Mutation {
  EntryKind kind = EntryKind::kWrite;
  bool is_overwrite = false;  // Not logged. See BlockMap::apply_write().
  SegmentId segment;
  HashedEntry extent;  // Appending sets the sector and the hash of the data.
  ByteSpan data;       // Only of a write that is being appended.
  RecordChange record;
  const TornBlock* torn_block = nullptr;  // Has what kAddTornBlock does not log.

  // If `run` has data, that is the first block of `data`.
  static Mutation from_run(EntryKind kind, const SegmentId& segment, const BlockRun& run,
                           ByteSpan data = {}) {
    TWINBLOCK_CHECK(!run.has_data() || data.size() >= kBlockSize);
    return {.kind = kind,
            .segment = segment,
            .extent = {MapEntry::from_run(run)},
            .data = data.first(run.has_data() ? kBlockSize : 0)};
  }
  static Mutation from_torn_block(const TornBlock& block) {
    Mutation mutation = from_run(EntryKind::kAddTornBlock, block.segment, block.run);
    mutation.torn_block = &block;
    return mutation;
  }
  static Mutation from_record(const RecordChange& change) {
    return {.kind = change.value ? EntryKind::kPutRecord : EntryKind::kEraseRecord, .record = change};
  }

  bool writes_data() const { return is_write(kind) && extent.has_data(); }
  // Without its share of a hash entry.
  uint64_t count_entries() const;
};

// Mutations that take effect without a suspension between them.
using WriteBatch = boost::container::small_vector<Mutation, 2>;

void encode_mutation(const Mutation& mutation, std::vector<LogEntry>& entries);
// For all entries of one record or zone summary. Empty if one is invalid.
std::optional<std::vector<Mutation>> decode_mutations(const Geometry& geometry,
                                                      std::span<const LogEntry> entries);

// Returns false for a settle that has no effect.
bool apply_mutation(BlockMap& map, const Mutation& mutation, TimePoint time);

}  // namespace twinblock::store
