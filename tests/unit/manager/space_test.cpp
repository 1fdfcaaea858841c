// Placement, copies and moves follow the bytes that the drives report as used.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using testing::HasSubstr;

class SpaceTest : public ManagerFixture {
 protected:
  void start_thin_cluster(int target_count, int volume_count) {
    options.overcommit_ratio = 20;
    options.groups_per_volume = 1;
    start_processes(0);
    for (int index = 0; index < target_count; ++index) start_target();
    simulation.run_for(1s);
    bootstrap_cluster();
    for (int index = 0; index < volume_count; ++index) {
      const pb::VolumeState state = create_volume(fmt::format("v{}", index), 256 * kMiB);
      group_ids.push_back(state.volume().extents(0).group_ids(0));
    }
  }

  void start_target() {
    StubTarget& target = add_target();
    target.group_bytes = &group_bytes;
    target.start();
  }

  void fill_evenly(double pool_fraction) {
    const double total_bytes = pool_fraction * static_cast<double>(drive_bytes * targets.size()) / 2;
    group_bytes.clear();
    for (const uint32_t id : group_ids)
      group_bytes[id] += static_cast<uint64_t>(total_bytes) / group_ids.size();
    simulation.run_for(5s);
  }

  double get_max_used_fraction() {
    uint64_t used_bytes = 0;
    for (const pb::ClusterStatus status = get_status(); const pb::TargetStatus& target : status.targets()) {
      if (target.state() != "down") used_bytes = std::max(used_bytes, target.drives(0).used_bytes());
    }
    return static_cast<double>(used_bytes) / static_cast<double>(drive_bytes);
  }

  size_t count_permissions() const {
    size_t count = 0;
    for (const StubTarget& target : targets) count += target.permission_count;
    return count;
  }

  std::vector<uint32_t> group_ids;  // One for each volume.
  std::map<uint32_t, uint64_t> group_bytes;
};

TEST_F(SpaceTest, NoDriveFillsBelowNinetyPercentOfThePool) {
  start_thin_cluster(8, 400);
  // The volumes of one target after another are written.
  std::map<uint32_t, std::string> first_targets;
  for (const StubTarget& target : targets) {
    for (const auto& [id, replica] : target.drives[0].replicas) first_targets.emplace(id, target.name);
  }
  std::ranges::sort(group_ids, {}, [&](uint32_t id) { return first_targets.at(id); });
  uint64_t used_bytes = 0;
  for (size_t index = 0; used_bytes * 100 < 91 * drive_bytes * targets.size(); ++index) {
    group_bytes[group_ids.at(index)] += 64 * kMiB;
    used_bytes += 128 * kMiB;
    simulation.run_for(1s);
    ASSERT_LT(get_max_used_fraction(), 1) << "at " << used_bytes;
  }
  simulation.run_for(10s);
  const size_t permission_count = count_permissions();
  simulation.run_for(10s);
  EXPECT_EQ(count_permissions(), permission_count);
}

TEST_F(SpaceTest, RebalanceEqualizesUsedBytes) {
  start_thin_cluster(4, 64);
  for (const auto& [id, replica] : targets[0].drives[0].replicas) group_bytes[id] = 64 * kMiB;
  simulation.run_for(5s);
  EXPECT_EQ(count_permissions(), 0);
  expect_admin("rebalance {}");
  simulation.run_for(30s);
  EXPECT_LE(get_max_used_fraction(), 0.32);
  EXPECT_EQ(expect_admin("rebalance {}").message(), "the drives are balanced");
}

TEST_F(SpaceTest, RebuildStopsShortAndContinuesOnAddedTargets) {
  start_thin_cluster(3, 48);
  fill_evenly(0.75);
  targets[0].crash();
  simulation.run_for(20s);
  EXPECT_THAT(get_max_used_fraction(), testing::AllOf(testing::Gt(0.85), testing::Le(0.9)));
  EXPECT_THAT(get_status().DebugString(), HasSubstr("rebuild is blocked"));
  start_target();
  EXPECT_TRUE(wait_for_health("ok"));
}

TEST_F(SpaceTest, RunningCopiesStopWhenTheDriveFills) {
  start_thin_cluster(3, 48);
  fill_evenly(0.5);
  set_copies_completing(false);
  targets[0].crash();
  simulation.run_for(5s);
  EXPECT_FALSE(targets[1].copy_epochs.empty());
  fill_evenly(0.97);
  EXPECT_TRUE(targets[1].copy_epochs.empty());
  set_copies_completing(true);
  fill_evenly(0.64);
  EXPECT_TRUE(wait_for_health("ok"));
}

TEST_F(SpaceTest, DrainThatCannotFitIsRefused) {
  start_thin_cluster(4, 64);
  fill_evenly(0.8);
  EXPECT_EQ(change_target("target-1", "DRAIN").get_code(), ErrorCode::kNoSpace);
  EXPECT_EQ(get_target_state("target-1"), "up");
  fill_evenly(0.6);
  EXPECT_OK(change_target("target-1", "DRAIN").get_status());
  simulation.run_for(30s);
  EXPECT_EQ(get_target_state("target-1"), "drained");
}

TEST_F(SpaceTest, DrainThatCeasesToFitIsReported) {
  start_thin_cluster(4, 64);
  fill_evenly(0.6);
  EXPECT_OK(change_target("target-1", "DRAIN").get_status());
  fill_evenly(0.8);
  simulation.run_for(30s);
  EXPECT_THAT(get_status().DebugString(), HasSubstr("of target target-1 is blocked"));
  EXPECT_LT(get_max_used_fraction(), 0.95);
}

}  // namespace
}  // namespace twinblock::manager
