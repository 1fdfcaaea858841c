// A target with a backlog of TLS handshakes delays running peers, which is neither their fault nor a cut.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

class HandshakeBacklogTest : public MirrorFixture {
 protected:
  void SetUp() override {
    start();
    for (const std::string name : {"node-1", "node-2"}) attachment_id = *attach(add_node(name), "SHARED");
    second->has_handshake_backlog = true;
    simulation.run_for(15s);
  }

  uint64_t attachment_id = 0;
};

TEST_F(HandshakeBacklogTest, FencesNoRunningLockHolder) {
  const auto heartbeat = parse_message<pb::ShardHeartbeat>(
      fmt::format("old_locks {{ attachment_id: {} age_ms: 6000 }}", attachment_id));
  for (const int expected_count : {2, 1}) {
    first->send_heartbeat(heartbeat);
    simulation.run_for(10ms);
    EXPECT_EQ(get_status().attachment_count(), expected_count);
    second->has_handshake_backlog = false;
    simulation.run_for(1s);
  }
}

TEST_F(HandshakeBacklogTest, ExcludesNoTarget) {
  const auto report_unreachable_target = [&] {
    for (int count = 0; count < 10; ++count) {
      for (const StubNode& node : nodes) node.report_unreachable({second->name});
      simulation.run_for(500ms);
    }
  };
  const uint32_t epoch = get_group().epoch();
  report_unreachable_target();
  EXPECT_EQ(get_group().epoch(), epoch);
  second->has_handshake_backlog = false;
  report_unreachable_target();
  EXPECT_GT(get_group().epoch(), epoch);
}

}  // namespace
}  // namespace twinblock::manager
