// M5: a forced recovery keeps a change of a volume that all its remaining replicas have missed.
#include <gtest/gtest-spi.h>

#include "unit/manager/recovery_fixture.h"

namespace twinblock::manager {
namespace {

// The second group of the volume "v" is down.
class MissedChangeTest : public RecoveryFixture {
 protected:
  MissedChangeTest() {
    options.groups_per_volume = 2;
    start_cluster(5);
    create_volume("v");
    const pb::AdminReply volume = show_volume("v");
    for (int index = 0; index < 2; ++index) {
      for (const pb::Replica& replica : volume.groups(index).replicas())
        group_targets[index].push_back(&get_target(replica.target_name()));
    }
    for (StubTarget* target : group_targets[1]) target->crash();
    simulation.run_for(2s);
  }

  pb::VolumeRecord recover_without_first_group() {
    crash_manager(0);
    for (StubTarget* target : group_targets[1]) target->start();
    EXPECT_THAT(force_recovery(group_targets[0]), testing::HasSubstr("may be outdated: v"));
    return show_volume("v").volume().volume();
  }

  static std::string make_large_update() {
    std::string node_names;
    for (int index = 0; index < 1024; ++index) node_names += fmt::format("node_names: 'n{:063}' ", index);
    return "update_volume { name: 'v' allowed_nodes { " + node_names + "} }";
  }

  void enlarge_descriptor() {
    start_targets(group_targets[1]);
    expect_admin(make_large_update());
    for (StubTarget* target : group_targets[1]) target->crash();
    simulation.run_for(2s);
  }

  bool is_volume_confirmed() {
    return expect_admin("list_volumes { settings: true }").volumes(0).is_confirmed();
  }

  std::array<std::vector<StubTarget*>, 2> group_targets;
};

TEST_F(MissedChangeTest, ForcedRecoveryKeepsAnAcknowledgedSetting) {
  expect_admin("update_volume { name: 'v' is_protected: true }");
  EXPECT_TRUE(recover_without_first_group().is_protected());
}

TEST_F(MissedChangeTest, ForcedRecoveryKeepsTheLastOfTwoChanges) {
  expect_admin("update_volume { name: 'v' is_protected: true }");
  expect_admin("update_volume { name: 'v' size_bytes: 134217728 }");
  const pb::VolumeRecord record = recover_without_first_group();
  EXPECT_TRUE(record.is_protected());
  EXPECT_EQ(record.size_bytes(), 128 * kMiB);
}

TEST_F(MissedChangeTest, ChangeOutlastsALeaderAndASecondRecovery) {
  expect_admin("update_volume { name: 'v' is_protected: true }");
  crash_manager(0);
  start_manager_process(0);
  simulation.run_for(10s);
  EXPECT_TRUE(recover_without_first_group().is_protected());
  crash_manager(0);
  force_recovery({});
  EXPECT_TRUE(show_volume("v").volume().volume().is_protected());
}

TEST_F(MissedChangeTest, ChangeThatDoesNotFitInTheTargetListWaitsForTheGroup) {
  enlarge_descriptor();
  EXPECT_EQ(run_admin("update_volume { name: 'v' is_protected: true }").get_code(), ErrorCode::kTimeout);
  const auto update = start_task(call_admin("update_volume { name: 'v' iops_limit: 1000 }"));
  simulation.run_for(1s);
  EXPECT_FALSE(update->has_value());
  start_targets(group_targets[1]);
  EXPECT_TRUE(wait_for_success(update));
}

// `volume apply` sends nothing for a confirmed volume that matches its declaration.
TEST_F(MissedChangeTest, ChangeThatDoesNotFitIsUnconfirmedUntilTheGroupReturns) {
  enlarge_descriptor();
  ASSERT_TRUE(is_volume_confirmed());
  EXPECT_EQ(run_admin("update_volume { name: 'v' is_protected: true }").get_code(), ErrorCode::kTimeout);
  EXPECT_FALSE(is_volume_confirmed());
  start_targets(group_targets[1]);
  ASSERT_TRUE(complete_copies());
  EXPECT_TRUE(is_volume_confirmed());
}

TEST_F(MissedChangeTest, ChangeIsUnconfirmedUntilAMajorityHasIt) {
  StubTarget& spare =
      *std::ranges::find_if(targets, [](const StubTarget& target) { return target.volumes.empty(); });
  spare.is_holding_updates = spare.is_holding_votes = true;
  EXPECT_EQ(run_admin("update_volume { name: 'v' is_protected: true }").get_code(), ErrorCode::kTimeout);
  EXPECT_FALSE(is_volume_confirmed());
  spare.release_updates();
  expect_admin("update_volume { name: 'v' }");
  EXPECT_TRUE(is_volume_confirmed());
}

TEST_F(MissedChangeTest, TargetListKeepsTheLastDescriptorThatFits) {
  expect_admin("update_volume { name: 'v' is_protected: true }");
  EXPECT_EQ(run_admin(make_large_update()).get_code(), ErrorCode::kTimeout);
  crash_manager(0);
  start_manager_process(0);
  simulation.run_for(10s);
  const pb::TargetList& list = group_targets[0][0]->target_list;
  EXPECT_LT(list.ByteSizeLong(), 32 << 10);
  ASSERT_EQ(list.volume_descriptors_size(), 1);
  EXPECT_TRUE(list.volume_descriptors(0).volume().is_protected());
}

// M5: that record may derive from an outdated one, and would outrank the current one.
TEST_F(MissedChangeTest, TargetListOmitsTheFailedChangeOfAnUnprovenVolume) {
  expect_admin("update_volume { name: 'v' is_protected: true }");
  recover_without_first_group();
  EXPECT_EQ(run_admin("update_volume { name: 'v' iops_limit: 1000 }").get_code(), ErrorCode::kTimeout);
  crash_manager(0);
  start_manager_process(0);
  simulation.run_for(10s);
  const pb::TargetList& list = group_targets[1][0]->target_list;
  ASSERT_EQ(list.volume_descriptors_size(), 1);
  EXPECT_EQ(list.volume_descriptors(0).volume().iops_limit(), 0);
}

TEST_F(MissedChangeTest, TargetListDropsTheDescriptorOnceAllGroupsHaveIt) {
  expect_admin("update_volume { name: 'v' is_protected: true }");
  const pb::TargetList& list = group_targets[0][0]->target_list;
  EXPECT_EQ(list.volume_descriptors_size(), 1);
  start_targets(group_targets[1]);
  ASSERT_TRUE(complete_copies());
  create_volume("w");
  EXPECT_EQ(list.volume_descriptors_size(), 0);
}

using KnownIssueOfMissedChanges = MissedChangeTest;

TEST_F(KnownIssueOfMissedChanges, ChangeOfALargeDescriptorSucceedsWithAMajority) {
  enlarge_descriptor();
  const ErrorCode code = run_admin("update_volume { name: 'v' is_protected: true }").get_code();
  EXPECT_THAT(code, testing::AnyOf(ErrorCode::kOk, ErrorCode::kTimeout));
  const bool has_timed_out = code == ErrorCode::kTimeout;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_timed_out), "has_timed_out");
}

}  // namespace
}  // namespace twinblock::manager
