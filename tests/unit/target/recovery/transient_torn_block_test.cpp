#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

TEST_F(RecoveryTest, TornBlockReturnsWhenItsFaultEnds) {
  write({0, 1}, make_write(0, take_version(), 'a'));
  write({0, 1}, make_write(0, take_version(), 't'), false);
  crash_target(1);
  for (const int index : {0, 1}) tear_last_commit(index, 't');
  merge_replicas({{0}, {1}});
  ASSERT_THAT(read_block(0, 0), testing::StartsWith("torn"));

  sim::Disk& disk = *targets[0]->disks.front();
  std::string page(kBlockSize, 0);
  for (const uint64_t offset_bytes : disk.list_written_pages()) {
    disk.read_bytes(offset_bytes, std::as_writable_bytes(std::span(page)));
    const size_t position = page.find('u' + std::string(kSectorSize - 1, 't'));
    if (position != std::string::npos) disk.flip_bit(offset_bytes + position);
  }
  simulation.run_for(30s);
  EXPECT_THAT((std::array{read_block(0, 0), read_block(1, 0)}), testing::Each("t"));
}

}  // namespace
}  // namespace twinblock::test
