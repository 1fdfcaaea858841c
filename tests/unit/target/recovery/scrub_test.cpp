#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

TEST_F(RecoveryTest, ScrubReachesTheLastBlockAlthoughEachIncarnationEndsEarlier) {
  constexpr uint32_t kLastBlock = 2048;
  fill_blocks({0, 1}, kLastBlock, 'a');
  write({0, 1}, make_write(kLastBlock, take_version(), 'z'));
  simulation.run_for(5s);
  corrupt_blocks(0, 'z');
  targets[0]->options.scrub_period = 20s;
  uint64_t repaired_count = 0;
  for (int start_count = 0; start_count < 6; ++start_count) {
    crash_target(0);
    start_target(0);
    activate_epoch({{0}, {1}});
    simulation.run_for(10s);
    repaired_count += targets[0]->heartbeat.repaired_block_count();
  }
  EXPECT_EQ(repaired_count, 1U);
}

TEST_F(RecoveryTest, RepairThatAnEpochChangeDropsIsRepeated) {
  write({0, 1}, make_write(0, take_version(), 'a'));
  simulation.run_for(15s);
  corrupt_blocks(0, 'a');
  // The scrub needs minutes for these blocks.
  for (uint32_t block = 0; block < 1024; block += kMaxDataBlockCount)
    write({0, 1}, make_write(block + 1, take_version(), 'b', kMaxDataBlockCount));
  crash_target(1);
  simulation.run_for(30s);
  ASSERT_EQ(read_block(0, 0), "damaged");
  activate_epoch({{0}}, pb::GROUP_PHASE_MERGING);
  start_target(1);
  activate_epoch({{0}, {1}});
  EXPECT_TRUE(simulation.run_until([&] { return targets[0]->heartbeat.repaired_block_count() > 0; }, 20s));
}

// A full drive retains the whole log zone of each corrupt block, and has about 20 such zones.
class FullDriveCorruptionTest : public testing::Test, public ScriptedCluster {
 protected:
  static constexpr uint32_t kCorruptBlockCount = 150;

  FullDriveCorruptionTest() : ScriptedCluster(2, 8192, 16 << 20) { activate_epoch({{0}, {1}}); }
  void fill_drives(uint32_t free_block_count) {
    const auto capacity_block_count = targets[0]->heartbeat.drives(0).capacity_bytes() / kBlockSize;
    for (; block_count < capacity_block_count - free_block_count; ++block_count)
      write({0, 1}, make_next_write(block_count));
  }
  RawRequest make_next_write(uint32_t block) {
    return make_write(block, make_version(make_token(Epoch{1}, 1), ++sequence), 'a');
  }
  ErrorCode overwrite_block(uint32_t block) {
    const RawRequest request = make_next_write(block);
    for (const int index : {0, 1}) {
      const TimePoint start_time = client_process.get_time();
      const ErrorCode code = call(index, request).header.code;
      longest_write_time = std::max(longest_write_time, client_process.get_time() - start_time);
      if (code != ErrorCode::kOk) return code;
    }
    write({0, 1}, request);
    return ErrorCode::kOk;
  }
  // Corrupts one in 21 overwrites on these targets. Returns the first error.
  ErrorCode overwrite_with_corruption(const std::vector<int>& target_indexes) {
    Random random(1);
    for (uint32_t block = 0; block < kCorruptBlockCount; ++block) {
      ErrorCode code = overwrite_block(block);
      for (const int index : target_indexes) {
        sim::Disk& disk = *targets[index]->disks[0];
        read_block(index, block);
        disk.flip_bit(disk.statistics.last_read_offset_bytes);
      }
      for (int count = 0; count < 20 && code == ErrorCode::kOk; ++count)
        code = overwrite_block(kCorruptBlockCount + random.draw_below(block_count - 2 * kCorruptBlockCount));
      if (code != ErrorCode::kOk) return code;
    }
    return ErrorCode::kOk;
  }

  uint32_t block_count = 0;
  uint64_t sequence = 0;
  Duration longest_write_time{};
};

TEST_F(FullDriveCorruptionTest, OverwritesAndRepairsFitBesideCorruptBlocks) {
  fill_drives(8);
  EXPECT_EQ(overwrite_with_corruption({0}), ErrorCode::kOk);
  EXPECT_LT(longest_write_time, 1s);
  for (uint32_t block = 0; block < kCorruptBlockCount; ++block) read_block(0, block);
  simulation.run_for(10s);
  EXPECT_GT(targets[0]->heartbeat.repaired_block_count(), 50U);
}

TEST_F(FullDriveCorruptionTest, OverwritesOfBlocksWithoutAnIntactCopyFreeTheirZones) {
  fill_drives(64);
  overwrite_with_corruption({0, 1});
  // A block outside a retained zone has to follow the others.
  for (uint32_t block = 0; block < kCorruptBlockCount; ++block) overwrite_block(block);
  for (uint32_t block = 0; block < kCorruptBlockCount; ++block)
    ASSERT_EQ(overwrite_block(block), ErrorCode::kOk) << block;
  EXPECT_EQ(overwrite_block(block_count - 1), ErrorCode::kOk);
}

TEST_F(FullDriveCorruptionTest, OverwritesDoNotKeepWaitingForBlocksWithoutAnIntactCopy) {
  fill_drives(8);
  overwrite_with_corruption({0, 1});
  EXPECT_LT(longest_write_time, 3s);
  const TimePoint start_time = client_process.get_time();
  for (uint32_t block = block_count - 20; block < block_count; ++block) overwrite_block(block);
  EXPECT_LT(client_process.get_time() - start_time, 5s);
}

TEST_F(FullDriveCorruptionTest, BlocksWithoutAnIntactCopyLeaveSpaceForOverwrites) {
  fill_drives(8);
  EXPECT_EQ(overwrite_with_corruption({0, 1}), ErrorCode::kOk);
}

}  // namespace
}  // namespace twinblock::test
