#include "manager/groups/disconnected_mirrors.h"

#include "manager/groups/unreadable_blocks.h"
namespace twinblock::manager {

std::optional<MirrorExchange> plan_mirror_exchange(const Group& group,
                                                   std::span<const ReplicaAssignment* const> members,
                                                   Placement& placement, TimePoint now) {
  std::optional<MirrorExchange> best;
  std::tuple<size_t, bool> best_rank;
  for (const ReplicaAssignment* leaving : members) {
    DriveList survivors;
    for (const ReplicaAssignment* member : members) {
      if (member->drive->target != leaving->drive->target) survivors.push_back(member->drive);
    }
    if (can_join(*leaving->drive, survivors, now)) continue;
    Drive* replacement = nullptr;
    if (survivors.size() == 1) {
      replacement = placement.choose_connected_replacement(group, *survivors.front());
      if (replacement == nullptr) continue;
      survivors.push_back(replacement);
    }
    // The end that has lost more peers is more likely the faulty one.
    const std::tuple rank(leaving->drive->target->peer_report_times.size(),
                          !share_rack(*survivors.front(), *survivors.back()));
    if (best && rank < best_rank) continue;
    best = {leaving, replacement};
    best_rank = rank;
  }
  return best;
}

bool remove_members_cut_from(const ReplicaAssignment& former, std::vector<const ReplicaAssignment*>& members,
                             TimePoint now) {
  const Target& target = *former.drive->target;
  const auto is_cut = [&](const ReplicaAssignment* member) {
    return are_disconnected(target, *member->drive->target, now);
  };
  const auto is_link_known = [&](const ReplicaAssignment* member) {
    return is_cut(member) || target.connected_peers.contains(member->drive->target->get_name());
  };
  return has_held_data(former) && std::ranges::all_of(members, is_link_known) &&
         !std::ranges::all_of(members, is_cut) && std::erase_if(members, is_cut) > 0;
}

bool is_cut_from_source(const Group& group, const Drive& drive, TimePoint now) {
  return std::ranges::any_of(group.assignments, [&](const ReplicaAssignment& source) {
    return source.is_running() && is_in_sync(*source.replica) &&
           are_disconnected(*drive.target, *source.drive->target, now);
  });
}

bool may_mirrors_be_isolated(const Group& group, const Drive& drive) {
  bool has_mirror = false;
  for (const ReplicaAssignment& mirror : group.assignments) {
    if (mirror.drive == &drive || !mirror.is_running() || !group.is_eligible(mirror)) continue;
    const Target& target = *mirror.drive->target;
    if (!target.peer_report_times.contains(drive.target->get_name()) || !target.connected_peers.empty())
      return false;
    has_mirror = true;
  }
  return has_mirror;
}

bool continues_former_replica(const Group& group, const ReplicaAssignment& assignment) {
  if (!assignment.is_running() || is_in_sync(*assignment.replica)) return false;
  return std::ranges::any_of(group.assignments, [&](const ReplicaAssignment& former) {
    const uint32_t complete_epoch = former.stored->complete_through_epoch();
    return (former.replica == nullptr || !is_in_sync(*former.replica)) && complete_epoch != 0 &&
           assignment.replica->join_epoch() <= complete_epoch + 1;
  });
}

}  // namespace twinblock::manager
