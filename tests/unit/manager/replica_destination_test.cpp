// The drives that receive replicas when a target has several, and the racks and targets that a group keeps.
#include "protocol/group_record.h"
#include "unit/manager/layout_fixture.h"

namespace twinblock::manager {
namespace {

using testing::HasSubstr;

class ReplicaDestinationTest : public LayoutFixture {
 protected:
  void start_racks(int first_target_count, int second_target_count) {
    start_processes(0);
    add_targets(first_target_count, 1, "a");
    add_targets(second_target_count, 1, "b");
    bootstrap_cluster();
  }
  int count_single_rack_groups(const std::vector<std::string>& volume_names) {
    int group_count = 0;
    for (const std::string& name : volume_names) {
      for (const pb::AdminReply reply = show_volume(name); const pb::GroupRecord& group : reply.groups()) {
        std::set<std::string> racks;
        for (const pb::Replica& replica : group.replicas())
          racks.insert(get_target(replica.target_name()).rack);
        if (racks.size() == 1) ++group_count;
      }
    }
    return group_count;
  }
  void drain_target(const std::string& name) {
    EXPECT_OK(change_target(name, "DRAIN").get_status());
    EXPECT_TRUE(simulation.run_until([&] { return get_target(name).count_replicas() == 0; }, 120s));
  }
  Status set_copy_count(const std::string& name, int copy_count) {
    return run_admin(fmt::format("update_volume {{ name: '{}' copy_count: {} }}", name, copy_count))
        .get_status();
  }
  size_t count_groups() {
    std::set<uint32_t> group_ids;
    for (const StubTarget& target : targets) {
      for (const StubDrive& drive : target.drives) {
        for (const auto& [id, replica] : drive.replicas) group_ids.insert(id);
      }
    }
    return group_ids.size();
  }
};

class SameTargetTest : public ReplicaDestinationTest, public testing::WithParamInterface<int> {};

TEST_P(SameTargetTest, OriginalSupersedesAReplacementOnItsTarget) {
  start_pool(GetParam(), 2);
  const auto names = create_volumes(1, 512 * kMiB, fmt::format("copy_count: {}", GetParam()));
  const auto expected_counts = get_layout(names).drive_group_counts;
  set_copies_completing(false);
  StubTarget& target = targets[0];
  target.drives[1].health = pb::DRIVE_HEALTH_HUNG;
  simulation.run_for(3s);
  ASSERT_EQ(get_layout(names).drive_group_counts.at(target.drives[0].uuid), 8);
  target.drives[1].health = pb::DRIVE_HEALTH_OK;
  simulation.run_for(10s);
  set_copies_completing(true);
  ASSERT_TRUE(wait_for_health("ok"));
  EXPECT_EQ(get_layout(names).drive_group_counts, expected_counts);
}

TEST_P(SameTargetTest, BlockedCopyContinuesOnAnotherDriveOfItsTarget) {
  start_processes(0);
  add_targets(1, 3);
  add_targets(GetParam() - 1, 2);
  bootstrap_cluster();
  StubTarget& target = targets[0];
  target.drives[2].health = pb::DRIVE_HEALTH_HUNG;
  simulation.run_for(3s);
  const auto names = create_volumes(1, 5 * kGiB, fmt::format("copy_count: {}", GetParam()));
  std::map<uint32_t, uint64_t> group_bytes;
  const pb::AdminReply reply = show_volume(names[0]);
  for (const pb::GroupRecord& group : reply.groups())
    group_bytes[group.group_id()] = 5 * kGiB / reply.groups_size();
  for (StubTarget& stub : targets) stub.group_bytes = &group_bytes;
  simulation.run_for(3s);
  target.drives[1].health = pb::DRIVE_HEALTH_FAILED;
  simulation.run_for(20s);
  ASSERT_THAT(get_status().DebugString(), HasSubstr("rebuild is blocked"));
  target.drives[2].health = pb::DRIVE_HEALTH_OK;
  simulation.run_for(30s);
  for (const pb::AdminReply result = show_volume(names[0]); const pb::GroupRecord& group : result.groups())
    EXPECT_EQ(std::ranges::count_if(group.replicas(), is_in_sync), GetParam()) << group.group_id();
}

INSTANTIATE_TEST_SUITE_P(CopyCounts, SameTargetTest, testing::Values(2, 3));

TEST_F(ReplicaDestinationTest, MovesKeepThreeCopiesInTwoRacks) {
  start_racks(4, 3);
  const auto names = create_volumes(6, 256 * kMiB, "copy_count: 3");
  ASSERT_EQ(count_single_rack_groups(names), 0);
  for (const char* name : {"target-5", "target-1", "target-6"}) {
    drain_target(name);
    EXPECT_EQ(count_single_rack_groups(names), 0) << "after the drain of " << name;
    EXPECT_OK(change_target(name, "RESUME").get_status());
    run_rebalance();
    EXPECT_EQ(count_single_rack_groups(names), 0) << "after the rebalance to " << name;
  }
}

TEST_F(ReplicaDestinationTest, RebalanceSpreadsThreeCopiesToASecondRack) {
  start_pool(4, 1, "a");
  const auto names = create_volumes(4, 256 * kMiB, "copy_count: 3");
  add_targets(1, 1, "b");
  run_rebalance();
  EXPECT_EQ(count_single_rack_groups(names), 0);
}

TEST_F(ReplicaDestinationTest, DrainKeepsASharedRackIfTheOtherRackIsFull) {
  start_pool(6, 1, "a");
  const auto names = create_volumes(1, 7 * kGiB);
  add_targets(1, 1, "b");
  run_rebalance();
  const int group_count = count_single_rack_groups(names);
  ASSERT_GT(group_count, 0);
  drain_target("target-1");
  EXPECT_LE(count_single_rack_groups(names), group_count);
}

TEST_F(ReplicaDestinationTest, DrainRefusalNamesTheRacks) {
  start_racks(6, 2);
  create_volumes(1, 5 * kGiB);
  EXPECT_THAT(change_target("target-8", "DRAIN").get_status().get_message(), HasSubstr("different racks"));
}

TEST_F(ReplicaDestinationTest, UnusedGroupsRegainTheirRackAfterItsOutage) {
  start_racks(4, 3);
  expect_admin(fmt::format("delete_volume {{ name: '{}' }}", create_volumes(1, 6 * kGiB)[0]));
  const size_t group_count = count_groups();
  for (size_t index = 4; index < 7; ++index) targets[index].crash();
  simulation.run_for(30s);
  for (size_t index = 4; index < 7; ++index) targets[index].start();
  simulation.run_for(30s);
  EXPECT_EQ(count_single_rack_groups(create_volumes(1, kGiB)), 0);
  EXPECT_EQ(count_groups(), group_count);
}

TEST_F(ReplicaDestinationTest, NewVolumeAvoidsGroupsInOneRack) {
  start_pool(3, 1, "a");
  expect_admin(fmt::format("delete_volume {{ name: '{}' }}", create_volumes(1, 3 * kGiB)[0]));
  add_targets(3, 1, "b");
  EXPECT_EQ(count_single_rack_groups(create_volumes(16, 256 * kMiB)), 0);
}

TEST_F(ReplicaDestinationTest, RebalanceKeepsAnAffinityOnEightTargets) {
  start_pool(12, 1);
  const auto names = create_volumes(6, 256 * kMiB, "affinity: 'a'");
  std::map<uint32_t, uint64_t> group_bytes;
  for (const std::string& name : names) {
    for (const pb::AdminReply reply = show_volume(name); const pb::GroupRecord& group : reply.groups())
      group_bytes[group.group_id()] += 32 * kMiB;
  }
  for (StubTarget& target : targets) target.group_bytes = &group_bytes;
  simulation.run_for(3s);
  run_rebalance();
  EXPECT_LE(get_layout(names).target_group_counts.size(), 8);
}

class ThirdCopyTest : public ReplicaDestinationTest {
 protected:
  // The third copies of fewer than half of the volumes fit outside the rebuild reserve.
  void SetUp() override {
    start_pool(6, 1);
    names = create_volumes(8, kGiB);
  }
  void expect_rebuild_reserve() {
    ASSERT_TRUE(wait_for_health("ok"));
    double fraction_sum = 0;
    for (const StubTarget& target : targets) fraction_sum += get_provisioned_fraction(target);
    EXPECT_THAT(fraction_sum, testing::AllOf(testing::Gt(4.4), testing::Le(5)));
  }

  std::vector<std::string> names;
};

TEST_F(ThirdCopyTest, SequentialUpdatesKeepTheRebuildReserve) {
  for (const std::string& name : names) {
    const Status status = set_copy_count(name, 3);
    EXPECT_TRUE(status.is_ok() || status.get_code() == ErrorCode::kNoSpace) << status.get_message();
    ASSERT_TRUE(wait_for_health("ok"));
  }
  expect_rebuild_reserve();
}

TEST_F(ThirdCopyTest, ConcurrentRequestsKeepTheRebuildReserve) {
  // No group can complete the epoch that changes its copy count.
  for (StubTarget& target : targets) target.is_holding_updates = true;
  for (const std::string& name : names)
    start_task(call_admin(fmt::format("update_volume {{ name: '{}' copy_count: 3 }}", name)));
  const auto creation = start_task(call_admin("create_volume { name: 'w' size_bytes: 1073741824 }"));
  simulation.run_for(500ms);
  for (StubTarget& target : targets) target.release_updates();
  EXPECT_FALSE(wait_for_success(creation));
  simulation.run_for(10s);
  expect_rebuild_reserve();
}

TEST_F(ReplicaDestinationTest, CyclesWithAChangedCopyCountReuseTheirGroups) {
  start_pool(6, 1);
  for (const int copy_count : {2, 3}) {
    for (int cycle = 0; cycle < 30; ++cycle) {
      const std::string name = create_volumes(1, 64 * kMiB, fmt::format("copy_count: {}", copy_count))[0];
      EXPECT_OK(set_copy_count(name, 5 - copy_count));
      simulation.run_for(3s);
      if (cycle % 4 == 0) {
        crash_manager(0);
        start_manager_process(0);
        simulation.run_for(20s);
      }
      expect_admin(fmt::format("delete_volume {{ name: '{}' }}", name));
      simulation.run_for(1s);
    }
  }
  EXPECT_LE(count_groups(), 64);
}

TEST_F(ReplicaDestinationTest, RebalanceReunitesAStripePosition) {
  start_pool(6, 1);
  const auto names = create_volumes(1, 512 * kMiB, "stripe_width: 1");
  StubTarget& original = get_target(get_layout(names).target_group_counts.begin()->first);
  set_copies_completing(false);
  original.crash();
  simulation.run_for(5s);
  // Only the copy of the first group completes.
  for (StubTarget& target : targets) {
    if (!target.copy_epochs.empty())
      target.copy_epochs.erase(++target.copy_epochs.begin(), target.copy_epochs.end());
  }
  set_copies_completing(true);
  simulation.run_for(3s);
  original.start();
  ASSERT_TRUE(wait_for_health("ok"));
  ASSERT_EQ(get_layout(names).drive_group_counts.size(), 3);
  run_rebalance();
  EXPECT_EQ(get_layout(names).drive_group_counts.size(), 2);
}

}  // namespace
}  // namespace twinblock::manager
