#include "manager/groups/copy_count.h"

#include "base/size.h"
#include "manager/groups/unreadable_blocks.h"

namespace twinblock::manager {

uint32_t get_requested_copy_count(const Group& group) {
  uint32_t copy_count = 0;
  for (const auto& [id, volume] : group.volumes)
    copy_count = std::max(copy_count, volume->get_record().copy_count());
  return copy_count;
}

std::optional<uint32_t> find_new_copy_count(const Group& group) {
  const uint32_t copy_count = get_requested_copy_count(group);
  const uint32_t active_count = group.get_active().copy_count();
  if (copy_count == 0 || copy_count == active_count || group.needs_epoch() || !group.acknowledges_writes() ||
      group.stored->move_source != nullptr || group.stored->is_unproven ||
      (copy_count < active_count && has_unreadable_blocks(group)) ||
      std::cmp_less(group.count_running_copies(), std::min(copy_count, active_count)))
    return std::nullopt;
  return copy_count;
}

Status check_copy_space(const ClusterState& state, Placement& placement, const Volume& volume,
                        uint32_t copy_count) {
  uint64_t provisioned_bytes = 0;
  uint64_t used_bytes = 0;
  for (const Group* group : volume.groups) {
    if (group->get_active().copy_count() >= copy_count) continue;
    DriveList members;
    for (const Group::DriveAllocation& allocation : group->allocations) members.push_back(allocation.drive);
    while (members.size() < copy_count) {
      members.push_back(placement.choose_replacement_with_space(*group, members));
      if (members.back() != nullptr) continue;
      return make_error(ErrorCode::kNoSpace,
                        "no further target is up with space for a copy of group {}; add one first",
                        to_integer(group->get_id()));
    }
    provisioned_bytes += group->provisioned_bytes;
    used_bytes += group->used_bytes;
  }
  double provisionable_bytes = 0;
  double free_bytes = 0;
  for (const auto& [key, drive] : state.placeable_drives) {
    const auto capacity_bytes = static_cast<double>(drive->stored->capacity_bytes());
    provisionable_bytes +=
        capacity_bytes * state.options.overcommit_ratio - static_cast<double>(drive->provisioned_bytes);
    free_bytes += capacity_bytes * (kFullFraction - get_projected_fraction(*drive));
  }
  if (static_cast<double>(provisioned_bytes) <= std::max(provisionable_bytes, 0.0) &&
      static_cast<double>(used_bytes) <= std::max(free_bytes, 0.0))
    return {};
  return make_error(
      ErrorCode::kNoSpace,
      "another copy of the groups of volume {} needs {} provisioned and {} used; add drives first",
      volume.get_name(), format_size(provisioned_bytes), format_size(used_bytes));
}

}  // namespace twinblock::manager
