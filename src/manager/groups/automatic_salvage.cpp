#include "manager/groups/automatic_salvage.h"

#include <algorithm>

#include "manager/groups/destination_filter.h"
#include "manager/groups/map_repair.h"
#include "manager/groups/replica_trust.h"
#include "manager/groups/unreadable_blocks.h"
#include "protocol/salvage_record.h"

namespace twinblock::manager {
namespace {

using Sources = std::vector<const ReplicaAssignment*>;

bool has_stayed_up(const ReplicaAssignment& assignment, uint64_t incarnation) {
  return assignment.drive->is_reachable() && assignment.drive->stored->incarnation() == incarnation &&
         !assignment.drive->stored->is_stopping() &&
         (assignment.replica == nullptr || assignment.is_running());
}

// The epoch from which a running member that is not complete has received every write, or 0.
uint32_t get_successor_epoch(const Group& group, const ReplicaAssignment& assignment) {
  if (!assignment.is_running() || (group.acknowledges_writes() && is_in_sync(*assignment.replica)) ||
      is_complete_former_replica(group, assignment))
    return 0;
  return get_continuous_since_epoch(group.get_active(), *assignment.replica);
}

// Returns drives that have received every write from `first_epoch` to before `end_epoch`, if there are any.
std::optional<Sources> find_former_successors(const Group& group, uint32_t first_epoch, uint32_t end_epoch) {
  Sources sources;
  while (first_epoch < end_epoch) {
    const ReplicaAssignment* best_source = nullptr;
    uint32_t last_epoch = 0;
    for (const ReplicaAssignment& assignment : group.assignments) {
      for (const pb::ReceivedInterval& interval : assignment.stored->received_intervals()) {
        if (interval.epochs().first_epoch() > first_epoch ||
            get_final_epoch(interval.epochs()) <= last_epoch ||
            !has_stayed_up(assignment, interval.incarnation()))
          continue;
        best_source = &assignment;
        last_epoch = get_final_epoch(interval.epochs());
      }
    }
    if (last_epoch < first_epoch) return std::nullopt;
    sources.push_back(best_source);
    first_epoch = last_epoch + 1;
  }
  return sources;
}

Sources list_sources(const HandoverPair& pair) {
  Sources sources{pair.evicted};
  const auto add_source = [&](const ReplicaAssignment* source) {
    if (std::ranges::count(sources, source) == 0) sources.push_back(source);
  };
  add_source(pair.successor);
  std::ranges::for_each(pair.former_successors, add_source);
  return sources;
}

// R11: the salvage can keep the unsettled versions of the evicted replica, unless a fence has dropped one. It
// then waits for the mirror, as the group would without it. A rejoin under an earlier release frees the
// unsettled versions.
bool can_skip_handover(const Group& group, const HandoverPair& pair) {
  const auto keeps_unsettled_versions = [](const ReplicaAssignment* source) {
    return source->drive->shard->supported_feature_level >= FeatureLevel::kLevel3;
  };
  return std::ranges::all_of(list_sources(pair), keeps_unsettled_versions) &&
         pair.successor->progress.activation_confirmed == group.get_active_epoch();
}

Sources find_handover_sources(const Group& group) {
  const std::optional<HandoverPair> pair = find_handover_pair(group);
  if (!pair || needs_former_replica(group)) return {};
  const bool is_handed_over = pair->former_successors.empty() && is_handover_complete(group, *pair);
  return is_handed_over || can_skip_handover(group, *pair) ? list_sources(*pair) : Sources();
}

// `returned` stores the result, because it has the least to copy. The other sources may be slow or cut from
// it, so it begins without those that it needs only for a block that it cannot prove.
Sources find_sources_beside_returned_replica(const Group& group, const ReplicaAssignment& returned,
                                             TimePoint now) {
  const bool is_member = returned.replica != nullptr;
  const bool needs_all_sources =
      returned.is_running() && returned.copy.unprovable_epoch() == group.get_active().epoch();
  const bool has_capacity = group.get_active().replicas_size() < kMaxReplicaCount;
  // Without a proof, it counts only beside the successor.
  const auto is_cut_from_returned = [&](const ReplicaAssignment& assignment) {
    return !is_unproven_former_replica(group, returned) &&
           are_disconnected(*assignment.drive->target, *returned.drive->target, now);
  };
  const auto is_needed = [&](const ReplicaAssignment& assignment) {
    if (is_cut_from_returned(assignment)) return false;
    const bool is_preferred = needs_all_sources || is_complete_former_replica(group, assignment);
    if (assignment.replica == nullptr) return is_preferred && has_capacity;
    return is_preferred || is_member || assignment.replica->salvage_source().continuous_since_epoch() != 0;
  };
  Sources sources{&returned};
  bool have_sources_changed = !is_member;
  for (const ReplicaAssignment& assignment : group.assignments) {
    if (&assignment == &returned) continue;
    const bool is_source = assignment.drive->is_reachable() && is_needed(assignment);
    if (is_source) sources.push_back(&assignment);
    have_sources_changed |= is_source != (assignment.replica != nullptr);
  }
  return have_sources_changed ? sources : Sources();
}

}  // namespace

std::optional<HandoverPair> find_handover_pair(const Group& group) {
  if (!(group.acknowledges_writes() || group.get_active().is_automatic_salvage()) ||
      !group.stored->unmirrored_writes.empty() || group.stored->is_unproven)
    return std::nullopt;
  const ReplicaAssignment* evicted = nullptr;
  const ReplicaAssignment* successor = nullptr;
  for (const ReplicaAssignment& assignment : group.assignments) {
    const uint32_t complete_epoch = assignment.stored->complete_through_epoch();
    if (!group.is_eligible(assignment) && !is_complete_former_replica(group, assignment) &&
        has_stayed_up(assignment, assignment.stored->complete_incarnation()) &&
        complete_epoch > (evicted == nullptr ? 0 : evicted->stored->complete_through_epoch()))
      evicted = &assignment;
    const uint32_t since_epoch = get_successor_epoch(group, assignment);
    if (since_epoch != 0 && (successor == nullptr || since_epoch < get_successor_epoch(group, *successor)))
      successor = &assignment;
  }
  if (evicted == nullptr || successor == nullptr) return std::nullopt;
  std::optional<Sources> former_successors = find_former_successors(
      group, evicted->stored->complete_through_epoch() + 1, get_successor_epoch(group, *successor));
  if (!former_successors) return std::nullopt;
  return HandoverPair{evicted, successor, std::move(*former_successors)};
}

bool is_handover_complete(const Group& group, const HandoverPair& pair) {
  const pb::Handover* handover = group.completed_handover.get();
  return handover != nullptr && handover->epoch() == group.get_active().epoch() &&
         handover->evicted_drive_uuid() == pair.evicted->drive->get_uuid() &&
         handover->successor_drive_uuid() == pair.successor->drive->get_uuid();
}

bool is_automatic_salvage_running(const Group& group) {
  return group.get_active().is_automatic_salvage() &&
         std::ranges::all_of(group.assignments, [&](const ReplicaAssignment& assignment) {
           return assignment.replica == nullptr ||
                  (assignment.is_running() && !group.is_out_of_space(assignment) &&
                   assignment.copy.unprovable_epoch() != group.get_active().epoch());
         });
}

std::vector<const ReplicaAssignment*> find_automatic_salvage_sources(const Group& group, TimePoint now) {
  if (!may_salvage(group) || group.stored->is_unproven) return {};
  // An interrupted repair waits for all its sources.
  if (is_map_repair(group.get_active())) return {};
  // R10: the other drives may lack the same page, and only a map repair can end without all blocks.
  if (find_damaged_last_copy(group) != nullptr) return find_map_repair_sources(group);
  if (!group.get_active().is_automatic_salvage()) return find_handover_sources(group);
  const auto is_complete = std::bind_front(is_complete_former_replica, std::cref(group));
  const auto returned = std::ranges::find_if(group.assignments, [&](const ReplicaAssignment& assignment) {
    return is_complete(assignment) && assignment.drive->is_reachable();
  });
  if (returned != group.assignments.end()) return find_sources_beside_returned_replica(group, *returned, now);
  const bool has_left_again =
      std::ranges::any_of(group.assignments, [&](const ReplicaAssignment& assignment) {
        return assignment.replica != nullptr && is_complete(assignment);
      });
  return has_left_again ? find_handover_sources(group) : Sources();
}

}  // namespace twinblock::manager
