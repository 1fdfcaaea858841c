#include "manager/command_log.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using testing::HasSubstr;

constexpr const char* kDeletion = "delete_volume { name: 'v' }";
constexpr const char* kFence = "fence_node { volume_name: 'v' node_name: 'a' }";

// What happens between the first execution of a command and its resend.
enum class Interruption : uint8_t { kLostReply, kFailover, kFailoverBeforeTheResult };

class ResentCommandTest : public MirrorFixture, public testing::WithParamInterface<Interruption> {
 protected:
  void SetUp() override {
    start(5);
    set_copies_completing(true);
  }

  Status send_command(const std::string& text) {
    command = text + " idempotency_key: 7";
    const auto previous_content = metadata.content;
    first_status = run_admin(command).get_status();
    if (GetParam() == Interruption::kLostReply) return first_status;
    crash_manager(0);
    if (GetParam() == Interruption::kFailoverBeforeTheResult) {
      std::erase_if(metadata.content, [&](const auto& entry) {
        return entry.first.starts_with(CommandLog::kResultPrefix) && !previous_content.contains(entry.first);
      });
    }
    start_manager_process(0);
    simulation.run_for(6s);
    return first_status;
  }

  // Without a stored result, the reply may also say that the outcome is unknown.
  void resend_command() {
    const Status status = run_admin(command).get_status();
    if (GetParam() == Interruption::kFailoverBeforeTheResult && status.get_code() == ErrorCode::kTimeout) {
      EXPECT_THAT(std::string(status.get_message()), HasSubstr("may have taken effect"));
    } else {
      EXPECT_EQ(status.get_message(), first_status.get_message());
    }
    simulation.run_for(1s);
  }

  std::string command;
  Status first_status;
};

TEST_P(ResentCommandTest, DeletionKeepsALaterVolumeOfThatName) {
  EXPECT_OK(send_command(kDeletion));
  create_volume("v");
  resend_command();
  EXPECT_EQ(get_status().volume_count(), 1);
}

TEST_P(ResentCommandTest, RefusedDeletionKeepsALaterVolumeOfThatName) {
  EXPECT_EQ(send_command("delete_volume { name: 'new' }").get_code(), ErrorCode::kNotFound);
  create_volume("new");
  resend_command();
  EXPECT_EQ(get_status().volume_count(), 2);
}

TEST_P(ResentCommandTest, CreationDoesNotUndoADeletion) {
  EXPECT_OK(send_command("create_volume { name: 'new' size_bytes: 4096 }"));
  expect_admin("delete_volume { name: 'new' }");
  resend_command();
  EXPECT_EQ(get_status().volume_count(), 1);
}

TEST_P(ResentCommandTest, RetentionDoesNotUndoAnUndelete) {
  EXPECT_OK(send_command("retain_volume { name: 'v' retention_seconds: 20 }"));
  expect_admin("undelete_volume { name: 'v' }");
  resend_command();
  simulation.run_for(30s);
  EXPECT_EQ(expect_admin("list_volumes {}").volumes_size(), 1);
}

TEST_P(ResentCommandTest, PurgeKeepsAVolumeThatWasDeletedLater) {
  expect_admin("retain_volume { name: 'v' retention_seconds: 3600 }");
  EXPECT_OK(send_command("purge_volume { name: 'v' }"));
  create_volume("v");
  expect_admin("retain_volume { name: 'v' retention_seconds: 3600 }");
  resend_command();
  EXPECT_EQ(expect_admin("list_volumes { deleted: true }").volumes_size(), 1);
}

TEST_P(ResentCommandTest, CreationReturnsItsVolume) {
  EXPECT_OK(send_command("create_volume { name: 'new' size_bytes: 4096 }"));
  EXPECT_EQ(expect_admin(command).DebugString(), show_volume("new").DebugString());
}

TEST_P(ResentCommandTest, UpdateDoesNotUndoALaterOne) {
  EXPECT_OK(send_command("update_volume { name: 'v' iops_limit: 100 }"));
  expect_admin("update_volume { name: 'v' iops_limit: 200 }");
  resend_command();
  EXPECT_EQ(show_volume("v").volume().volume().iops_limit(), 200);
}

TEST_P(ResentCommandTest, ResizeKeepsTheSizeOfALaterVolume) {
  EXPECT_OK(send_command("update_volume { name: 'v' size_bytes: 134217728 }"));
  expect_admin(kDeletion);
  create_volume("v", kMiB);
  resend_command();
  EXPECT_EQ(show_volume("v").volume().volume().size_bytes(), kMiB);
}

TEST_P(ResentCommandTest, FenceKeepsAnAttachmentOfALaterVolume) {
  StubNode& node = add_node("a");
  EXPECT_OK(attach(node, "EXCLUSIVE").get_status());
  EXPECT_OK(send_command(kFence));
  expect_admin(kDeletion);
  create_volume("v");
  EXPECT_OK(attach(node, "EXCLUSIVE").get_status());
  resend_command();
  EXPECT_EQ(get_status().attachment_count(), 1);
}

TEST_P(ResentCommandTest, RepeatedFenceKeepsALaterAttachment) {
  StubNode& node = add_node("a");
  EXPECT_OK(attach(node, "EXCLUSIVE").get_status());
  expect_admin(kFence);
  EXPECT_OK(send_command(kFence));
  EXPECT_OK(attach(node, "EXCLUSIVE").get_status());
  resend_command();
  EXPECT_EQ(get_status().attachment_count(), 1);
}

TEST_P(ResentCommandTest, SalvageDoesNotApplyToALaterOutage) {
  first->crash();
  second->crash();
  ASSERT_TRUE(wait_for_health("unavailable"));
  EXPECT_OK(send_command("salvage_volume { name: 'v' }"));
  first->start();
  second->start();
  ASSERT_TRUE(wait_for_health("ok"));
  simulation.run_for(5s);
  for (const pb::GroupRecord group = get_group(); const pb::Replica& replica : group.replicas())
    get_target(replica.target_name()).crash();
  ASSERT_TRUE(wait_for_health("unavailable"));
  const uint32_t epoch = get_group().epoch();
  resend_command();
  EXPECT_EQ(get_group().epoch(), epoch);
}

TEST_P(ResentCommandTest, DrainDoesNotUndoAResume) {
  EXPECT_OK(send_command("change_target { target_name: 'target-1' action: TARGET_ACTION_DRAIN }"));
  EXPECT_OK(change_target("target-1", "RESUME").get_status());
  resend_command();
  EXPECT_EQ(get_target_state("target-1"), "up");
}

TEST_P(ResentCommandTest, ResumeDoesNotUndoADrain) {
  EXPECT_OK(send_command("change_target { target_name: 'target-1' action: TARGET_ACTION_RESUME }"));
  EXPECT_OK(change_target("target-1", "DRAIN").get_status());
  resend_command();
  EXPECT_THAT(get_target_state("target-1"), HasSubstr("drain"));
}

TEST_P(ResentCommandTest, PreparedStopDoesNotApplyToTheNextIncarnation) {
  EXPECT_OK(send_command("change_target { target_name: 'target-1' action: TARGET_ACTION_PREPARE_STOP }"));
  targets[0].crash();
  targets[0].start();
  simulation.run_for(3s);
  resend_command();
  EXPECT_EQ(get_target_state("target-1"), "up");
}

TEST_P(ResentCommandTest, RemovalKeepsALaterTargetOfThatName) {
  StubTarget& target = add_target();
  const auto register_and_crash = [&] {
    target.start();
    simulation.run_for(3s);
    target.crash();
    simulation.run_for(3s);
  };
  register_and_crash();
  EXPECT_OK(send_command(
      fmt::format("change_target {{ target_name: '{}' action: TARGET_ACTION_REMOVE }}", target.name)));
  target.drives[0].uuid = "replacement";
  register_and_crash();
  resend_command();
  EXPECT_EQ(get_target_state(target.name), "down");
}

TEST_P(ResentCommandTest, ResultIsRepeatedAlthoughTheTargetSetHasChanged) {
  EXPECT_OK(send_command(
      fmt::format("confirm_drives {{}} expected_target_set_id: {}", get_status().target_set_id())));
  first->crash();
  simulation.run_for(3s);
  resend_command();
}

INSTANTIATE_TEST_SUITE_P(, ResentCommandTest,
                         testing::Values(Interruption::kLostReply, Interruption::kFailover,
                                         Interruption::kFailoverBeforeTheResult));

using CommandLogTest = ManagerFixture;

// By reflection, so that it covers every future command.
TEST_F(CommandLogTest, EveryCommandThatChangesSomethingIsLogged) {
  start_cluster();
  const google::protobuf::OneofDescriptor& commands =
      *pb::AdminRequest::descriptor()->FindOneofByName("command");
  const std::set<std::string> unlogged_names{"get_status",      "list_volumes",        "show_volume",
                                             "list_nodes",      "list_busiest",        "list_slow_requests",
                                             "plan_rebalance",  "show_credential_use", "check_drive_content",
                                             "recover_metadata"};
  for (int index = 0; index < commands.field_count(); ++index) {
    const std::string& name = commands.field(index)->name();
    if (unlogged_names.contains(name)) continue;
    const std::string key = fmt::format(" idempotency_key: {}", index + 1);
    const Status status = run_admin(fmt::format("{} {{}} {}", name, key)).get_status();
    // Ends a cluster stop, which the resend must not repeat.
    for (StubTarget& target : targets) {
      target.crash();
      target.start();
    }
    simulation.run_for(30s);
    EXPECT_EQ(run_admin(fmt::format("{} {{}} {}", name, key)).get_status().get_message(),
              status.get_message());
    EXPECT_THAT(std::string(run_admin(kDeletion + key).get_status().get_message()),
                HasSubstr("other arguments"))
        << name;
  }
}

TEST_F(CommandLogTest, LostRequestIsExecutedUnlessItsNameWasReused) {
  start_with_one_group();
  create_volume("other");
  expect_admin(kDeletion);
  create_volume("v");
  EXPECT_EQ(run_admin("delete_volume { name: 'v' } first_sent_after_sequence: 3").get_code(),
            ErrorCode::kTimeout);
  expect_admin("delete_volume { name: 'other' } first_sent_after_sequence: 3");
  EXPECT_EQ(expect_admin("list_volumes {}").volumes(0).name(), "v");
}

TEST_F(CommandLogTest, LostDeletionKeepsAVolumeThatWasRenamedToItsName) {
  start_with_one_group();
  create_volume("other");
  expect_admin(kDeletion);
  expect_admin("rename_volume { name: 'other' new_name: 'v' }");
  EXPECT_EQ(run_admin("delete_volume { name: 'v' } first_sent_after_sequence: 3").get_code(),
            ErrorCode::kTimeout);
  EXPECT_EQ(get_status().volume_count(), 1);
}

TEST_F(CommandLogTest, NewVoterReceivesTheKeysOfAllLoggedHttpRequests) {
  constexpr uint64_t kKeyCount = 1000;
  start_with_one_group();
  for (uint64_t key = 1; key <= kKeyCount; ++key)
    expect_admin(fmt::format(
        "idempotency_key: {0} may_be_resend: true update_volume {{ name: 'v' iops_limit: 1000 }}", key));
  std::set<uint64_t> received_keys;
  StubTarget& voter = add_target();
  voter.update_observer = [&](const pb::TargetUpdate& update) {
    for (const pb::CommandKeys& record : update.vote_request().command_keys())
      received_keys.insert(record.keys().begin(), record.keys().end());
  };
  voter.start();
  simulation.run_for(5s);
  EXPECT_EQ(received_keys.size(), kKeyCount);
}

TEST_F(CommandLogTest, DelayedCommandStartsOnlyWithItsTargetSet) {
  start_with_one_group();
  for (const char* command : {"confirm_drives {}", "confirm_metadata {}", "salvage_volume { name: 'v' }",
                              "recover_metadata { allow_missing_targets: true }", "stop_cluster {}"}) {
    const auto bind_command = [&] {
      return fmt::format("{} expected_target_set_id: {}", command, get_status().target_set_id());
    };
    const std::string outdated_command = bind_command();
    targets[0].crash();
    targets[0].start();
    simulation.run_for(60s);
    EXPECT_THAT(std::string(run_admin(outdated_command).get_status().get_message()),
                HasSubstr("has started or stopped"));
    const std::string current_command = bind_command();
    crash_manager(0);
    start_manager_process(0);
    simulation.run_for(6s);
    expect_admin(current_command);
  }
}

TEST_F(CommandLogTest, ResentRecoveryDoesNotDiscardLaterMetadata) {
  constexpr const char* kRecovery = "recover_metadata { allow_missing_targets: true } idempotency_key: 7";
  start_with_one_group();
  crash_manager(0);
  metadata.content.clear();
  start_manager_process(0);
  simulation.run_for(10s);
  expect_admin(kRecovery);
  ASSERT_TRUE(wait_for_health("ok"));
  EXPECT_OK(change_target("target-1", "DRAIN").get_status());
  // A forced recovery discards metadata that no majority has verified.
  crash_manager(0);
  for (const size_t index : {2, 3}) targets[index].crash();
  start_manager_process(0);
  simulation.run_for(10s);
  EXPECT_THAT(expect_admin(kRecovery).message(), HasSubstr("has already"));
  EXPECT_THAT(get_target_state("target-1"), HasSubstr("drain"));
}

TEST_F(CommandLogTest, LogIsBoundedAndRefusesAResendThatItHasForgotten) {
  start_with_one_group();
  const std::string deletion = fmt::format("{} idempotency_key: 7 first_sent_after_sequence: 2", kDeletion);
  expect_admin(deletion);
  create_volume("v");
  for (size_t count = 0; count < kMaxLoggedCommandCount + 500; ++count) expect_admin("rebalance {}");
  EXPECT_LT(metadata.content.size(), 2 * kMaxLoggedCommandCount + 50);
  crash_manager(0);
  start_manager_process(0);
  EXPECT_THAT(std::string(run_admin(deletion).get_status().get_message()),
              HasSubstr("no longer has all commands"));
  EXPECT_EQ(get_status().volume_count(), 1);
}

TEST_F(CommandLogTest, RepeatedFenceSucceedsAfterAMetadataRecovery) {
  start_with_one_group();
  EXPECT_OK(attach(add_node("a"), "EXCLUSIVE").get_status());
  expect_admin(kFence);
  crash_manager(0);
  metadata.content.clear();
  start_manager_process(0);
  simulation.run_for(10s);
  expect_admin("recover_metadata {}");
  expect_admin(kFence);
  EXPECT_OK(attach(add_node("b"), "READ_ONLY").get_status());
  EXPECT_EQ(expect_admin(kFence).message(), "node a has no attachment of volume v");
  EXPECT_EQ(get_status().attachment_count(), 1);
}

TEST_F(CommandLogTest, FenceOfAMistypedNodeFailsAndNamesTheHolders) {
  start_with_one_group();
  for (const char* name : {"a", "b"}) EXPECT_OK(attach(add_node(name), "SHARED").get_status());
  const Status status = run_admin("fence_node { volume_name: 'v' node_name: 'aa' }").get_status();
  EXPECT_EQ(status.get_code(), ErrorCode::kNotFound);
  EXPECT_THAT(std::string(status.get_message()), HasSubstr("attached by a, b"));
  expect_admin(kFence);
  crash_manager(0);
  start_manager_process(0);
  expect_admin(kFence);
  EXPECT_EQ(get_status().attachment_count(), 1);
}

}  // namespace
}  // namespace twinblock::manager
