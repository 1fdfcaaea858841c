// What the manager does about a shared attachment whose node is silent.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using SilentHolderTest = MirrorFixture;

TEST_F(SilentHolderTest, LowerFenceTimeoutIsRefusedWhileAWriterIsSilent) {
  start();
  expect_admin("update_volume { name: 'v' fence_timeout_seconds: 3600 }");
  StubNode& node = add_node("node-1");
  ASSERT_TRUE(attach(node, "SHARED").is_ok());
  get_process(node).pause();
  simulation.run_for(12s);
  const std::string update = "update_volume { name: 'v' fence_timeout_seconds: 8 }";
  EXPECT_EQ(run_admin(update).get_code(), ErrorCode::kBusy);
  simulation.run_for(12s);
  get_process(node).resume();
  simulation.run_for(5s);
  expect_admin(update);
  EXPECT_EQ(get_status().attachment_count(), 1);
}

TEST_F(SilentHolderTest, ExtendedFenceTimeoutAllowsForAPingIntervalAndAReconnect) {
  start();
  expect_admin("update_volume { name: 'v' fence_timeout_seconds: 20 }");
  StubNode& node = add_node("node-1");
  ASSERT_TRUE(attach(node, "SHARED").is_ok());
  get_process(node).pause();
  simulation.run_for(21900ms);
  EXPECT_EQ(get_status().attachment_count(), 1);
  simulation.run_for(3s);
  EXPECT_EQ(get_status().attachment_count(), 0);
}

TEST_F(SilentHolderTest, LockIsRevokedSoonAfterAPauseOfTheManager) {
  start();
  StubNode& node = add_node("node-1");
  const Result<uint64_t> attachment_id = attach(node, "SHARED");
  ASSERT_TRUE(attachment_id.is_ok());
  const pb::GroupRecord group = get_group();
  std::set<uint64_t> revoked_ids;
  first->update_observer = [&](const pb::TargetUpdate& update) {
    for (const pb::GroupRecord& record : update.installs())
      revoked_ids.insert(record.revoked_lock_holder_ids().begin(), record.revoked_lock_holder_ids().end());
  };
  const auto report_stalled_lock = [&] {
    first->send_heartbeat(parse_message<pb::ShardHeartbeat>(
        fmt::format("stalled_lock_holders {{ attachment_id: {} group_id: {} epoch: {} }}", *attachment_id,
                    group.group_id(), group.epoch())));
    simulation.run_for(100ms);
  };
  get_process(node).pause();
  managers[0].process.pause();
  simulation.run_for(2500ms);
  managers[0].process.resume();
  simulation.run_for(500ms);
  report_stalled_lock();
  EXPECT_THAT(revoked_ids, testing::IsEmpty());
  simulation.run_for(1s);
  report_stalled_lock();
  EXPECT_THAT(revoked_ids, testing::ElementsAre(*attachment_id));
}

TEST_F(SilentHolderTest, SilenceOfMostNodesDefersTheirFencesForALimitedTime) {
  start();
  for (int number = 1; number <= 4; ++number)
    ASSERT_TRUE(attach(add_node(fmt::format("node-{}", number)), "SHARED").is_ok());
  for (StubNode& node : nodes) get_process(node).pause();
  simulation.run_for(30s);
  for (int index = 0; index < 3; ++index) get_process(nodes[index]).resume();
  simulation.run_for(8s);
  EXPECT_EQ(get_status().attachment_count(), 4);
  simulation.run_for(12s);
  EXPECT_EQ(get_status().attachment_count(), 3);
  for (int index = 0; index < 3; ++index) get_process(nodes[index]).pause();
  simulation.run_for(70s);
  EXPECT_EQ(get_status().attachment_count(), 0);
}

}  // namespace
}  // namespace twinblock::manager
