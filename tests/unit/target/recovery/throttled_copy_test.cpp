#include "unit/target/recovery/recovery_fixture.h"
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

TEST_F(RecoveryTest, BlockThatARejoinHasDroppedReturnsAheadOfALongPass) {
  constexpr uint32_t kLastBlock = 4096;
  const RawRequest request = make_write(kLastBlock, take_version(), 'z');
  write({0}, request, false);
  write({1}, request);
  crash_target(0);
  fill_blocks({1}, kLastBlock, 'a');
  targets[0]->options.max_recovery_mib_per_second = 1;
  start_target(0);
  activate_epoch({{1}, {0, record.epoch() + 1}});
  permit_copy(0);
  EXPECT_FALSE(wait_for_copy(0, 3s));
  EXPECT_EQ(read_block(0, kLastBlock), "z");
}

}  // namespace
}  // namespace twinblock::test
