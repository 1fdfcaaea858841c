// A target without a rack label among labelled ones.
#include "unit/manager/layout_fixture.h"

namespace twinblock::manager {
namespace {

class RackLabelTest : public LayoutFixture {
 protected:
  // target-5 is the unlabelled one.
  void start_racks() {
    start_pool(2, 1, "rack-1");
    add_targets(2, 1, "rack-2");
    add_targets(1, 1);
  }
  std::optional<pb::Problem> find_problem() {
    const pb::ClusterStatus status = get_status();
    const auto problem =
        std::ranges::find(status.problems(), pb::PROBLEM_CAUSE_RACK_UNKNOWN, &pb::Problem::cause);
    return problem == status.problems().end() ? std::nullopt : std::optional(*problem);
  }
  void set_rack(const std::string& target_name, const std::string& rack) {
    get_target(target_name).rack = rack;
    get_target(target_name).register_again();
    simulation.run_for(3s);
  }
};

TEST_F(RackLabelTest, UnlabelledTargetIsAProblemAndTakesNoNewVolume) {
  start_racks();
  EXPECT_EQ(get_layout(create_volumes(10, 64 * kMiB)).target_group_counts["target-5"], 0);
  crash_manager(0);
  start_manager_process(0);
  ASSERT_TRUE(wait_for_health("ok"));
  ASSERT_TRUE(find_problem());
  EXPECT_THAT(find_problem()->targets(), testing::ElementsAre("target-5"));
  set_rack("target-5", "rack-3");
  EXPECT_FALSE(find_problem());
  EXPECT_GT(get_layout(create_volumes(10, 64 * kMiB)).target_group_counts["target-5"], 0);
}

TEST_F(RackLabelTest, ClusterWithoutLabelsHasNoProblem) {
  start_pool(4, 1);
  EXPECT_FALSE(find_problem());
}

TEST_F(RackLabelTest, RebuildPrefersAnUnknownRackToTheSurvivors) {
  start_pool(2, 1, "rack-1");
  add_targets(1, 1, "rack-2");
  add_targets(1, 1);
  const auto names = create_volumes(1, 64 * kMiB);
  replace_target("target-3");
  EXPECT_EQ(get_layout(names).target_group_counts["target-4"], show_volume(names[0]).groups_size());
  EXPECT_EQ(find_problem()->volume_count(), 1);
}

TEST_F(RackLabelTest, OneLabelledRackPairsWithTheUnlabelledTargets) {
  start_pool(2, 1, "rack-1");
  add_targets(2, 1);
  Layout layout = get_layout(create_volumes(4, 64 * kMiB));
  EXPECT_LE(layout.target_group_counts["target-1"] + layout.target_group_counts["target-2"], 4 * 8);
}

TEST_F(RackLabelTest, RebalanceMovesReplicasOffATargetThatHasLostItsLabel) {
  start_racks();
  set_rack("target-5", "rack-3");
  const auto names = create_volumes(4, 64 * kMiB);
  set_rack("target-5", "");
  ASSERT_GT(find_problem()->volume_count(), 0);
  run_rebalance();
  EXPECT_EQ(get_layout(names).target_group_counts["target-5"], 0);
}

}  // namespace
}  // namespace twinblock::manager
