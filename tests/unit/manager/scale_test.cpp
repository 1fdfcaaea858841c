// The control plane of the 1,200-node deployment, times TWINBLOCK_SCALE (default 0.1). The printed CPU times
// include the stub peers and the simulated network, so they are upper bounds for the manager.
#include <malloc.h>

#include <ctime>

#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

constexpr int kSharedVolumeInterval = 200;
constexpr int kSharingNodeCount = 64;

class ScaleTest : public ManagerFixture {
 protected:
  int scale_count(int count) const { return static_cast<int>(count * scale); }

  // Returns the virtual time that `action` takes.
  Duration measure(std::string_view name, const std::function<void()>& action) {
    const std::clock_t start_clock = std::clock();
    const Duration start_time = simulation.get_elapsed_time();
    const uint64_t start_count = metadata.transaction_count;
    action();
    const Duration duration = simulation.get_elapsed_time() - start_time;
    fmt::print("{:<18} {:7.2f} s CPU {:8.3f} s virtual {:6} transactions\n", name,
               static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC, std::chrono::duration<double>(duration).count(),
               metadata.transaction_count - start_count);
    return duration;
  }

  template <typename Value>
  static Task<> expect_success(Task<Result<Value>> task) {
    EXPECT_OK((co_await task).get_status());
  }
  void wait_for_tasks() { ASSERT_TRUE(simulation.run_until([&] { return tasks.is_empty(); }, 600s)); }

  // All peers share one process, because the simulator looks at every process in each step.
  void start_peers() {
    for (int number = 1; number <= scale_count(160); ++number) {
      const std::string name = fmt::format("target-{}", number);
      StubTarget& target = targets.emplace_back(peers, peers.add_network({Role::kTarget, name}), name, addresses);
      target.rack = fmt::format("rack-{}", number % 10);
      for (int index = 0; index < 10; ++index) {
        target.drives.push_back({.uuid = fmt::format("{:036}", number * 10 + index), .capacity_bytes = 4000 * kGiB});
      }
      target.start();
    }
    for (int number = 1; number <= scale_count(1200); ++number) {
      const std::string name = fmt::format("node-{}", number);
      nodes.emplace_back(peers, peers.add_network({Role::kClient, name}), name, addresses);
    }
    simulation.run_for(2s);
  }

  void create_volumes() {
    for (int index = 0; index < scale_count(30000); ++index) {
      const uint64_t size_bytes = (50 + simulation.get_random().draw_below(1950)) * kGiB;
      tasks.spawn(expect_success(call_admin(fmt::format("create_volume {{ name: 'v{}' size_bytes: {} }}", index, size_bytes))));
    }
    wait_for_tasks();
  }

  void attach_volumes() {
    for (int index = 0; index < scale_count(30000); ++index) {
      const bool is_shared = index % kSharedVolumeInterval == 0;
      pb::AttachRequest request;
      request.set_volume_name(fmt::format("v{}", index));
      request.set_mode(is_shared ? pb::ATTACHMENT_MODE_SHARED : pb::ATTACHMENT_MODE_EXCLUSIVE);
      for (int offset = 0; offset < (is_shared ? kSharingNodeCount : 1); ++offset) {
        tasks.spawn(expect_success(nodes[(index + offset) % nodes.size()].attach(request)));
      }
    }
    wait_for_tasks();
  }

  // Waits until no node knows an epoch that names one of the targets.
  void fail_targets(const std::vector<StubTarget*>& victims) {
    std::map<uint32_t, uint32_t> old_epochs;
    for (StubTarget* victim : victims) {
      for (const StubDrive& drive : victim->drives) {
        for (const auto& [id, replica] : drive.replicas) old_epochs[id] = replica.installed_epoch();
      }
      victim->crash();
    }
    for (StubNode& node : nodes) node.delta_count = 0;
    for (const StubNode& node : nodes) {
      for (const auto& [id, epoch] : node.epochs) {
        const auto old_epoch = old_epochs.find(id);
        if (old_epoch != old_epochs.end()) ASSERT_TRUE(simulation.run_until([&] { return epoch > old_epoch->second; }));
      }
    }
  }

  const char* scale_text = std::getenv("TWINBLOCK_SCALE");
  double scale = scale_text == nullptr ? 0.1 : std::stod(scale_text);
  sim::Process& peers = simulation.add_process("peers");
};

TEST_F(ScaleTest, ControlPlaneMeetsDeploymentGoals) {
  options.overcommit_ratio = 12;
  metadata.latency = 5ms;
  start_cluster(0, 2);
  start_peers();
  EXPECT_LT(measure("create volumes", [&] { create_volumes(); }), 60s * std::max(scale, 1.0));
  EXPECT_LT(measure("attach volumes", [&] { attach_volumes(); }), 60s * std::max(scale, 1.0));
  const pb::ClusterStatus status = get_status();
  fmt::print("{} groups, {} attachments, {} replicas on one target\n", status.group_count(), status.attachment_count(),
             targets[0].count_replicas());
  measure("10 s at rest", [&] { simulation.run_for(10s); });

  EXPECT_LT(measure("target failover", [&] { fail_targets({&targets[0]}); }), 500ms);
  const size_t delta_count = std::ranges::max_element(nodes, {}, &StubNode::delta_count)->delta_count;
  fmt::print("at most {} messages per node\n", delta_count);
  EXPECT_LE(delta_count, 10);
  measure("promotion", [&] { EXPECT_TRUE(wait_for_health("ok")); });

  std::vector<StubTarget*> rack;
  for (StubTarget& target : targets) {
    if (target.rack == "rack-2") rack.push_back(&target);
  }
  EXPECT_LT(measure("rack failover", [&] { fail_targets(rack); }), 10s);
  EXPECT_TRUE(wait_for_health("ok"));

  const size_t heap_bytes = mallinfo2().uordblks;
  crash_manager(wait_for_leader());
  fmt::print("{} MiB of heap in the leader\n", (heap_bytes - std::min(heap_bytes, mallinfo2().uordblks)) / kMiB);
  measure("leader failover", [&] { EXPECT_TRUE(wait_for_health("ok")); });
  size_t metadata_bytes = 0;
  for (const auto& [key, value] : metadata.content) metadata_bytes += key.size() + value.size();
  fmt::print("{} MiB of metadata\n", metadata_bytes / kMiB);
}

}  // namespace
}  // namespace twinblock::manager
