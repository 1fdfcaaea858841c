#include <gtest/gtest-spi.h>

#include "unit/target/recovery/full_drive_fixture.h"

namespace twinblock::test {
namespace {

// Target 0 has rejoined with an acknowledged, unsettled write, and lacks the space to copy it back.
class FullDriveRejoinTest : public FullDriveTest {
 protected:
  static constexpr uint32_t kLastBlock = kMissingBlockCount - 1;

  FullDriveRejoinTest() {
    for (uint32_t block = 0; block <= kLastBlock; ++block)
      write({0, 1}, make_write(block, take_version(), block == kLastBlock ? 'z' : 'u'), false);
    activate_epoch({{1}, {0, record.epoch() + 1}});
    simulation.run_for(100ms);
    // New blocks take the space of the suspect blocks.
    for (uint32_t block = kFirstMissingBlock;; ++block) {
      const RawRequest request = make_write(block, take_version(), 'b');
      if (call(0, request).header.code != ErrorCode::kOk) break;
      write({0, 1}, request);
    }
    permit_copy(0);
    EXPECT_FALSE(wait_for_copy(0));
  }
  // Corrupts the copy of kLastBlock on target 1, frees space, and completes the rejoin. Returns the state
  // of that copy.
  std::string read_block_after_corruption() {
    corrupt_blocks(1, 'z');
    EXPECT_EQ(read_block(1, kLastBlock), "damaged");
    write({0, 1}, make_write(kMissingBlockCount, take_version(), 0, 4 * kMissingBlockCount));
    copy_replica(0);
    simulation.run_for(3s);
    return read_block(1, kLastBlock);
  }
};

TEST_F(FullDriveRejoinTest, RetainedBlockRepairsItsSourceOnceThereIsSpace) {
  EXPECT_EQ(read_block_after_corruption(), "z");
}

using KnownIssueOfFullRejoins = FullDriveRejoinTest;

TEST_F(KnownIssueOfFullRejoins, AcknowledgedWriteKeepsTwoCopiesAcrossARestart) {
  crash_target(0);
  start_target(0);
  activate_epoch({{1}, {0, record.epoch() + 1}});
  const std::string state = read_block_after_corruption();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state, "z"), "damaged");
}

}  // namespace
}  // namespace twinblock::test
