#include "manager/groups/needed_drives.h"

#include "manager/groups/replica_mover.h"
#include "manager/groups/unreadable_blocks.h"

namespace twinblock::manager {

std::vector<const Group*> list_dependent_groups(const Drive& drive) {
  std::vector<const Group*> groups;
  for (const auto& [id, group] : drive.groups) {
    if (group->volumes.empty()) continue;
    if (is_named(*group, drive) || group->health == Health::kUnavailable ||
        group->count_running_copies() < group->get_copy_count() ||
        may_hold_unreadable_blocks(*group, *group->find_assignment(drive.get_uuid())))
      groups.push_back(group);
  }
  return groups;
}

}  // namespace twinblock::manager
