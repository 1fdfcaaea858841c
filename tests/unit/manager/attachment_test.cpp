#include "protocol/salvage_record.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

constexpr const char* kFenceRequest = "fence_node { volume_name: 'v' node_name: 'a' }";

class AttachmentTest : public ManagerFixture {
 protected:
  void SetUp() override {
    start_with_one_group();
    node_a = &add_node("a");
    node_b = &add_node("b");
  }
  int count_attachments() { return show_volume("v").volume().attachments_size(); }
  Task<Result<pb::ControlMessage>> change_reservation(StubNode& node, uint64_t attachment_id,
                                                      const std::string& fields) {
    return node.call(parse_message<pb::ControlMessage>(
        fmt::format("reservation_request {{ attachment_id: {} {} }}", attachment_id, fields)));
  }

  StubNode* node_a = nullptr;
  StubNode* node_b = nullptr;
};

TEST_F(AttachmentTest, ModesConflictAsDocumented) {
  const auto exclusive = attach(*node_a, "EXCLUSIVE");
  EXPECT_EQ(attach(*node_b, "EXCLUSIVE").get_code(), ErrorCode::kBusy);
  EXPECT_EQ(attach(*node_b, "SHARED").get_code(), ErrorCode::kBusy);
  EXPECT_OK(attach(*node_b, "READ_ONLY").get_status());
  EXPECT_EQ(run_admin("delete_volume { name: 'v' }").get_code(), ErrorCode::kBusy);
  EXPECT_OK(simulation.run_task(node_a->detach(*exclusive)));
  EXPECT_OK(attach(*node_a, "SHARED").get_status());
  EXPECT_OK(attach(*node_b, "SHARED").get_status());
  EXPECT_EQ(attach(*node_b, "EXCLUSIVE").get_code(), ErrorCode::kBusy);
}

// The manager returns on a backup from before the attach of node a, which only the two replicas know.
class UnrecordedAttachmentTest : public MirrorFixture {
 protected:
  void SetUp() override {
    start(5);
    simulation.run_for(5s);
    const auto backup = metadata.content;
    StubNode& node = add_node("a");
    EXPECT_OK(attach(node, "EXCLUSIVE").get_status());
    crash_manager(0);
    for (sim::Process* process : {&get_process(node), &get_process(*first), &get_process(*second)})
      simulation.get_fabric().partition(*process, managers[0].process);
    metadata.content = backup;
    start_manager_process(0);
    simulation.run_for(10s);
    ASSERT_EQ(show_volume("v").volume().attachments_size(), 0);
  }
};

TEST_F(UnrecordedAttachmentTest, FenceIsNotReported) {
  EXPECT_EQ(run_admin(kFenceRequest).get_code(), ErrorCode::kTimeout);
}

TEST_F(UnrecordedAttachmentTest, ConflictingAttachmentIsNotGranted) {
  EXPECT_EQ(attach(add_node("b"), "EXCLUSIVE", "preempt: true").get_code(), ErrorCode::kTimeout);
}

TEST_F(AttachmentTest, RepeatedRequestYieldsSameAttachment) {
  const auto id = attach(*node_a, "EXCLUSIVE", "idempotency_key: 7");
  crash_manager(0);
  start_manager_process(0);
  EXPECT_EQ(*attach(*node_a, "EXCLUSIVE", "idempotency_key: 7"), *id);
  EXPECT_EQ(count_attachments(), 1);
}

TEST_F(AttachmentTest, PreemptionWaitsForRevocationAndThenForRepair) {
  const auto old_id = attach(*node_a, "EXCLUSIVE");
  StubTarget& slow_target = get_replica_target(0);
  StubTarget& other_target = get_replica_target(1);
  slow_target.is_holding_updates = other_target.is_holding_repairs = true;
  const auto attachment =
      start_task(node_b->attach(parse_message<pb::AttachRequest>("volume_name: 'v' preempt: true")));
  EXPECT_FALSE(wait_for_success(attachment, 3s));
  EXPECT_TRUE(other_target.held_repairs.empty());
  slow_target.release_updates();
  EXPECT_FALSE(wait_for_success(attachment, 3s));
  EXPECT_EQ(other_target.held_repairs.size(), 1);
  other_target.release_repairs();
  EXPECT_TRUE(wait_for_success(attachment, 10ms));
  EXPECT_TRUE(node_a->fenced_attachments.contains(*old_id));
}

TEST_F(AttachmentTest, FenceRepairsAgainInNewEpoch) {
  ASSERT_TRUE(attach(*node_a, "SHARED").is_ok());
  for (StubTarget& target : targets) target.is_holding_repairs = true;
  set_copies_completing(false);
  const auto fence = start_task(call_admin(kFenceRequest));
  simulation.run_for(100ms);
  StubTarget& survivor = get_replica_target(1);
  survivor.release_repairs();
  survivor.is_holding_repairs = true;
  get_replica_target(0).crash();
  EXPECT_FALSE(wait_for_success(fence, 1s));
  for (const int index : {0, 1}) {
    StubTarget& target = get_replica_target(index);
    ASSERT_EQ(target.held_repairs.size(), 1);
    EXPECT_EQ(target.held_repairs[0].epoch(), 2);
    EXPECT_EQ(target.volumes.begin()->second.attachments_size(), 0);
    target.release_repairs();
  }
  EXPECT_TRUE(wait_for_success(fence, 10ms));
}

TEST_F(AttachmentTest, FenceOnFullDriveCompletesInEpochWithExactReads) {
  ASSERT_TRUE(attach(*node_a, "SHARED").is_ok());
  get_replica_target(0).is_out_of_repair_space = true;
  expect_admin(kFenceRequest);
  EXPECT_EQ(get_group().epoch(), 2);
  EXPECT_EQ(get_group().unrepaired_volume_ids_size(), 1);
  crash_manager(0);
  start_manager_process(0);
  ASSERT_TRUE(attach(*node_a, "SHARED").is_ok());
  get_replica_target(0).is_out_of_repair_space = false;
  expect_admin(kFenceRequest);
  simulation.run_for(100ms);
  EXPECT_EQ(get_group().unrepaired_volume_ids_size(), 0);
}

TEST_F(AttachmentTest, UnrepairedFenceStaysInTheHistoryAfterTheFenceOfAReader) {
  get_replica_target(0).is_out_of_repair_space = true;
  for (int fence_count = 0; fence_count < 2; ++fence_count) {
    ASSERT_TRUE(attach(*node_a, "SHARED").is_ok());
    expect_admin(kFenceRequest);
  }
  const uint32_t write_epoch = get_group().epoch();
  const uint64_t volume_id = get_group().unrepaired_volume_ids(0);
  get_replica_target(0).is_out_of_repair_space = false;
  set_copies_completing(false);
  StubTarget& mirror = get_replica_target(1);
  mirror.crash();
  simulation.run_for(1s);
  ASSERT_TRUE(attach(*node_a, "READ_ONLY").is_ok());
  expect_admin(kFenceRequest);
  mirror.start();
  simulation.run_for(3s);
  ASSERT_TRUE(get_group().has_fence_history() && get_group().unrepaired_volume_ids().empty());
  EXPECT_GT(get_first_unfenced_epoch(get_group().fence_history(), volume_id), write_epoch);
}

TEST_F(AttachmentTest, FenceSurvivesManagerRestart) {
  ASSERT_TRUE(attach(*node_a, "SHARED").is_ok());
  StubTarget& target = get_replica_target(0);
  target.is_holding_repairs = true;
  const auto fence = start_task(call_admin(kFenceRequest));
  simulation.run_for(100ms);
  crash_manager(0);
  start_manager_process(0);
  EXPECT_FALSE(wait_for_success(fence, 10s));
  target.release_repairs();
  EXPECT_TRUE(wait_for_success(fence, 10ms));
}

TEST_F(AttachmentTest, FenceSurvivesSecondRegistrationOnOneSession) {
  ASSERT_TRUE(attach(*node_a, "SHARED").is_ok());
  StubTarget& target = get_replica_target(0);
  target.is_holding_repairs = true;
  const auto fence = start_task(call_admin(kFenceRequest));
  simulation.run_for(100ms);
  target.is_holding_repairs = false;
  target.register_again();
  EXPECT_TRUE(wait_for_success(fence, 100ms));
  EXPECT_EQ(get_group().epoch(), 1);
}

TEST_F(AttachmentTest, SilentSharedAttachmentIsFencedAfterEightSeconds) {
  ASSERT_TRUE(attach(*node_a, "SHARED").is_ok());
  ASSERT_TRUE(attach(*node_b, "SHARED").is_ok());
  get_process(*node_a).pause();
  simulation.run_for(7500ms);
  EXPECT_EQ(count_attachments(), 2);
  simulation.run_for(1500ms);
  EXPECT_EQ(count_attachments(), 1);
}

TEST_F(AttachmentTest, AttachmentThatTargetsHearIsNotFenced) {
  const auto id = attach(*node_a, "SHARED");
  get_replica_target(1).active_attachments = {*id};
  simulation.get_fabric().partition(get_process(*node_a), managers[0].process);
  simulation.run_for(60s);
  EXPECT_EQ(count_attachments(), 1);
  get_replica_target(1).active_attachments.clear();
  simulation.run_for(9s);
  EXPECT_EQ(count_attachments(), 0);
}

TEST_F(AttachmentTest, SilentExclusiveAttachmentIsFencedOnlyOnRequest) {
  const auto id = attach(*node_a, "EXCLUSIVE");
  get_process(*node_a).pause();
  simulation.run_for(60s);
  EXPECT_EQ(count_attachments(), 1);
  EXPECT_OK(attach(*node_b, "EXCLUSIVE").get_status());
  get_process(*node_a).resume();
  simulation.run_for(2s);
  EXPECT_TRUE(node_a->fenced_attachments.contains(*id));
}

TEST_F(AttachmentTest, RestartedNodeGetsItsExclusiveVolumeQuickly) {
  ASSERT_TRUE(attach(*node_a, "EXCLUSIVE").is_ok());
  node_a->connection.reset();
  const Duration start_time = simulation.get_elapsed_time();
  EXPECT_OK(attach(add_node("a"), "EXCLUSIVE").get_status());
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 2s);
}

TEST_F(AttachmentTest, OldLockFencesItsHolder) {
  const auto id = attach(*node_a, "SHARED");
  simulation.run_for(10s);
  for (const auto& [age_ms, expected_count] : {std::pair(4900, 1), std::pair(5100, 0)}) {
    get_replica_target(0).send_heartbeat(parse_message<pb::ShardHeartbeat>(
        fmt::format("old_locks {{ attachment_id: {} age_ms: {} }}", *id, age_ms)));
    simulation.run_for(10ms);
    EXPECT_EQ(count_attachments(), expected_count);
  }
}

TEST_F(AttachmentTest, LockBehindSlowDriveFencesNobody) {
  const auto id = attach(*node_a, "SHARED");
  get_replica_target(1).drives[0].latency_us = 150'000;
  simulation.run_for(10s);
  get_replica_target(0).send_heartbeat(
      parse_message<pb::ShardHeartbeat>(fmt::format("old_locks {{ attachment_id: {} age_ms: 6000 }}", *id)));
  simulation.run_for(10ms);
  EXPECT_EQ(count_attachments(), 1);
}

TEST_F(AttachmentTest, LockBehindSaturatedShardFencesOnlyASilentNode) {
  const auto heartbeat = parse_message<pb::ShardHeartbeat>(
      fmt::format("old_locks {{ attachment_id: {} age_ms: 6000 }}", *attach(*node_a, "SHARED")));
  get_replica_target(1).busy_percent = 100;
  simulation.run_for(10s);
  for (const int expected_count : {1, 0}) {
    get_replica_target(0).send_heartbeat(heartbeat);
    simulation.run_for(10ms);
    EXPECT_EQ(count_attachments(), expected_count);
    node_a->connection.reset();
    simulation.run_for(100ms);
  }
}

TEST_F(AttachmentTest, LockBehindAFullLinkFencesOnlyAfterThreeOfItsDelays) {
  const auto heartbeat = parse_message<pb::ShardHeartbeat>(
      fmt::format("old_locks {{ attachment_id: {} age_ms: 6000 }}", *attach(*node_a, "SHARED")));
  simulation.run_for(10s);
  node_a->connection->send(parse_message<pb::ControlMessage>("node_report { link_delay_ms: 2000 }"));
  for (const auto& [delay, expected_count] : {std::pair(5900ms, 1), std::pair(200ms, 0)}) {
    simulation.run_for(delay);
    get_replica_target(0).send_heartbeat(heartbeat);
    simulation.run_for(10ms);
    EXPECT_EQ(count_attachments(), expected_count);
  }
}

TEST_F(AttachmentTest, LockOfAReconnectingNodeFencesOnlyAfterItsConnectionsCouldResume) {
  const auto heartbeat = parse_message<pb::ShardHeartbeat>(
      fmt::format("old_locks {{ attachment_id: {} age_ms: 6000 }}", *attach(*node_a, "SHARED")));
  simulation.run_for(10s);
  static_cast<sim::Process&>(node_a->environment).pause();
  simulation.run_for(3s);
  static_cast<sim::Process&>(node_a->environment).resume();
  for (const auto& [delay, expected_count] : {std::pair(7900ms, 1), std::pair(200ms, 0)}) {
    simulation.run_for(delay);
    get_replica_target(0).send_heartbeat(heartbeat);
    simulation.run_for(10ms);
    EXPECT_EQ(count_attachments(), expected_count);
  }
}

TEST_F(AttachmentTest, ResumeFailsAfterAnotherFence) {
  const auto resume = [&](uint64_t id) {
    return attach(*node_a, "EXCLUSIVE",
                  fmt::format("resume_kind: RESUME_KIND_REPLACE resumed_attachment_id: {}", id));
  };
  const auto id = resume(*attach(*node_a, "EXCLUSIVE"));
  EXPECT_EQ(count_attachments(), 1);
  expect_admin(kFenceRequest);
  EXPECT_EQ(resume(*id).get_code(), ErrorCode::kFenced);
}

TEST_F(AttachmentTest, ResumeIsRefusedOnlyOnceTheFenceIsComplete) {
  const std::string options =
      fmt::format("timeout_ms: 300 resume_kind: RESUME_KIND_REPLACE resumed_attachment_id: {}",
                  *attach(*node_a, "EXCLUSIVE"));
  get_replica_target(0).is_holding_updates = true;
  const auto fence = start_task(call_admin(kFenceRequest));
  EXPECT_FALSE(wait_for_success(fence, 100ms));
  EXPECT_EQ(attach(*node_a, "EXCLUSIVE", options).get_code(), ErrorCode::kTimeout);
}

TEST_F(AttachmentTest, TimedOutRequestLeavesNoAttachment) {
  get_replica_target(0).is_holding_updates = true;
  EXPECT_EQ(attach(*node_a, "EXCLUSIVE", "timeout_ms: 500").get_code(), ErrorCode::kTimeout);
  EXPECT_EQ(count_attachments(), 0);
}

TEST_F(AttachmentTest, NodeLearnsNewSizeOnlyAfterTargets) {
  ASSERT_TRUE(attach(*node_a, "SHARED").is_ok());
  get_replica_target(0).is_holding_updates = true;
  const auto resize =
      start_task(call_admin(fmt::format("update_volume {{ name: 'v' size_bytes: {} }}", kGiB)));
  EXPECT_FALSE(wait_for_success(resize, 2s));
  EXPECT_EQ(node_a->volumes.begin()->second.volume().size_bytes(), 64 * kMiB);
  get_replica_target(0).release_updates();
  EXPECT_TRUE(wait_for_success(resize));
  simulation.run_for(1s);
  EXPECT_EQ(node_a->volumes.begin()->second.volume().size_bytes(), kGiB);
  EXPECT_EQ(node_a->epochs.size(), show_volume("v").groups_size());
  EXPECT_EQ(run_admin("update_volume { name: 'v' size_bytes: 4096 }").get_code(),
            ErrorCode::kInvalidArgument);
}

TEST_F(AttachmentTest, RequestDelayedInEarlierConnectionIsIgnored) {
  const auto id = attach(*node_a, "SHARED");
  simulation.get_fabric().stall_connections(get_process(*node_a), managers[0].process, 13s);
  get_replica_target(0).active_attachments = {*id};
  const auto refusal = start_task(change_reservation(
      *node_a, *id, "action: RESERVATION_ACTION_UNREGISTER current_key: 5 idempotency_key: 1"));
  ASSERT_TRUE(simulation.run_until([&] { return refusal->has_value(); }, 12500ms));
  EXPECT_EQ((*refusal)->get_code(), ErrorCode::kReservationConflict);
  EXPECT_TRUE(wait_for_success(
      start_task(change_reservation(*node_a, *id, "action: RESERVATION_ACTION_REGISTER other_key: 5"))));
  simulation.run_for(5s);
  EXPECT_EQ(show_volume("v").volume().reservation().registrants_size(), 1);
}

TEST_F(AttachmentTest, LimitedVolumeAnnouncesAttachmentCount) {
  ASSERT_TRUE(attach(*node_a, "SHARED").is_ok());
  expect_admin("update_volume { name: 'v' iops_limit: 100 }");
  ASSERT_TRUE(attach(*node_b, "SHARED").is_ok());
  simulation.run_for(2200ms);
  EXPECT_EQ(node_a->volumes.begin()->second.volume().iops_limit(), 100);
  EXPECT_EQ(node_a->limit_share_count, 2);
  EXPECT_EQ(node_b->volumes.begin()->second.total_attachment_count(), 2);
}

TEST_F(AttachmentTest, ReservationIsEnforcedBeforeReplyAndSurvivesRestart) {
  const auto id_a = attach(*node_a, "SHARED");
  ASSERT_TRUE(attach(*node_b, "SHARED").is_ok());
  EXPECT_TRUE(wait_for_success(
      start_task(change_reservation(*node_a, *id_a, "action: RESERVATION_ACTION_REGISTER other_key: 5"))));
  StubTarget& target = get_replica_target(0);
  target.is_holding_repairs = true;
  const auto acquisition =
      start_task(change_reservation(*node_a, *id_a,
                                    "action: RESERVATION_ACTION_ACQUIRE current_key: 5 type: "
                                    "RESERVATION_TYPE_WRITE_EXCLUSIVE idempotency_key: 1"));
  EXPECT_FALSE(wait_for_success(acquisition, 1s));
  EXPECT_FALSE(target.volumes.begin()->second.attachments(1).can_write());
  crash_manager(0);
  start_manager_process(0);
  target.release_repairs();
  EXPECT_TRUE(wait_for_success(acquisition));
  ASSERT_TRUE(attach(add_node("c"), "SHARED").is_ok());
  EXPECT_FALSE(show_volume("v").volume().attachments(2).can_write());
}

TEST_F(AttachmentTest, ResentReservationCommandTakesEffectOnceAcrossMetadataRecovery) {
  const auto id = attach(*node_a, "SHARED");
  const auto execute_command = [&](const std::string& text) {
    return wait_for_success(start_task(change_reservation(*node_a, *id, text)));
  };
  const std::string command = "action: RESERVATION_ACTION_UNREGISTER current_key: 5 idempotency_key: ";
  ASSERT_TRUE(execute_command("action: RESERVATION_ACTION_REGISTER other_key: 5"));
  ASSERT_TRUE(execute_command(command + "1"));
  crash_manager(0);
  metadata.content.clear();
  start_manager_process(0);
  simulation.run_for(5s);
  expect_admin("recover_metadata {}");
  EXPECT_TRUE(execute_command(command + "1"));
  EXPECT_FALSE(execute_command(command + "2"));
}

}  // namespace
}  // namespace twinblock::manager
