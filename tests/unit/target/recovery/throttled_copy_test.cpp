#include "unit/target/target_fixture.h"

namespace twinblock::test {
namespace {

TEST_F(TargetTest, CopyEndsAlthoughTheSourceDelaysEachRequestForOver30Seconds) {
  write({0, 1}, make_write(0, {1, 1}, 'a', kMaxDataBlockCount));
  crash_target(0);
  targets[0]->options.max_recovery_mib_per_second = 1;
  start_target(0);
  activate_epoch({{0}, {1, 2}});
  // These reads stand for the copies of other groups. They keep 40 s of the source's budget queued.
  RawRequest read = make_request(Opcode::kRead, AttachmentId{}, 0, kMaxDataBlockCount);
  read.header.flags |= kRequestBackground;
  std::vector<std::unique_ptr<RawClient>> clients(40);
  for (auto& client : clients) {
    client = connect(0, {Role::kAdministrator, "operator"});
    for (int count = 0; count < 4; ++count) client->send(read);
  }
  simulation.run_for(10ms);
  permit_copy(1);
  size_t interval_count = 0;
  for (; !wait_for_copy(1, 250ms); ++interval_count) {
    ASSERT_LT(interval_count, 800U);
    clients[interval_count % clients.size()]->send(read);
  }
  EXPECT_GT(interval_count, 120U);
}

}  // namespace
}  // namespace twinblock::test
