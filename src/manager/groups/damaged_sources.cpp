#include "manager/groups/damaged_sources.h"

#include <algorithm>

#include "manager/groups/replica_trust.h"
#include "manager/health/drive_witnesses.h"
#include "manager/metadata/target_list.h"

namespace twinblock::manager {
namespace {

// Stands for damage in an unknown commit.
constexpr uint64_t kFirstCommitSequence = 1;
// Limits the size of the group record. Damage in more volumes counts for all.
constexpr size_t kMaxDamagedVolumeCount = 16;

struct SourceDamage {
  uint64_t commit_sequence = 0;                            // 0 means no damage.
  google::protobuf::RepeatedField<uint64_t> volume_ids{};  // Empty if they are unknown.
};

SourceDamage merge_damage(const SourceDamage& left, const SourceDamage& right) {
  if (left.commit_sequence == 0) return right;
  if (right.commit_sequence == 0) return left;
  SourceDamage result{.commit_sequence = std::min(left.commit_sequence, right.commit_sequence)};
  std::set<uint64_t> volume_ids(left.volume_ids.begin(), left.volume_ids.end());
  volume_ids.insert(right.volume_ids.begin(), right.volume_ids.end());
  if (!left.volume_ids.empty() && !right.volume_ids.empty())
    result.volume_ids.Add(volume_ids.begin(), volume_ids.end());
  return result;
}

// These two take a pb::StoredAssignment or a pb::MergeSource.
SourceDamage get_damage(const auto& record) {
  return {record.damaged_commit_sequence(), record.damaged_volume_ids()};
}

void set_damage(auto& record, const SourceDamage& damage) {
  record.set_damaged_commit_sequence(damage.commit_sequence);
  record.clear_damaged_volume_ids();
  if (damage.commit_sequence != 0 && std::cmp_less_equal(damage.volume_ids.size(), kMaxDamagedVolumeCount))
    *record.mutable_damaged_volume_ids() = damage.volume_ids;
}

SourceDamage get_damaged_commit(const Group& group, const ReplicaAssignment& member) {
  return member.stored->damage_epoch() == group.get_active().epoch() ? get_damage(*member.stored)
                                                                     : SourceDamage();
}

SourceDamage get_torn_commit(const ReplicaAssignment& member) {
  return {member.stored->torn_commit_sequence(), member.stored->torn_volume_ids()};
}

bool is_same_damage(const SourceDamage& left, const SourceDamage& right) {
  return left.commit_sequence == right.commit_sequence &&
         std::ranges::equal(left.volume_ids, right.volume_ids);
}

void store_damaged_commit(ClusterState& state, Group& group, ReplicaAssignment& member,
                          const SourceDamage& damage) {
  const SourceDamage known_damage = get_damaged_commit(group, member);
  const SourceDamage total_damage = merge_damage(known_damage, damage);
  if (is_same_damage(total_damage, known_damage)) return;
  pb::StoredAssignment& stored = state.edit_assignment(group, member);
  stored.set_damage_epoch(group.get_active().epoch());
  set_damage(stored, total_damage);
}

// A member that has not completed its merge may have rolled its torn blocks back without a report.
SourceDamage get_undecided_commit(const Group& group, const ReplicaAssignment& member) {
  const bool is_merging = group.get_active().phase() == pb::GROUP_PHASE_MERGING &&
                          member.replica != nullptr && is_in_sync(*member.replica) &&
                          !member.stored->is_copy_complete();
  return is_merging ? get_torn_commit(member) : SourceDamage();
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
    const SourceDamage damage = is_witnessed(drive, get_serving_incarnation(*group, *member))
                                    ? SourceDamage()
                                    : SourceDamage{report.torn_commit_sequence(), report.torn_volume_ids()};
    if (is_same_damage(damage, get_torn_commit(*member))) continue;
    store_damaged_commit(state, *group, *member, get_undecided_commit(*group, *member));
    pb::StoredAssignment& stored = state.edit_assignment(*group, *member);
    stored.set_torn_commit_sequence(damage.commit_sequence);
    *stored.mutable_torn_volume_ids() = damage.volume_ids;
  }
}

void record_disproved_writes(ClusterState& state, Group& group, const pb::CopyComplete& completion) {
  for (int index = 0; index < group.get_active().replicas_size(); ++index) {
    ReplicaAssignment& source = *group.find_assignment(group.get_active().replicas(index).drive_uuid());
    if ((completion.disproved_source_mask() & (1U << index)) != 0)
      store_damaged_commit(state, group, source, {kFirstCommitSequence, completion.disproved_volume_ids()});
    if ((completion.rolled_back_source_mask() & (1U << index)) != 0)
      store_damaged_commit(state, group, source, get_torn_commit(source));
  }
}

void mark_damaged_sources(const Group& group, pb::GroupRecord& next) {
  const bool is_merging =
      group.get_active().phase() == pb::GROUP_PHASE_MERGING || next.phase() == pb::GROUP_PHASE_MERGING;
  if (!is_merging) return;
  for (const ReplicaAssignment& member : group.assignments) {
    const SourceDamage damage =
        member.stored->is_damaged()
            ? SourceDamage{kFirstCommitSequence}
            : merge_damage(get_damaged_commit(group, member), get_undecided_commit(group, member));
    // After an interrupted merge, a client knows the drive by an earlier incarnation.
    for (auto* sources : {next.mutable_retained_merge_sources(), next.mutable_recent_merge_sources()}) {
      for (pb::MergeSource& source : *sources) {
        if (source.drive_checksum() == compute_drive_checksum(member.drive->get_uuid()))
          set_damage(source, merge_damage(get_damage(source), damage));
      }
    }
  }
}

}  // namespace twinblock::manager
