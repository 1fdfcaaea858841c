#include "protocol/volume_id_set.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using testing::HasSubstr;

class ForeignMetadataTest : public MirrorFixture {
 protected:
  void SetUp() override {
    options.cluster_id = "own";
    start();
    set_copies_completing(true);
  }

  void restart_manager(const std::function<void()>& change_metadata) {
    crash_manager(0);
    change_metadata();
    start_manager_process(0);
    simulation.run_for(10s);
  }

  void erase_volume_record() {
    restart_manager([this] { metadata.content.erase("volume/1"); });
  }
};

TEST_F(ForeignMetadataTest, MetadataOfAnotherClusterIsRefusedByName) {
  auto expected_content = metadata.content;
  expected_content[kMetadataOwnerKey] = "other";
  expected_content.erase("volume/1");
  restart_manager([&] { metadata.content = expected_content; });
  EXPECT_THAT(std::string(run_admin("get_status {}").get_status().get_message()),
              HasSubstr("belongs to cluster other, and this manager to cluster own"));
  EXPECT_FALSE(managers[0].manager->is_leader());
  EXPECT_EQ(metadata.content, expected_content);
  EXPECT_EQ(first->volumes.size(), 1);
}

TEST_F(ForeignMetadataTest, MetadataWithoutAClusterIdIsAdoptedWithoutAFailedRequest) {
  crash_manager(0);
  metadata.content.erase(kMetadataOwnerKey);
  start_manager_process(0);
  EXPECT_OK(attach(add_node("a"), "EXCLUSIVE").get_status());
  EXPECT_EQ(metadata.content[kMetadataOwnerKey], "own");
}

TEST_F(ForeignMetadataTest, MetadataWithoutAClusterIdIsRefusedIfItKnowsNoneOfTheDrives) {
  auto expected_content = metadata.content;
  expected_content.erase(kMetadataOwnerKey);
  expected_content.erase("volume/1");
  restart_manager([&] {
    metadata.content = expected_content;
    for (StubTarget& target : targets) target.drives[0].uuid += "-of-another-cluster";
  });
  EXPECT_THAT(get_status().DebugString(), HasSubstr("another cluster"));
  EXPECT_EQ(run_admin("recover_metadata {}").get_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(metadata.content, expected_content);
  EXPECT_EQ(first->volumes.size(), 1);
}

TEST_F(ForeignMetadataTest, UnknownVolumeIsKeptUntilTheOperatorDeletesIt) {
  const uint64_t known_id = create_volume("known").volume().volume_id();
  erase_volume_record();
  EXPECT_THAT(get_status().DebugString(), HasSubstr("delete-unknown-volumes 1`"));
  const size_t replica_count = first->count_replicas();
  EXPECT_OK(change_target(first->name, "DRAIN").get_status());
  simulation.run_for(10s);
  EXPECT_EQ(run_admin(fmt::format("delete_unknown_volumes {{ volume_ids: [1, {}] }}", known_id)).get_code(),
            ErrorCode::kNotFound);
  EXPECT_TRUE(first->volumes.contains(1));
  EXPECT_EQ(first->count_replicas(), replica_count);
  expect_admin("delete_unknown_volumes { volume_ids: 1 }");
  simulation.run_for(3s);
  EXPECT_FALSE(first->volumes.contains(1) || second->volumes.contains(1));
  EXPECT_EQ(first->count_replicas(), 0);
  EXPECT_THAT(get_status().DebugString(), testing::Not(HasSubstr("unknown")));
}

TEST_F(ForeignMetadataTest, EmptyGroupWaitsForRestartedHoldersUntilTheUnknownVolumeIsDeleted) {
  const uint32_t group_id = get_group().group_id();
  const auto get_active_epoch = [&] {
    return first->drives[0].replicas.at(group_id).active_record().epoch();
  };
  erase_volume_record();
  const uint32_t epoch = get_active_epoch();
  restart_manager([this] {
    for (StubTarget* target : {first, second}) {
      target->crash();
      target->start();
    }
  });
  // Longer than every timer of the group.
  simulation.run_for(5min);
  EXPECT_EQ(get_active_epoch(), epoch);
  expect_admin("delete_unknown_volumes { volume_ids: 1 }");
  simulation.run_for(100ms);
  EXPECT_GT(get_active_epoch(), epoch);
}

TEST_F(ForeignMetadataTest, RecoveryRestoresAnUnknownVolume) {
  erase_volume_record();
  expect_admin("recover_metadata {}");
  EXPECT_EQ(show_volume("v").volume().volume().volume_id(), 1);
  EXPECT_TRUE(wait_for_health("ok"));
}

TEST_F(ForeignMetadataTest, RecoveryRestoresAnUnknownVolumeBesideADriveWithoutItsReplica) {
  erase_volume_record();
  restart_manager([this] {
    metadata.content.clear();
    second->crash();
    second->drives[0].replicas.clear();
    second->volumes.clear();
    second->start();
  });
  expect_admin("recover_metadata {}");
  EXPECT_EQ(show_volume("v").volume().volume().volume_id(), 1);
}

TEST_F(ForeignMetadataTest, RecoveryLeavesAVolumeUnknownIfACurrentReplicaLacksIt) {
  erase_volume_record();
  EXPECT_OK(change_target(first->name, "DRAIN").get_status());
  simulation.run_for(10s);
  expect_admin("recover_metadata {}");
  simulation.run_for(5s);
  EXPECT_EQ(get_status().volume_count(), 0);
  EXPECT_THAT(get_status().DebugString(), HasSubstr("delete-unknown-volumes 1`"));
}

TEST_F(ForeignMetadataTest, VolumeThatACopySkippedStaysUnknownAfterTheLossOfAllMetadata) {
  erase_volume_record();
  EXPECT_OK(change_target(first->name, "DRAIN").get_status());
  simulation.run_for(10s);
  for (int loss_count = 0; loss_count < 2; ++loss_count) {
    restart_manager([this] { metadata.content.clear(); });
    expect_admin("recover_metadata {}");
    simulation.run_for(5s);
    EXPECT_EQ(get_status().volume_count(), 0);
    EXPECT_THAT(get_status().DebugString(), HasSubstr("delete-unknown-volumes 1`"));
  }
}

TEST_F(ForeignMetadataTest, RecoveryKeepsADeletionThatBothReplicasMissed) {
  add_target().start();
  simulation.run_for(3s);
  first->crash();
  second->crash();
  expect_admin("delete_volume { name: 'v' }");
  simulation.run_for(3s);
  restart_manager([this] {
    metadata.content.clear();
    for (StubTarget& target : targets) {
      target.crash();
      target.start();
    }
  });
  expect_admin("recover_metadata {}");
  simulation.run_for(5s);
  EXPECT_EQ(get_status().volume_count(), 0);
  EXPECT_TRUE(first->volumes.empty() && second->volumes.empty());
}

TEST_F(ForeignMetadataTest, InterruptedDeletionLeavesNoRecord) {
  VolumeIdSet deleted_ids;
  deleted_ids.add_id(VolumeId{1});
  restart_manager([&] {
    for (const auto& [key, value] : deleted_ids.take_changes()) metadata.content[key] = value.value_or("");
  });
  restart_manager([this] { metadata.content.clear(); });
  expect_admin("recover_metadata {}");
  EXPECT_EQ(show_volume("v").volume().volume().volume_id(), 1);
}

}  // namespace
}  // namespace twinblock::manager
