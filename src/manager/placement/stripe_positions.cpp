#include "manager/placement/stripe_positions.h"

namespace twinblock::manager {

uint32_t get_stripe_width(const ClusterState& state, const pb::VolumeRecord& volume) {
  constexpr uint32_t kDefaultWidth = 8;
  if (volume.stripe_width() != 0) return volume.stripe_width();
  return state.options.groups_per_volume != 0 ? state.options.groups_per_volume : kDefaultWidth;
}

DriveList list_allocated_drives(const Group& group) {
  DriveList drives;
  for (const Group::DriveAllocation& allocation : group.allocations) drives.push_back(allocation.drive);
  return drives;
}

bool is_allocated_on(const Group& group, const Drive& drive) {
  return std::ranges::count(group.allocations, &drive, &Group::DriveAllocation::drive) > 0;
}

bool is_allocated_on(const Group& group, const DriveList& drives) {
  return std::ranges::all_of(drives, [&](const Drive* drive) { return is_allocated_on(group, *drive); });
}

std::vector<const Volume*> sample_volumes(const Group& group) {
  constexpr size_t kMaxSampleCount = 16;
  std::vector<const Volume*> volumes(std::min(group.volumes.size(), kMaxSampleCount));
  for (size_t index = 0; index < volumes.size(); ++index)
    volumes[index] = group.volumes.nth(index * group.volumes.size() / volumes.size())->second;
  return volumes;
}

std::vector<Group*> list_position_groups(ClusterState& state, const Volume& volume, const Group& group,
                                         const DriveList& drives) {
  const auto& extents = volume.get_record().extents();
  const auto width = static_cast<int>(get_stripe_width(state, volume.get_record()));
  int position = 0;
  for (const pb::VolumeExtent& extent : extents) {
    const auto column = std::ranges::find(extent.group_ids(), to_integer(group.get_id()));
    if (column == extent.group_ids().end()) continue;
    position = static_cast<int>(column - extent.group_ids().begin()) % width;
    break;
  }
  std::vector<Group*> groups;
  for (const pb::VolumeExtent& extent : extents) {
    for (int index = position; index < extent.group_ids_size(); index += width) {
      Group* other = state.find_group(extent.group_ids(index));
      if (other != &group && is_allocated_on(*other, drives) && std::ranges::count(groups, other) == 0)
        groups.push_back(other);
    }
  }
  return groups;
}

std::vector<Group*> list_inseparable_groups(ClusterState& state, Group& group) {
  const DriveList drives = list_allocated_drives(group);
  std::vector<Group*> groups = {&group};
  for (size_t index = 0; index < groups.size(); ++index) {
    const Group& current = *groups[index];
    for (const auto& [id, volume] : current.volumes) {
      if (volume->get_record().stripe_width() == 0) continue;
      for (Group* other : list_position_groups(state, *volume, current, drives)) {
        if (std::ranges::count(groups, other) == 0) groups.push_back(other);
      }
    }
  }
  return groups;
}

std::vector<Group*> list_position_peers(ClusterState& state, const Group& group,
                                        uint64_t max_position_bytes) {
  std::vector<Group*> peers;
  for (const auto& [id, volume] : group.volumes) {
    const pb::VolumeRecord& record = volume->get_record();
    if (record.stripe_width() == 0 || record.size_bytes() / record.stripe_width() > max_position_bytes)
      continue;
    std::ranges::copy(list_position_groups(state, *volume, group, {}), std::back_inserter(peers));
  }
  return peers;
}

}  // namespace twinblock::manager
