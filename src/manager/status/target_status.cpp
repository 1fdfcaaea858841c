#include "manager/status/target_status.h"

#include <fmt/format.h>

#include "base/quoted_text.h"
#include "manager/groups/deferred_copies.h"
#include "manager/groups/destination_filter.h"
#include "manager/groups/needed_drives.h"
#include "manager/health/drive_erasure.h"
#include "manager/health/failure_detector.h"
#include "protocol/status_states.h"

namespace twinblock::manager {
namespace {

// Replaces the groups of `scope` with those of their volumes that one of its nodes has attached.
void restrict_to_attached_volumes(ProblemScope& scope) {
  const auto is_in_scope = [&](const pb::AttachmentRecord& record) {
    return scope.nodes.contains(record.node_name());
  };
  for (const Group* group : std::exchange(scope.groups, {})) {
    for (const auto& [id, volume] : group->volumes) {
      if (std::ranges::any_of(volume->get_state().attachments(), is_in_scope))
        scope.volumes.push_back(volume);
    }
  }
}

constexpr double kNearlyFullFraction = 0.8;
constexpr const char* kNetworkRemedy =
    "check the route, firewall and MTU between them, and the advertised address";
constexpr const char* kErasureRemedy =
    "complete its removal with `twinblock drive remove` or `twinblock target remove`";

struct DriveFault {
  DriveState state;
  pb::ProblemCause cause;
  const char* action;
};

constexpr DriveFault kDriveFaults[] = {
    {DriveState::kDown, pb::PROBLEM_CAUSE_DRIVE_MISSING,
     "put it back and restart the target, or forget it with `twinblock drive remove`"},
    {DriveState::kHung, pb::PROBLEM_CAUSE_DRIVE_HUNG,
     "check the device, and the free space of its file system; it rejoins when it responds"},
    {DriveState::kFailed, pb::PROBLEM_CAUSE_DRIVE_FAILED,
     "check the device and restart the target, or run `twinblock drive replace`"},
    {DriveState::kSlow, pb::PROBLEM_CAUSE_DRIVE_SLOW,
     "check the device and its target's network and CPU; it is used again once probes pass, or after "
     "`twinblock drive resume`"},
    {DriveState::kForeign, pb::PROBLEM_CAUSE_DRIVE_FOREIGN,
     "it belongs to another cluster: take it out of the configuration, or stop the target and format it"},
    {DriveState::kMoved, pb::PROBLEM_CAUSE_DRIVE_MOVED,
     "start the target that had it; if that is gone and this is no clone, run `twinblock cluster "
     "confirm-drives`"},
    {DriveState::kDuplicate, pb::PROBLEM_CAUSE_DRIVE_DUPLICATE,
     "it is a copy of another drive: take it out of the configuration, or stop the target and format it"},
};

// Placement reads the availability, which follows the end of an exclusion by up to a second.
bool is_exclusion_in_effect(const Drive& drive, TimePoint end_time, TimePoint now) {
  return now < end_time || (drive.availability == Availability::kExcluded && !drive.stored->is_stopping() &&
                            end_time == std::max(drive.excluded_until, drive.target->excluded_until));
}

bool is_target_excluded(const Target& target, TimePoint now) {
  return std::ranges::any_of(target.drives, [&](const auto& entry) {
    return is_exclusion_in_effect(*entry.second, target.excluded_until, now);
  });
}

DriveState get_drive_state(const Drive& drive, TimePoint now) {
  if (drive.shard == nullptr || drive.shard->is_unresponsive) return DriveState::kDown;
  if (drive.is_stopped()) return DriveState::kStopped;
  if (drive.report.health() == pb::DRIVE_HEALTH_HUNG ||
      is_exclusion_in_effect(drive, drive.excluded_until, now))
    return DriveState::kHung;
  if (drive.report.health() != pb::DRIVE_HEALTH_OK) return DriveState::kFailed;
  if (drive.stored->is_slow()) return DriveState::kSlow;
  if (drive.stored->is_draining()) return is_needed(&drive) ? DriveState::kDraining : DriveState::kDrained;
  return DriveState::kUp;
}

class TargetInspector {
 public:
  TargetInspector(const Target& target, TimePoint now, const Observations& observations,
                  pb::ClusterStatus& cluster, ProblemList& problems)
      : target_(target),
        now_(now),
        observations_(observations),
        cluster_(cluster),
        status_(*cluster.add_targets()),
        problems_(problems) {}

  void add_target() {
    status_.set_id(target_.get_name());
    status_.set_state(get_state_name(get_target_state(target_, now_)));
    status_.set_rack(target_.stored->rack());
    add_link_problems();
    add_state_problem();
    add_duplicate_problem();
    DriveList drives;
    for (const auto& [uuid, drive] : target_.drives) drives.push_back(drive);
    // Of two drives with one path, the present one comes first.
    std::ranges::sort(drives, {}, [](const Drive* drive) {
      return std::pair(std::string_view(drive->stored->path()), drive->shard == nullptr);
    });
    for (const Drive* drive : drives) add_drive(*drive);
    for (const auto& [index, shard] : target_.shards) add_shard(*shard);
  }

 private:
  void add_problem(pb::ProblemCause cause, const std::string& predicate, std::string action) {
    if (status_.cause() == pb::PROBLEM_CAUSE_NONE) status_.set_cause(cause);
    problems_.add_problem(cause, fmt::format("target {} {}", status_.id(), predicate), std::move(action),
                          make_target_scope(target_));
  }

  // It explains the exclusion or eviction that follows it.
  bool has_dns_failure() const { return status_.cause() == pb::PROBLEM_CAUSE_DNS_FAILURE; }

  const TargetLinkFailures& get_link_failures(const std::string& target_name) const {
    static const TargetLinkFailures kNone;
    const auto entry = observations_.link_failures.find(target_name);
    return entry == observations_.link_failures.end() ? kNone : entry->second;
  }

  void add_link_problems() {
    if (std::ranges::none_of(target_.drives, [](const auto& entry) { return entry.second->is_reachable(); }))
      return;
    const TargetLinkFailures& failures = get_link_failures(status_.id());
    if (failures.resolution_failure) {
      add_problem(
          pb::PROBLEM_CAUSE_DNS_FAILURE,
          "is unreachable because the DNS lookup of its host fails: " +
              failures.resolution_failure->error_message,
          "repair the DNS record or that peer's resolver, or have the target advertise an IP address");
    } else if (!failures.nodes.empty()) {
      ProblemScope scope = make_target_scope(target_);
      for (const auto& [name, failure] : failures.nodes) scope.nodes.insert(name);
      restrict_to_attached_volumes(scope);
      const auto& [first_name, first_failure] = *failures.nodes.begin();
      std::string description =
          fmt::format("{} nodes (first: {}) cannot reach target {}, and their IO waits for it",
                      failures.nodes.size(), first_name, status_.id());
      if (!first_failure.error_message.empty())
        description += fmt::format(": {}", quote_text(first_failure.error_message));
      problems_.add_problem(pb::PROBLEM_CAUSE_NODE_LINK_FAILED, description, kNetworkRemedy,
                            std::move(scope));
    }
    NameSet peer_names;
    for (const auto& [name, blocked_until] : target_.blocked_peers_until) {
      if (now_ < blocked_until && !get_link_failures(name).resolution_failure) peer_names.insert(name);
    }
    if (peer_names.empty()) return;
    ProblemScope scope = make_target_scope(target_);
    scope.targets.insert(peer_names.begin(), peer_names.end());
    problems_.add_problem(
        pb::PROBLEM_CAUSE_TARGET_LINK_FAILED,
        fmt::format("target {} could not reach {} in the last 30 s; in the groups that keep "
                    "both, repairs wait, and a fence needs a node that reaches both",
                    status_.id(), format_names("target", peer_names)),
        kNetworkRemedy, std::move(scope));
  }

  // Has a value if all drives that have not failed are in a planned stop.
  std::optional<TimePoint> find_stop_deadline() const {
    std::optional<TimePoint> deadline;
    for (const auto& [uuid, drive] : target_.drives) {
      if (!drive->stored->is_stopping()) return std::nullopt;
      if (is_expected_back(*drive)) deadline = drive->stop_deadline;
    }
    return deadline;
  }

  void add_state_problem() {
    const auto revocation = observations_.revoked_peers.find({Role::kTarget, status_.id()});
    if (parse_target_state(status_.state()) == TargetState::kDown &&
        revocation != observations_.revoked_peers.end()) {
      add_problem(
          pb::PROBLEM_CAUSE_CREDENTIAL_REVOKED,
          fmt::format("is running, but its credential (serial {}) is revoked",
                      revocation->second.peer.certificate_serial),
          fmt::format("restart it with a new one from `twinblock credential issue target {0}`, or stop it "
                      "and run `twinblock target remove {0}`",
                      status_.id()));
    } else if (const std::optional<TimePoint> deadline = find_stop_deadline()) {
      add_problem(
          pb::PROBLEM_CAUSE_PLANNED_STOP,
          fmt::format("is in a planned stop, which defers its rebuild for another {} s",
                      std::max(*deadline - now_, Duration()) / 1s),
          parse_target_state(status_.state()) == TargetState::kStopping
              ? fmt::format("stop or restart it, or cancel with `twinblock target resume {}`", status_.id())
              : fmt::format("start it, or rebuild now with `twinblock target drain {}`", status_.id()));
    } else if (parse_target_state(status_.state()) == TargetState::kDown) {
      add_problem(
          pb::PROBLEM_CAUSE_TARGET_DOWN, "is down",
          fmt::format(
              "start it, or forget it with `twinblock target remove {}` once its copies are rebuilt; if it "
              "runs, its log says why it reaches no manager",
              status_.id()));
    } else if (parse_target_state(status_.state()) == TargetState::kStopped) {
      add_problem(pb::PROBLEM_CAUSE_TARGET_SEALED, "is sealed and serves no IO", "restart it");
    } else if (parse_target_state(status_.state()) == TargetState::kQuarantined && !has_dns_failure()) {
      add_problem(pb::PROBLEM_CAUSE_TARGET_QUARANTINED,
                  is_target_excluded(target_, now_) ? "is unreachable for nodes" : "fails repeatedly",
                  "check its log and its network; it is admitted again after a delay");
    }
  }

  // A restarted target is refused too, until the session of its predecessor has been silent for a second.
  void add_duplicate_problem() {
    const auto duplicate = observations_.duplicate_targets.find(status_.id());
    if (duplicate == observations_.duplicate_targets.end() || !duplicate->second.streak.is_persistent())
      return;
    add_problem(
        pb::PROBLEM_CAUSE_TARGET_DUPLICATE,
        fmt::format("has a duplicate, such as a clone, at {}, which is refused",
                    quote_text(duplicate->second.address)),
        "stop the duplicate; to add it as a target, give it its own credential and format its drives");
  }

  // `drive` is null for one that the manager has rejected.
  void add_drive_problems(const pb::DriveStatus& status, const Drive* drive) {
    const auto add_drive_problem = [&](pb::ProblemCause cause, std::string_view prefix,
                                       std::string_view predicate, const char* action) {
      pb::Problem problem = make_problem(cause,
                                         fmt::format("{}drive {} of target {} is {}", prefix,
                                                     quote_text(status.path()), status_.id(), predicate),
                                         action);
      if (cause == pb::PROBLEM_CAUSE_DRIVE_MOVED) problem.set_wait_cause(pb::WAIT_CAUSE_MOVED_DRIVE);
      problems_.add_problem(
          std::move(problem),
          drive != nullptr ? make_drive_scope(*drive)
                           : ProblemScope{.key = status_.id() + status.path(), .targets = {status_.id()}});
    };
    if (const auto* fault =
            std::ranges::find(kDriveFaults, parse_drive_state(status.state()), &DriveFault::state);
        fault != std::end(kDriveFaults)) {
      const std::string detail =
          status.error_message().empty() ? "" : fmt::format(": {}", quote_text(status.error_message()));
      if (fault->cause != pb::PROBLEM_CAUSE_DRIVE_SLOW || !has_dns_failure())
        add_drive_problem(fault->cause, "", status.state() + detail,
                          status.has_erasure() ? kErasureRemedy : fault->action);
    } else if (static_cast<double>(status.used_bytes()) >
               kNearlyFullFraction * static_cast<double>(status.capacity_bytes())) {
      add_drive_problem(
          pb::PROBLEM_CAUSE_DRIVE_NEARLY_FULL, "",
          fmt::format("{}% full", 100 * status.used_bytes() / std::max<uint64_t>(status.capacity_bytes(), 1)),
          "discard or delete data, or add drives and run `twinblock cluster rebalance`");
    }
    if (drive == nullptr || !drive->is_reachable()) return;
    if (drive->report.is_file_system_full()) {
      add_drive_problem(
          pb::PROBLEM_CAUSE_FILE_SYSTEM_FULL, "the file system under sparse ",
          "full, so writes that need space fail",
          "free space in that file system, or discard or delete data; the next write checks it again");
    }
    if (drive->is_drain_awaiting_repair) {
      add_drive_problem(pb::PROBLEM_CAUSE_DRAIN_BLOCKED, "the drain of ",
                        "blocked because damaged blocks may be readable again only there",
                        "list them with `twinblock volume verify`, and overwrite or discard them; or end the "
                        "drain with `twinblock drive resume`");
    } else if (drive->is_drain_blocked) {
      add_drive_problem(pb::PROBLEM_CAUSE_DRAIN_BLOCKED, "the drain of ",
                        "blocked because no other target has space for its replicas",
                        "add drives, delete data, or end the drain with `twinblock drive resume`");
    }
  }

  void add_drive(const Drive& drive) {
    pb::DriveStatus& status = *status_.add_drives();
    status.set_uuid(drive.get_uuid());
    status.set_path(drive.stored->path());
    status.set_is_drain_awaiting_repair(drive.is_drain_awaiting_repair);
    status.set_state(get_state_name(get_drive_state(drive, now_)));
    status.set_capacity_bytes(drive.stored->capacity_bytes());
    status.set_used_bytes(drive.report.used_bytes());
    status.set_provisioned_bytes(drive.provisioned_bytes);
    status.set_replica_count(drive.replica_count);
    status.set_dependent_group_count(list_dependent_groups(drive).size());
    status.set_has_diverged_replicas(drive.stored->has_diverged_replicas());
    if (drive.stored->has_luks_uuid()) status.set_luks_uuid(drive.stored->luks_uuid());
    if (auto erasure = find_erasure(drive)) *status.mutable_erasure() = std::move(*erasure);
    status.set_error_message(drive.report.error_message());
    if (parse_drive_state(status.state()) == DriveState::kSlow)
      status.set_error_message(describe_eviction_cause(drive.stored->eviction_cause()));
    cluster_.set_provisioned_bytes(cluster_.provisioned_bytes() + drive.provisioned_bytes);
    if (drive.is_reachable()) {
      cluster_.set_capacity_bytes(cluster_.capacity_bytes() + status.capacity_bytes());
      cluster_.set_used_bytes(cluster_.used_bytes() + status.used_bytes());
    }
    // A drive that the target reports as unusable is listed once, with the reason. A moved one is
    // another drive, which the operator must identify by its UUID.
    for (const auto& [index, shard] : drive.target->shards) {
      for (const pb::DriveStatus& rejected : shard->rejected_drives) {
        if (drive.shard != nullptr || rejected.path() != status.path() ||
            parse_drive_state(rejected.state()) == DriveState::kMoved)
          continue;
        status.set_state(rejected.state());
        status.set_error_message(rejected.error_message());
      }
    }
    if (parse_target_state(status_.state()) != TargetState::kDown) add_drive_problems(status, &drive);
  }

  void add_shard(const Shard& shard) {
    const pb::ShardHeartbeat& heartbeat = shard.heartbeat;
    status_.add_addresses(shard.address);
    status_.set_version(observations_.get_version(shard.id));
    status_.set_incarnation(shard.incarnation);
    status_.set_recovery_bytes_received(status_.recovery_bytes_received() +
                                        heartbeat.recovery_bytes_received());
    status_.set_repaired_block_count(status_.repaired_block_count() + heartbeat.repaired_block_count());
    for (const pb::DriveStatus& drive : shard.rejected_drives) {
      if (parse_drive_state(drive.state()) != DriveState::kMoved &&
          std::ranges::count(status_.drives(), drive.path(), &pb::DriveStatus::path) > 0)
        continue;
      (*status_.add_drives() = drive).set_dependent_group_count(0);
      add_drive_problems(drive, nullptr);
    }
    if (shard.is_unresponsive) return;
    cluster_.set_replica_reads_per_second(cluster_.replica_reads_per_second() + shard.reads_per_second);
    cluster_.set_replica_writes_per_second(cluster_.replica_writes_per_second() + shard.writes_per_second);
    cluster_.set_p99_latency_us(std::max(cluster_.p99_latency_us(), heartbeat.p99_latency_us()));
    if (heartbeat.unreadable_block_count() == 0) return;
    ProblemScope scope = make_target_scope(target_);
    scope.key = shard.address;
    problems_.add_problem(pb::PROBLEM_CAUSE_LOST_BLOCKS,
                          fmt::format("target {} has lost {} blocks to damaged metadata", status_.id(),
                                      heartbeat.unreadable_block_count()),
                          "find them with `twinblock volume verify`, and restore them from a backup",
                          std::move(scope));
  }

  const Target& target_;
  TimePoint now_;
  const Observations& observations_;
  pb::ClusterStatus& cluster_;
  pb::TargetStatus& status_;
  ProblemList& problems_;
};

}  // namespace

TargetState get_target_state(const Target& target, TimePoint now) {
  if (std::ranges::all_of(target.shards, [](const auto& shard) { return shard.second->is_unresponsive; }))
    return TargetState::kDown;
  DriveList drives;
  for (const auto& [uuid, drive] : target.drives) {
    if (drive->shard != nullptr) drives.push_back(drive);
  }
  if (drives.empty()) return TargetState::kUp;
  if (std::ranges::all_of(drives, &Drive::is_stopped)) return TargetState::kStopped;
  if (std::ranges::all_of(drives, [](const Drive* drive) { return drive->stored->is_stopping(); }))
    return TargetState::kStopping;
  if (is_target_excluded(target, now) || std::ranges::all_of(drives, [](const Drive* drive) {
        return drive->availability == Availability::kQuarantined;
      })) {
    return TargetState::kQuarantined;
  }
  if (!std::ranges::all_of(drives, [](const Drive* drive) { return drive->stored->is_draining(); }))
    return TargetState::kUp;
  return std::ranges::any_of(drives, is_needed) ? TargetState::kDraining : TargetState::kDrained;
}

void add_targets(const ClusterState& state, const Observations& observations, pb::ClusterStatus& status,
                 ProblemList& problems) {
  for (const auto& [name, target] : state.targets)
    TargetInspector(target, state.get_time(), observations, status, problems).add_target();
}

}  // namespace twinblock::manager
