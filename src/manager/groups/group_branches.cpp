#include "manager/groups/group_branches.h"

#include <algorithm>

namespace twinblock::manager {
namespace {

constexpr int kMaxBranchCount = 8;
constexpr int kMaxGapCount = 32;

bool is_requested_salvage(const pb::GroupRecord& record) {
  return record.phase() == pb::GROUP_PHASE_SALVAGING && !record.is_automatic_salvage();
}

bool starts_branch(const ClusterState& state, const Group& group, const pb::GroupRecord& next) {
  // Another metadata recovery, on other drives, may have issued the same group id.
  if (group.get_active().epoch() == 0) return state.cluster->recovery_base_id() != 0;
  const bool continues_salvage =
      is_requested_salvage(group.get_active()) && !group.stored->is_unproven && !group.is_epoch_disputed;
  return group.stored->is_branch_due || (is_requested_salvage(next) && !continues_salvage);
}

void add_skipped_epochs(const Group& group, pb::GroupRecord& next) {
  const pb::GroupRecord& active = group.get_active();
  auto& gaps = *next.mutable_skipped_epochs() = active.skipped_epochs();
  const uint32_t skipped_count = next.epoch() - active.epoch() - 1;
  if (active.epoch() == 0 || skipped_count < kMinEpochGap) return;
  if (gaps.size() >= kMaxGapCount) gaps.erase(gaps.begin());
  pb::EpochGap& gap = *gaps.Add();
  gap.set_first_epoch(active.epoch() + 1);
  gap.set_last_epoch(next.epoch() - 1);
  if (group.awaits_recovery_gap()) *gap.mutable_recovered_epochs() = group.stored->recovered_epochs;
}

// A drive that a recovery has missed can have an epoch within its margin that has acknowledged no write: one
// in which it served alone, or one that a reporting replica had installed but not activated. An epoch that no
// reporting drive had installed suggests that they were restored, and lack the writes of earlier epochs.
bool may_be_harmless(const pb::GroupRecord& record, const pb::EpochGap& margin,
                     const pb::GroupRecord& other) {
  if (margin.has_recovered_epochs() && other.epoch() > margin.recovered_epochs().last_reported_epoch())
    return false;
  return other.replicas_size() < 2 || std::ranges::any_of(
                                          other.replicas(),
                                          [&](const pb::Replica& replica) {
                                            return find_replica(record, replica.drive_uuid()) != nullptr;
                                          });
}

}  // namespace

bool has_used_skipped_epoch(const pb::GroupRecord& record, const pb::GroupRecord& other) {
  const auto& other_gaps = other.skipped_epochs();
  return std::ranges::any_of(record.skipped_epochs(), [&](const pb::EpochGap& gap) {
    const bool is_margin = gap.last_epoch() - gap.first_epoch() + 1 >= kMinEpochMargin;
    if (is_margin && (other.epoch() > gap.last_epoch() || may_be_harmless(record, gap, other))) return false;
    if (other.epoch() <= gap.last_epoch()) return other.epoch() >= gap.first_epoch();
    // A manager of an earlier release drops both lists.
    const bool may_have_dropped_gap =
        other.first_listed_branch_epoch() == 0 || other.first_listed_branch_epoch() > gap.first_epoch() ||
        (other_gaps.size() == kMaxGapCount && other_gaps[0].first_epoch() > gap.last_epoch());
    return !may_have_dropped_gap &&
           std::ranges::count(other_gaps, gap.last_epoch(), &pb::EpochGap::last_epoch) == 0;
  });
}

bool may_have_used_dropped_gap(const pb::GroupRecord& record, const pb::GroupRecord& other) {
  return record.skipped_epochs_size() >= kMaxGapCount && other.epoch() != 0 &&
         other.epoch() < record.skipped_epochs(0).first_epoch();
}

bool may_have_used_unlisted_margin(const pb::GroupRecord& record, const pb::GroupRecord& other) {
  if (other.epoch() == 0 || has_used_skipped_epoch(record, other)) return false;
  const uint32_t last_unlisted_epoch =
      record.first_listed_branch_epoch() == 0 ? record.epoch() : record.first_listed_branch_epoch() - 1;
  if (other.epoch() < last_unlisted_epoch) return last_unlisted_epoch > kMinEpochMargin;
  return std::ranges::any_of(record.skipped_epochs(), [&](const pb::EpochGap& gap) {
    return !gap.has_recovered_epochs() && other.epoch() >= gap.first_epoch() &&
           other.epoch() <= gap.last_epoch();
  });
}

bool may_have_written_in_unlisted_margin(const pb::GroupRecord& record, const pb::GroupRecord& other) {
  return may_have_used_unlisted_margin(record, other) && !may_be_harmless(record, pb::EpochGap(), other);
}

void add_branches(ClusterState& state, const Group& group, pb::GroupRecord& next) {
  const pb::GroupRecord& active = group.get_active();
  auto& branches = *next.mutable_branches() = active.branches();
  add_skipped_epochs(group, next);
  // A manager of an earlier release drops the list.
  next.set_first_listed_branch_epoch(
      active.first_listed_branch_epoch() == 0 ? active.epoch() + 1 : active.first_listed_branch_epoch());
  if (!starts_branch(state, group, next)) return;
  if (branches.size() >= kMaxBranchCount) {
    next.set_first_listed_branch_epoch(branches.begin()->epoch() + 1);
    branches.erase(branches.begin());
  }
  pb::GroupBranch& branch = *branches.Add();
  branch.set_epoch(next.epoch());
  branch.set_branch_id(state.environment.get_random()());
  branch.set_parent_epoch(active.epoch());
}

bool has_diverging_branch(const pb::GroupRecord& record, const pb::GroupRecord& other) {
  return std::ranges::any_of(record.branches(), [&](const pb::GroupBranch& branch) {
    if (other.epoch() < branch.epoch()) return other.epoch() > branch.parent_epoch();
    return other.first_listed_branch_epoch() != 0 && other.first_listed_branch_epoch() <= branch.epoch() &&
           std::ranges::count(other.branches(), branch.branch_id(), &pb::GroupBranch::branch_id) == 0;
  });
}

}  // namespace twinblock::manager
