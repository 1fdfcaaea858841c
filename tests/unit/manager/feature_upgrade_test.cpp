#include "unit/manager/quorum_fixture.h"

namespace twinblock::manager {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class FeatureUpgradeTest : public QuorumTest {
 protected:
  // Stops all processes, and rewrites the metadata as the release with `level` leaves it.
  void stop_at_level(FeatureLevel level) {
    start_with_one_group(3, 2);
    EXPECT_EQ(get_status().feature_level(), 5);
    crash_manager(0);
    crash_manager(1);
    auto cluster = load_record<pb::StoredCluster>("cluster");
    EXPECT_EQ(cluster.format_version(), 5);
    cluster.set_format_version(to_integer(level));
    cluster.set_feature_level(to_integer(level));
    for (StubTarget& target : targets) target.crash();
    if (level == FeatureLevel::kLevel1) {
      cluster.clear_feature_level();
      cluster.set_revision(load_record<pb::StoredRevision>("revision").revision());
      metadata.content.erase("revision");
      metadata.content.erase("voters");
      for (StubTarget& target : targets) target.metadata_term_id = 0;
    }
    metadata.content["cluster"] = cluster.SerializeAsString();
  }

  pb::Problem wait_for_upgrade_problem(int expected_level = 2) {
    simulation.run_for(10s);
    const pb::ClusterStatus status = get_status();
    EXPECT_EQ(status.feature_level(), expected_level);
    const auto problem =
        std::ranges::find(status.problems(), pb::PROBLEM_CAUSE_UPGRADE_INCOMPLETE, &pb::Problem::cause);
    return problem == status.problems().end() ? pb::Problem() : *problem;
  }

  void restart_target(StubTarget& target, bool runs_previous_release) {
    target.crash();
    target.runs_previous_release = runs_previous_release;
    target.start();
    simulation.run_for(10s);
  }
};

class StoredLevelTest : public FeatureUpgradeTest, public testing::WithParamInterface<FeatureLevel> {};

TEST_P(StoredLevelTest, LevelRisesOnceEveryManagerAndTargetIsKnownToBeNew) {
  stop_at_level(GetParam());
  targets[0].start();
  targets[1].start();
  start_manager_process(0);
  const int level = to_integer(std::max(GetParam(), FeatureLevel::kLevel2));
  const pb::Problem problem = wait_for_upgrade_problem(level);
  EXPECT_THAT(problem.description(), HasSubstr(fmt::format("feature level {}", level)));
  EXPECT_THAT(problem.action(), HasSubstr("target target-3"));
  targets[2].start();
  EXPECT_THAT(wait_for_upgrade_problem(level).action(),
              AllOf(HasSubstr(addresses[1]), Not(HasSubstr("target"))));
  EXPECT_EQ(load_record<pb::StoredCluster>("cluster").format_version(), level);
  start_manager_process(1);
  simulation.run_for(10s);
  EXPECT_EQ(get_status().feature_level(), 5);
  EXPECT_EQ(load_record<pb::StoredCluster>("cluster").format_version(), 5);
  EXPECT_EQ(admin_connection->get_feature_level(), FeatureLevel::kLevel5);
  EXPECT_EQ(count_voters(), 3);
  EXPECT_THAT(get_status().problems(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(EarlierLevels, StoredLevelTest,
                         testing::Values(FeatureLevel::kLevel1, FeatureLevel::kLevel2, FeatureLevel::kLevel3,
                                         FeatureLevel::kLevel4));

TEST_F(FeatureUpgradeTest, TargetOfThePreviousReleaseKeepsLevel2AndIsRefusedAtLevel5) {
  stop_at_level(FeatureLevel::kLevel2);
  targets[2].runs_previous_release = true;
  for (StubTarget& target : targets) target.start();
  start_manager_process(0);
  start_manager_process(1);
  EXPECT_EQ(wait_for_upgrade_problem().action(), "upgrade and start, or remove, target target-3");
  EXPECT_EQ(get_status().shard_count(), 3);
  restart_target(targets[2], false);
  EXPECT_EQ(get_status().feature_level(), 5);
  restart_target(targets[2], true);
  EXPECT_EQ(get_status().feature_level(), 5);
  EXPECT_EQ(get_status().shard_count(), 2);
}

TEST_F(FeatureUpgradeTest, SalvageAtLevel2NeedsOnlyItsSourcesToBeUpgraded) {
  stop_at_level(FeatureLevel::kLevel2);
  for (StubTarget& target : targets) {
    target.runs_previous_release = true;
    target.start();
  }
  start_manager_process(0);
  ASSERT_TRUE(wait_for_health("ok"));
  set_copies_completing(false);
  StubTarget& former = get_replica_target(0);
  StubTarget& destroyed = get_replica_target(1);
  destroyed.received_versions.emplace();
  restart_target(former, true);
  EXPECT_FALSE(get_group().has_kept_versions());
  destroyed.crash();
  ASSERT_TRUE(wait_for_health("unavailable"));
  EXPECT_THAT(run_admin("salvage_volume { name: 'v' }").get_status().get_message(),
              testing::HasSubstr("upgrade and restart it"));

  for (StubTarget& target : targets) {
    if (&target != &destroyed) restart_target(target, false);
  }
  set_copies_completing(true);
  expect_admin("salvage_volume { name: 'v' }");
  EXPECT_TRUE(get_group().replicas(0).has_version_layers());
  EXPECT_THAT(
      run_admin("salvage_volume { name: 'v' accept_unproven_blocks: true }").get_status().get_message(),
      testing::HasSubstr("needs feature level 3"));
}

}  // namespace
}  // namespace twinblock::manager
