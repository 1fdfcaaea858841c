#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

class RepairTest : public RecoveryTest {
 protected:
  void request_repair(int target_index, uint64_t repair_id) {
    pb::TargetUpdate update;
    pb::RepairRequest& request = *update.add_repairs();
    request.set_repair_id(repair_id);
    request.set_group_id(record.group_id());
    request.set_epoch(record.epoch());
    request.set_volume_id(to_integer(kVolumeId));
    send_update(target_index, update);
    simulation.run_for(20ms);
  }
  // Block 9000 is filled with 'r' on targets 0 and 1, and is neither in the log tail nor in a cache.
  void write_cold_block() {
    write({0, 1}, make_write(9000, take_version(), 'r'));
    for (int count = 0; count < 4; ++count) fill_blocks({0, 1}, 4096, 'a');
    simulation.run_for(5s);
  }
};

TEST_F(RepairTest, RepairsBlockThatStaysUnsettled) {
  simulation.run_for(5s);
  write({1}, make_write(0, take_version(), 'a'), false);
  simulation.run_for(900ms);
  EXPECT_EQ(read_block(0, 0), "unwritten");
  simulation.run_for(1s);
  EXPECT_EQ(read_block(0, 0), "a");
  RawRequest probe = make_request(Opcode::kRead, kWriter);
  probe.header.read_mode = ReadMode::kUnsettled;
  EXPECT_TRUE(call(0, probe).runs.empty() && call(1, probe).runs.empty());
}

TEST_F(RepairTest, ReportsFenceRepairWhenDoneOrWhenEpochChanges) {
  const auto& results = targets[1]->results.repairs();
  write({1}, make_write(0, take_version(), 'a'), false);
  request_repair(1, 7);
  ASSERT_EQ(results.size(), 1);
  EXPECT_TRUE(results[0].repair_id() == 7 && results[0].is_complete());
  EXPECT_EQ(read_block(0, 0), "a");

  write({1}, make_write(0, take_version(), 'b'), false);
  crash_target(0);
  request_repair(1, 8);
  EXPECT_EQ(results.size(), 1);
  activate_epoch({{1}, {2, 2}});
  ASSERT_EQ(results.size(), 2);
  EXPECT_TRUE(results[1].repair_id() == 8 && !results[1].is_complete());
}

TEST_F(RepairTest, RepairsForAReadOnlyAttachment) {
  write({1}, make_write(0, take_version(), 'a'), false);
  EXPECT_EQ(call(0, make_request(Opcode::kRepairingRead, kReader)).data, std::string(kBlockSize, 'a'));
  EXPECT_EQ(read_block(0, 0), "a");
}

TEST_F(RepairTest, RestoresDamagedBlockAfterARead) {
  write_cold_block();
  corrupt_blocks(0, 'r');
  EXPECT_EQ(read_block(0, 9000), "damaged");
  simulation.run_for(100ms);
  EXPECT_EQ(read_block(0, 9000), "r");
}

TEST_F(RepairTest, RejoinDropsHalfWrittenBlockWhoseOnlyCopyIsDamaged) {
  write({0, 1}, make_write(0, take_version(), 'o'));
  write({0}, make_write(0, take_version(), 'r'), false);
  simulation.run_for(300ms);
  corrupt_blocks(0, 'r');
  simulation.run_for(3s);
  ASSERT_EQ(targets[0]->heartbeat.epoch_requests_size(), 1);
  EXPECT_TRUE(targets[0]->heartbeat.epoch_requests(0).is_rejoin_requested());
  activate_epoch({{1}, {0, 2}});
  copy_replica(0);
  EXPECT_EQ(read_block(0, 0), "o");
}

TEST_F(RepairTest, RetriesOfLowerBlocksDoNotStarveADamagedHalfWrittenBlock) {
  constexpr uint32_t kUnreadableBlockCount = 64;
  write({0, 1}, make_write(0, take_version(), 'u', kUnreadableBlockCount), false);
  simulation.run_for(300ms);
  for (const int index : {0, 1}) {
    corrupt_blocks(index, 'u');
    for (uint32_t block = 0; block < kUnreadableBlockCount; ++block)
      ASSERT_EQ(read_block(index, block), "damaged");
  }
  // One retry of all those blocks now takes longer than the interval between retries.
  simulation.get_fabric().options.delay = 20ms;
  simulation.run_for(20s);
  write({0}, make_write(9000, take_version(), 'r'), false);
  simulation.run_for(300ms);
  corrupt_blocks(0, 'r');
  ASSERT_EQ(read_block(0, 9000), "damaged");
  simulation.run_for(20s);
  ASSERT_EQ(targets[0]->heartbeat.epoch_requests_size(), 1);
  EXPECT_TRUE(targets[0]->heartbeat.epoch_requests(0).is_rejoin_requested());
}

TEST_F(RepairTest, FenceRepairWaitsForTheRejoinThatUncoversAHalfWrittenBlock) {
  activate_epoch({{0}, {1}, {2}});
  write({0, 1, 2}, make_write(0, take_version(), 'o'));
  write({1}, make_write(0, take_version(), 'f'), false);
  write({2}, make_write(0, take_version(), 'r'), false);
  simulation.run_for(300ms);
  corrupt_blocks(2, 'r');
  const auto& results = targets[1]->results.repairs();
  request_repair(1, 7);
  simulation.run_for(300ms);
  EXPECT_TRUE(results.empty());

  activate_epoch({{0}, {1}, {2, 3}});
  request_repair(1, 8);
  ASSERT_EQ(results.size(), 2);
  EXPECT_FALSE(results[0].is_complete());
  EXPECT_TRUE(results[1].is_complete());
  EXPECT_EQ(read_block(0, 0), "f");
}

TEST_F(RepairTest, CopyDoesNotMarkADamagedHalfWrittenBlockAsLost) {
  write({0, 1}, make_write(0, take_version(), 'o'));
  write({1}, make_write(0, take_version(), 'r'), false);
  simulation.run_for(300ms);
  corrupt_blocks(1, 'r');
  activate_epoch({{0}, {1}, {2, 2}});
  copy_replica(2);
  EXPECT_EQ(read_block(2, 0), "o");
}

TEST_F(RepairTest, DamagedBlockThatOnlyASyncingReplicaLacksIsNotDropped) {
  write({0}, make_write(0, take_version(), 'r'), false);
  simulation.run_for(300ms);
  corrupt_blocks(0, 'r');
  activate_epoch({{0}, {2, 2}});
  simulation.run_for(3s);
  EXPECT_EQ(read_block(0, 0), "damaged");
  EXPECT_EQ(targets[0]->heartbeat.epoch_requests_size(), 0);
}

TEST_F(RepairTest, ScrubRestoresBlockThatNobodyReads) {
  targets[0]->options.scrub_period = 10s;
  start_target(0);
  activate_epoch({{0}, {1}});
  write_cold_block();
  corrupt_blocks(0, 'r');
  simulation.run_for(15s);
  EXPECT_EQ(targets[0]->heartbeat.repaired_block_count(), 1);
  crash_target(1);
  EXPECT_EQ(read_block(0, 9000), "r");
}

TEST_F(RepairTest, CopyOfDamagedBlockUsesAnotherReplica) {
  write_cold_block();
  corrupt_blocks(1, 'r');
  activate_epoch({{0}, {1}, {2, 2}});
  copy_replica(2);
  EXPECT_EQ(read_block(2, 9000), "r");
}

TEST_F(RepairTest, CopyOfDamagedOnlyCopyHidesTheOlderVersion) {
  activate_epoch({{0}, {1}, {2}});
  write({0, 1, 2}, make_write(9000, take_version(), 'o'));
  activate_epoch({{0}, {1}});
  write_cold_block();
  corrupt_blocks(0, 'r');
  activate_epoch({{0}, {2, 4}});
  copy_replica(2);
  EXPECT_EQ(read_block(2, 9000), "damaged");
  write({0, 2}, make_write(9000, take_version(), 'n'));
  EXPECT_EQ(read_block(2, 9000), "n");
}

}  // namespace
}  // namespace twinblock::test
