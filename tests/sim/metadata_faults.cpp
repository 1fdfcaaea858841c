// Faults that erase the managers' metadata, or restore a backup of it.
#include "sim/fault_injector.h"

namespace twinblock::sim {
namespace {

bool holds_replica(const TargetNode& target, const ActiveRecords& records) {
  return std::ranges::any_of(records, [&](const auto& entry) {
    return std::ranges::count(entry.second.rbegin()->second.replicas(), target.get_name(),
                              &pb::Replica::target_name) > 0;
  });
}

}  // namespace

// If this attempt to recover is refused, the operator repeats it after the faults. Giving up
// targets that are only late must not return old data either.
bool FaultInjector::replace_metadata(MetadataContent content, Duration manager_outage) {
  spdlog::info("FAULT the metadata is {}", content.empty() ? "lost" : "restored from a backup");
  if (!damage_.try_replace_metadata(std::move(content))) return false;
  for (Node& manager : cluster_.managers) stop_node(manager, false, {}, manager_outage);
  schedule_end(draw_fault_duration(),
               [this] { admin_tasks_.spawn(cluster_.recover_metadata(draw_boolean(random_, 0.2))); });
  return true;
}

void FaultInjector::run_bursts(Duration duration) {
  for (int count = 0; count < 3; ++count) {
    run_for(duration / 3);
    start_bursts();
  }
  run_for(8 * context_.scenario.get_request_time());
}

// Takes a backup just before or between the commits of a failover, and restores it after later writes. The
// managers then find the former replica, while the targets and clients that know more are late.
void FaultInjector::restore_failover_backup() {
  if (context_.scenario.damage_scope == DamageScope::kOneTarget || !inject_trigger(Trigger::kWrite)) return;
  TargetNode& former_target = *focused_target_;
  const DiskSnapshots snapshots = clone_disks();
  stop_node(former_target, false, {}, 3s);
  const auto trigger = choose_value(random_, {Trigger::kCommit, Trigger::kInstall});
  const uint64_t& count = context_.trigger_counts.at(static_cast<size_t>(trigger));
  const uint64_t expected_count = count + random_.draw_below(4);
  context_.simulation.run_until([&] { return count >= expected_count; }, 1s);
  MetadataContent backup = cluster_.metadata.content;
  // In the shorter time, only the new replicas learn of the activation.
  run_bursts(draw_boolean(random_)
                 ? 1500ms
                 : 3 * context_.scenario.metadata_latency + 12 * context_.scenario.get_request_time());
  if (!replace_metadata(std::move(backup), 1500ms)) return;
  for (ClientMachine& client : clients_) {
    if (draw_boolean(random_, 0.8)) stop_node(client, true, {}, 2s);
  }
  const bool stops_only_replicas = draw_boolean(random_);
  const Duration outage = choose_value<Duration>(random_, {10s, 10s, 10s, 70s});  // R6 waits for 60 s.
  for (TargetNode& target : cluster_.targets) {
    if (&target == &former_target ||
        (stops_only_replicas ? !holds_replica(target, damage_.get_active_records())
                             : draw_boolean(random_, 0.2)))
      continue;
    // Two majorities of the targets may then share only a restored one.
    const bool is_restored =
        context_.scenario.damage_scope == DamageScope::kAnyTarget && draw_boolean(random_, 0.4);
    stop_node(target, draw_boolean(random_), {}, is_restored ? 1500ms : outage);
    if (is_restored) restore_disks(target, snapshots);
  }
  // With enough changes, the revision of the backup would pass the real one.
  for (uint64_t change_count = choose_value(random_, {0, 0, 12}); change_count > 0; --change_count) {
    run_for(500ms);
    fence_client();
  }
  if (draw_boolean(random_)) run_bursts(8s);
}

}  // namespace twinblock::sim
