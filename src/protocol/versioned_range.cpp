#include "protocol/versioned_range.h"

#include <set>

namespace twinblock {

pb::VersionedRange make_versioned_range(const BlockRange& range, Version version) {
  pb::VersionedRange entry;
  entry.set_volume_id(to_integer(range.segment.namespace_id));
  entry.set_segment_index(range.segment.index);
  entry.set_first_block(range.first_block);
  entry.set_block_count(range.block_count);
  entry.set_major_version(version.major);
  entry.set_minor_version(version.minor);
  return entry;
}

BlockRange get_block_range(GroupId group_id, const pb::VersionedRange& entry) {
  return {
      {.group_id = group_id, .index = entry.segment_index(), .namespace_id = NamespaceId{entry.volume_id()}},
      entry.first_block(),
      entry.block_count()};
}

uint32_t get_retained_block_count(const pb::GroupRecord& group, const SegmentId& segment) {
  for (const pb::VersionedRange& entry : group.retained_segments()) {
    if (get_block_range(segment.group_id, entry).segment == segment) return entry.block_count();
  }
  return 0;
}

void add_mirrored_writes(VersionedRangeList& list, const VersionedRangeList& ranges) {
  std::set<std::pair<BlockRange, Version>> known_writes;
  for (const pb::VersionedRange& entry : list)
    known_writes.emplace(get_block_range({}, entry), get_version(entry));
  for (const pb::VersionedRange& entry : ranges) {
    if (!known_writes.contains({get_block_range({}, entry), get_version(entry)})) *list.Add() = entry;
  }
  list.DeleteSubrange(0, std::max(0, list.size() - kMaxMirroredWriteCount));
}

}  // namespace twinblock
