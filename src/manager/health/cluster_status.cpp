#include "manager/health/cluster_status.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <utility>

#include "manager/groups/replica_trust.h"
#include "manager/groups/unreadable_blocks.h"
#include "manager/health/drive_witnesses.h"
#include "manager/health/group_waits.h"
#include "manager/health/link_problems.h"
#include "manager/maintenance_service.h"
#include "manager/metadata/feature_upgrade.h"
#include "manager/metadata/revision_quorum.h"
#include "protocol/group_record.h"

namespace twinblock::manager {
namespace {

constexpr int kMaxListedVolumeCount = 20;
constexpr size_t kMaxListedRangeCount = 8;
constexpr int kMaxProblemCount = 200;
constexpr double kNearlyFullFraction = 0.9;

using GroupList = std::vector<const Group*>;

std::string get_drive_state(const Drive& drive, TimePoint now) {
  if (drive.shard == nullptr || drive.shard->is_silent) return "down";
  if (drive.is_stopped()) return "stopped";
  if (drive.report.health() == pb::DRIVE_HEALTH_HUNG || now < drive.excluded_until) return "hung";
  if (drive.report.health() != pb::DRIVE_HEALTH_OK) return "failed";
  if (drive.stored->is_slow()) return "slow";
  if (drive.stored->is_draining()) return has_replicas(drive) ? "draining" : "drained";
  return "up";
}

std::string get_target_state(const Target& target, TimePoint now) {
  if (std::ranges::all_of(target.shards, [](const auto& shard) { return shard.second->is_silent; }))
    return "down";
  DriveList drives;
  for (const auto& [uuid, drive] : target.drives) {
    if (drive->shard != nullptr) drives.push_back(drive);
  }
  if (drives.empty()) return "up";
  if (std::ranges::all_of(drives, &Drive::is_stopped)) return "stopped";
  if (std::ranges::all_of(drives, [](const Drive* drive) { return drive->stored->is_stopping(); }))
    return "stopping";
  if (now < target.excluded_until ||
      std::ranges::all_of(
          drives, [](const Drive* drive) { return drive->availability == Availability::kQuarantined; })) {
    return "quarantined";
  }
  if (!std::ranges::all_of(drives, [](const Drive* drive) { return drive->stored->is_draining(); }))
    return "up";
  return std::ranges::any_of(drives, [](const Drive* drive) { return has_replicas(*drive); }) ? "draining"
                                                                                              : "drained";
}

// The health does not account for a stop of the cluster.
pb::ClusterStatus build_status_header(const ClusterState& state) {
  Health health = Health::kOk;
  for (const GroupId id : state.incomplete_groups) health = std::max(health, state.groups.at(id).health);
  // With two voters, the remaining target keeps serving reads.
  if ((!state.quorum.is_metadata_verified || state.voters->names_size() > 2) && find_quorum_problem(state))
    health = Health::kUnavailable;
  pb::ClusterStatus status;
  status.set_health(get_health_name(health));
  status.set_leader(state.options.manager_name);
  status.set_feature_level(to_integer(state.get_feature_level()));
  status.set_shard_count(state.shards.size());
  return status;
}

class StatusBuilder {
 public:
  explicit StatusBuilder(const ClusterState& state) : state_(state), status_(build_status_header(state)) {}

  pb::ClusterStatus build() {
    status_.set_volume_count(state_.volumes.size());
    status_.set_group_count(state_.groups.size());
    status_.set_node_count(state_.nodes.size());
    status_.set_attachment_count(state_.attachments.size());
    const std::optional<pb::Problem> quorum_problem = find_quorum_problem(state_);
    if (quorum_problem) *status_.add_problems() = *quorum_problem;
    if (const auto problem = find_upgrade_problem(state_)) *status_.add_problems() = *problem;
    add_groups();
    add_unreadable_blocks(true);
    add_unreadable_blocks(false);
    for (const auto& [name, target] : state_.targets) add_target(target);
    if (is_cluster_stopped()) report_cluster_stop();
    if (state_.is_suspicious()) {
      add_problem(
          "the manager was paused or lost contact with most peers, and defers copies and automatic fences",
          "check the manager's host and network; this ends 10 s after contact returns");
    }
    pb::RebuildStatus& rebuild = *status_.mutable_rebuild();
    if (rebuild.group_count() == 0) rebuild.set_bytes_per_second(0);
    if (rebuild.bytes_per_second() > 0)
      rebuild.set_remaining_seconds(remaining_bytes_ / rebuild.bytes_per_second());
    return std::move(status_);
  }

 private:
  void add_problem(std::string description, std::string action, const GroupList& groups = {}) {
    pb::Problem problem;
    problem.set_description(std::move(description));
    problem.set_action(std::move(action));
    add_problem(std::move(problem), groups);
  }

  void add_problem(pb::Problem problem, const GroupList& groups) {
    if (status_.problems_size() == kMaxProblemCount) return;
    boost::unordered_flat_set<VolumeId> volume_ids;
    for (const Group* group : groups) {
      for (const auto& [id, volume] : group->volumes) {
        if (volume_ids.insert(id).second && problem.volumes_size() < kMaxListedVolumeCount)
          problem.add_volumes(volume->get_name());
      }
    }
    problem.set_volume_count(volume_ids.size());
    std::ranges::sort(*problem.mutable_volumes());
    *status_.add_problems() = std::move(problem);
  }

  bool is_cluster_stopped() const {
    const auto stopped_count = std::ranges::count(status_.targets(), "stopped", &pb::TargetStatus::state);
    const auto down_count = std::ranges::count(status_.targets(), "down", &pb::TargetStatus::state);
    if (stopped_count + down_count < status_.targets_size())
      return stopped_count > 0 && status_.health() == get_health_name(Health::kUnavailable);
    const size_t sealed_drive_count = std::ranges::count_if(state_.drives, [](const auto& entry) {
      return has_final_witness(entry.second, entry.second.stored->incarnation());
    });
    return stopped_count > 0 || 2 * sealed_drive_count > state_.drives.size();
  }

  // Replaces the waits, whose commands give up targets that only need a restart.
  void report_cluster_stop() {
    status_.set_health(get_health_name(Health::kUnavailable));
    const auto problems = std::exchange(*status_.mutable_problems(), {});
    add_problem("the cluster is stopped",
                "restart the sealed targets and start the others: run `systemctl restart twinblock-target` "
                "on each, or `twinblock cluster up DIR` for a local cluster");
    for (const pb::Problem& problem : problems) {
      if (problem.wait_cause() == pb::WAIT_CAUSE_NONE && status_.problems_size() < kMaxProblemCount)
        *status_.add_problems() = problem;
    }
  }

  // One problem for the groups with torn blocks (R7), and one for the others (R8).
  void add_unreadable_blocks(bool are_torn) {
    GroupList groups;
    uint64_t block_count = 0;
    std::vector<std::string> ranges;
    std::set<std::string_view> absent_targets;
    for (const auto& [id, report] : list_unreadable_blocks(state_)) {
      if (report->block_count() == 0 || (report->torn_block_count() > 0) != are_torn) continue;
      const Group& group = *groups.emplace_back(&state_.groups.at(id));
      block_count += report->block_count();
      for (const pb::LostRange& range : report->ranges()) {
        const auto volume = group.volumes.find(VolumeId{range.volume_id()});
        if (volume == group.volumes.end() || ranges.size() == kMaxListedRangeCount) continue;
        ranges.push_back(fmt::format("{} bytes at {} of {}", range.size_bytes(), range.offset_bytes(),
                                     volume->second->get_name()));
      }
      for (const ReplicaAssignment& assignment : group.assignments) {
        if (!assignment.drive->is_reachable() && may_hold_unreadable_blocks(group, assignment))
          absent_targets.insert(assignment.drive->target->get_name());
      }
    }
    if (groups.empty()) return;
    std::string action = "list them with `twinblock volume verify`, and ";
    action += are_torn ? "overwrite them, or accept their previous content with `twinblock cluster "
                         "confirm-drives --accept-torn-blocks`"
                       : "restore them from a backup";
    if (!absent_targets.empty())
      action = fmt::format("bring back {}, which may repair them; otherwise {}",
                           fmt::join(absent_targets, ", "), action);
    add_problem(
        fmt::format("{} blocks fail reads because {} (first: {})", block_count,
                    are_torn ? "a write that may have been acknowledged is torn" : "they have no intact copy",
                    fmt::join(ranges, ", ")),
        std::move(action), groups);
  }

  void add_copy_progress(const Group& group) {
    pb::RebuildStatus& rebuild = *status_.mutable_rebuild();
    const pb::CopyProgress* best_copy = nullptr;
    for (const ReplicaAssignment& assignment : group.assignments) {
      if (!assignment.is_running() || is_in_sync(*assignment.replica)) continue;
      if (best_copy == nullptr || assignment.progress.copy_permitted == group.get_active().epoch())
        best_copy = &assignment.copy;
    }
    if (best_copy == nullptr) return;
    rebuild.set_group_count(rebuild.group_count() + 1);
    rebuild.set_copied_bytes(rebuild.copied_bytes() + best_copy->copied_bytes());
    remaining_bytes_ += best_copy->estimated_remaining_bytes();
    if (best_copy->total_bytes() == 0) return;
    completed_sum_ +=
        static_cast<double>(best_copy->compared_bytes()) / static_cast<double>(best_copy->total_bytes());
  }

  void add_groups() {
    std::map<pb::WaitCause, GroupList, std::greater<>> waiting_groups;
    GroupList unwritable_groups;
    GroupList short_groups;
    GroupList blocked_groups;
    GroupList copying_groups;
    for (const GroupId id : state_.incomplete_groups) {
      const Group& group = state_.groups.at(id);
      add_copy_progress(group);
      const pb::GroupRecord& record = group.pending ? *group.pending : group.get_active();
      if (group.health == Health::kOk) continue;
      if (group.health == Health::kUnavailable) {
        waiting_groups[get_wait_cause(group)].push_back(&group);
        status_.set_unavailable_group_count(status_.unavailable_group_count() + 1);
      } else if (record.phase() == pb::GROUP_PHASE_SERVING &&
                 record.replicas_size() < group.get_copy_count()) {
        (is_writable(record) ? short_groups : unwritable_groups).push_back(&group);
      } else {
        (is_rebuild_blocked(group) ? blocked_groups : copying_groups).push_back(&group);
      }
    }
    status_.set_degraded_group_count(unwritable_groups.size() + short_groups.size() + blocked_groups.size() +
                                     copying_groups.size());
    if (const uint32_t count = status_.rebuild().group_count(); count > 0) {
      status_.mutable_rebuild()->set_completed_fraction(completed_sum_ / count);
    }
    const auto add_group_problem = [&](const GroupList& groups, std::string_view description,
                                       std::string action) {
      if (!groups.empty())
        add_problem(fmt::format("{} groups {}", groups.size(), description), std::move(action), groups);
    };
    for (const auto& [cause, groups] : waiting_groups) add_problem(describe_wait(cause, groups), groups);
    add_group_problem(unwritable_groups, "have one copy and no second target, so their writes fail",
                      "start or add a target");
    add_group_problem(short_groups, "lack a copy and have no target for it", "start or add a target");
    add_group_problem(blocked_groups,
                      "lack an in_sync copy, and their rebuild is blocked because no drive has space for it",
                      "bring back the lost target, add drives, or discard or delete data");
    add_group_problem(copying_groups, "lack an in_sync copy and are being rebuilt",
                      "wait with `twinblock cluster wait`, and stop no other target");
  }

  // Includes groups that have failed over, until they are whole again.
  static GroupList list_affected_groups(const DriveList& drives) {
    GroupList groups;
    for (const Drive* drive : drives) {
      for (const auto& [id, group] : drive->groups) groups.push_back(group);
    }
    return groups;
  }

  void add_drive_problem(const pb::DriveStatus& drive, const Target& target, const GroupList& groups) {
    static const std::map<std::string, std::string_view> kActions{
        {"down", "put it back and restart the target, or forget it with `twinblock drive remove`"},
        {"hung", "check the device, and the free space of its file system; it rejoins when it responds"},
        {"failed", "check the device and restart the target, or run `twinblock drive replace`"},
        {"slow",
         "check the device and its target's network and CPU; it is used again once probes pass, or after "
         "`twinblock drive resume`"},
        {"foreign", "it belongs to another cluster: take it out of the configuration, or format it"},
        {"moved",
         "start the target that had it; if that is gone and this is no clone, run `twinblock cluster "
         "confirm-drives`"},
        {"duplicate", "it is a copy of another drive: take it out of the configuration, or format it"}};
    std::string description = fmt::format("drive {:?} of target {} is ", drive.path(), target.get_name());
    if (const auto action = kActions.find(drive.state()); action != kActions.end()) {
      description += drive.state();
      if (!drive.error_message().empty()) description += fmt::format(": {:?}", drive.error_message());
      pb::Problem problem;
      problem.set_description(std::move(description));
      problem.set_action(std::string(action->second));
      if (drive.state() == "moved") problem.set_wait_cause(pb::WAIT_CAUSE_MOVED_DRIVE);
      add_problem(std::move(problem), groups);
    } else if (static_cast<double>(drive.used_bytes()) >
               kNearlyFullFraction * static_cast<double>(drive.capacity_bytes())) {
      add_problem(description + fmt::format("{}% full", 100 * drive.used_bytes() /
                                                            std::max<uint64_t>(drive.capacity_bytes(), 1)),
                  "discard or delete data, or add drives and run `twinblock cluster rebalance`", groups);
    }
  }

  void add_drive(Drive& drive, pb::TargetStatus& target_status) {
    pb::DriveStatus& status = *target_status.add_drives();
    status.set_uuid(drive.get_uuid());
    status.set_path(drive.stored->path());
    status.set_state(get_drive_state(drive, state_.get_time()));
    status.set_capacity_bytes(drive.stored->capacity_bytes());
    status.set_used_bytes(drive.report.used_bytes());
    status.set_provisioned_bytes(drive.provisioned_bytes);
    status.set_replica_count(drive.replica_count);
    status.set_error_message(drive.report.error_message());
    if (status.state() == "slow")
      status.set_error_message(describe_eviction_cause(drive.stored->eviction_cause()));
    status_.set_provisioned_bytes(status_.provisioned_bytes() + drive.provisioned_bytes);
    if (drive.is_reachable()) {
      status_.set_capacity_bytes(status_.capacity_bytes() + status.capacity_bytes());
      status_.set_used_bytes(status_.used_bytes() + status.used_bytes());
    }
    // A drive that the target reports as unusable is listed once, with the reason. A moved one is
    // another drive, which the operator must identify by its UUID.
    for (const auto& [index, shard] : drive.target->shards) {
      for (const pb::DriveStatus& rejected : shard->rejected_drives) {
        if (drive.shard != nullptr || rejected.path() != status.path() || rejected.state() == "moved")
          continue;
        status.set_state(rejected.state());
        status.set_error_message(rejected.error_message());
      }
    }
    if (target_status.state() != "down")
      add_drive_problem(status, *drive.target, list_affected_groups({&drive}));
    if (!drive.is_drain_blocked) return;
    add_problem(
        fmt::format("the drain of drive {:?} of target {} is blocked because no other target has space "
                    "for its replicas",
                    status.path(), drive.target->get_name()),
        "add drives, delete data, or end the drain with `twinblock drive resume`",
        list_affected_groups({&drive}));
  }

  void add_shard(const Shard& shard, pb::TargetStatus& status) {
    const pb::ShardHeartbeat& heartbeat = shard.heartbeat;
    status.add_addresses(shard.address);
    status.set_incarnation(shard.incarnation);
    status.set_recovery_bytes_received(status.recovery_bytes_received() +
                                       heartbeat.recovery_bytes_received());
    status.set_repaired_block_count(status.repaired_block_count() + heartbeat.repaired_block_count());
    for (const pb::DriveStatus& drive : shard.rejected_drives) {
      if (drive.state() != "moved" &&
          std::ranges::count(status.drives(), drive.path(), &pb::DriveStatus::path) > 0)
        continue;
      *status.add_drives() = drive;
      add_drive_problem(drive, *shard.target, {});
    }
    if (shard.is_silent) return;
    status_.set_replica_reads_per_second(status_.replica_reads_per_second() + shard.reads_per_second);
    status_.set_replica_writes_per_second(status_.replica_writes_per_second() + shard.writes_per_second);
    status_.set_p99_latency_us(std::max(status_.p99_latency_us(), heartbeat.p99_latency_us()));
    status_.mutable_rebuild()->set_bytes_per_second(status_.rebuild().bytes_per_second() +
                                                    shard.copied_bytes_per_second);
    if (heartbeat.unreadable_block_count() == 0) return;
    add_problem(fmt::format("target {} has lost {} blocks to damaged metadata", status.id(),
                            heartbeat.unreadable_block_count()),
                "find them with `twinblock volume verify`, and restore them from a backup",
                list_affected_groups(shard.drives));
  }

  void add_target(const Target& target) {
    pb::TargetStatus& status = *status_.add_targets();
    status.set_id(target.get_name());
    status.set_state(get_target_state(target, state_.get_time()));
    status.set_rack(target.stored->rack());
    DriveList drives;
    for (const auto& [uuid, drive] : target.drives) drives.push_back(drive);
    for (pb::Problem& problem : list_link_problems(target, state_.get_time()))
      add_problem(std::move(problem), list_affected_groups(drives));
    // Of two drives with one path, the present one comes first.
    std::ranges::sort(drives, {}, [](const Drive* drive) {
      return std::pair(std::string_view(drive->stored->path()), drive->shard == nullptr);
    });
    if (status.state() == "down") {
      add_problem(fmt::format("target {} is down", status.id()),
                  fmt::format("start it, or forget it with `twinblock target remove {}`", status.id()),
                  list_affected_groups(drives));
    } else if (status.state() == "stopped") {
      add_problem(fmt::format("target {} is sealed and serves no IO", status.id()), "restart it",
                  list_affected_groups(drives));
    } else if (status.state() == "quarantined") {
      add_problem(fmt::format("target {} fails repeatedly or is unreachable for nodes", status.id()),
                  "check its log and its network; it is admitted again after a delay",
                  list_affected_groups(drives));
    }
    for (const auto& [peer, end_time] : target.blocked_peers_until) {
      if (state_.get_time() >= end_time) continue;
      add_problem(fmt::format("target {} cannot reach target {}", status.id(), peer),
                  "check the network between them");
    }
    for (Drive* drive : drives) add_drive(*drive, status);
    for (const auto& [index, shard] : target.shards) add_shard(*shard, status);
  }

  const ClusterState& state_;
  pb::ClusterStatus status_;
  uint64_t remaining_bytes_ = 0;
  double completed_sum_ = 0;
};

}  // namespace

std::string get_health_name(Health health) {
  return std::to_array<const char*>({"ok", "degraded", "unavailable"}).at(to_integer(health));
}

pb::ClusterStatus build_cluster_status(const ClusterState& state) { return StatusBuilder(state).build(); }

pb::ClusterStatus build_health_summary(const ClusterState& state) {
  pb::ClusterStatus status = build_status_header(state);
  const bool may_be_stopped = std::ranges::all_of(state.targets, [&](const auto& entry) {
    const std::string target_state = get_target_state(entry.second, state.get_time());
    return target_state == "stopped" || target_state == "down";
  });
  if (may_be_stopped) status.set_health(build_cluster_status(state).health());
  return status;
}

void collect_cluster_metrics(const ClusterState& state, MetricsSink& sink) {
  const pb::ClusterStatus status = build_cluster_status(state);
  const auto add_gauge = [&](std::string_view name, std::string_view help, auto value,
                             MetricsSink::Labels labels = {}) {
    sink.add_gauge(fmt::format("twinblock_cluster_{}", name), help, labels, static_cast<double>(value));
  };
  for (const Health health : {Health::kOk, Health::kDegraded, Health::kUnavailable}) {
    const std::string name = get_health_name(health);
    add_gauge("health", "1 for the current health of the cluster.", status.health() == name,
              {{"health", name}});
  }
  std::map<std::string, int> target_counts{{"up", 0}, {"down", 0}};
  std::map<std::string, int> drive_counts{{"up", 0}, {"down", 0}};
  for (const pb::TargetStatus& target : status.targets()) {
    ++target_counts[target.state()];
    for (const pb::DriveStatus& drive : target.drives()) ++drive_counts[drive.state()];
  }
  for (const auto& [name, count] : target_counts)
    add_gauge("targets", "Targets by state.", count, {{"state", name}});
  for (const auto& [name, count] : drive_counts)
    add_gauge("drives", "Drives by state.", count, {{"state", name}});
  add_gauge("volumes", "Volumes.", status.volume_count());
  add_gauge("groups", "Mirror groups.", status.group_count());
  add_gauge("degraded_groups", "Groups that lack an in_sync copy.", status.degraded_group_count());
  add_gauge("unavailable_groups", "Groups without a reachable in_sync copy.",
            status.unavailable_group_count());
  add_gauge("nodes", "Connected client nodes.", status.node_count());
  add_gauge("attachments", "Attachments.", status.attachment_count());
  add_gauge("problems", "Problems listed by the cluster status.", status.problems_size());
  add_gauge("capacity_bytes", "Usable size of the reachable drives.", status.capacity_bytes());
  add_gauge("used_bytes", "Space used on the reachable drives.", status.used_bytes());
  add_gauge("provisioned_bytes", "Size of all volumes, counting each copy.", status.provisioned_bytes());
  add_gauge("rebuild_remaining_seconds", "Estimated time until the running copies finish.",
            status.rebuild().remaining_seconds());
  const auto add_counter = [&](std::string_view name, std::string_view help, uint64_t value) {
    sink.add_counter(fmt::format("twinblock_manager_{}_total", name), help, {}, static_cast<double>(value));
  };
  add_counter("activated_epochs", "Epochs activated in this term.", state.activated_epoch_count);
  add_counter("abandoned_epochs", "Epochs abandoned before activation in this term.",
              state.abandoned_epoch_count);
  add_counter("fenced_attachments", "Attachments fenced in this term, without detaches.",
              state.fenced_attachment_count);
}

}  // namespace twinblock::manager
