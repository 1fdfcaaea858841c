#include "manager/metadata/mixed_volumes.h"

#include "protocol/volume_layout.h"

namespace twinblock::manager {
namespace {

// Pairs of the first epoch and the id.
std::set<std::pair<uint32_t, uint64_t>> list_fork_ids(const pb::GroupRecord& record) {
  std::set<std::pair<uint32_t, uint64_t>> forks;
  for (const pb::GroupBranch& branch : record.branches()) forks.emplace(branch.epoch(), branch.branch_id());
  for (const pb::EpochGap& gap : record.skipped_epochs()) forks.emplace(gap.last_epoch() + 1, gap.gap_id());
  return forks;
}

uint64_t find_first_own_fork_id(const pb::GroupRecord& record, const pb::GroupRecord& other) {
  const auto other_forks = list_fork_ids(other);
  for (const auto& fork : list_fork_ids(record)) {
    if (!other_forks.contains(fork)) return fork.second;
  }
  return 0;
}

}  // namespace

ForkSides find_fork_sides(const pb::GroupRecord& chosen, const pb::GroupRecord& unused) {
  return {find_first_own_fork_id(chosen, unused), find_first_own_fork_id(unused, chosen)};
}

bool may_mix_histories(const pb::VolumeRecord& volume, const UnusedHistories& unused_histories) {
  const VolumeLayout layout(volume);
  std::set<uint32_t> other_group_ids;  // Those of the volume in the unused histories.
  for (const GroupId group_id : layout.get_group_ids()) {
    const auto history = unused_histories.find(to_integer(group_id));
    if (history == unused_histories.end()) continue;
    const auto& volume_group_ids = history->second.volume_group_ids;
    if (const auto entry = volume_group_ids.find(volume.volume_id()); entry != volume_group_ids.end())
      other_group_ids.insert(entry->second.begin(), entry->second.end());
  }
  const std::set<ForkSides>* first_sides = nullptr;
  for (const GroupId group_id : layout.get_group_ids()) {
    if (!other_group_ids.contains(to_integer(group_id))) continue;
    const auto history = unused_histories.find(to_integer(group_id));
    if (history == unused_histories.end()) return true;
    const std::set<ForkSides>& sides = history->second.fork_sides;
    if (first_sides == nullptr) {
      first_sides = &sides;
    } else if (sides != *first_sides || sides.contains(ForkSides())) {
      return true;
    }
  }
  return false;
}

}  // namespace twinblock::manager
