#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include "protocol/block_run.h"
#include "protocol/topology.pb.h"

namespace twinblock {

using VersionedRangeList = google::protobuf::RepeatedPtrField<pb::VersionedRange>;

// R11. Two such lists must fit in a record of the smallest drive.
constexpr int kMaxMirroredWriteCount = 128;

pb::VersionedRange make_versioned_range(const BlockRange& range, Version version);
BlockRange get_block_range(GroupId group_id, const pb::VersionedRange& entry);
inline Version get_version(const pb::VersionedRange& entry) {
  return {entry.major_version(), entry.minor_version()};
}
// Returns the size of `segment` in GroupRecord.retained_segments, or 0.
uint32_t get_retained_block_count(const pb::GroupRecord& group, const SegmentId& segment);
// Skips the ranges that `list` has, and removes its oldest ones beyond kMaxMirroredWriteCount.
void add_mirrored_writes(VersionedRangeList& list, const VersionedRangeList& ranges);

}  // namespace twinblock
