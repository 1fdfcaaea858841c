// The share of new volumes that an empty target or drive gets, and the repair of concentrated volumes.
#include "unit/manager/layout_fixture.h"

namespace twinblock::manager {
namespace {

using testing::HasSubstr;

class NewHardwareTest : public LayoutFixture {
 protected:
  NewHardwareTest() { drive_bytes = kGiB; }

  // Returns the UUID.
  std::string add_drive(StubTarget& target) {
    target.crash();
    target.drives.push_back({.uuid = target.name + "-new-drive", .capacity_bytes = drive_bytes});
    target.start();
    simulation.run_for(3s);
    EXPECT_TRUE(wait_for_health("ok"));
    return target.drives.back().uuid;
  }
};

TEST_F(NewHardwareTest, EmptyTargetGetsUpToTwiceTheMeanShareAndNoMoreOfAVolumeThanOthers) {
  start_pool(30, 1);
  create_volumes(100, 64 * kMiB);
  add_targets(1, 1);
  const auto names = create_volumes(60, 8 * kMiB);
  const double mean_count = 60.0 * 16 / 31;
  const int group_count = get_layout(names).target_group_counts["target-31"];
  EXPECT_LE(group_count, 2 * mean_count);
  EXPECT_GE(group_count, mean_count);
  for (const std::string& name : names)
    EXPECT_LE(get_layout({name}).target_group_counts["target-31"], 1) << name;
}

TEST_F(NewHardwareTest, EmptyDriveGetsNoMoreOfAVolumeThanThePoolForces) {
  start_pool(4, 2);
  create_volumes(16, 128 * kMiB);
  const std::string uuid = add_drive(targets[0]);
  const auto names = create_volumes(20, 16 * kMiB);
  for (const std::string& name : names) EXPECT_LE(get_layout({name}).drive_group_counts[uuid], 2) << name;
  EXPECT_GE(get_layout(names).drive_group_counts[uuid], 20);
}

TEST_F(NewHardwareTest, UsedBytesOfOtherDrivesSendNoMoreToAnEmptyTarget) {
  options.overcommit_ratio = 2;
  start_pool(15, 1);
  create_volumes(60, 64 * kMiB);
  const std::map<uint32_t, uint64_t> no_group_bytes;
  for (StubTarget& target : targets) {
    target.group_bytes = &no_group_bytes;
    target.drives[0].used_bytes = drive_bytes / 2;
  }
  add_targets(1, 1);
  EXPECT_LE(get_layout(create_volumes(40, 8 * kMiB, "stripe_width: 2")).target_group_counts["target-16"],
            2 * 40 * 4 / 16);
}

TEST_F(NewHardwareTest, EmptyTargetCatchesUpWithoutARebalance) {
  start_pool(12, 1);
  create_volumes(32, 16 * kMiB, "stripe_width: 2");
  add_targets(1, 1);
  create_volumes(200, 16 * kMiB, "stripe_width: 2");
  EXPECT_NEAR(get_provisioned_fraction(targets.back()), get_provisioned_fraction(targets.front()), 0.07);
}

TEST_F(NewHardwareTest, RebalanceSpreadsAVolumeAlthoughTheDrivesAreBalanced) {
  // Each volume has one copy of all its groups on the only target of the second rack.
  start_pool(8, 1, "rack-1");
  add_targets(1, 1, "rack-2");
  const auto names = create_volumes(2, 8 * kMiB);
  for (StubTarget& target : targets) {
    target.rack = "";
    target.register_again();
  }
  simulation.run_for(3s);
  create_volumes(36, 64 * kMiB);
  ASSERT_EQ(get_layout({names[0]}).target_group_counts["target-9"], 8);
  ASSERT_NEAR(get_provisioned_fraction(targets.back()), get_provisioned_fraction(targets.front()), 0.04);
  EXPECT_GT(expect_admin("plan_rebalance {}").rebalance_plan().moves_size(), 0);
  run_rebalance();
  for (const std::string& name : names)
    EXPECT_LE(get_layout({name}).target_group_counts["target-9"], 3) << name;
  EXPECT_EQ(expect_admin("rebalance {}").message(), "the drives are balanced");
}

TEST_F(NewHardwareTest, ProvisionableBytesAreAcceptedAndNearlyTheLargestSize) {
  start_pool(3, 1, "rack-1");
  for (int step = 0; step < 12; ++step) {
    drive_bytes = (1 + simulation.get_random().draw_below(4)) * kGiB;
    add_targets(1, 1 + step % 3, fmt::format("rack-{}", 1 + step % 3));
    create_volumes(3, get_status().provisionable_bytes() / 8 / kMiB * kMiB);
    const uint64_t size_bytes = get_status().provisionable_bytes();
    ASSERT_GT(size_bytes, 0);
    EXPECT_EQ(request_volume("largest", size_bytes + size_bytes / 10 / kMiB * kMiB).get_code(),
              ErrorCode::kNoSpace);
    ASSERT_TRUE(request_volume("largest", size_bytes).is_ok()) << step;
    expect_admin("delete_volume { name: 'largest' }");
  }
}

TEST_F(NewHardwareTest, RebalanceNamesDrivesThatStayFull) {
  options.overcommit_ratio = 4;
  start_pool(3, 1);
  create_volumes(3, kGiB);
  EXPECT_EQ(expect_admin("plan_rebalance {}").rebalance_plan().obstacle(), "");
  const std::map<uint32_t, uint64_t> no_group_bytes;
  for (StubTarget& target : targets) {
    target.group_bytes = &no_group_bytes;
    target.drives[0].used_bytes = drive_bytes / 100 * 97;
  }
  simulation.run_for(3s);
  const pb::AdminReply reply = expect_admin("rebalance {}");
  EXPECT_THAT(reply.rebalance_plan().obstacle(), HasSubstr("3 drives"));
  EXPECT_THAT(reply.message(), HasSubstr("writes can fail"));
}

}  // namespace
}  // namespace twinblock::manager
