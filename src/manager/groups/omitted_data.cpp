#include "manager/groups/omitted_data.h"

#include <algorithm>

namespace twinblock::manager {

bool has_omitted_data(const Group& group, const ReplicaAssignment& assignment) {
  const auto& group_ids = assignment.drive->report.omitted_data_group_ids();
  return std::ranges::count(group_ids, to_integer(group.get_id())) > 0 && group.is_eligible(assignment);
}

bool has_omitted_data(const Group& group) {
  return std::ranges::any_of(group.assignments, [&](const ReplicaAssignment& assignment) {
    return has_omitted_data(group, assignment);
  });
}

std::set<GroupId> list_groups_with_omitted_data(const ClusterState& state) {
  std::set<GroupId> group_ids;
  for (const auto& [uuid, drive] : state.drives) {
    for (const uint32_t group_id : drive.report.omitted_data_group_ids()) {
      const auto group = state.groups.find(GroupId{group_id});
      if (group != state.groups.end() && has_omitted_data(group->second)) group_ids.insert(group->first);
    }
  }
  return group_ids;
}

void wake_groups_with_restored_data(ClusterState& state, const Drive& drive, const pb::DriveReport& report) {
  const auto& group_ids = report.omitted_data_group_ids();
  if (std::ranges::equal(group_ids, drive.report.omitted_data_group_ids())) return;
  for (const uint32_t group_id : drive.report.omitted_data_group_ids()) {
    if (Group* group = state.find_group(group_id)) state.wake_group(*group);
  }
}

}  // namespace twinblock::manager
