#pragma once

#include "manager/status/problem_list.h"
#include "manager/status/rebuild_progress.h"

namespace twinblock::manager {

// Adds the counts of degraded and unavailable groups, the rebuild, and the problems of groups and blocks.
void add_groups(const ClusterState& state, const RebuildProgress& progress, pb::ClusterStatus& status,
                ProblemList& problems);

// Finds the groups with several copies in one rack. It visits all groups only after an epoch or a rack
// changes.
class RackCheck {
 public:
  explicit RackCheck(const ClusterState& state) : state_(state) {}

  void add_problems(ProblemList& problems);

 private:
  const ClusterState& state_;
  std::pair<uint64_t, uint64_t> checked_versions_;
  std::vector<GroupId> group_ids_;
};

}  // namespace twinblock::manager
