// R11 and R12: the kept versions, and an operator's acceptance of unproven blocks.
#include "protocol/group_record.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

class LostBlocksTest : public MirrorFixture {
 protected:
  void SetUp() override { start(); }
  Future<Result<pb::AdminReply>> start_acceptance() {
    auto reply = start_task(call_admin("salvage_volume { name: 'v' accept_unproven_blocks: true }"));
    simulation.run_for(1s);
    return reply;
  }
  void report_accepted_block(uint32_t epoch) {
    get_replica_target(0).send_heartbeat(parse_message<pb::ShardHeartbeat>(
        fmt::format("acceptance_results {{ group_id: {} epoch: {} accepted_ranges {{ size_bytes: 4096 }} }}",
                    get_group().group_id(), epoch)));
    simulation.run_for(1s);
  }
};

TEST_F(LostBlocksTest, AcceptanceContinuesThroughAFailoverAndALeaderChange) {
  const auto reply = start_acceptance();
  const uint32_t first_epoch = get_group().epoch();
  first->crash();
  simulation.run_for(1s);
  crash_manager(0);
  start_manager_process(0);
  simulation.run_for(10s);
  report_accepted_block(first_epoch);
  ASSERT_FALSE(reply->has_value());
  EXPECT_EQ(get_group().block_acceptance().first_epoch(), first_epoch);

  report_accepted_block(get_group().epoch());
  ASSERT_TRUE(wait_for_success(reply));
  EXPECT_EQ((**reply)->accepted_ranges_size(), 1);
  EXPECT_FALSE(get_group().has_block_acceptance());
}

TEST_F(LostBlocksTest, FailedAcceptanceDoesNotApplyToALaterLoss) {
  const auto reply = start_acceptance();
  first->crash();
  second->crash();
  ASSERT_FALSE(wait_for_success(reply));
  EXPECT_EQ((*reply)->get_code(), ErrorCode::kBusy);
  first->start();
  second->start();
  ASSERT_TRUE(complete_copies());
  EXPECT_FALSE(get_group().has_block_acceptance());
}

TEST_F(LostBlocksTest, ReplicaThatRestartsInItsRejoinAfterASalvageStillCountsAsOnceComplete) {
  first->crash();
  second->crash();
  for (int count = 0; count < 2; ++count) add_target().start();
  simulation.run_for(5s);
  expect_admin("confirm_metadata {}");
  set_copies_completing(true);
  expect_admin(
      fmt::format("salvage_volume {{ name: 'v' assumed_lost: ['{}', '{}'] }}", first->name, second->name));
  ASSERT_TRUE(wait_for_health("ok"));
  get_replica_target(0).drives[0].lost_blocks = {parse_message<pb::UnreadableBlocks>(
      fmt::format("group_id: {} block_count: 1", get_group().group_id()))};
  set_copies_completing(false);
  for (int start_count = 0; start_count < 2; ++start_count) {
    first->crash();
    simulation.run_for(2s);
    first->start();
    simulation.run_for(30s);
    const pb::GroupRecord group = get_group();
    const pb::Replica* replica = find_replica(group, first->drives[0].uuid);
    ASSERT_NE(replica, nullptr);
    EXPECT_TRUE(replica->salvage_source().was_in_sync()) << start_count;
  }
}

// `first` was replaced by `third`, and returns. Both members have damaged data of a lost block.
class RetainedDataTest : public LostBlocksTest {
 protected:
  void SetUp() override {
    start();
    first->crash();
    simulation.run_for(1s);
    ASSERT_TRUE(complete_copies());
    third = &get_replica_target(1);
    for (StubTarget* target : {second, third}) report_lost_blocks(*target, "has_retained_data: true");
    report_lost_blocks(*first, "has_uncounted_marks: true");
    set_copies_completing(true);
    first->start();
    simulation.run_for(120s);
  }
  void report_lost_blocks(StubTarget& target, std::string_view fields) {
    target.drives[0].lost_blocks = {parse_message<pb::UnreadableBlocks>(
        fmt::format("group_id: {} block_count: 1 {}", get_group().group_id(), fields))};
    simulation.run_for(10s);
  }

  StubTarget* third = nullptr;
};

TEST_F(RetainedDataTest, SurplusReplicaStaysUntilItsDataIsFreed) {
  const uint32_t epoch = get_group().epoch();
  report_lost_blocks(*first, "has_retained_data: true");
  EXPECT_THAT(describe_replicas(), testing::ElementsAre(second->name, third->name, first->name));
  EXPECT_EQ(get_group().epoch(), epoch);
  report_lost_blocks(*third, "");
  EXPECT_THAT(describe_replicas(), testing::ElementsAre(second->name, first->name));
  EXPECT_EQ(third->count_replicas(), 0);
}

TEST_F(RetainedDataTest, ReturnedReplicaStaysUntilItHasCountedItsMarks) {
  EXPECT_EQ(first->count_replicas(), 1);
  report_lost_blocks(*first, "");
  EXPECT_EQ(first->count_replicas(), 0);
}

class ManyKeptReplicasTest : public LostBlocksTest {
 protected:
  void SetUp() override { start(10); }
};

TEST_F(ManyKeptReplicasTest, AcceptanceIsRefusedWhileTheRecordOmitsAKeptReplica) {
  std::vector<StubTarget*> holders;
  while (std::ssize(holders) + 2 <= kMaxReplicaCount) {
    holders.push_back(&get_replica_target(0));
    holders.back()->crash();
    simulation.run_for(1s);
    ASSERT_TRUE(complete_copies(120s));
  }
  const std::vector<StubTarget*> former_holders = holders;
  holders.insert(holders.end(), {&get_replica_target(0), &get_replica_target(1)});
  for (StubTarget* target : holders) {
    target->drives[0].lost_blocks = {parse_message<pb::UnreadableBlocks>(
        fmt::format("group_id: {} block_count: 1 has_retained_data: true", get_group().group_id()))};
  }
  simulation.run_for(10s);
  for (StubTarget* target : former_holders) target->start();
  simulation.run_for(120s);
  const pb::GroupRecord record = get_group();
  ASSERT_EQ(record.replicas_size(), kMaxReplicaCount);
  StubTarget& omitted = **std::ranges::find_if(holders, [&](const StubTarget* target) {
    return std::ranges::count(record.replicas(), target->name, &pb::Replica::target_name) == 0;
  });
  ASSERT_EQ(omitted.count_replicas(), 1);

  const auto refusal = start_acceptance();
  EXPECT_FALSE(get_group().has_block_acceptance());
  ASSERT_TRUE(refusal->has_value());
  EXPECT_THAT((*refusal)->get_status().get_message(), testing::HasSubstr("replica on " + omitted.name));

  omitted.crash();
  simulation.run_for(5s);
  const auto reply = start_acceptance();
  report_accepted_block(get_group().epoch());
  EXPECT_TRUE(wait_for_success(reply));
}

TEST_F(LostBlocksTest, DrainIsRefusedBeforeTheSourceReportsTheDamageThatItsMirrorHasReported) {
  second->send_heartbeat(parse_message<pb::ShardHeartbeat>(fmt::format(
      "unreadable_blocks {{ group_id: {} drive_uuid: '{}' block_count: 1 dataless_block_count: 1 }}",
      get_group().group_id(), second->drives[0].uuid)));
  simulation.run_for(10ms);
  EXPECT_THAT(change_target(first->name, "DRAIN").get_status().get_message(),
              testing::HasSubstr("may be readable again"));
}

TEST_F(LostBlocksTest, SalvageGetsEachUnlistedVersionOrABoundAboveIt) {
  ASSERT_TRUE(attach(add_node("node-1"), "EXCLUSIVE").is_ok());
  first->received_versions.emplace();
  for (uint64_t version = 1; version <= 1026; ++version) {
    pb::VersionedRange& entry = *first->received_versions->add_unlisted_versions();
    entry.set_volume_id(1);
    entry.set_major_version(version);
  }
  second->crash();
  simulation.run_for(5s);
  expect_admin("fence_node { volume_name: 'v' node_name: 'node-1' }");
  StubTarget& replacement = get_replica_target(1);
  first->crash();
  second->start();
  simulation.run_for(10s);
  start_task(call_admin(fmt::format("salvage_volume {{ name: 'v' assumed_lost: '{}' }}", first->name)));
  simulation.run_for(1s);
  const pb::GroupRecord& record = replacement.drives[0].replicas.begin()->second.active_record();
  ASSERT_EQ(record.phase(), pb::GROUP_PHASE_SALVAGING);
  EXPECT_EQ(record.kept_versions().unlisted_versions_size(), 1024);
  ASSERT_EQ(record.kept_versions().highest_unlisted_versions_size(), 1);
  EXPECT_EQ(record.kept_versions().highest_unlisted_versions(0).major_version(), 1026);
}

TEST_F(LostBlocksTest, KeptVersionsReachTargetsButNoNode) {
  StubNode& node = add_node("node-1");
  first->received_versions = parse_message<pb::VersionSet>("series { key: 1 lengths: [2, 3] }");
  second->crash();
  simulation.run_for(5s);
  const pb::GroupRecord& record = first->drives[0].replicas.begin()->second.active_record();
  EXPECT_EQ(record.kept_versions().series_size(), 1);
  const auto reply = simulation.run_task(
      node.call(parse_message<pb::ControlMessage>("attach_request { volume_name: 'v' }")));
  ASSERT_TRUE(reply.is_ok());
  ASSERT_EQ(reply->attach_reply().groups_size(), 1);
  EXPECT_FALSE(reply->attach_reply().groups(0).has_kept_versions());
}

}  // namespace
}  // namespace twinblock::manager
