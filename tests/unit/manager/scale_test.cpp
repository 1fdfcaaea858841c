// The control plane of the 1,200-node deployment, times TWINBLOCK_SCALE (default 0.1). It prints the CPU time
// of the managers, without TLS and etcd's client, and the virtual time, in which only the store and network
// count.
#include <malloc.h>

#include <ctime>

#include "manager/snapshots/cut_service.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

constexpr int kSharedVolumeInterval = 200;
constexpr int kSharingNodeCount = 64;
constexpr int kCreationBatchSize = 10000;

class ScaleTest : public ManagerFixture {
 protected:
  int scale_count(int count) const { return static_cast<int>(count * scale); }

  // Runs until `task` completes, and returns the virtual time that it takes.
  Duration measure(std::string_view name, Task<> task) {
    const Duration start_time = simulation.get_elapsed_time();
    const uint64_t start_count = metadata.transaction_count;
    TaskScope scope(administrator);
    scope.spawn(std::move(task));
    // The condition runs between steps. A step belongs to a manager if no other process is due earlier.
    std::optional<std::clock_t> step_start;
    std::clock_t cpu_time = 0;
    const auto is_complete = [&] {
      if (step_start) cpu_time += std::clock() - *std::exchange(step_start, std::nullopt);
      const Duration wake_time =
          std::min(managers[0].process.get_wake_time(), managers[1].process.get_wake_time());
      if (wake_time <= std::min(peers.get_wake_time(), administrator.get_wake_time()))
        step_start = std::clock();
      return scope.is_empty();
    };
    EXPECT_TRUE(simulation.run_until(is_complete, 600s)) << name;
    const Duration duration = simulation.get_elapsed_time() - start_time;
    fmt::print("{:<18} {:7.3f} s CPU {:8.3f} s virtual {:6} transactions\n", name,
               static_cast<double>(cpu_time) / CLOCKS_PER_SEC,
               std::chrono::duration<double>(duration).count(), metadata.transaction_count - start_count);
    return duration;
  }

  template <typename Value>
  Task<> count_failure(Task<Result<Value>> task) {
    const Result<Value> result = co_await task;
    if (!result.is_ok() && failure_count++ == 0) ADD_FAILURE() << result.get_status().get_message();
  }

  Task<> sleep(Duration duration) { co_await sleep_for(administrator, duration); }

  Task<> wait_until_healthy() {
    for (;;) {
      co_await sleep(200ms);
      const auto reply = co_await call_admin("get_status {}");
      if (reply.is_ok() && reply->status().health() == "ok") co_return;
    }
  }

  // All peers share one process, because the simulator looks at every process in each step.
  void start_peers() {
    for (int number = 1; number <= scale_count(160); ++number) {
      const std::string name = fmt::format("target-{}", number);
      StubTarget& target =
          targets.emplace_back(peers, peers.add_network({Role::kTarget, name}), name, addresses);
      target.rack = fmt::format("rack-{}", number % 10);
      for (int index = 0; index < 10; ++index) {
        target.drives.push_back(
            {.uuid = fmt::format("{:036}", number * 10 + index), .capacity_bytes = 4000 * kGiB});
      }
      target.start();
    }
    for (int number = 1; number <= scale_count(1200); ++number) {
      const std::string name = fmt::format("node-{}", number);
      nodes.emplace_back(peers, peers.add_network({Role::kClient, name}), name, addresses);
    }
    simulation.run_for(2s);
  }

  Task<> create_volumes() {
    for (int index = 0; index < scale_count(30000); ++index) {
      if (index % kCreationBatchSize == 0) co_await tasks.wait_for_all();
      const uint64_t size_bytes = (50 + simulation.get_random().draw_below(1950)) * kGiB;
      tasks.spawn(count_failure(
          call_admin(fmt::format("create_volume {{ name: 'v{}' size_bytes: {} }}", index, size_bytes))));
    }
    co_await tasks.wait_for_all();
  }

  Task<> attach_volumes() {
    for (int index = 0; index < scale_count(30000); ++index) {
      const bool is_shared = index % kSharedVolumeInterval == 0;
      pb::AttachRequest request;
      request.set_volume_name(fmt::format("v{}", index));
      request.set_mode(is_shared ? pb::ATTACHMENT_MODE_SHARED : pb::ATTACHMENT_MODE_EXCLUSIVE);
      for (int offset = 0; offset < (is_shared ? kSharingNodeCount : 1); ++offset) {
        tasks.spawn(count_failure(nodes[(index + offset) % nodes.size()].attach(request)));
      }
    }
    co_await tasks.wait_for_all();
  }

  void start_deployment() {
    options.overcommit_ratio = 12;
    metadata.latency = 5ms;
    start_processes(0, 2);
    start_peers();
    bootstrap_cluster();
    EXPECT_LT(measure("create volumes", create_volumes()), 60s);
    EXPECT_LT(measure("attach volumes", attach_volumes()), 60s);
  }

  // Every attachment is busy, and `top`, a dashboard and its search each poll once a second.
  Task<> report_load_and_run_queries(int second_count) {
    for (int second = 0; second < second_count; ++second) {
      for (const StubNode& node : nodes) {
        auto message = parse_message<pb::ControlMessage>("ping {} peer_report { interval_ms: 1000 }");
        for (const auto& [attachment_id, volume_id] : node.attachments) {
          pb::VolumeLoad& load = *message.mutable_peer_report()->add_volume_loads();
          load.set_attachment_id(attachment_id);
          load.set_write_count(node.volumes.at(volume_id).volume().name() == "v77" ? 1'000'000 : 100);
          load.mutable_latency_counts()->Resize(32, 3);
        }
        node.connection->send(message);
      }
      co_await sleep(10ms);
      const auto top = co_await call_admin("list_busiest {}");
      busiest_volume_names.insert(top->rows(0).name());
      co_await count_failure(call_admin("get_status {}"));
      co_await count_failure(call_admin("list_volumes { search: '7' limit: 50 }"));
      co_await sleep(900ms);
    }
  }

  // Until the first node has received `step`, or the cut has ended.
  Task<> wait_for_step(Future<Result<CutResult>> result, std::optional<pb::HoldStep> step) {
    while (!result->has_value() &&
           std::ranges::count(nodes[0].hold_requests, step, &pb::HoldRequest::step) == 0)
      co_await sleep(step ? 50us : 1ms);
  }

  // B25. Returns the pause in virtual time. The CPU time of the pause adds to it on a real machine.
  Duration measure_snapshot(const std::string& name, int volume_count, Duration max_duration) {
    CutRequest request{.snapshot_name = name};
    for (int index = 0; index < volume_count; ++index)
      request.volume_names.push_back(fmt::format("v{}", index));
    const auto result = std::make_shared<std::optional<Result<CutResult>>>();
    CutService& cuts = *managers[wait_for_leader()].manager->find_cut_service();
    for (StubNode& node : nodes) node.hold_requests.clear();
    fmt::print("snapshot of {} volumes\n", volume_count);
    cuts.spawn_task(store_result(cuts.run_cut(request), result));
    Duration duration = measure("  prepare", wait_for_step(result, pb::HOLD_STEP_PING));
    duration += measure("  ping, send hold", wait_for_step(result, pb::HOLD_STEP_HOLD));
    fmt::print("  {} pings\n", nodes[0].hold_requests.size() - 1);
    duration += measure("  confirm, release", wait_for_step(result, pb::HOLD_STEP_RELEASE));
    duration += measure("  publish", wait_for_step(result, std::nullopt));
    EXPECT_LT(duration, max_duration);
    EXPECT_OK((*result)->get_status());
    const Duration pause = (*result)->is_ok() ? (**result)->pause : Duration::max();
    fmt::print("  pause of {} us virtual\n", pause / 1us);
    return pause;
  }

  // Waits until no node knows an epoch that names one of the targets.
  Task<> fail_targets(std::vector<StubTarget*> fault_targets) {
    std::map<uint32_t, uint32_t> old_epochs;
    for (StubTarget* fault_target : fault_targets) {
      for (const StubDrive& drive : fault_target->drives) {
        for (const auto& [id, replica] : drive.replicas) old_epochs[id] = replica.installed_epoch();
      }
      fault_target->crash();
    }
    for (StubNode& node : nodes) node.delta_count = 0;
    for (const StubNode& node : nodes) {
      for (const auto& [id, epoch] : node.epochs) {
        const auto old_epoch = old_epochs.find(id);
        while (old_epoch != old_epochs.end() && epoch <= old_epoch->second) co_await sleep(1ms);
      }
    }
  }

  size_t failure_count = 0;
  std::set<std::string> busiest_volume_names;
  const char* scale_text = std::getenv("TWINBLOCK_SCALE");
  double scale = scale_text == nullptr ? 0.1 : std::stod(scale_text);
  sim::Process& peers = simulation.add_process("peers");
};

TEST_F(ScaleTest, ControlPlaneMeetsDeploymentGoals) {
  start_deployment();
  const pb::ClusterStatus status = get_status();
  fmt::print("{} groups, {} attachments, {} replicas on one target\n", status.group_count(),
             status.attachment_count(), targets[0].count_replicas());
  measure("10 s at rest", sleep(10s));
  measure("5 s of load", report_load_and_run_queries(5));
  EXPECT_THAT(busiest_volume_names, testing::Contains("v77"));

  EXPECT_LT(measure("target failover", fail_targets({&targets[0]})), 500ms);
  const size_t delta_count = std::ranges::max_element(nodes, {}, &StubNode::delta_count)->delta_count;
  fmt::print("at most {} messages per node\n", delta_count);
  EXPECT_LE(delta_count, 10);
  measure("promotion", wait_until_healthy());

  std::vector<StubTarget*> rack;
  for (StubTarget& target : targets) {
    if (target.rack == "rack-2") rack.push_back(&target);
  }
  EXPECT_LT(measure("rack failover", fail_targets(rack)), 10s);
  EXPECT_TRUE(wait_for_health("ok"));

  const size_t heap_bytes = mallinfo2().uordblks;
  crash_manager(wait_for_leader());
  fmt::print("{} MiB of heap in the leader\n",
             (heap_bytes - std::min(heap_bytes, mallinfo2().uordblks)) / kMiB);
  measure("leader failover", wait_until_healthy());
  size_t metadata_bytes = 0;
  for (const auto& [key, value] : metadata.content) metadata_bytes += key.size() + value.size();
  fmt::print("{} MiB of metadata\n", metadata_bytes / kMiB);
}

TEST_F(ScaleTest, SnapshotMeetsDeploymentGoals) {
  start_deployment();
  EXPECT_LT(measure_snapshot("one", 1, 1s), 10ms);
  EXPECT_LT(measure_snapshot("all", scale_count(30000), 60s), 500ms);
}

}  // namespace
}  // namespace twinblock::manager
