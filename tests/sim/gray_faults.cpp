// Targets that are slow or partly reachable while their heartbeats continue. The load is constant meanwhile,
// because only IO reveals them.
#include "sim/fault_injector.h"

namespace twinblock::sim {
namespace {

constexpr Duration kBurstInterval = 250ms;

class GrayFaults final : public Extension {
 public:
  explicit GrayFaults(const RunComponents& run) : run_(run) {}

  void slow_link() {
    const LinkImpairment impairment = draw_boolean(random_) ? LinkImpairment{.delay = get_slow_delay()}
                                                            : LinkImpairment{.loss_probability = 0.1};
    start_load(impair_link(run_.injector.choose_target().get_process(), impairment, draw_long_duration()));
  }

  // The link drops nothing, and the bursts of one node or of all fill it.
  void limit_link() {
    Process& process = draw_boolean(random_) ? run_.injector.choose_client().get_process()
                                             : run_.injector.choose_target().get_process();
    start_load(impair_link(process, {.bytes_per_second = uint64_t{1 << 20} << random_.draw_below(6)},
                           draw_long_duration()));
  }

  void drop_large_packets() {
    start_load(impair_link(run_.injector.choose_target().get_process(), {.drops_large_packets = true},
                           draw_long_duration()));
  }

  void slow_reads() {
    Disk& disk = run_.injector.choose_disk(run_.injector.choose_target());
    const Duration duration = draw_long_duration();
    spdlog::info("FAULT {} reads slowly for {:.3f} s", disk.get_path(), to_seconds(duration));
    disk.faults.extra_read_latency = get_slow_delay();
    run_.injector.schedule_end(duration, [&disk] { disk.faults.extra_read_latency = {}; });
    start_load(duration);
  }

  void stutter_target() {
    TargetNode& target = run_.injector.choose_target();
    const Duration duration = draw_long_duration();
    for (Duration time{}; time < duration; time += 500ms)
      run_.injector.schedule_end(time, [this, &target] { run_.injector.pause_node(target, 400ms); });
    start_load(duration);
  }

  void cut_mirrors() {
    const Duration duration = draw_long_duration();
    run_.injector.block_links({&run_.injector.choose_target().get_process()},
                              {&choose_element(random_, run_.cluster.targets).get_process()},
                              draw_boolean(random_, 0.3), duration);
    // Its half-written blocks need a repair between the mirrors.
    if (run_.injector.inject_trigger(Trigger::kWrite))
      run_.injector.stop_node(run_.injector.choose_client(), true);
    start_load(duration);
  }

  void cut_targets_from_nodes() {
    std::vector<Process*> nodes;
    nodes.reserve(run_.clients.size());
    for (const ClientMachine& client : run_.clients) nodes.push_back(&client.get_process());
    const Duration duration = draw_long_duration();
    run_.injector.block_links(
        {&run_.injector.choose_target().get_process(), &run_.injector.choose_target().get_process()}, nodes,
        false, duration);
    start_load(duration);
  }

  // R9. Slow reads on the mirror prolong the copy, so that the mirror fails before it is complete.
  void evict_and_fail() {
    const Result<pb::AdminReply> volume =
        run_.cluster.show_volume(run_.context.scenario.volumes.front().name);
    if (!volume.is_ok() || volume->groups().empty()) return;
    std::vector<TargetNode*> members = run_.injector.choose_targets();
    std::erase_if(members, [&](const TargetNode* target) {
      return std::ranges::count(volume->groups(0).replicas(), target->get_name(),
                                &pb::Replica::target_name) == 0;
    });
    if (members.size() < 2) return;
    if (draw_boolean(random_)) std::ranges::reverse(members);
    TargetNode& failing_target = *members.back();
    const bool loses_drives =
        run_.context.scenario.damage_scope == DamageScope::kAnyTarget && draw_boolean(random_);
    const ClientMachine* writer = loses_drives ? hold_half_write(*members.front(), failing_target) : nullptr;
    impair_link(members.front()->get_process(), {.delay = get_slow_delay()}, 5s);
    if (!wait_for_mark("manager_slow_drive", 5s)) return;
    for (const std::shared_ptr<Disk>& disk : failing_target.disks) {
      disk->faults.extra_read_latency = 4 * get_slow_delay();
      run_.injector.schedule_end(2s, [disk] { disk->faults.extra_read_latency = {}; });
    }
    if (writer != nullptr) deliver_and_fence_write(*writer);
    wait_for_mark("manager_handover_complete", 2s);
    if (loses_drives) {
      run_.injector.erase_target(failing_target);
    } else {
      fail_target(failing_target);
    }
    run_.injector.focus_on_process(&failing_target.get_process());
    // The next fault may interrupt the salvage.
    if (draw_boolean(random_)) wait_for_mark("manager_automatic_salvage", 4s);
  }

 private:
  Duration draw_long_duration() { return 3s + draw_duration(random_, 1s, 10s); }
  Duration get_slow_delay() const {
    return std::clamp<Duration>(4 * run_.context.scenario.get_request_time(), 10ms, 200ms);
  }

  // Keeps a write to `holder` in the network, which never reaches `mirror`. Returns its writer, or null.
  const ClientMachine* hold_half_write(const TargetNode& holder, const TargetNode& mirror) {
    constexpr Duration kDuration = 6s;  // Until after the eviction.
    ClientMachine& writer = run_.injector.choose_client();
    writer.start_burst();
    if (!run_.injector.wait_for_request(Trigger::kWrite, writer,
                                        4 * run_.context.scenario.get_request_time()))
      return nullptr;
    run_.context.simulation.get_fabric().stall_connections(writer.get_process(), holder.get_process(),
                                                           kDuration);
    run_.injector.block_links({&writer.get_process()}, {&mirror.get_process()}, true, kDuration);
    run_.injector.pause_node(writer, kDuration);
    return &writer;
  }

  // Only the handover tells a salvage whether the fence has dropped this write.
  void deliver_and_fence_write(const ClientMachine& writer) {
    run_.context.simulation.get_fabric().release_stalls();
    run_.context.simulation.run_for(2 * get_slow_delay());
    run_.injector.spawn_admin_task(
        run_.injector.fence_node(run_.context.scenario.volumes.front(), writer.get_name()));
    run_.context.simulation.run_for(100ms + 4 * run_.context.scenario.get_request_time());
  }

  // A paused or disconnected target keeps its old epoch, in which it could answer reads after the salvage.
  void fail_target(TargetNode& target) {
    const Duration duration = draw_long_duration();
    if (draw_boolean(random_, 0.6))
      return run_.injector.stop_node(target, draw_boolean(random_), {}, duration);
    if (draw_boolean(random_)) return run_.injector.pause_node(target, duration);
    for (const ManagerNode& manager : run_.cluster.managers)
      run_.injector.block_links({&target.get_process()}, {&manager.get_process()}, false, duration);
    // It must not finish the copy.
    for (const TargetNode& peer : run_.cluster.targets) {
      if (&peer != &target)
        run_.injector.block_links({&target.get_process()}, {&peer.get_process()}, false, duration);
    }
  }

  // Returns `duration`.
  Duration impair_link(const Process& process, const LinkImpairment& impairment, Duration duration) {
    spdlog::info(
        "FAULT the link of {} has a delay of {:.3f} s and a limit of {} bytes/s, and loses {} of its "
        "segments{} for {:.3f} s",
        process.get_name(), to_seconds(impairment.delay), impairment.bytes_per_second,
        impairment.loss_probability, impairment.drops_large_packets ? " and all large ones" : "",
        to_seconds(duration));
    Fabric& fabric = run_.context.simulation.get_fabric();
    fabric.impair_link(process, impairment);
    run_.injector.schedule_end(duration, [&fabric, &process] { fabric.impair_link(process, {}); });
    return duration;
  }

  // Returns at once, so that other faults overlap.
  void start_load(Duration duration) {
    for (Duration time{}; time < std::min<Duration>(duration, 5s); time += kBurstInterval)
      run_.injector.schedule_end(time, [this] { run_.injector.start_bursts(); });
  }

  bool wait_for_mark(const std::string& mark, Duration timeout) {
    const auto get_count = [&] {
      const auto entry = run_.context.counters.find(mark);
      return entry == run_.context.counters.end() ? 0 : entry->second;
    };
    const uint64_t previous_count = get_count();
    for (Duration time{}; time < timeout; time += kBurstInterval) {
      run_.injector.start_bursts();
      if (run_.context.simulation.run_until([&] { return get_count() > previous_count; }, kBurstInterval))
        return true;
    }
    return false;
  }

  RunComponents run_;
  Random& random_ = run_.context.random;
};

const ExtensionRegistration kRegistration({
    .name = "gray_faults",
    .create = create_extension<GrayFaults>,
    .faults = {{"slow_link", call_method<&GrayFaults::slow_link>},
               {"full_link", call_method<&GrayFaults::limit_link>},
               {"slow_reads", call_method<&GrayFaults::slow_reads>},
               {"stutter", call_method<&GrayFaults::stutter_target>},
               {"mtu_mismatch", call_method<&GrayFaults::drop_large_packets>},
               {"mirror_cut", call_method<&GrayFaults::cut_mirrors>},
               {"node_side_cut", call_method<&GrayFaults::cut_targets_from_nodes>},
               {"eviction_and_failure", call_method<&GrayFaults::evict_and_fail>}},
});

}  // namespace
}  // namespace twinblock::sim
