// A mutation is one logged change of the store. Operations append it with MutationWriter, a replay decodes it
// from the log, and both change the map with apply_mutation().
#pragma once

#include <boost/container/small_vector.hpp>

#include "base/time.h"
#include "store/block_repair.h"
#include "store/disk_format.h"

namespace twinblock::store {

class BlockMap;

// What one batch changes in an aligned page of this many blocks is kept, dropped or torn together.
constexpr uint32_t kJoinedBlockCount = 4;

struct RecordChange {
  std::string_view key;
  std::optional<std::string_view> value;  // Empty if the key is erased.
};

// Owns none of the bytes that it refers to.
struct Mutation {
  EntryKind kind = EntryKind::kWrite;
  bool is_joined = false;     // To the previous mutation, whose record it shares.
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

// Writes to one segment, in block order, that take effect without a suspension between them.
class WriteBatch {
 public:
  // A run without data can join two pages. Splitting it ends a chain before it exceeds this length.
  static constexpr size_t kMaxChainLength = 2 * kJoinedBlockCount;

  // With the mutations that splitting adds.
  static constexpr uint64_t get_entry_count_bound(uint64_t write_count) {
    return write_count + write_count / kJoinedBlockCount;
  }

  void add_write(Mutation write);
  std::span<Mutation> get_mutations() { return {mutations_.data(), mutations_.size()}; }

 private:
  boost::container::small_vector<Mutation, 2> mutations_;
  size_t chain_length_ = 0;
};

// Removes the first mutation and those that are joined to it.
std::span<Mutation> take_chain(std::span<Mutation>& mutations);

void encode_mutation(const Mutation& mutation, std::vector<LogEntry>& entries);
// For all entries of one record or zone summary. Empty if one is invalid.
std::optional<std::vector<Mutation>> decode_mutations(const Geometry& geometry,
                                                      std::span<const LogEntry> entries);

// Returns false for a settle that has no effect.
bool apply_mutation(BlockMap& map, const Mutation& mutation, TimePoint time);

}  // namespace twinblock::store
