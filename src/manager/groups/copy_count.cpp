#include "manager/groups/copy_count.h"

#include "base/size.h"
#include "manager/groups/lost_blocks.h"
#include "manager/groups/omitted_data.h"
#include "manager/groups/unreadable_blocks.h"

namespace twinblock::manager {
namespace {

// R12: a full mirror may lack the versions that another replica has preserved of a lost block.
bool may_have_unique_data(const Group& group) {
  return has_unreadable_blocks(group) || has_omitted_data(group) ||
         (!group.volumes.empty() && has_lost_blocks(group));
}

}  // namespace

uint32_t get_requested_copy_count(const Group& group) {
  uint32_t copy_count = 0;
  for (const auto& [id, volume] : group.volumes)
    copy_count = std::max(copy_count, volume->get_record().copy_count());
  return copy_count;
}

std::optional<uint32_t> find_new_copy_count(const Group& group) {
  // An empty group is reused only with its own count, so it returns to the one that new volumes asked for.
  const bool is_unused = group.volumes.empty() && !group.stored->is_set_aside;
  const uint32_t copy_count = is_unused ? group.stored->initial_copy_count : get_requested_copy_count(group);
  const uint32_t active_count = group.get_active().copy_count();
  if (copy_count == 0 || copy_count == active_count || group.needs_epoch() || !group.acknowledges_writes() ||
      group.stored->move_source != nullptr || group.stored->is_unproven ||
      (copy_count < active_count && may_have_unique_data(group)) ||
      std::cmp_less(group.count_running_copies(), std::min(copy_count, active_count)))
    return std::nullopt;
  return copy_count;
}

CopyBytes get_pending_copy_bytes(const ClusterState& state) {
  CopyBytes bytes;
  const auto add_group = [&](const Group& group) {
    const size_t charged_count = std::max<size_t>(group.get_active().copy_count(), group.allocations.size());
    if (get_requested_copy_count(group) <= charged_count) return;
    bytes.provisioned_bytes += group.provisioned_bytes;
    bytes.used_bytes += group.used_bytes;
  };
  // A request wakes its groups, and they are incomplete from their next reconciliation.
  for (const Group* group : state.dirty_groups) add_group(*group);
  for (const GroupId id : state.incomplete_groups) {
    if (const Group& group = state.groups.at(id); !group.is_dirty) add_group(group);
  }
  return bytes;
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
    if (get_requested_copy_count(*group) >= copy_count) continue;
    provisioned_bytes += group->provisioned_bytes;
    used_bytes += group->used_bytes;
  }
  if (provisioned_bytes == 0) return {};
  const CopyBytes pending = get_pending_copy_bytes(state);
  const double provisionable_bytes = placement.get_capacity().get_replica_surplus_bytes(copy_count) -
                                     static_cast<double>(pending.provisioned_bytes);
  double free_bytes = -static_cast<double>(pending.used_bytes);
  for (const auto& [key, drive] : state.placeable_drives) {
    free_bytes += static_cast<double>(drive->stored->capacity_bytes()) *
                  (kFullFraction - get_projected_fraction(*drive));
  }
  if (static_cast<double>(provisioned_bytes) <= provisionable_bytes &&
      static_cast<double>(used_bytes) <= std::max(free_bytes, 0.0))
    return {};
  return make_error(
      ErrorCode::kNoSpace,
      "another copy of the groups of volume {} needs {} provisioned and {} used outside the rebuild reserve; "
      "add drives first",
      volume.get_name(), format_size(provisioned_bytes), format_size(used_bytes));
}

}  // namespace twinblock::manager
