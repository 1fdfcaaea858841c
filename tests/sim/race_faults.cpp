// Sequences of faults, each timed for the race that one protocol rule prevents. Independent faults reach
// these races too rarely.
#include "sim/fault_injector.h"

namespace twinblock::sim {

bool FaultInjector::wait_for_request(Trigger trigger, const ClientMachine& client, Duration timeout) {
  const auto index = static_cast<size_t>(trigger);
  const uint64_t previous_count = context_.trigger_counts.at(index);
  return context_.simulation.run_until(
      [&] {
        return context_.trigger_counts.at(index) > previous_count &&
               context_.trigger_links.at(index).first == &client.get_process();
      },
      timeout);
}

// T6: a write fails while it is in the network, and arrives between the read and the write of a later update.
void FaultInjector::deliver_failed_write() {
  if (!inject_trigger(Trigger::kWrite)) return;
  ClientMachine& writer = *focused_client_;
  const Duration request_time = context_.scenario.get_request_time();
  spdlog::info("FAULT the requests of {} fail, and arrive during a later one", writer.get_name());
  for (const TargetNode* target : choose_targets())
    fabric_.stall_connections(writer.get_process(), target->get_process(), 5s);
  writer.cancel_bursts();
  context_.simulation.run_for(request_time);
  for (const TargetNode* target : choose_targets())
    fabric_.reset_connections(writer.get_process(), target->get_process());
  context_.simulation.run_for(200ms + 2 * request_time);
  for (int attempt = 0; attempt < 4; ++attempt) {
    writer.start_burst();
    if (!wait_for_request(Trigger::kBaseRead, writer, 4 * request_time)) continue;
    pause_node(writer, 8 * request_time);
    context_.simulation.run_for(request_time / 2);
    break;
  }
  fabric_.release_stalls();
  start_bursts();
  run_for(10 * request_time);
  start_bursts();
}

// R1: a rejoining replica copies a half-written block, and the replica that had it fails before R3 runs.
void FaultInjector::copy_half_written_block() {
  if (context_.scenario.damage_scope == DamageScope::kOneTarget || !inject_trigger(Trigger::kWrite)) return;
  ClientMachine& writer = *focused_client_;
  TargetNode& lacking_target = *focused_target_;
  TargetNode& rejoining_target = choose_element(random_, cluster_.targets);
  const Duration request_time = context_.scenario.get_request_time();
  if (&rejoining_target == &lacking_target) return;
  block_links({&writer.get_process()}, {&lacking_target.get_process()}, true, 2s);
  context_.simulation.run_for(request_time);
  pause_node(writer, 2s);
  spdlog::info("FAULT {} restarts", rejoining_target.get_name());
  rejoining_target.crash();
  rejoining_target.start();
  const uint64_t& repair_count = context_.trigger_counts.at(static_cast<size_t>(Trigger::kRepair));
  const uint64_t previous_count = repair_count;
  context_.simulation.run_until([&] { return repair_count > previous_count; }, 1s);
  context_.simulation.run_for(draw_duration(random_, 2 * request_time, 16 * request_time));
  for (TargetNode& target : cluster_.targets) {
    if (&target != &lacking_target && &target != &rejoining_target) stop_node(target, false);
  }
  stop_node(writer, true);
}

// E5: a replica that holds a block lock leaves and rejoins, while the others lose the lock and grant it anew.
void FaultInjector::rejoin_with_lock() {
  if (context_.scenario.damage_scope == DamageScope::kOneTarget || !inject_trigger(Trigger::kLock)) return;
  ClientMachine& writer = *focused_client_;
  TargetNode& leaving_target = *focused_target_;
  const Duration request_time = context_.scenario.get_request_time();
  if (!wait_for_request(Trigger::kWrite, writer, 2 * request_time)) return;
  const Duration absence = 2s + 20 * request_time;
  for (const TargetNode& target : cluster_.targets)
    fabric_.stall_connections(writer.get_process(), target.get_process(), absence + 1s);
  pause_node(writer, absence + draw_duration(random_, 4 * request_time, 500ms));
  pause_node(leaving_target, absence);
  context_.simulation.run_for(1200ms);
  for (TargetNode& target : cluster_.targets) {
    if (&target == &leaving_target) continue;
    spdlog::info("FAULT {} restarts", target.get_name());
    target.crash();
    target.start();
  }
  for (int count = 0; count < 10; ++count) {
    run_for(100ms + 2 * request_time);
    start_bursts();
  }
}

}  // namespace twinblock::sim
