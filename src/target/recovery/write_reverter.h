// F8: a full replica reverts the fenced writes that only its mirror holds, so that reads need no repair that
// does not fit. For one replica in one epoch.
//
// It first refuses the repairs of such a write for the rest of the epoch, so no read can return it. It then
// writes zeros directly above that version, to the mirror only. Zeros on this replica alone would be wrong:
// it could leave the group, and a salvage could prefer them to a write that has been read since.
#pragma once

#include <functional>
#include <set>

#include "io/task_scope.h"
#include "target/recovery/replica_context.h"

namespace twinblock {

class WriteReverter {
 public:
  explicit WriteReverter(ReplicaContext& context)
      : context_(context), completions_(context.agent.environment), tasks_(context.agent.environment) {}

  // Reverts nothing while `has_writer` holds: the zeros could supersede a write of that attachment. After a
  // timeout or a cancellation, the work continues in the background.
  Task<> revert_volume(VolumeId volume_id, std::function<bool()> has_writer);
  bool refuses_repair(const SegmentId& segment, RunSpan runs) const;

 private:
  Task<> revert_segments(VolumeId volume_id, std::function<bool()> has_writer);
  // Returns the zero runs that revert a prefix of `range`, and removes that prefix.
  Task<Result<RunList>> select_blocks(BlockRange& range, const std::function<bool()>& has_writer);
  int get_mirror_index() const { return 1 - context_.replica_index; }

  ReplicaContext& context_;
  std::set<BlockRange> refused_blocks_;
  std::set<VolumeId> running_volume_ids_;
  WaitQueue completions_;
  TaskScope tasks_;
};

}  // namespace twinblock
