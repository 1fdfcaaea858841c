// Faults and planned stops that affect all machines, and targets that never return.
#include "sim/fault_injector.h"

namespace twinblock::sim {
namespace {

// A commit with a data block has at least two pages.
bool is_committing_data(const TargetNode& target) {
  return std::ranges::any_of(
      target.disks, [](const std::shared_ptr<Disk>& disk) { return disk->get_unsynced_page_count() > 1; });
}

}  // namespace

// Often at a moment when it can tear commits on several targets.
void FaultInjector::cut_all_power() {
  if (draw_boolean(random_) && inject_trigger(Trigger::kWrite)) {
    context_.simulation.run_until(
        [this] { return std::ranges::count_if(cluster_.targets, is_committing_data) > 1; },
        4 * context_.scenario.get_request_time());
  }
  const TargetNode& late_target = choose_target();
  for (TargetNode* target : choose_targets())
    stop_node(*target, true, {}, target == &late_target ? draw_outage_duration() : Duration());
  if (context_.scenario.damage_scope == DamageScope::kOneTarget || draw_boolean(random_, 0.7)) return;
  for (Node& manager : cluster_.managers) stop_node(manager, true);
  for (Node& client : clients_) stop_node(client, true);
}

// Further losses are rarer, so that most runs keep some data. One target remains, to form a cluster.
void FaultInjector::destroy_target() {
  const auto destroyed_count = std::ranges::count_if(cluster_.targets, &Node::is_destroyed);
  if (destroyed_count + 1 == std::ssize(cluster_.targets) ||
      (destroyed_count > 0 && draw_boolean(random_, 0.7)))
    return;
  TargetNode& target = choose_target();
  spdlog::info("FAULT {} never returns", target.get_name());
  stop_node(target, true);
  target.is_destroyed = true;
  oracle_.inspect_groups();
}

void FaultInjector::destroy_target_in_power_loss() {
  cut_all_power();
  destroy_target();
}

// One or all targets get SIGTERM, and their hosts reboot. A short stop timeout interrupts the seal.
void FaultInjector::terminate_targets() {
  const std::vector<TargetNode*> targets =
      draw_boolean(random_) ? choose_targets() : std::vector{&choose_target()};
  for (TargetNode* target : targets) {
    spdlog::info("FAULT {} is terminated", target->get_name());
    target->begin_clean_stop();
  }
  const Duration timeout = draw_duration(random_, context_.scenario.get_request_time(), 10s);
  for (TargetNode* target : targets) {
    context_.simulation.run_until([target] { return !target->is_stopping(); }, timeout);
    damage_.record_seal(*target);
    stop_node(*target, draw_boolean(random_, 0.8));
  }
}

// Seals the targets, and switches off all servers. The other faults continue meanwhile.
Task<> FaultInjector::stop_and_restart_cluster() {
  pb::AdminRequest request;
  request.mutable_stop_cluster();
  spdlog::info("ADMIN stop_cluster");
  const Status status = (co_await cluster_.call_admin(request)).get_status();
  spdlog::info("ADMIN stop_cluster: {}", status);
  for (TargetNode& target : cluster_.targets) {
    damage_.record_seal(target);
    stop_node(target, true);
  }
  for (Node& manager : cluster_.managers) stop_node(manager, true);
  if (context_.scenario.damage_scope == DamageScope::kAnyTarget && draw_boolean(random_, 0.3))
    destroy_target();
}

void FaultInjector::stop_cluster() {
  if (context_.scenario.damage_scope != DamageScope::kOneTarget)
    admin_tasks_.spawn(stop_and_restart_cluster());
}

}  // namespace twinblock::sim
