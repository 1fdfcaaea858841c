// A volume keeps its identity and its last settings through renames, retentions and metadata recoveries.
#include <gtest/gtest-spi.h>

#include "manager/metadata.pb.h"
#include "manager/metadata/content_selection.h"
#include "manager/metadata/metadata_builder.h"
#include "protocol/volume_descriptor.h"
#include "unit/manager/recovery_fixture.h"

namespace twinblock::manager {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

bool has_newer_content(const pb::VolumeState& state, const pb::VolumeState& other,
                       uint64_t stored_version = 0) {
  const ReportedContent reports[] = {{&other}, {&state, stored_version}};
  return select_newest_content(reports, other).descriptor == &state;
}

class VolumeIdentityTest : public RecoveryFixture {
 protected:
  std::map<std::string, uint64_t> list_volume_ids(bool is_deleted = false) {
    std::map<std::string, uint64_t> ids;
    const pb::AdminReply reply = expect_admin(fmt::format("list_volumes {{ deleted: {} }}", is_deleted));
    for (const pb::VolumeSummary& volume : reply.volumes()) ids[volume.name()] = volume.volume_id();
    return ids;
  }
  std::vector<StubTarget*> list_group_targets(const std::string& volume_name, int group_index = 0) {
    std::vector<StubTarget*> result;
    const pb::AdminReply reply = show_volume(volume_name);
    for (const pb::Replica& replica : reply.groups(group_index).replicas())
      result.push_back(&get_target(replica.target_name()));
    return result;
  }
  void crash_targets(const std::vector<StubTarget*>& crashed_targets) {
    for (StubTarget* target : crashed_targets) target->crash();
    simulation.run_for(2s);
  }
  // The command takes effect in the metadata alone.
  void expect_timeout(const std::string& text) { EXPECT_EQ(run_admin(text).get_code(), ErrorCode::kTimeout); }
  std::string lose_and_recover_metadata(const std::vector<StubTarget*>& crashed_targets = {}) {
    crash_manager(0);
    metadata.content.clear();
    start_manager_process(0);
    start_targets(crashed_targets);
    const std::string message = expect_admin("recover_metadata {}").message();
    EXPECT_TRUE(wait_for_health("ok"));
    return message;
  }
  // A leader of an earlier release lists no descriptors.
  void force_recovery_without_last_change(const std::vector<StubTarget*>& absent_targets) {
    for (StubTarget& target : targets) target.target_list.clear_volume_descriptors();
    force_recovery(absent_targets);
  }
  // A spare target that is down keeps the cluster at feature level 3.
  void start_during_upgrade() {
    options.groups_per_volume = 1;
    start_cluster(7);
    crash_manager(0);
    targets.back().crash();
    pb::StoredCluster cluster;
    ASSERT_TRUE(cluster.ParseFromString(metadata.content.at("cluster")));
    cluster.set_feature_level(3);
    metadata.content.at("cluster") = cluster.SerializeAsString();
    start_manager_process(0);
    simulation.run_for(15s);
    ASSERT_EQ(get_status().feature_level(), 3);
  }
  bool is_first_volume_confirmed() {
    return expect_admin("list_volumes { settings: true }").volumes(0).is_confirmed();
  }
  // Precondition: the manager is down.
  void edit_stored_volume(uint64_t id, const std::function<void(pb::VolumeRecord&)>& edit_record);
};

void VolumeIdentityTest::edit_stored_volume(uint64_t id,
                                            const std::function<void(pb::VolumeRecord&)>& edit_record) {
  std::string& value = metadata.content.at(fmt::format("volume/{}", id));
  pb::StoredVolume stored;
  ASSERT_TRUE(stored.ParseFromString(value));
  edit_record(*stored.mutable_state()->mutable_volume());
  value = stored.SerializeAsString();
}

TEST_F(VolumeIdentityTest, ResizeThatOutlastsTheDeletionProtectsNothing) {
  start();
  first->is_holding_updates = true;
  const auto update =
      start_task(call_admin("update_volume { name: 'v' size_bytes: 134217728 is_protected: true }"));
  simulation.run_for(100ms);
  const auto deletion = start_task(call_admin("retain_volume { name: 'v' retention_seconds: 1000 }"));
  simulation.run_for(100ms);
  first->release_updates();
  EXPECT_TRUE(wait_for_success(deletion));
  EXPECT_FALSE(wait_for_success(update));
  EXPECT_FALSE(expect_admin("list_volumes { deleted: true }").volumes(0).is_protected());
}

TEST_F(VolumeIdentityTest, ProtectedVolumeThatAnEarlierReleaseDeletedIsNotPurged) {
  start();
  expect_admin("retain_volume { name: 'v' retention_seconds: 10 }");
  crash_manager(0);
  edit_stored_volume(1, [](pb::VolumeRecord& record) { record.set_is_protected(true); });
  start_manager_process(0);
  simulation.run_for(60s);
  EXPECT_EQ(run_admin("purge_volume { name: 'v' }").get_code(), ErrorCode::kBusy);
  expect_admin("undelete_volume { name: 'v' }");
}

TEST_F(VolumeIdentityTest, RetentionPausesWhileAnUndeleteIsRefused) {
  start(3);
  expect_admin("retain_volume { name: 'v' retention_seconds: 40 }");
  crash_targets({first, second});
  EXPECT_EQ(run_admin("undelete_volume { name: 'v' }").get_code(), ErrorCode::kUnavailable);
  simulation.run_for(100s);
  start_targets({first, second});
  ASSERT_TRUE(complete_copies());
  simulation.run_for(5s);
  ASSERT_THAT(list_volume_ids(true), ElementsAre(Pair("v", 1)));
  simulation.run_for(30s);
  EXPECT_THAT(list_volume_ids(true), IsEmpty());
}

class LateRetryTest : public VolumeIdentityTest {
 protected:
  // Retries the deletion of "v" after an undelete, `rename_count` renames and a rotation of the command log.
  ErrorCode retry_deletion(int rename_count) {
    start();
    const uint64_t sequence = get_status().command_sequence();
    const auto send_deletion = [&] {
      return simulation.run_task(managers[0].manager->execute_admin_request(
          {.role = Role::kAdministrator, .name = "administrator"},
          parse_message<pb::AdminRequest>(
              fmt::format("idempotency_key: 7 may_be_resend: true first_sent_after_sequence: {} "
                          "retain_volume {{ name: 'v' volume_id: 1 retention_seconds: 1000 }}",
                          sequence))));
    };
    EXPECT_OK(send_deletion().get_status());
    expect_admin("undelete_volume { name: 'v' }");
    for (int count = 0; count < rename_count; count += 2) {
      expect_admin("rename_volume { name: 'v' new_name: 'w' }");
      expect_admin("rename_volume { name: 'w' new_name: 'v' }");
    }
    for (int count = 0; count < 8300; ++count) expect_admin("cancel_rebalance {}");
    return send_deletion().get_code();
  }
};

TEST_F(LateRetryTest, DeletionUndoesNoUndelete) {
  EXPECT_EQ(retry_deletion(14), ErrorCode::kTimeout);
  EXPECT_THAT(list_volume_ids(), ElementsAre(Pair("v", 1)));
}

TEST_F(LateRetryTest, DeletionUndoesNoUndeleteAfterManyRenames) {
  const ErrorCode code = retry_deletion(16);
  EXPECT_NE(code, ErrorCode::kOk) << "the retry has deleted the volume";
  EXPECT_THAT(list_volume_ids(), ElementsAre(Pair("v", 1)));
}

TEST_F(VolumeIdentityTest, InterruptedNameChangesContinueUnderTheNextLeader) {
  start();
  for (const std::string text :
       {"rename_volume { name: 'v' new_name: 'w' }", "retain_volume { name: 'w' retention_seconds: 1000 }",
        "undelete_volume { name: 'w' new_name: 'x' }"}) {
    first->is_holding_updates = true;
    const auto command = start_task(call_admin(text));
    simulation.run_for(200ms);
    ASSERT_FALSE(command->has_value());
    crash_manager(0);
    first->release_updates();
    start_manager_process(0);
    EXPECT_TRUE(wait_for_success(command)) << text;
    ASSERT_TRUE(complete_copies());
  }
  EXPECT_THAT(list_volume_ids(), ElementsAre(Pair("x", 1)));
}

TEST_F(VolumeIdentityTest, FenceOfANodeWaitsForARetainedVolume) {
  start();
  create_volume("other");
  StubNode& node = add_node("node-1");
  ASSERT_TRUE(attach(node, "EXCLUSIVE").is_ok());
  first->is_holding_repairs = true;
  start_task(call_admin("fence_node { volume_name: 'v' node_name: 'node-1' }"));
  simulation.run_for(1s);
  expect_admin("retain_volume { name: 'v' retention_seconds: 1000 }");
  const auto fence = start_task(call_admin("fence_whole_node { name: 'node-1' }"));
  simulation.run_for(5s);
  EXPECT_FALSE(fence->has_value());
  first->release_repairs();
  EXPECT_TRUE(wait_for_success(fence));
}

TEST_F(VolumeIdentityTest, RefusedResumeWaitsForTheFenceOfARenamedVolume) {
  start();
  StubNode& node = add_node("node-1");
  const Result<uint64_t> attachment_id = attach(node, "EXCLUSIVE");
  ASSERT_TRUE(attachment_id.is_ok());
  first->is_holding_repairs = true;
  start_task(call_admin("fence_node { volume_name: 'v' node_name: 'node-1' }"));
  simulation.run_for(1s);
  expect_admin("rename_volume { name: 'v' new_name: 'w' }");
  create_volume("v");
  const auto resume = start_task(node.attach(parse_message<pb::AttachRequest>(fmt::format(
      "volume_name: 'v' resume_kind: RESUME_KIND_REPLACE resumed_attachment_id: {}", *attachment_id))));
  simulation.run_for(5s);
  ASSERT_FALSE(resume->has_value());
  first->release_repairs();
  ASSERT_TRUE(simulation.run_until([&] { return resume->has_value(); }));
  EXPECT_EQ((*resume)->get_code(), ErrorCode::kFenced);
}

TEST_F(VolumeIdentityTest, CompleteRecoveryAfterAForcedOneKeepsTheUndelete) {
  options.groups_per_volume = 2;
  start_cluster(5);
  create_volume("v");
  const std::vector<StubTarget*> current_targets = list_group_targets("v", 0);
  const std::vector<StubTarget*> outdated_targets = list_group_targets("v", 1);
  expect_admin("retain_volume { name: 'v' retention_seconds: 1000 }");
  crash_targets(outdated_targets);
  expect_admin("undelete_volume { name: 'v' }");
  crash_manager(0);
  for (StubTarget* target : outdated_targets) target->start();
  force_recovery_without_last_change(current_targets);
  EXPECT_THAT(list_volume_ids(true), ElementsAre(Pair("v", 1)));
  start_targets(current_targets);
  expect_admin("recover_metadata {}");
  EXPECT_THAT(list_volume_ids(), ElementsAre(Pair("v", 1)));
}

TEST_F(VolumeIdentityTest, RecoveredVolumeIsRetainedUntilItsPurge) {
  start(5);
  expect_admin("retain_volume { name: 'v' retention_seconds: 60 }");
  crash_targets({first, second});
  expect_timeout("undelete_volume { name: 'v' }");
  set_copies_completing(true);
  EXPECT_THAT(lose_and_recover_metadata({first, second}), HasSubstr("`twinblock volume purge`"));
  simulation.run_for(200s);
  const pb::AdminReply reply = expect_admin("list_volumes { deleted: true }");
  ASSERT_EQ(reply.volumes_size(), 1);
  EXPECT_TRUE(reply.volumes(0).requires_manual_purge());
  expect_admin("undelete_volume { name: 'v' }");
  expect_admin("retain_volume { name: 'v' retention_seconds: 1 }");
  simulation.run_for(2s);
  EXPECT_THAT(list_volume_ids(true), IsEmpty());
}

TEST_F(VolumeIdentityTest, RecoveryGeneratesAnUnusedName) {
  options.groups_per_volume = 1;
  start_cluster(5);
  create_volume("v.2");
  create_volume("v");
  const std::vector<StubTarget*> absent_targets = list_group_targets("v");
  crash_targets(absent_targets);
  expect_timeout("rename_volume { name: 'v' new_name: 'w' }");
  create_volume("v");
  EXPECT_THAT(lose_and_recover_metadata(absent_targets), HasSubstr("v to v.2.2"));
  EXPECT_THAT(list_volume_ids(), ElementsAre(Pair("v", 3), Pair("v.2", 1), Pair("v.2.2", 2)));
}

TEST_F(VolumeIdentityTest, RecoveryLeavesANameToItsLastOwner) {
  options.groups_per_volume = 1;
  start_cluster(5);
  create_volume("v");
  expect_admin("retain_volume { name: 'v' retention_seconds: 1000 }");
  create_volume("v");
  const std::vector<StubTarget*> absent_targets = list_group_targets("v");
  crash_targets(absent_targets);
  expect_timeout("retain_volume { name: 'v' retention_seconds: 1000 }");
  expect_admin("undelete_volume { name: 'v' volume_id: 1 }");
  lose_and_recover_metadata(absent_targets);
  EXPECT_THAT(list_volume_ids(), ElementsAre(Pair("v", 1), Pair("v.2", 2)));
}

TEST_F(VolumeIdentityTest, AttachmentOnCutTargetsGivesNoClaimToAName) {
  start(5);
  ASSERT_TRUE(attach(add_node("node-1"), "EXCLUSIVE").is_ok());
  for (StubTarget* target : {first, second})
    simulation.get_fabric().partition(get_process(*target), managers[0].process);
  simulation.run_for(20s);
  expect_timeout("fence_node { volume_name: 'v' node_name: 'node-1' }");
  expect_timeout("rename_volume { name: 'v' new_name: 'w' }");
  create_volume("v");
  crash_manager(0);
  simulation.get_fabric().heal();
  set_copies_completing(true);
  lose_and_recover_metadata();
  EXPECT_THAT(list_volume_ids(), ElementsAre(Pair("v", 2), Pair("v.1", 1)));
}

TEST_F(VolumeIdentityTest, NameFromAnEarlierLeaderIsNotOutranked) {
  start_during_upgrade();
  create_volume("v");
  create_volume("w");
  crash_manager(0);
  edit_stored_volume(2, [](pb::VolumeRecord& record) {
    record.set_name("v");
    record.clear_naming_revision();
  });
  start_manager_process(0);
  simulation.run_for(15s);
  EXPECT_THAT(list_volume_ids(), ElementsAre(Pair("v", 2), Pair("v.1", 1)));
}

TEST_F(VolumeIdentityTest, ChangeOfAnEarlierLeaderIsNotListedAsConfirmed) {
  start_during_upgrade();
  create_volume("v");
  EXPECT_TRUE(is_first_volume_confirmed());
  const std::vector<StubTarget*> absent_targets = list_group_targets("v");
  crash_manager(0);
  crash_targets(absent_targets);
  edit_stored_volume(1, [](pb::VolumeRecord& record) { record.set_is_protected(true); });
  start_manager_process(0);
  simulation.run_for(15s);
  EXPECT_FALSE(is_first_volume_confirmed());
}

TEST_F(VolumeIdentityTest, ChangeOfAnEarlierLeaderOutranksARecordThatARecoveryMissed) {
  start_during_upgrade();
  create_volume("v");
  pb::VolumeState changed = show_volume("v").volume();
  expect_admin("update_volume { name: 'v' iops_limit: 1000 }");
  const pb::VolumeState missed = show_volume("v").volume();
  // A forced recovery restores the first record, and then an earlier release resizes the volume.
  changed.set_state_version(uint64_t{1} << kGenerationShift);
  EXPECT_TRUE(has_newer_content(missed, changed));
  changed.mutable_volume()->set_size_bytes(2 * changed.volume().size_bytes());
  EXPECT_TRUE(has_newer_content(changed, missed));
}

class EarlierLeaderTest : public VolumeIdentityTest {
 protected:
  // An earlier release changes a setting and changes it back, after `recovery_count` recoveries.
  void make_descriptors(int recovery_count) {
    start_during_upgrade();
    create_volume("v");
    for (int index = 0; index < recovery_count; ++index) {
      crash_manager(0);
      force_recovery({});
    }
    changed = restored = show_volume("v").volume();
    changed.mutable_volume()->set_is_protected(true);
    changed.set_state_version(changed.state_version() + 1);
    restored.set_state_version(changed.state_version() + 1);
  }
  // Returns the state after a recovery from mirrors with these descriptors.
  pb::VolumeState recover_descriptors(const pb::VolumeState& first_state,
                                      const pb::VolumeState& second_state) {
    const std::vector<StubTarget*> mirrors = list_group_targets("v");
    crash_manager(0);
    mirrors[0]->volumes[1] = first_state;
    mirrors[1]->volumes[1] = second_state;
    force_recovery({});
    return show_volume("v").volume();
  }

  pb::VolumeState changed;
  pb::VolumeState restored;
};

TEST_F(EarlierLeaderTest, RestoredSettingOutranksTheOneBetween) {
  make_descriptors(0);
  EXPECT_FALSE(recover_descriptors(changed, restored).volume().is_protected());
}

TEST_F(EarlierLeaderTest, RestoredSettingOfTheFirstMirrorOutranksTheOneBetween) {
  make_descriptors(0);
  EXPECT_FALSE(recover_descriptors(restored, changed).volume().is_protected());
}

TEST_F(EarlierLeaderTest, RestoredSettingOfARecoveredVolumeOutranksTheOneBetween) {
  make_descriptors(1);
  const pb::VolumeState recovered = recover_descriptors(changed, restored);
  EXPECT_FALSE(recovered.volume().is_protected());
  EXPECT_FALSE(recover_descriptors(changed, recovered).volume().is_protected());
}

TEST_F(EarlierLeaderTest, RestoredSettingWinsOnTheFirstMirrorToo) {
  make_descriptors(1);
  const pb::VolumeState recovered = recover_descriptors(restored, changed);
  EXPECT_FALSE(recovered.volume().is_protected());
  EXPECT_FALSE(recover_descriptors(recovered, changed).volume().is_protected());
}

TEST_F(EarlierLeaderTest, RestoredSettingOutranksARecoveryThatMissedIt) {
  make_descriptors(1);
  const pb::VolumeState recovered = recover_descriptors(changed, changed);
  ASSERT_TRUE(recovered.volume().is_protected());
  EXPECT_FALSE(recover_descriptors(recovered, restored).volume().is_protected());
}

// A drive keeps its stored state version while the content is the same.
TEST_F(EarlierLeaderTest, StoredVersionOutranksAChangeThatARecoveryMissed) {
  make_descriptors(1);
  const pb::VolumeState recovered = recover_descriptors(restored, restored);
  EXPECT_TRUE(has_newer_content(recovered, changed, restored.state_version()));
  // This drive stored the content before the change.
  EXPECT_FALSE(has_newer_content(recovered, changed, changed.state_version() - 1));
}

using KnownIssueOfEarlierLeaders = EarlierLeaderTest;

// The stubs report the last state version as the stored one, like drives to which all replicas have moved.
TEST_F(KnownIssueOfEarlierLeaders, RestoredSettingOfMovedReplicasSurvivesAThirdRecovery) {
  make_descriptors(1);
  const pb::VolumeState recovered = recover_descriptors(restored, restored);
  const bool is_protected = recover_descriptors(changed, recovered).volume().is_protected();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_protected), "is_protected");
}

TEST_F(VolumeIdentityTest, RecordOfAForcedRecoveryIsUnconfirmed) {
  options.groups_per_volume = 2;
  start_cluster(5);
  create_volume("v");
  const std::vector<StubTarget*> current_targets = list_group_targets("v", 0);
  const std::vector<StubTarget*> outdated_targets = list_group_targets("v", 1);
  crash_targets(outdated_targets);
  expect_admin("update_volume { name: 'v' is_protected: true }");
  crash_manager(0);
  for (StubTarget* target : outdated_targets) target->start();
  force_recovery_without_last_change(current_targets);
  ASSERT_FALSE(show_volume("v").volume().volume().is_protected());
  EXPECT_FALSE(is_first_volume_confirmed());
  expect_timeout("update_volume { name: 'v' }");
  start_targets(current_targets);
  expect_admin("recover_metadata {}");
  ASSERT_TRUE(wait_for_health("ok"));
  EXPECT_TRUE(show_volume("v").volume().volume().is_protected());
  EXPECT_TRUE(is_first_volume_confirmed());
}

TEST_F(VolumeIdentityTest, LeaderRenamesAStoredVolumeWithADuplicateName) {
  start();
  create_volume("w");
  crash_manager(0);
  edit_stored_volume(1, [](pb::VolumeRecord& record) { record.set_name("w"); });
  start_manager_process(0);
  simulation.run_for(10s);
  EXPECT_THAT(list_volume_ids(), ElementsAre(Pair("w", 2), Pair("w.1", 1)));
  expect_admin("delete_volume { name: 'w.1' }");
  EXPECT_THAT(list_volume_ids(), ElementsAre(Pair("w", 2)));
}

TEST_F(VolumeIdentityTest, PageOfVolumesContinuesAfterADeletion) {
  start();
  create_volume("w");
  const pb::AdminReply page = expect_admin("list_volumes { page_size_bytes: 1 }");
  ASSERT_EQ(page.volumes_size(), 1);
  expect_admin("delete_volume { name: 'v' }");
  const pb::AdminReply last_page = expect_admin(
      fmt::format("list_volumes {{ page_size_bytes: 1 page_token: '{}' }}", page.next_page_token()));
  ASSERT_EQ(last_page.volumes_size(), 1);
  EXPECT_EQ(last_page.volumes(0).name(), "w");
  EXPECT_EQ(last_page.next_page_token(), "");
}

}  // namespace
}  // namespace twinblock::manager
