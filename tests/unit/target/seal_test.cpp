#include "unit/target/target_fixture.h"

namespace twinblock::test {
namespace {

TEST_F(TargetTest, SealFollowsTheCommitOfAllSettles) {
  write({0}, make_write(0, {1, 1}, 'a'));
  pb::TargetUpdate update;
  update.set_is_seal_requested(true);
  send_update(0, update);
  simulation.run_for(20ms);
  ASSERT_TRUE(targets[0]->heartbeat.drives(0).has_final_commit_sequence());
  crash_target(0);
  start_target(0);
  activate_epoch({{0}, {1}});
  RawRequest probe = make_request(Opcode::kRead, kWriter);
  probe.header.read_mode = ReadMode::kUnsettled;
  const RawReply reply = call(0, probe);
  EXPECT_EQ(reply.header.code, ErrorCode::kOk);
  EXPECT_TRUE(reply.runs.empty());
}

}  // namespace
}  // namespace twinblock::test
