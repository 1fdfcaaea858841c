#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

class AdministrationTest : public ManagerFixture {
 protected:
  Result<pb::ControlMessage> call_as(PeerIdentity identity, const std::string& text) {
    ManagerConnection connection(administrator, administrator.add_network(std::move(identity)), addresses,
                                 nullptr);
    return simulation.run_task(
        connection.call(parse_message<pb::ControlMessage>(text), administrator.get_time() + 5s));
  }
  bool wait_for_moves() {
    for (int count = 0; count < 600; ++count) {
      const pb::ClusterStatus status = get_status();
      EXPECT_EQ(status.health(), "ok");
      if (status.pending_move_count() == 0) return true;
      simulation.run_for(100ms);
    }
    return false;
  }
};

TEST_F(AdministrationTest, InvalidRequestsChangeNothing) {
  start_with_one_group();
  simulation.run_for(5s);
  const auto content = metadata.content;
  const std::pair<const char*, ErrorCode> cases[] = {
      {"create_volume { name: 'a b' size_bytes: 4096 }", ErrorCode::kInvalidArgument},
      {"create_volume { name: 'a' size_bytes: 0 }", ErrorCode::kInvalidArgument},
      {"create_volume { name: 'a' size_bytes: 4097 }", ErrorCode::kInvalidArgument},
      {"create_volume { name: 'a' size_bytes: 18446744073709547520 }", ErrorCode::kInvalidArgument},
      {"create_volume { name: 'a' size_bytes: 4096 copy_count: 1 }", ErrorCode::kInvalidArgument},
      {"create_volume { name: 'a' size_bytes: 4096 allowed_nodes: '' }", ErrorCode::kInvalidArgument},
      {"create_volume { name: 'a' size_bytes: 8589934592 }", ErrorCode::kNoSpace},
      {"create_volume { name: 'v' size_bytes: 4096 }", ErrorCode::kAlreadyExists},
      {"update_volume { name: 'v' size_bytes: 8589934592 iops_limit: 1 }", ErrorCode::kNoSpace},
      {"update_volume { name: 'v' bytes_per_second_limit: 200 }", ErrorCode::kInvalidArgument},
      {"delete_volume { name: 'a' }", ErrorCode::kNotFound},
      {"change_target { target_name: 'a' action: TARGET_ACTION_DRAIN }", ErrorCode::kNotFound},
      {"change_target { target_name: 'target-1' }", ErrorCode::kInvalidArgument},
      {"", ErrorCode::kInvalidArgument}};
  for (const auto& [request, code] : cases) EXPECT_EQ(run_admin(request).get_code(), code) << request;
  // The command log stores refusals too.
  const auto erase_command_log = [](std::map<std::string, std::string> records) {
    std::erase_if(records, [](const auto& entry) { return entry.first.starts_with("command"); });
    return records;
  };
  EXPECT_EQ(erase_command_log(metadata.content), erase_command_log(content));
  EXPECT_EQ(get_status().provisioned_bytes(), 128 * kMiB);
}

TEST_F(AdministrationTest, DeletionReachesAbsentTargetAndFreesSpace) {
  start_cluster();
  create_volume("v", 5 * kGiB);
  targets[0].crash();
  expect_admin("delete_volume { name: 'v' }");
  targets[0].start();
  simulation.run_for(1s);
  for (const StubTarget& target : targets) EXPECT_TRUE(target.volumes.empty());
  create_volume("w", 5 * kGiB);
}

TEST_F(AdministrationTest, PreparedStopStartsNoCopyAndProtectsLastCopy) {
  start_with_one_group();
  StubTarget& stopped = get_replica_target(0);
  StubTarget& survivor = get_replica_target(1);
  const Duration start_time = simulation.get_elapsed_time();
  EXPECT_OK(change_target(stopped.name, "PREPARE_STOP").get_status());
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 20ms);
  EXPECT_THAT(describe_replicas(), ElementsAre(survivor.name, EndsWith("syncing")));
  StubTarget& replacement = get_replica_target(1);
  EXPECT_EQ(change_target(survivor.name, "PREPARE_STOP").get_code(), ErrorCode::kBusy);
  stopped.crash();
  crash_manager(0);
  start_manager_process(0);
  simulation.run_for(120s);
  stopped.start();
  EXPECT_TRUE(wait_for_health("ok"));
  EXPECT_THAT(describe_replicas(), ElementsAre(survivor.name, stopped.name));
  EXPECT_EQ(replacement.permission_count, 0);
}

TEST_F(AdministrationTest, DelayedStopRequestDoesNotExcludeTheNextIncarnation) {
  start_with_one_group();
  const auto prepare_stop = [&](uint64_t incarnation) {
    return run_admin(fmt::format(
        "change_target {{ target_name: 'target-1' action: TARGET_ACTION_PREPARE_STOP incarnation: {} }}",
        incarnation));
  };
  const uint64_t previous_incarnation = get_status().targets(0).incarnation();
  targets[0].crash();
  targets[0].start();
  simulation.run_for(5s);
  EXPECT_EQ(prepare_stop(previous_incarnation).get_code(), ErrorCode::kNotFound);
  EXPECT_EQ(get_target_state("target-1"), "up");
  EXPECT_OK(prepare_stop(get_status().targets(0).incarnation()).get_status());
  EXPECT_EQ(get_target_state("target-1"), "stopping");
}

TEST_F(AdministrationTest, PreparedStopExpires) {
  start_with_one_group();
  StubTarget& stopped = get_replica_target(0);
  EXPECT_OK(change_target(stopped.name, "PREPARE_STOP").get_status());
  stopped.crash();
  EXPECT_TRUE(wait_for_health("ok", 310s));
}

TEST_F(AdministrationTest, DrainAndRemoveKeepEveryGroupWhole) {
  start_cluster();
  create_volume("v", 2 * kGiB);
  create_volume("deleted", kGiB);
  expect_admin("delete_volume { name: 'deleted' }");
  EXPECT_EQ(change_target("target-1", "REMOVE").get_code(), ErrorCode::kBusy);
  EXPECT_OK(change_target("target-1", "DRAIN").get_status());
  EXPECT_TRUE(wait_for_moves());
  simulation.run_for(100ms);
  EXPECT_EQ(targets[0].count_replicas(), 0);
  EXPECT_EQ(get_target_state("target-1"), "drained");
  EXPECT_EQ(change_target("target-1", "REMOVE").get_code(), ErrorCode::kBusy);
  targets[0].crash();
  simulation.run_for(100ms);
  EXPECT_OK(change_target("target-1", "REMOVE").get_status());
  crash_manager(0);
  start_manager_process(0);
  EXPECT_EQ(get_target_state("target-1"), "absent");
  simulation.run_for(3s);
  EXPECT_OK(change_target("target-2", "DRAIN").get_status());
  EXPECT_EQ(change_target("target-3", "DRAIN").get_code(), ErrorCode::kNoSpace);
}

TEST_F(AdministrationTest, RemovedTargetCanJoinAgain) {
  start_with_one_group();
  StubTarget& target = get_replica_target(0);
  target.crash();
  EXPECT_TRUE(wait_for_health("ok"));
  EXPECT_OK(change_target(target.name, "REMOVE").get_status());
  target.start();
  EXPECT_TRUE(wait_for_health("ok"));
  EXPECT_EQ(get_target_state(target.name), "up");
  EXPECT_EQ(target.count_replicas(), 0);
}

TEST_F(AdministrationTest, RebalanceFillsAddedTargets) {
  start_cluster();
  create_volume("v", 5 * kGiB);
  add_target().start();
  add_target(2).start();
  simulation.run_for(1s);
  expect_admin("rebalance {}");
  EXPECT_TRUE(wait_for_moves());
  for (const pb::ClusterStatus status = get_status(); const pb::TargetStatus& target : status.targets()) {
    for (const pb::DriveStatus& drive : target.drives()) EXPECT_NEAR(drive.replica_count(), 80.0 / 7, 1);
  }
}

TEST_F(AdministrationTest, AbandonedEpochLeavesTheGroupChargedToItsActiveReplicas) {
  start_with_one_group(5);
  const std::vector<std::string> members = describe_replicas();
  for (StubTarget& target : targets) target.is_holding_updates = true;
  get_target(members[0]).crash();
  simulation.run_for(100ms);
  for (StubTarget& target : targets) {
    if (std::ranges::count(members, target.name) == 0) target.crash();
  }
  simulation.run_for(100ms);
  for (const pb::ClusterStatus status = get_status(); const pb::TargetStatus& target : status.targets()) {
    EXPECT_EQ(target.drives(0).provisioned_bytes(), std::ranges::count(members, target.id()) * 64 * kMiB)
        << target.id();
  }
}

TEST_F(AdministrationTest, RolesAreEnforcedAndAudited) {
  start_with_one_group();
  const PeerIdentity client{Role::kClient, "a"};
  const PeerIdentity target{Role::kTarget, "target-1"};
  const std::pair<PeerIdentity, const char*> refusals[] = {
      {client, "admin_request { get_status {} }"},
      {client, "admin_request { fence_node { volume_name: 'v' node_name: 'b' } }"},
      {client, "register_shard { address: 'a:1' }"},
      {client, "register_node { node_name: 'b' accepts_repair_delegations: true }"},
      {client, "leadership { term: 9 }"},
      {target, "admin_request { delete_volume { name: 'v' } }"},
      {target,
       "admin_request { change_target { target_name: 'target-2' action: TARGET_ACTION_PREPARE_STOP } }"},
      {target, "attach_request { volume_name: 'v' }"},
      {{Role::kManager, "manager-2"}, "admin_request { rebalance {} }"},
      {{Role::kAnonymous, ""}, "admin_request { get_status {} }"}};
  for (const auto& [identity, request] : refusals) {
    audit_events.clear();
    EXPECT_EQ(call_as(identity, request).get_code(), ErrorCode::kPermissionDenied) << request;
    ASSERT_FALSE(audit_events.empty());
    EXPECT_EQ(audit_events[0].principal, format_principal(identity));
    EXPECT_EQ(audit_events[0].code, ErrorCode::kPermissionDenied);
  }
  EXPECT_OK(
      call_as(
          target,
          "admin_request { change_target { target_name: 'target-1' action: TARGET_ACTION_PREPARE_STOP } }")
          .get_status());
  EXPECT_TRUE(audit_events.back().request.has_change_target());
  EXPECT_EQ(audit_events.back().code, ErrorCode::kOk);
}

TEST_F(AdministrationTest, NodeCannotUseOthersAttachmentOrRestrictedVolume) {
  start_with_one_group();
  StubNode& other_node = add_node("b");
  const auto id = attach(add_node("a"), "SHARED");
  EXPECT_EQ(simulation.run_task(other_node.detach(*id)).get_code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(attach(other_node, "SHARED",
                   fmt::format("resume_kind: RESUME_KIND_REPLACE resumed_attachment_id: {}", *id))
                .get_code(),
            ErrorCode::kPermissionDenied);
  EXPECT_EQ(run_admin("update_volume { name: 'v' allowed_nodes { node_names: 'b' } }").get_code(),
            ErrorCode::kBusy);
  expect_admin("update_volume { name: 'v' allowed_nodes { node_names: 'a' } }");
  EXPECT_EQ(attach(other_node, "EXCLUSIVE", "preempt: true").get_code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(show_volume("v").volume().attachments_size(), 1);
}

TEST_F(AdministrationTest, RevokedCredentialIsRefusedByEveryLeader) {
  start_with_one_group(4, 3);
  const PeerIdentity identity{Role::kAdministrator, "other", 42};
  EXPECT_OK(call_as(identity, "admin_request { get_status {} }").get_status());
  expect_admin("revoke_credential { certificate_serial: 42 }");
  EXPECT_EQ(call_as(identity, "admin_request { get_status {} }").get_code(), ErrorCode::kPermissionDenied);
  crash_manager(wait_for_leader());
  add_target().start();
  simulation.run_for(5s);
  EXPECT_EQ(call_as(identity, "admin_request { get_status {} }").get_code(), ErrorCode::kPermissionDenied);
  EXPECT_THAT(targets.back().revoked_serials, ElementsAre(42));
}

TEST_F(AdministrationTest, SecondProcessCannotTakeOverLiveTarget) {
  start_with_one_group();
  StubTarget& original = get_replica_target(0);
  StubTarget duplicate(original.environment, get_process(original).get_network(), original.name, addresses);
  duplicate.drives = original.drives;
  duplicate.start();
  simulation.run_for(10s);
  EXPECT_EQ(get_group().epoch(), 1);
}

}  // namespace
}  // namespace twinblock::manager
