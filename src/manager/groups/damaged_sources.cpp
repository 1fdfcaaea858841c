#include "manager/groups/damaged_sources.h"

#include <algorithm>

#include "manager/groups/replica_trust.h"
#include "manager/health/drive_witnesses.h"
#include "manager/metadata/target_list.h"

namespace twinblock::manager {
namespace {

// Stands for damage in an unknown commit.
constexpr uint64_t kFirstCommitSequence = 1;

// 0 means no damage.
uint64_t select_earlier_commit(uint64_t left, uint64_t right) {
  return left == 0 || right == 0 ? std::max(left, right) : std::min(left, right);
}

uint64_t get_damaged_commit(const Group& group, const ReplicaAssignment& member) {
  return member.stored->damage_epoch() == group.get_active().epoch()
             ? member.stored->damaged_commit_sequence()
             : 0;
}

void store_damaged_commit(ClusterState& state, Group& group, ReplicaAssignment& member,
                          uint64_t commit_sequence) {
  const uint64_t known_sequence = get_damaged_commit(group, member);
  if (select_earlier_commit(known_sequence, commit_sequence) == known_sequence) return;
  pb::StoredAssignment& stored = state.edit_assignment(group, member);
  stored.set_damage_epoch(group.get_active().epoch());
  stored.set_damaged_commit_sequence(commit_sequence);
}

// A member that has not completed its merge may have rolled its torn blocks back without a report.
uint64_t get_undecided_commit(const Group& group, const ReplicaAssignment& member) {
  const bool is_merging = group.get_active().phase() == pb::GROUP_PHASE_MERGING &&
                          member.replica != nullptr && is_in_sync(*member.replica) &&
                          !member.stored->is_copy_complete();
  return is_merging ? member.stored->torn_commit_sequence() : 0;
}

}  // namespace

void register_torn_commits(ClusterState& state, const Drive& drive, const pb::DriveInventory& inventory) {
  for (const pb::ReplicaReport& report : inventory.replicas()) {
    Group* group = state.find_group(report.group_id());
    ReplicaAssignment* member = group == nullptr ? nullptr : group->find_assignment(drive.get_uuid());
    if (member == nullptr || member->replica == nullptr ||
        member->replica->incarnation() == drive.stored->incarnation())
      continue;
    // R7: with a witness, no restored mirror can roll the blocks back.
    const uint64_t commit_sequence =
        is_witnessed(drive, get_serving_incarnation(*group, *member)) ? 0 : report.torn_commit_sequence();
    if (commit_sequence == member->stored->torn_commit_sequence()) continue;
    store_damaged_commit(state, *group, *member, get_undecided_commit(*group, *member));
    state.edit_assignment(*group, *member).set_torn_commit_sequence(commit_sequence);
  }
}

void record_disproved_writes(ClusterState& state, Group& group, const pb::CopyComplete& completion) {
  for (int index = 0; index < group.get_active().replicas_size(); ++index) {
    ReplicaAssignment& source = *group.find_assignment(group.get_active().replicas(index).drive_uuid());
    if ((completion.disproved_source_mask() & (1U << index)) != 0)
      store_damaged_commit(state, group, source, kFirstCommitSequence);
    if ((completion.rolled_back_source_mask() & (1U << index)) != 0)
      store_damaged_commit(state, group, source, source.stored->torn_commit_sequence());
  }
}

void mark_damaged_sources(const Group& group, pb::GroupRecord& next) {
  const bool is_merging =
      group.get_active().phase() == pb::GROUP_PHASE_MERGING || next.phase() == pb::GROUP_PHASE_MERGING;
  if (!is_merging) return;
  for (const ReplicaAssignment& member : group.assignments) {
    const uint64_t commit_sequence =
        member.stored->is_damaged()
            ? kFirstCommitSequence
            : select_earlier_commit(get_damaged_commit(group, member), get_undecided_commit(group, member));
    // After an interrupted merge, a client knows the drive by an earlier incarnation.
    for (pb::MergeSource& source : *next.mutable_recent_merge_sources()) {
      if (source.drive_checksum() == compute_drive_checksum(member.drive->get_uuid()))
        source.set_damaged_commit_sequence(
            select_earlier_commit(source.damaged_commit_sequence(), commit_sequence));
    }
  }
}

}  // namespace twinblock::manager
