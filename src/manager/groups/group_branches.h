// M5. An operator can make a group continue without drives that may know later epochs. Their epochs and those
// of the group are then unordered, so each record lists the points at which that happened.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// M2. A leader that may have been restored with its targets skips at least this many epochs.
constexpr uint32_t kMinEpochGap = 64;
// A metadata recovery skips at least this many.
constexpr uint32_t kMinEpochMargin = 1024;

// Whether `other` has continued in epochs that `record` has skipped.
bool has_used_skipped_epoch(const pb::GroupRecord& record, const pb::GroupRecord& other);

// Whether `other` is older than all gaps of a full list, so that it may have used a gap that `record` has
// dropped. The record of a long-absent former replica is that old too.
bool may_have_used_dropped_gap(const pb::GroupRecord& record, const pb::GroupRecord& other);

// Whether `other` may be within the margin of a metadata recovery by an earlier release, which `record` lists
// without the recovered epochs, or not at all. The record of a former replica can have the same epoch.
bool may_have_used_unlisted_margin(const pb::GroupRecord& record, const pb::GroupRecord& other);

// Whether, in addition, `other` has two replicas and none of them is in `record`. It may then have later
// writes even if no drive was restored.
bool may_have_written_in_unlisted_margin(const pb::GroupRecord& record, const pb::GroupRecord& other);

// Gives `next` the branches and skipped epochs of the active record, and the new ones that are due.
void add_branches(ClusterState& state, const Group& group, pb::GroupRecord& next);

// Whether `other` has continued beyond the parent of a branch of `record`, and not on that branch.
bool has_diverging_branch(const pb::GroupRecord& record, const pb::GroupRecord& other);

}  // namespace twinblock::manager
