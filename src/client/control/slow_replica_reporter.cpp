#include "client/control/slow_replica_reporter.h"

#include "protocol/slowness.h"

namespace twinblock {
namespace {

constexpr Duration kRepetitionTime = 5s;
// Bounds the manager's load when all nodes suffer. One report keeps the probes running for 5 s.
constexpr Duration kSustainedReportInterval = 4s;
constexpr int kReportBurstCount = 12;
constexpr size_t kMaxSlowTargetCount = 2;

struct DriveMeasurement {
  GroupId group_id{};
  const TargetConnection* connection = nullptr;
  ReplicaLag lag;
  bool has_slow_reads = false;
};

// Returns zero unless the drive is far slower than its mirrors.
Duration get_mean_delay(const ReplicaLag& lag) {
  Duration delay{};
  for (const auto& [latency, first_reply_latency, sample_count] : lag) {
    if (sample_count > 0 && is_far_slower(latency / sample_count, first_reply_latency / sample_count))
      delay = std::max(delay, (latency - first_reply_latency) / sample_count);
  }
  return delay;
}

}  // namespace

bool SlowReplicaReporter::is_outlier(const SlowWindow& window) const {
  std::set<std::string_view> target_names;
  for (const auto& [drive_hash, other] : last_slow_windows_) {
    if (!is_far_slower(window.mean_delay, other.mean_delay)) target_names.insert(other.target_name);
  }
  return target_names.size() <= kMaxSlowTargetCount;
}

void SlowReplicaReporter::add_slow_replicas(GroupDirectory& groups, TimePoint now, pb::NodeReport& report) {
  boost::unordered_flat_map<size_t, DriveMeasurement> drives;
  groups.visit_groups([&](MirrorGroup& group) {
    for (int index = 0; index < group.get_membership().get_replica_count(); ++index) {
      MirrorGroup::Replica& replica = group.get_replica(index);
      const bool has_slow_reads = replica.reads.is_persistently_slow(now);
      if (!has_slow_reads && std::ranges::none_of(replica.lag, &LagTotals::sample_count)) continue;
      DriveMeasurement& drive = drives[replica.history.drive_hash];
      drive.group_id = group.get_id();
      drive.connection = replica.connection;
      drive.has_slow_reads |= has_slow_reads;
      for (size_t kind = 0; kind < drive.lag.size(); ++kind)
        drive.lag.at(kind).add(std::exchange(replica.lag.at(kind), {}));
    }
  });
  std::erase_if(last_slow_windows_,
                [&](const auto& entry) { return now - entry.second.time > kRepetitionTime; });
  std::vector<std::pair<const DriveMeasurement*, SlowWindow>> slow_drives;
  for (const auto& [drive_hash, drive] : drives) {
    const Duration delay = get_mean_delay(drive.lag);
    if (delay == 0s && !drive.has_slow_reads) continue;
    const SlowWindow window{now, delay, drive.connection->get_target_name()};
    const bool is_repeated = delay > 0s && !last_slow_windows_.insert_or_assign(drive_hash, window).second;
    if (is_repeated || drive.has_slow_reads) slow_drives.emplace_back(&drive, window);
  }
  if (now < rate_limit_time_) return;
  for (const auto& [drive, window] : slow_drives) {
    if (!drive->has_slow_reads && !is_outlier(window)) continue;
    pb::SlowReplica& entry = *report.add_slow_replicas();
    entry.set_group_id(to_integer(drive->group_id));
    entry.set_target_name(window.target_name);
    entry.set_mean_delay_us(std::min<int64_t>(window.mean_delay / 1us, UINT32_MAX));
  }
  if (report.slow_replicas().empty()) return;
  rate_limit_time_ = std::max(rate_limit_time_, now - (kReportBurstCount - 1) * kSustainedReportInterval) +
                     kSustainedReportInterval;
}

}  // namespace twinblock
