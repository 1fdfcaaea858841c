// New targets: the rebuild reserve, and the rebalance.
#include "unit/manager/layout_fixture.h"

namespace twinblock::manager {
namespace {

using testing::HasSubstr;

class PoolGrowthTest : public LayoutFixture {};

TEST_F(PoolGrowthTest, NewTargetGetsItsShareOfEachVolume) {
  drive_bytes = kGiB;
  options.groups_per_volume = 8;
  start_pool(8, 2);
  const auto names = create_volumes(40, 64 * kMiB);
  add_targets(1, 2);
  run_rebalance();
  for (const std::string& name : names)
    EXPECT_LE(get_layout({name}).target_group_counts["target-9"], 3) << name;
  EXPECT_NEAR(get_provisioned_fraction(targets.back()), 5.0 / 18, 0.05);
}

TEST_F(PoolGrowthTest, NewVolumesSpreadOverThePool) {
  drive_bytes = kGiB;
  options.groups_per_volume = 8;
  start_pool(16, 2);
  create_volumes(160, 64 * kMiB);
  add_targets(1, 2);
  const int group_count = get_layout(create_volumes(20, kMiB)).target_group_counts["target-17"];
  ASSERT_GT(group_count, 0);
  EXPECT_LE(group_count, 2 * 20 * 16 / 17);
}

TEST_F(PoolGrowthTest, LargerTargetAddsSpaceAndCanBeRebuilt) {
  drive_bytes = kGiB;
  start_pool(4, 1);
  create_volumes(1, 896 * kMiB);
  drive_bytes = 8 * kGiB;
  add_targets(1, 1);
  create_volumes(1, 768 * kMiB);
  int volume_count = 0;
  while (request_volume(fmt::format("small-{}", volume_count), 16 * kMiB).is_ok()) ++volume_count;
  replace_target("target-5");
  for (int index = 0; index < 4; ++index) EXPECT_LE(get_provisioned_fraction(targets[index]), 1);
}

TEST_F(PoolGrowthTest, RebalanceFillsTargetsInProportionToTheirCapacity) {
  start_pool(6, 1);
  create_volumes(24, 256 * kMiB);
  add_targets(1, 3);
  run_rebalance();
  for (const StubTarget& target : targets) EXPECT_NEAR(get_provisioned_fraction(target), 1.0 / 3, 0.05);
}

TEST_F(PoolGrowthTest, TargetInARackOfItsOwnKeepsTheReserve) {
  start_pool(5, 1, "rack-1");
  create_volumes(20, 256 * kMiB);
  add_targets(1, 1, "rack1");
  run_rebalance();
  EXPECT_LE(get_provisioned_fraction(targets.back()), 5.0 / 6);
  EXPECT_THAT(request_volume("large", kGiB).get_status().get_message(),
              testing::AllOf(HasSubstr("at most 0 MiB"), HasSubstr("another rack")));
}

TEST_F(PoolGrowthTest, PlanMovesNothingAndPredictsTheRebalance) {
  start_pool(4, 2);
  create_volumes(16, 512 * kMiB);
  add_targets(1, 2);
  const pb::RebalancePlan plan = expect_admin("plan_rebalance {}").rebalance_plan();
  const auto move_count = std::ranges::count(plan.moves(), "target-5", &pb::PlannedMove::destination_target);
  ASSERT_GT(move_count, 20);
  simulation.run_for(5s);
  EXPECT_EQ(get_provisioned_fraction(targets.back()), 0);
  run_rebalance();
  EXPECT_NEAR(targets.back().count_replicas(), move_count, 2);
  EXPECT_EQ(expect_admin("plan_rebalance {}").rebalance_plan().moves_size(), 0);
}

TEST_F(PoolGrowthTest, CancelledRebalanceFinishesOnlyItsRunningMoves) {
  start_pool(4, 1);
  create_volumes(8, 512 * kMiB);
  add_targets(1, 1);
  set_copies_completing(false);
  expect_admin("rebalance {}");
  EXPECT_THAT(expect_admin("cancel_rebalance {}").message(), HasSubstr("is cancelled"));
  set_copies_completing(true);
  simulation.run_for(60s);
  EXPECT_EQ(targets.back().count_replicas(), 2);
  EXPECT_TRUE(get_status().is_rebalance_cancelled());
  run_rebalance();
  EXPECT_FALSE(get_status().is_rebalance_cancelled());
  EXPECT_GT(targets.back().count_replicas(), 2);
}

}  // namespace
}  // namespace twinblock::manager
