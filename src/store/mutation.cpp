#include "store/mutation.h"

#include "store/block_hashes.h"
#include "store/map/block_map.h"

namespace twinblock::store {
namespace {

LogEntry make_first_entry(const Mutation& mutation) {
  LogEntry entry{mutation.segment, mutation.extent};
  const EntryKind joined_kind =
      mutation.kind == EntryKind::kWrite ? EntryKind::kJoinedWrite : EntryKind::kJoinedFinalWrite;
  entry.extent.entry_kind = to_integer(mutation.is_joined ? joined_kind : mutation.kind);
  if (is_record_change(mutation.kind))
    entry.extent.version = {mutation.record.key.size(), mutation.record.value.value_or("").size()};
  return entry;
}

// `entries` are exactly those of the change.
std::optional<RecordChange> decode_record_change(std::span<const LogEntry> entries) {
  const LogEntry& header = entries.front();
  const std::string_view text = to_text(std::as_bytes(entries.subspan(1)));
  if (header.get_key_size_bytes() > text.size()) return std::nullopt;
  RecordChange change{text.substr(0, header.get_key_size_bytes())};
  if (header.get_kind() == EntryKind::kPutRecord)
    change.value = text.substr(header.get_key_size_bytes(), header.get_value_size_bytes());
  return change;
}

bool is_valid_mutation(const Geometry& geometry, const Mutation& mutation) {
  switch (mutation.kind) {
    case EntryKind::kWrite:
    case EntryKind::kFinalWrite:
    case EntryKind::kJoinedWrite:
    case EntryKind::kJoinedFinalWrite:
    case EntryKind::kSettle:
      return mutation.extent.is_valid(geometry);
    case EntryKind::kAddTornBlock:
      return mutation.extent.is_valid(geometry) && mutation.extent.to_run().block_count == 1;
    case EntryKind::kWriteZone:
      return geometry.is_valid_zone(mutation.extent.payload);
    case EntryKind::kRollBackTornBlock:
    case EntryKind::kClearReceivedVersions:
    case EntryKind::kDeleteSegment:
    case EntryKind::kPutRecord:
    case EntryKind::kEraseRecord:
      return true;
  }
  return false;
}

}  // namespace

uint64_t Mutation::count_entries() const {
  return is_record_change(kind) ? get_entry_length(make_first_entry(*this)) : 1;
}

void WriteBatch::add_write(Mutation write) {
  TWINBLOCK_CHECK(is_write(write.kind));
  const uint32_t first_block = write.extent.get_first_block();
  const uint32_t end_block = write.extent.get_end_block();
  const uint32_t page_block = first_block - first_block % kJoinedBlockCount;
  const uint32_t next_page_block = page_block + kJoinedBlockCount;
  write.is_joined = !mutations_.empty() && mutations_.back().extent.get_end_block() > page_block;
  chain_length_ = write.is_joined ? chain_length_ + 1 : 1;
  if (chain_length_ > kJoinedBlockCount && end_block > next_page_block) {
    Mutation& prefix = mutations_.emplace_back(write);
    prefix.kind = EntryKind::kWrite;
    prefix.extent = write.extent.get_slice(first_block, next_page_block);
    write.extent = write.extent.get_slice(next_page_block, end_block);
    write.is_joined = false;
    chain_length_ = 1;
  }
  mutations_.push_back(write);
}

std::span<Mutation> take_chain(std::span<Mutation>& mutations) {
  size_t length = 1;
  while (length < mutations.size() && mutations[length].is_joined) ++length;
  return std::exchange(mutations, mutations.subspan(length)).first(length);
}

void encode_mutation(const Mutation& mutation, std::vector<LogEntry>& entries) {
  entries.push_back(make_first_entry(mutation));
  if (!is_record_change(mutation.kind)) return;
  const size_t first_index = entries.size();
  entries.resize(first_index + mutation.count_entries() - 1);
  const MutableByteSpan bytes = std::as_writable_bytes(std::span(entries).subspan(first_index));
  const auto value_start = std::ranges::copy(to_bytes(mutation.record.key), bytes.begin()).out;
  std::ranges::copy(to_bytes(mutation.record.value.value_or("")), value_start);
}

std::optional<std::vector<Mutation>> decode_mutations(const Geometry& geometry,
                                                      std::span<const LogEntry> entries) {
  const std::vector<HashedEntry> data_extents = list_data_extents(entries);
  auto data_extent = data_extents.begin();
  std::vector<Mutation> mutations;
  mutations.reserve(entries.size());
  for (uint64_t length = 0; !entries.empty(); entries = entries.subspan(length)) {
    const LogEntry& entry = entries.front();
    length = get_entry_length(entry);
    if (length > entries.size()) return std::nullopt;
    if (is_hash_entry(entry)) continue;
    Mutation mutation{.kind = entry.get_kind(), .segment = entry.segment, .extent = {entry.extent}};
    mutation.is_joined =
        mutation.kind == EntryKind::kJoinedWrite || mutation.kind == EntryKind::kJoinedFinalWrite;
    if (mutation.is_joined)
      mutation.kind = mutation.kind == EntryKind::kJoinedWrite ? EntryKind::kWrite : EntryKind::kFinalWrite;
    if (mutation.writes_data()) mutation.extent = *data_extent++;
    if (is_record_change(mutation.kind)) {
      const std::optional<RecordChange> change = decode_record_change(entries.first(length));
      if (!change) return std::nullopt;
      mutation.record = *change;
    }
    if (!is_valid_mutation(geometry, mutation)) return std::nullopt;
    mutations.push_back(mutation);
  }
  return mutations;
}

bool apply_mutation(BlockMap& map, const Mutation& mutation, TimePoint time) {
  const SegmentId& segment_id = mutation.segment;
  switch (mutation.kind) {
    case EntryKind::kFinalWrite:
    case EntryKind::kJoinedFinalWrite:
      map.get_received_versions().add_version(segment_id.group_id, mutation.extent.version, time);
      [[fallthrough]];
    case EntryKind::kWrite:
    case EntryKind::kJoinedWrite:
      map.apply_write(map.get_or_create_segment(segment_id), mutation.extent, time, mutation.is_overwrite);
      break;
    case EntryKind::kSettle: {
      Segment* segment = map.find_segment(segment_id);
      return segment != nullptr && map.apply_settle(*segment, mutation.extent.to_run());
    }
    case EntryKind::kAddTornBlock:
      map.apply_torn_block(mutation.torn_block != nullptr ? *mutation.torn_block
                                                          : TornBlock{segment_id, mutation.extent.to_run()});
      break;
    case EntryKind::kRollBackTornBlock:
      map.get_torn_blocks().erase({segment_id, mutation.extent.to_run()});
      break;
    case EntryKind::kClearReceivedVersions:
      map.get_received_versions().clear_versions(segment_id.group_id);
      break;
    case EntryKind::kDeleteSegment:
      map.apply_delete(segment_id);
      break;
    case EntryKind::kPutRecord:
    case EntryKind::kEraseRecord:
      map.apply_record(std::string(mutation.record.key), std::optional<std::string>(mutation.record.value));
      break;
    case EntryKind::kWriteZone:
      break;
  }
  return true;
}

}  // namespace twinblock::store
