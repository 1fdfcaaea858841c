#include "manager/status/cluster_metrics.h"

#include "manager/status/status_service.h"

namespace twinblock::manager {

void collect_cluster_metrics(const ClusterState& state, const pb::ClusterStatus& status, MetricsSink& sink) {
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
  for (int number = 1; number <= pb::ProblemCause_MAX; ++number) {
    if (!pb::ProblemCause_IsValid(number)) continue;
    const auto cause = static_cast<pb::ProblemCause>(number);
    add_gauge("problems_by_cause", "Problems listed by the cluster status, by cause and severity.",
              std::ranges::count(status.problems(), cause, &pb::Problem::cause),
              {{"cause", get_cause_name(cause)}, {"severity", get_severity_name(get_severity(cause))}});
  }
  add_gauge("capacity_bytes", "Usable size of the reachable drives.", status.capacity_bytes());
  add_gauge("used_bytes", "Space used on the reachable drives.", status.used_bytes());
  add_gauge("provisioned_bytes", "Size of all volumes, counting each copy.", status.provisioned_bytes());
  add_gauge("rebuild_remaining_seconds", "Estimated time until all copies finish. 0 without an estimate.",
            status.rebuild().remaining_seconds());
  add_gauge("rebuild_completed_ratio", "Progress of the current rebuild, drain or rebalance.",
            status.rebuild().completed_fraction());
  const auto add_counter = [&](std::string_view name, std::string_view help, uint64_t value) {
    sink.add_counter(fmt::format("twinblock_manager_{}_total", name), help, {}, static_cast<double>(value));
  };
  add_counter("activated_epochs", "Epochs activated in this term.", state.activated_epoch_count);
  add_counter("abandoned_epochs", "Epochs abandoned before activation in this term.",
              state.abandoned_epoch_count);
  add_counter("fenced_attachments", "Attachments fenced in this term, without detaches.",
              state.fenced_attachment_count);
}

void collect_load_metrics(std::string_view subject, const MetricsSink::Labels& labels, const pb::Load& load,
                          MetricsSink& sink) {
  const auto add_gauge = [&](std::string_view name, std::string_view help, uint64_t value, double unit = 1) {
    sink.add_gauge(fmt::format("twinblock_{}_{}", subject, name), help, labels,
                   static_cast<double>(value) * unit);
  };
  add_gauge("read_iops", "Reads of applications in the last second.", load.read_iops());
  add_gauge("write_iops", "Writes of applications in the last second.", load.write_iops());
  add_gauge("io_bytes_per_second", "Bytes that applications read and wrote in the last second.",
            load.bytes_per_second());
  add_gauge("io_p99_seconds", "p99 latency at the applications in the last 5 s, stalls included.",
            load.p99_us(), 1e-6);
  add_gauge("io_errors", "Requests of applications that have failed recently.", load.errors());
}

}  // namespace twinblock::manager
