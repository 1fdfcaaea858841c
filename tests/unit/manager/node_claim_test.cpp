// Requests of a node that must have no effect.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

TEST_F(ManagerFixture, EpochClaimOfAnExcludedNodeBlocksNoFailover) {
  start_with_one_group();
  expect_admin("update_volume { name: 'v' allowed_nodes { node_names: 'a' } }");
  const pb::GroupRecord group = get_group();
  crash_manager(0);
  get_target(group.replicas(0).target_name()).crash();
  StubNode& node = add_node("b");
  start_manager_process(0);
  ASSERT_TRUE(simulation.run_until([&] { return node.connection->is_connected(); }, 30s));
  node.connection->send(parse_message<pb::ControlMessage>(
      fmt::format("register_node {{ node_name: 'b' accepts_repair_delegations: true groups {{ group_id: {} "
                  "epoch: 1000000 }} }}",
                  group.group_id())));
  simulation.run_for(10s);
  EXPECT_GT(get_group().epoch(), group.epoch());
}

TEST_F(ManagerFixture, ExpiredPreemptionFencesNobody) {
  start_with_one_group();
  StubNode& holder = add_node("a");
  EXPECT_OK(attach(holder, "EXCLUSIVE").get_status());
  StubNode& contender = add_node("b");
  auto message = parse_message<pb::ControlMessage>(
      "attach_request { volume_name: 'v' preempt: true last_preemptible_attachment_id: 0 }");
  const pb::AttachReply reply = simulation.run_task(contender.call(message))->attach_reply();
  pb::AttachRequest& request = *message.mutable_attach_request();
  request.set_last_preemptible_attachment_id(reply.last_preemptible_attachment_id());
  *request.mutable_preemption_deadline() = reply.leader_time();
  EXPECT_OK(simulation.run_task(contender.call(message)).get_status());
  simulation.run_for(1s);
  EXPECT_THAT(holder.fenced_attachments, testing::IsEmpty());
}

}  // namespace
}  // namespace twinblock::manager
