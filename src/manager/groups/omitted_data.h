// E4: the in_sync replicas of full drives that have stored some settled blocks without their data.
#pragma once

#include <set>

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

bool has_omitted_data(const Group& group, const ReplicaAssignment& assignment);
bool has_omitted_data(const Group& group);
std::set<GroupId> list_groups_with_omitted_data(const ClusterState& state);
// Call before `report` replaces that of the drive.
void wake_groups_with_restored_data(ClusterState& state, const Drive& drive, const pb::DriveReport& report);

}  // namespace twinblock::manager
