#include "sim/divergence_oracle.h"

#include <regex>

#include "base/quoted_text.h"
#include "protocol/group_record.h"

namespace twinblock::sim {

void DivergenceOracle::record_statement(const pb::ClusterStatus& status) {
  const int64_t time_ns = context_.get_elapsed_time().count();
  for (const pb::Problem& problem : status.problems()) {
    for (const uint32_t id : problem.group_ids()) last_statement_times_ns_[GroupId{id}] = time_ns;
    // M2: a statement about the metadata covers all groups.
    if (problem.wait_cause() != pb::WAIT_CAUSE_NO_TARGET_MAJORITY &&
        problem.wait_cause() != pb::WAIT_CAUSE_RESTARTED_VOTERS)
      continue;
    for (const auto& [group_id, records] : damage_.get_committed_records())
      last_statement_times_ns_[group_id] = time_ns;
  }
}

// A replica whose active epoch is older than the event has taken no part in it.
bool DivergenceOracle::has_missed_fork(GroupId group_id, Epoch active_epoch) {
  const int64_t epoch_ns = damage_.get_commit_time_ns(group_id, active_epoch);
  if (epoch_ns <= last_statement_times_ns_[group_id]) return true;
  // Replaced metadata learns the last epoch from the drives, unless one is absent or damaged.
  return (cluster_.has_forced_recovery || oracle_.has_missing_drive(group_id)) &&
         (epoch_ns <= damage_.get_replacement_time_ns() ||
          context_.has_any_marked_since("manager_metadata_recovered", epoch_ns));
}

bool DivergenceOracle::explains_divergence(const pb::Problem& problem) {
  std::set<GroupId> group_ids;
  for (const TargetNode& target : cluster_.targets) {
    for (const std::shared_ptr<Disk>& disk : target.disks) {
      if (problem.description().find(fmt::format("{} {}", target.get_name(), quote_text(disk->get_path()))) ==
          std::string::npos)
        continue;
      bool is_explained = false;
      for (const auto& [group_id, epoch] : damage_.get_image(*disk).active_epochs) {
        if (!has_missed_fork(group_id, epoch)) continue;
        group_ids.insert(group_id);
        is_explained = true;
      }
      if (!is_explained) return false;
    }
  }
  return group_ids.size() >= std::stoul(problem.description());
}

bool check_deletion_refusal(RunContext& context, DamageLog& damage, const Status& status) {
  static const std::regex kPattern(R"(group (\d+) has (unreadable blocks)?.*--accept-data-loss)");
  const std::string message(status.get_message());
  std::smatch match;
  if (!std::regex_search(message, match, kPattern)) return false;
  context.count_event("check.M6_refusal");
  const GroupId group_id{static_cast<uint32_t>(std::stoul(match[1]))};
  const pb::StoredGroup group = damage.get_stored_group(group_id);
  bool has_reachable_replica = false;
  bool has_unreadable_replica = false;
  for (const pb::Replica& replica : group.active().replicas()) {
    for (const auto& [target, disk] : damage.find_disks(replica.drive_uuid())) {
      has_unreadable_replica |= has_unreadable_block(*disk, group_id);
      // A restarted replica must first prove that it has lost no write (E6).
      has_reachable_replica |=
          is_in_sync(replica) && target->is_running() &&
          target->has_started_since(target->get_start_count() - 1, replica.incarnation());
    }
  }
  if (match[2].matched ? !has_unreadable_replica : has_reachable_replica)
    context.report_violation("healing", fmt::format("a false refusal: {}", status));
  return true;
}

}  // namespace twinblock::sim
