#include "sim/divergence_oracle.h"

#include <regex>
#include <sstream>

#include "protocol/group_record.h"
#include "protocol/volume_layout.h"

namespace twinblock::sim {

namespace {

// One command ends the waits of all causes that yield the same value.
pb::WaitCause get_command_cause(pb::WaitCause cause) {
  if (cause == pb::WAIT_CAUSE_MOVED_DRIVE || cause == pb::WAIT_CAUSE_UNKNOWN_TAIL)
    return pb::WAIT_CAUSE_UNPROVEN_REPLICA;
  return cause == pb::WAIT_CAUSE_INCOMPLETE_RECOVERY ? pb::WAIT_CAUSE_NO_CURRENT_COPY : cause;
}

}  // namespace

void DivergenceOracle::record_statement(const pb::ClusterStatus& status, pb::WaitCause cause) {
  const int64_t time_ns = context_.get_elapsed_time().count();
  for (const pb::Problem& problem : status.problems()) {
    if (get_command_cause(problem.wait_cause()) != get_command_cause(cause)) continue;
    for (const uint32_t id : problem.group_ids()) last_statement_times_ns_[GroupId{id}] = time_ns;
  }
  // M2: a statement about the metadata covers all groups.
  if (cause != pb::WAIT_CAUSE_NO_TARGET_MAJORITY && cause != pb::WAIT_CAUSE_RESTARTED_VOTERS) return;
  for (const auto& [group_id, records] : damage_.get_committed_records())
    last_statement_times_ns_[group_id] = time_ns;
}

// A replica whose active epoch is older than the event has taken no part in it.
bool DivergenceOracle::has_missed_fork(GroupId group_id, const DriveImage& image) {
  const Epoch active_epoch = image.active_epochs.at(group_id);
  const int64_t epoch_ns = damage_.get_commit_time_ns(group_id, active_epoch);
  if (epoch_ns <= last_statement_times_ns_[group_id]) return true;
  // A forced recovery forks only a group whose later epoch it has not seen, or whose id it has reused.
  const pb::GroupRecord record = damage_.get_stored_group(group_id).active();
  const auto has_skipped_epoch = [&](const pb::EpochGap& gap) {
    return Epoch{gap.first_epoch()} <= image.installed_epochs.at(group_id) || !gap.has_recovered_epochs();
  };
  const uint64_t branch_id = get_first_branch_id(record);
  const bool is_id_reused = branch_id != 0 && branch_id != image.first_branch_ids.at(group_id);
  const bool was_missed = cluster_.has_forced_recovery &&
                          (std::ranges::any_of(record.skipped_epochs(), has_skipped_epoch) || is_id_reused);
  // Otherwise replaced metadata learns the last epoch from the drives, unless one is damaged.
  return (was_missed || oracle_.has_missing_drive(group_id)) &&
         (epoch_ns <= damage_.get_replacement_time_ns() ||
          context_.has_any_marked_since("manager_metadata_recovered", epoch_ns));
}

// Its in_sync members have lost power, so they may be images from before an activation that they lack.
bool DivergenceOracle::has_unprovable_epoch(GroupId group_id, const std::string& target_name) {
  const auto find_target = [this](const std::string& name) -> const TargetNode& {
    return *std::ranges::find(cluster_.targets, name, &Node::get_name);
  };
  const auto& records = damage_.get_active_records().at(group_id);
  const auto is_member = [&](const pb::GroupRecord& record) {
    return std::ranges::count(record.replicas(), target_name, &pb::Replica::target_name) > 0;
  };
  const auto lacks_witness = [&](const pb::Replica& replica) {
    return !is_in_sync(replica) || (replica.target_name() != target_name &&
                                    damage_.has_lost_power(find_target(replica.target_name())));
  };
  const pb::GroupRecord& last_record = records.rbegin()->second;
  return cluster_.has_forced_recovery && !is_member(last_record) &&
         std::ranges::any_of(find_target(target_name).disks, [&](const std::shared_ptr<Disk>& disk) {
           const auto& epochs = damage_.get_image(*disk).active_epochs;
           if (!epochs.contains(group_id) || !records.contains(epochs.at(group_id))) return false;
           const pb::GroupRecord& record = records.at(epochs.at(group_id));
           const auto skips_record = [&](const pb::EpochGap& gap) {
             return gap.first_epoch() <= record.epoch() && record.epoch() <= gap.last_epoch();
           };
           const auto is_applied_in_record = [&](const auto& entry) {
             return entry.first.segment.group_id == group_id && entry.second.applied_epoch == record.epoch();
           };
           return std::ranges::any_of(last_record.skipped_epochs(), skips_record) &&
                  std::ranges::any_of(damage_.get_image(*disk).runs, is_applied_in_record) &&
                  std::ranges::all_of(record.replicas(), lacks_witness);
         });
}

std::optional<std::string> DivergenceOracle::choose_replica_to_set_aside(const Status& refusal) {
  static const std::regex kPattern(R"(group (\d+) has two histories.* or \(([^,)]+)[,)])");
  const std::string message(refusal.get_message());
  std::smatch match;
  if (!std::regex_search(message, match, kPattern) ||
      !has_unprovable_epoch(GroupId{static_cast<uint32_t>(std::stoul(match[1]))}, match[2]))
    return std::nullopt;
  return fmt::format("{}:{}", match.str(1), match.str(2));
}

bool DivergenceOracle::may_mix_volumes(const Status& refusal, const pb::RecoverMetadata& request) const {
  std::set<std::string> names = list_mixed_volume_names(refusal);
  if (names.empty()) return false;
  const auto is_set_aside = [&](GroupId id) {
    return std::ranges::any_of(request.set_aside(), [id](const std::string& entry) {
      return entry.starts_with(fmt::format("{}:", to_integer(id)));
    });
  };
  const auto explain_volume = [&](const pb::VolumeRecord& volume) {
    const VolumeLayout layout(volume);
    if (layout.get_group_ids().size() > 1 && std::ranges::any_of(layout.get_group_ids(), is_set_aside))
      names.erase(volume.name());
  };
  for (const auto& [name, volume] : cluster_.volumes) explain_volume(volume);
  for (const pb::VolumeState& state : cluster_.list_stored_volumes()) explain_volume(state.volume());
  return names.empty();
}

void DivergenceOracle::check_deletions(const std::function<void()>& delete_replicas) {
  // Only the deletion of a diverged replica names the replica's own epoch.
  std::set<std::tuple<std::string, GroupId, Epoch>> unexplained_replicas;
  for (const TargetNode& target : cluster_.targets) {
    for (const std::shared_ptr<Disk>& disk : target.disks) {
      const DriveImage image = damage_.get_image(*disk);
      for (const auto& [group_id, epoch] : image.installed_epochs) {
        if (!has_missed_fork(group_id, image))
          unexplained_replicas.emplace(damage_.get_drive_uuid(*disk), group_id, epoch);
      }
    }
  }
  context_.replica_deletion_observer = [&](const pb::ReplicaDeletion& deletion) {
    if (!unexplained_replicas.contains(
            {deletion.drive_uuid(), GroupId{deletion.group_id()}, Epoch{deletion.epoch()}}))
      return;
    context_.report_violation(
        "healing", "no fault or statement explains a diverged replica: " + deletion.ShortDebugString());
  };
  delete_replicas();
  context_.replica_deletion_observer = nullptr;
}

std::set<std::string> list_mixed_volume_names(const Status& status) {
  static const std::regex kPattern(": ([^;]+); pass --accept-mixed-volumes");
  const std::string message(status.get_message());
  std::smatch match;
  if (!std::regex_search(message, match, kPattern)) return {};
  std::set<std::string> names;
  std::istringstream stream(match[1]);
  for (std::string name; std::getline(stream >> std::ws, name, ',');) names.insert(name);
  return names;
}

bool check_deletion_refusal(RunContext& context, DamageLog& damage, const Status& status) {
  static const std::regex kPattern(R"(group (\d+) has (unreadable blocks)?.*--accept-data-loss)");
  const std::string message(status.get_message());
  std::smatch match;
  if (!std::regex_search(message, match, kPattern)) return false;
  context.count_event("check.M6_refusal");
  const GroupId group_id{static_cast<uint32_t>(std::stoul(match[1]))};
  const pb::StoredGroup group = damage.get_stored_group(group_id);
  // The sources of a salvage are listed as in_sync, but none is complete. The caller repeats the command.
  if (!match[2].matched && group.active().phase() == pb::GROUP_PHASE_SALVAGING) return false;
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
