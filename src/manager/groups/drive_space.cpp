#include "manager/groups/drive_space.h"

#include "base/simulation_hooks.h"

namespace twinblock::manager {
namespace {

// An overwrite takes new space on a replica that has not yet copied the block. So if the copies to a drive do
// not all fit, they start only up to the first fraction, and stop if foreground writes push it to the second.
constexpr double kCopyStartFraction = 0.9;
constexpr double kCopyStopFraction = 0.92;
// The sizes of the copies omit their metadata.
constexpr double kCopyFitFraction = 0.98;

uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

double to_fraction(const Drive& drive, uint64_t size_bytes) {
  return static_cast<double>(size_bytes) /
         static_cast<double>(std::max<uint64_t>(drive.stored->capacity_bytes(), 1));
}

bool is_copy_permitted(const Group& group, const ReplicaAssignment& assignment) {
  return assignment.progress.copy_permitted == group.get_active_epoch();
}

bool is_copy_due(const ReplicaAssignment& assignment) {
  return assignment.is_running() && !is_in_sync(*assignment.replica) &&
         !assignment.stored->is_copy_complete();
}

// Includes a replica of a pending epoch, because the groups of a lost target are activated one by one.
uint64_t get_missing_bytes(const Group& group, const ReplicaAssignment& assignment) {
  const auto allocation =
      std::ranges::find(group.allocations, assignment.drive, &Group::DriveAllocation::drive);
  if (allocation == group.allocations.end() || !allocation->is_copying ||
      assignment.stored->is_copy_complete())
    return 0;
  return subtract_saturating(group.used_bytes, assignment.used_bytes);
}

// The used bytes of the drive after the copies that `is_included` selects.
uint64_t get_bytes_after_copies(const Drive& drive, const auto& is_included) {
  uint64_t used_bytes = drive.report.used_bytes();
  for (const auto& [id, group] : drive.groups) {
    const ReplicaAssignment& assignment = *group->find_assignment(drive.get_uuid());
    if (is_included(*group, assignment)) used_bytes += get_missing_bytes(*group, assignment);
  }
  return used_bytes;
}

// A returned original is exempt: it lacks few blocks, and its completion frees the replacement's space.
bool is_copy_limited(const Group& group, const ReplicaAssignment& assignment) {
  const Drive& drive = *assignment.drive;
  return is_rule_enabled(ProtocolRule::kR6CopySpace) &&
         drive.provisioned_bytes > drive.stored->capacity_bytes() && !assignment.stored->was_in_sync() &&
         get_missing_bytes(group, assignment) > 0 &&
         to_fraction(drive, get_bytes_after_copies(drive, [](const auto&... /*copy*/) { return true; })) >
             kCopyFitFraction;
}

void apply_usage(ClusterState& state, Drive& drive, const pb::ReplicaUsage& usage) {
  drive.unattributed_bytes = drive.report.used_bytes();
  for (const auto& [id, used_bytes] : usage.used_bytes())
    drive.unattributed_bytes = subtract_saturating(drive.unattributed_bytes, used_bytes);
  for (const auto& [id, group] : drive.groups) {
    ReplicaAssignment& assignment = *group->find_assignment(drive.get_uuid());
    const auto entry = usage.used_bytes().find(to_integer(id));
    assignment.used_bytes = entry == usage.used_bytes().end() ? 0 : entry->second;
    if (group->is_eligible(assignment))
      ClusterState::set_used_bytes(*group, std::min(assignment.used_bytes, group->provisioned_bytes));
  }
  if (drive.incoming_copy_count == 0) return;
  for (const auto& [id, group] : drive.groups) {
    const ReplicaAssignment& assignment = *group->find_assignment(drive.get_uuid());
    if (is_copy_due(assignment) &&
        (!is_copy_permitted(*group, assignment) || must_stop_copy(*group, assignment)))
      state.wake_group(*group);
  }
}

}  // namespace

void record_drive_usage(ClusterState& state, Drive& drive) {
  if (drive.report.has_replica_usage()) apply_usage(state, drive, drive.report.replica_usage());
}

double get_projected_fraction(const Drive& drive, uint64_t added_bytes) {
  return to_fraction(drive, drive.unattributed_bytes + drive.allocated_used_bytes + added_bytes);
}

bool has_physical_space(const Drive& drive, uint64_t added_bytes) {
  return to_fraction(drive, drive.report.used_bytes() + added_bytes) < kFullFraction &&
         get_projected_fraction(drive, added_bytes) < kFullFraction;
}

bool is_copy_blocked(const Group& group, const ReplicaAssignment& assignment) {
  if (!is_copy_due(assignment)) return false;
  if (is_copy_permitted(group, assignment)) return group.is_out_of_space(assignment);
  const Drive& drive = *assignment.drive;
  return is_copy_limited(group, assignment) &&
         to_fraction(drive, get_bytes_after_copies(drive, is_copy_permitted) +
                                get_missing_bytes(group, assignment)) > kCopyStartFraction;
}

bool must_stop_copy(const Group& group, const ReplicaAssignment& assignment) {
  const Drive& drive = *assignment.drive;
  return is_copy_permitted(group, assignment) &&
         to_fraction(drive, drive.report.used_bytes()) > kCopyStopFraction &&
         is_copy_limited(group, assignment);
}

bool is_rebuild_blocked(const Group& group) {
  const auto blocked_count =
      std::ranges::count_if(group.assignments, std::bind_front(is_copy_blocked, std::cref(group)));
  return blocked_count > 0 && group.get_active().replicas_size() - blocked_count < group.get_copy_count();
}

}  // namespace twinblock::manager
