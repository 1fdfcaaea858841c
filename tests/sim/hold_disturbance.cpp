#include "sim/hold_disturbance.h"

#include "protocol/write_hold.pb.h"
#include "sim/fault_injector.h"

namespace twinblock::sim {
namespace {

void inject_hold_fault(const RunComponents& run, Node& writer) {
  Random& random = run.context.random;
  FaultInjector& injector = run.injector;
  // Around the ends of the release window and of the hold.
  const Duration duration = draw_duration(random, 100ms, 4s);
  ManagerNode& manager = injector.choose_manager();
  switch (random.draw_below(10)) {
    case 0:
      return injector.stop_node(manager, draw_boolean(random));
    case 1:
      return injector.pause_node(manager, duration);
    case 2:
      return injector.pause_node(writer, duration);
    case 3:
      return injector.stop_node(injector.choose_target(), false);
    case 4:
      return injector.block_links({&manager.get_process()}, {&writer.get_process()}, true, duration);
    case 5:
      return injector.block_links({&writer.get_process()}, {&manager.get_process()}, true, duration);
    case 6:
      return injector.block_links({&writer.get_process()}, {&injector.choose_target().get_process()}, true,
                                  duration);
    case 7:
      spdlog::info("FAULT connections between {} and {} are reset", manager.get_name(), writer.get_name());
      return run.context.simulation.get_fabric().reset_connections(manager.get_process(),
                                                                   writer.get_process());
    default:
      return;
  }
}

}  // namespace

void disturb_hold(const RunComponents& run, Duration timeout, const std::function<void()>& start_writes,
                  Node& writer) {
  RunContext& context = run.context;
  const Duration request_time = context.scenario.get_request_time();
  const pb::HoldStep step = choose_value(
      context.random, {pb::HOLD_STEP_PING, pb::HOLD_STEP_HOLD, pb::HOLD_STEP_HOLD, pb::HOLD_STEP_RELEASE});
  const uint64_t previous_count = context.hold_step_counts[step];
  const auto is_sent = [&] { return context.hold_step_counts[step] != previous_count; };
  constexpr int kMaxBurstCount = 8;
  for (int count = 0; count < kMaxBurstCount && !is_sent(); ++count) {
    start_writes();
    context.simulation.run_until(is_sent, request_time + context.scenario.metadata_latency);
  }
  if (!is_sent() && !context.simulation.run_until(is_sent, timeout)) return;
  if (draw_boolean(context.random))
    context.simulation.run_for(
        Duration(context.random.draw_below(2 * context.scenario.fabric.delay.count())));
  inject_hold_fault(run, writer);
  for (int count = 0; count < 2; ++count) {
    start_writes();
    run.injector.run_for(draw_duration(context.random, request_time / 2, 4 * request_time));
  }
}

}  // namespace twinblock::sim
