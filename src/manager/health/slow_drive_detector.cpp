#include "manager/health/slow_drive_detector.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/quoted_text.h"
#include "base/simulation_hooks.h"
#include "manager/health/drive_load.h"
#include "manager/health/node_probes.h"
#include "manager/health/peer_probes.h"
#include "protocol/slowness.h"

namespace twinblock::manager {
namespace {

// Longer than a window, because the windows of the nodes are not aligned with those of the manager.
constexpr Duration kLatencyReportLifetime = kLatencyWindow + 100ms;
constexpr Duration kSlowSuspicionTime = 5s;
constexpr size_t kMaxSuspectCount = 32;
constexpr size_t kMinLatencyReporterCount = 2;

// A drive is evicted if it was slow in 5 of the last 10 windows, or in 12 of the last 64.
constexpr uint64_t kRecentWindowMask = (1 << 10) - 1;
constexpr int kMinRecentSlowWindowCount = 5;
constexpr int kMinSlowWindowCount = 12;
// Unless the probes confirm it twice, it must have been slow in each of the last 7.
constexpr int kMinProbedWindowCount = 2;
constexpr uint64_t kUnconfirmedWindowMask = (1 << 7) - 1;
// The first result of a probe arrives up to two windows after the first report.
constexpr uint64_t kProbeStartWindowMask = (1 << 3) - 1;
// The rates of a link are reported up to two seconds late.
constexpr uint64_t kRateReportWindowMask = (1 << 5) - 1;
// Of the last 8. Bytes and requests are sampled apart, so a change of small IO can look like bulk IO in two.
constexpr int kMinBulkIoWindowCount = 3;
constexpr int kOutlierFactor = 5;
constexpr size_t kTargetsPerEviction = 50;
constexpr size_t kTargetsPerProbation = 3;

constexpr int kSlowCommitFactor = 10;
constexpr Duration kSlowCommitTime = 30s;

constexpr Duration kMinProbationTime = 8s;
constexpr Duration kMaxReportGap = 2s;  // A node's reports pause when it replaces a silent connection.
constexpr uint32_t kMaxProbationExponent = 7;

int count_slow_windows(const Drive& drive) { return std::popcount(drive.slowness.slow_windows); }

bool is_persistently_slow(const Drive& drive) {
  const uint64_t windows = drive.slowness.slow_windows & ~drive.slowness.busy_windows;
  if (std::popcount(drive.slowness.probed_windows) < kMinProbedWindowCount)
    return (windows & kUnconfirmedWindowMask) == kUnconfirmedWindowMask;
  return std::popcount(windows & kRecentWindowMask) >= kMinRecentSlowWindowCount ||
         std::popcount(windows) >= kMinSlowWindowCount + std::popcount(drive.slowness.busy_windows);
}

bool is_reported_by_most_nodes(const Drive& drive) {
  const size_t reporter_count = drive.slowness.report_times.size();
  if (reporter_count < kMinLatencyReporterCount) return false;
  std::set<std::string_view> node_names;
  for (const auto& [group_id, group] : drive.groups) {
    for (const auto& [volume_id, volume] : group->volumes) {
      for (const Attachment* attachment : volume->attachments) {
        if (attachment->node != nullptr) node_names.insert(attachment->node->name);
        if (node_names.size() >= 2 * reporter_count) return false;
      }
    }
  }
  return true;
}

// One of its groups is still copying what it held.
bool is_being_replaced(const Drive& drive) {
  return std::ranges::any_of(drive.groups, [&](const auto& entry) {
    return entry.second->find_assignment(drive.get_uuid())->replica == nullptr &&
           entry.second->health != Health::kOk;
  });
}

size_t count_other_targets(const ClusterState& state, const Drive& drive, const auto& matches_drive) {
  return std::ranges::count_if(state.targets, [&](const auto& target) {
    return &target.second != drive.target &&
           std::ranges::any_of(target.second.drives, [&](const auto& entry) {
             return entry.second->is_reachable() && matches_drive(*entry.second);
           });
  });
}

size_t get_target_limit(const ClusterState& state, size_t divisor) {
  return std::max<size_t>(1, state.targets.size() / divisor);
}

}  // namespace

void SlowDriveDetector::handle_report(const Node& node, const pb::NodeReport& report) {
  const TimePoint now = state_.get_time();
  for (const pb::SlowReplica& entry : report.slow_replicas()) {
    const Group* group = state_.find_group(entry.group_id());
    if (group == nullptr) continue;
    for (const ReplicaAssignment& assignment : group->assignments) {
      if (assignment.replica == nullptr || assignment.replica->target_name() != entry.target_name()) continue;
      DriveSlowness& slowness = assignment.drive->slowness;
      const bool has_delay = entry.mean_delay_us() * 1us >= state_.options.min_slow_delay;
      if (has_delay) slowness.report_times[node.name] = now;
      if (has_delay || entry.mean_delay_us() == 0) slowness.suspicion_time = now;
    }
  }
}

DriveList SlowDriveDetector::list_suspects() const {
  const TimePoint now = state_.get_time();
  DriveList suspects;
  size_t probation_count = 0;
  for (auto& [uuid, drive] : state_.drives) {
    if (!drive.is_reachable()) continue;
    probation_count += drive.stored->is_slow() ? 1 : 0;
    if (drive.stored->is_slow() ||
        now - std::max(drive.slowness.suspicion_time, drive.target->last_unreachable_time) <
            kSlowSuspicionTime)
      suspects.push_back(&drive);
  }
  std::ranges::sort(suspects, std::greater(), [](const Drive* drive) {
    return std::tuple(drive->stored->is_slow(), count_slow_windows(*drive),
                      drive->slowness.report_times.size() + drive->target->unreachable_reports.size(),
                      drive->target->peer_report_times.size(), std::string_view(drive->get_uuid()));
  });
  suspects.resize(std::min(suspects.size(), probation_count + kMaxSuspectCount));
  return suspects;
}

std::optional<pb::EvictionCause> SlowDriveDetector::find_evidence(const Drive& drive) const {
  if (state_.get_time() - drive.slowness.suspicion_time >= kSlowSuspicionTime) return std::nullopt;
  if (panel_.get_link_verdict(drive) >= ProbeVerdict::kSlow) return pb::EVICTION_CAUSE_SLOW_SHARD;
  if (panel_.get_drive_verdict(drive) >= ProbeVerdict::kSlow) return pb::EVICTION_CAUSE_SLOW_DRIVE;
  if (is_reported_by_most_nodes(drive)) return pb::EVICTION_CAUSE_SLOW_FOR_NODES;
  return std::nullopt;
}

std::optional<pb::EvictionCause> SlowDriveDetector::record_window(Drive& drive) {
  const TimePoint now = state_.get_time();
  DriveSlowness& slowness = drive.slowness;
  std::erase_if(slowness.report_times,
                [&](const auto& report) { return now - report.second > kLatencyReportLifetime; });
  slowness.reported_windows = slowness.reported_windows << 1 | (slowness.report_times.empty() ? 0 : 1);
  const std::optional<pb::EvictionCause> cause = find_evidence(drive);
  slowness.slow_windows = slowness.slow_windows << 1 | (cause ? 1 : 0);
  const bool is_probed = cause && cause != pb::EVICTION_CAUSE_SLOW_FOR_NODES;
  if (is_probed && slowness.probed_windows == 0)
    slowness.slow_windows |= slowness.reported_windows & kProbeStartWindowMask;
  slowness.probed_windows = slowness.probed_windows << 1 | (is_probed ? 1 : 0);
  const bool is_busy = cause && (is_shard_busy(state_, *drive.shard) ||
                                 (cause != pb::EVICTION_CAUSE_SLOW_SHARD && is_drive_busy(state_, drive)));
  slowness.busy_windows = slowness.busy_windows << 1 | (is_busy ? 1 : 0);
  const bool is_link_busy = cause && (copy_pauses_.attribute_delay(*drive.target) ||
                                      (cause != pb::EVICTION_CAUSE_SLOW_DRIVE && has_bulk_io(*drive.target)));
  if (is_link_busy) slowness.busy_windows |= slowness.slow_windows & kRateReportWindowMask;
  return is_busy || is_link_busy ? std::nullopt : cause;
}

void SlowDriveDetector::record_bulk_io() {
  for (auto& [name, windows] : bulk_io_windows_) windows <<= 1;
  for (const Target* target : list_bulk_io_targets(state_)) bulk_io_windows_[target->get_name()] |= 1;
  std::erase_if(bulk_io_windows_, [](const auto& entry) { return entry.second == 0; });
}

bool SlowDriveDetector::has_bulk_io(const Target& target) const {
  const auto entry = bulk_io_windows_.find(target.get_name());
  return entry != bulk_io_windows_.end() && std::popcount(entry->second) >= kMinBulkIoWindowCount;
}

void SlowDriveDetector::close_window() {
  record_bulk_io();
  std::vector<std::pair<Drive*, pb::EvictionCause>> slow_drives;
  for (auto& [uuid, drive] : state_.drives) {
    if (!drive.is_reachable() || state_.is_suspicious()) {
      drive.slowness = {};
    } else if (drive.stored->is_slow()) {
      check_probation(drive);
    } else if (const std::optional<pb::EvictionCause> cause = record_window(drive)) {
      slow_drives.emplace_back(&drive, *cause);
    }
  }
  for (const auto& [drive, cause] : slow_drives) {
    if (is_persistently_slow(*drive) && is_outlier(*drive, cause)) try_evict(*drive, cause);
  }
  check_commit_latencies();
  copy_pauses_.close_window();
  const DriveList suspects = list_suspects();
  check_reachability(suspects);
  panel_.request_probes(suspects);
  probe_disconnected_mirrors(state_, outbox_);
  request_node_probes(state_, outbox_);
}

bool SlowDriveDetector::is_outlier(const Drive& drive, pb::EvictionCause cause) const {
  const auto is_similar = [&](const Drive& other) {
    // Without the baseline of the probes, random delays everywhere can look like one slow drive.
    const uint64_t windows = cause == pb::EVICTION_CAUSE_SLOW_FOR_NODES ? other.slowness.reported_windows
                                                                        : other.slowness.slow_windows;
    return kOutlierFactor * std::popcount(windows) > count_slow_windows(drive);
  };
  return count_other_targets(state_, drive, is_similar) < get_target_limit(state_, kTargetsPerEviction);
}

void SlowDriveDetector::try_evict(Drive& drive, pb::EvictionCause cause) {
  const auto is_on_probation = [](const Drive& other) { return other.stored->is_slow(); };
  const auto is_leaving = [](const Drive& other) {
    return other.stored->is_slow() && is_being_replaced(other);
  };
  // Without a third target, the replicas have nowhere to go.
  if (state_.targets.size() < 3 ||
      count_other_targets(state_, drive, is_leaving) >= get_target_limit(state_, kTargetsPerEviction) ||
      count_other_targets(state_, drive, is_on_probation) >= get_target_limit(state_, kTargetsPerProbation))
    return;
  mark_coverage("manager_slow_drive");
  for (Drive* evicted : cause == pb::EVICTION_CAUSE_SLOW_SHARD ? drive.shard->drives : DriveList{&drive})
    detector_.start_probation(*evicted, cause);
}

void SlowDriveDetector::check_reachability(const DriveList& suspects) {
  for (const Drive* drive : suspects) {
    // A single prober may be the target that has reported it.
    if (panel_.get_link_verdict(*drive) == ProbeVerdict::kUnanswered &&
        (panel_.is_complete() || !drive->target->unreachable_reports.empty()))
      drive->target->failed_probe_time = state_.get_time();
  }
}

// For drives that no node measures, and for those that is_drive_busy() exempts.
void SlowDriveDetector::check_commit_latencies() {
  DriveList drives;
  for (auto& [uuid, drive] : state_.drives) {
    if (drive.is_placeable() && drive.report.mean_commit_latency_us() > 0) drives.push_back(&drive);
  }
  if (drives.size() < 2) return;
  const auto get_latency = [](const Drive* drive) { return drive->report.mean_commit_latency_us() * 1us; };
  std::ranges::sort(drives, {}, get_latency);
  const Duration limit = std::max<Duration>(kSlowCommitFactor * get_latency(drives[(drives.size() - 1) / 2]),
                                            2 * state_.options.min_slow_delay);
  for (Drive* drive : drives) {
    Duration& duration = drive->slowness.slow_commit_duration;
    const bool is_slow = get_latency(drive) >= limit && !has_most_traffic(state_, *drive);
    duration = is_slow ? duration + kLatencyWindow : Duration();
    if (duration >= kSlowCommitTime && !copy_pauses_.attribute_delay(*drive->target))
      try_evict(*drive, pb::EVICTION_CAUSE_SLOW_DRIVE);
  }
}

// An idle drive can pass probes that it would fail under load, so each eviction doubles the time.
void SlowDriveDetector::check_probation(Drive& drive) {
  // A cluster without two healthy targets has no baseline, and needs the drive.
  const ProbeVerdict worst_verdict =
      panel_.is_complete() ? ProbeVerdict::kHealthy : ProbeVerdict::kInconclusive;
  const bool is_healthy =
      std::max(panel_.get_link_verdict(drive), panel_.get_drive_verdict(drive)) <= worst_verdict &&
      state_.get_time() - drive.target->failed_nodes_time >= kMaxReportGap &&
      !is_reported_by_most_nodes(drive);
  drive.slowness = {.healthy_duration =
                        is_healthy ? drive.slowness.healthy_duration + kLatencyWindow : Duration()};
  if (drive.slowness.healthy_duration == kLatencyWindow) {
    state_.should_wake_short_groups = true;
    state_.request_round();
  }
  const uint32_t exponent = std::clamp(drive.eviction_history.count, 1U, kMaxProbationExponent + 1) - 1;
  if (drive.slowness.healthy_duration < kMinProbationTime * (1 << exponent)) return;
  mark_coverage("manager_probation_ended");
  spdlog::info("drive {} of target {} has passed its probation", quote_text(drive.stored->path()),
               drive.target->get_name());
  state_.edit_drive(drive).set_is_slow(false);
  detector_.update_availability(drive);
}

}  // namespace twinblock::manager
