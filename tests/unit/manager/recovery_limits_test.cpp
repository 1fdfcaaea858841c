// What a restore or a forced recovery cannot know. See docs/known-issues.md.
#include <gtest/gtest-spi.h>

#include "unit/manager/recovery_fixture.h"

namespace twinblock::manager {
namespace {

using KnownIssueOfLostMetadata = RecoveryFixture;

TEST_F(KnownIssueOfLostMetadata, ForcedRecoveryKeepsAnAcknowledgedSetting) {
  options.groups_per_volume = 2;
  start_cluster(5);
  create_volume("v");
  const pb::AdminReply volume = show_volume("v");
  std::array<std::vector<StubTarget*>, 2> group_targets;
  for (int index = 0; index < 2; ++index) {
    for (const pb::Replica& replica : volume.groups(index).replicas())
      group_targets[index].push_back(&get_target(replica.target_name()));
  }
  for (StubTarget* target : group_targets[1]) target->crash();
  simulation.run_for(2s);
  expect_admin("update_volume { name: 'v' is_protected: true }");
  crash_manager(0);
  for (StubTarget* target : group_targets[1]) target->start();
  EXPECT_THAT(force_recovery(group_targets[0]), testing::HasSubstr("may be outdated: v"));
  const bool is_protected = show_volume("v").volume().volume().is_protected();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_protected) << "the setting is lost", "the setting is lost");
}

TEST_F(KnownIssueOfLostMetadata, RestoreWithMemoryIssuesNoVolumeIdAgain) {
  start(3);
  simulation.run_for(5s);
  const auto metadata_image = metadata.content;
  std::vector<std::function<void()>> restores;
  restores.reserve(targets.size());
  for (StubTarget& target : targets) {
    restores.emplace_back([&target, drives = target.drives, volumes = target.volumes,
                           revision = target.metadata_revision, list = target.target_list] {
      std::tie(target.drives, target.volumes, target.metadata_revision, target.target_list) =
          std::tie(drives, volumes, revision, list);
    });
  }
  const uint64_t lost_id = create_volume("lost").volume().volume_id();
  crash_manager(0);
  metadata.content = metadata_image;
  for (const auto& restore_target : restores) restore_target();
  start_manager_process(0);
  ASSERT_TRUE(wait_for_health("ok"));
  const uint64_t new_id = create_volume("new").volume().volume_id();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(new_id, lost_id) << "the id is issued again", "the id is issued again");
}

}  // namespace
}  // namespace twinblock::manager
