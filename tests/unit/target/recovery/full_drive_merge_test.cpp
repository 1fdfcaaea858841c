#include <gtest/gtest-spi.h>

#include "unit/target/recovery/full_drive_fixture.h"

namespace twinblock::test {
namespace {

class FullDriveMergeTest : public FullDriveTest {};

TEST_F(FullDriveMergeTest, ReportsThatSettledBlocksDoNotFit) {
  write_to_mirror(true);
  activate_epoch({{0}, {1}}, pb::GROUP_PHASE_MERGING);
  EXPECT_FALSE(wait_for_copy(0, 3s));
  ASSERT_EQ(targets[0]->heartbeat.copies_size(), 1);
  EXPECT_EQ(targets[0]->heartbeat.copies(0).out_of_space_epoch(), record.epoch());
}

TEST_F(FullDriveMergeTest, OnlyInSyncReplicaStoresTheVersionsOfSettledBlocks) {
  write_to_mirror(true);
  merge_replicas({{0}, {1, record.epoch()}});
  EXPECT_THAT(read_blocks(0, {0, kLastMissingBlock}), testing::ElementsAre("a", "damaged"));
}

TEST_F(FullDriveMergeTest, OmittedBlockNeedsNoOperatorIfItsMirrorHasANewerWrite) {
  write_to_mirror(false);
  merge_replicas({{.target_index = 0, .is_unproven = true}, {1}});
  write_to_mirror(false);
  simulation.run_for(3s);
  EXPECT_EQ(read_block(0, kLastMissingBlock), "torn");
  EXPECT_EQ(targets[0]->heartbeat.unreadable_blocks_size(), 0);
}

TEST_F(FullDriveMergeTest, ReadOfAnOmittedBlockReportsTheFullDrive) {
  write_to_mirror(false);
  merge_replicas({{.target_index = 0, .is_unproven = true}, {1}});
  ASSERT_EQ(read_block(0, kLastMissingBlock), "torn");
  EXPECT_EQ(read_as_client(kLastMissingBlock), get_error_name(ErrorCode::kNoSpace));
}

TEST_F(FullDriveMergeTest, PendingWriteOfAFormerReplicaThatDoesNotFitTearsNoBlock) {
  write_to_mirror(false);
  activate_epoch({{0}, {2, 3}});
  record.mutable_fence_history()->set_first_unfenced_epoch(1);
  merge_replicas({{.target_index = 0, .is_unproven = true},
                  {.target_index = 2, .join_epoch = 3, .is_unproven = true},
                  {.target_index = 1, .join_epoch = 4, .has_unknown_tail = true, .is_former = true}});
  EXPECT_EQ(read_block(0, kLastMissingBlock), "unwritten");
}

TEST_F(FullDriveMergeTest, PendingDiscardsOfAFormerReplicaThatDoNotFitDoNotStopTheMerge) {
  crash_target(0);
  uint32_t block = kFirstMissingBlock;
  for (int count = 0; count < 4096; ++count) write({1}, make_write(block += 2, take_version(), 0), false);
  start_target(0);
  activate_epoch({{0}, {2, 3}});
  record.mutable_fence_history()->set_first_unfenced_epoch(1);
  merge_replicas({{.target_index = 0, .is_unproven = true},
                  {.target_index = 2, .join_epoch = 3, .is_unproven = true},
                  {.target_index = 1, .join_epoch = 4, .has_unknown_tail = true, .is_former = true}});
  EXPECT_EQ(read_block(0, block), "unwritten");
}

TEST_F(FullDriveMergeTest, UnacknowledgedTornWriteIsRolledBackWithoutSpace) {
  write_to_mirror(true);
  activate_epoch({{0}, {1}, {2}});
  write({2}, make_write(kFirstMissingBlock, take_version(), 'x', kMissingBlockCount), false);
  merge_replicas({{.target_index = 0, .is_unproven = true}, {2}});
  EXPECT_EQ(read_block(0, kLastMissingBlock), "torn");
  activate_epoch({{0}, {1}});
  simulation.run_for(1s);
  EXPECT_EQ(read_block(0, kLastMissingBlock), "damaged");
  EXPECT_EQ(read_block(1, kLastMissingBlock), "n");
}

// Blocks that stayed suspect would be marked as lost. The manager does not know of the damage.
TEST_F(FullDriveMergeTest, ProvenReplicaStoresTheVersionsOfOmittedSuspectBlocks) {
  // The reserves hold the blocks of one page, so this damages two.
  simulation.run_for(10s);
  crash_target(0);
  sim::Disk& disk = *targets[0]->disks[0];
  for (const uint64_t offset_bytes : disk.list_written_pages()) {
    store::MapEntry extent;
    disk.read_bytes(offset_bytes, std::as_writable_bytes(std::span(&extent, 1)));
    if (extent.version.get_token() == make_token(Epoch{1}, 1) && extent.first_block < store::kEntriesPerPage)
      disk.flip_bit(offset_bytes + 100);
  }
  start_target(0);
  activate_epoch({{0}, {1}});
  for (uint32_t block = 0; block < 2 * store::kEntriesPerPage; block += kMissingBlockCount)
    write({1}, make_write(block, take_version(), 'u', kMissingBlockCount), false);
  EXPECT_EQ(read_block(0, 0), "not ready");
  // Repairs of other blocks take part of the reserve that the suspect blocks need.
  activate_epoch({{1}, {0, record.epoch() + 1}});
  simulation.run_for(100ms);
  for (uint32_t block = kFirstMissingBlock;; ++block) {
    RawRequest request = make_write(block, take_version(), 'b');
    request.header.opcode = Opcode::kRepairWrite;
    if (call(0, request).header.code != ErrorCode::kOk) break;
  }
  merge_replicas({{0}, {1}});
  EXPECT_EQ(read_block(0, store::kEntriesPerPage - 1), "torn");
  EXPECT_EQ(read_block(1, store::kEntriesPerPage - 1), "u");
}

TEST_F(FullDriveMergeTest, ProvenReplicaOmitsUnsettledBlocks) {
  write_to_mirror(false);
  activate_epoch({{0}, {1}}, pb::GROUP_PHASE_MERGING);
  ASSERT_TRUE(wait_for_copy(0));
  activate_epoch({{0}});
  EXPECT_EQ(read_block(0, kLastMissingBlock), "unwritten");
}

// Target 0 may be a restored image, and the write acknowledged.
TEST_F(FullDriveMergeTest, UnprovenReplicaDoesNotServeThePreviousContentOfAnOmittedBlock) {
  write_to_mirror(false);
  activate_epoch({{.target_index = 0, .is_unproven = true}, {1}}, pb::GROUP_PHASE_MERGING);
  ASSERT_TRUE(wait_for_copy(0));
  activate_epoch({{0}});
  EXPECT_THAT(read_blocks(0, {kFirstMissingBlock, kLastMissingBlock}), testing::ElementsAre("n", "torn"));
  accept_torn_blocks({{0}});
  EXPECT_EQ(read_block(0, kLastMissingBlock), "unwritten");
}

TEST_F(FullDriveMergeTest, OmittedBlockNeedsNoOperatorOnceItsMirrorReturns) {
  write_to_mirror(false);
  activate_epoch({{.target_index = 0, .is_unproven = true}, {1}}, pb::GROUP_PHASE_MERGING);
  ASSERT_TRUE(wait_for_copy(0));
  const auto get_torn_block_count = [&] {
    simulation.run_for(3s);
    const auto& reports = targets[0]->heartbeat.unreadable_blocks();
    return reports.empty() ? 0 : reports[0].torn_block_count();
  };
  activate_epoch({{0}});
  EXPECT_GT(get_torn_block_count(), 0);
  record.set_copy_count(2);
  activate_epoch({{0}, {1, record.epoch() + 1}});
  copy_replica(1);
  EXPECT_EQ(get_torn_block_count(), 0);
  EXPECT_EQ(read_block(1, kLastMissingBlock), "n");
}

TEST_F(FullDriveMergeTest, BlocksThatAwaitSpaceDoNotDelayTheAcceptanceOfATornBlock) {
  const auto count_torn_blocks = [&] {
    const auto& reports = targets[0]->heartbeat.unreadable_blocks();
    return reports.empty() ? 0 : reports[0].torn_block_count();
  };
  activate_epoch({{0}, {1}, {2}});
  write_to_mirror(false);
  write({2}, make_write(kLastMissingBlock + 1, take_version(), 'x'), false);
  for (const int source_index : {1, 2}) {
    activate_epoch(
        {{.target_index = 0, .is_unproven = true}, {.target_index = source_index, .has_unknown_tail = true}},
        pb::GROUP_PHASE_MERGING);
    ASSERT_TRUE(wait_for_copy(0));
  }
  const std::vector<Member> members{{0}, {.target_index = 1, .has_unknown_tail = true}};
  activate_epoch(members);
  simulation.run_for(3s);
  ASSERT_EQ(count_torn_blocks(), 1);
  ASSERT_EQ(read_block(0, kLastMissingBlock), "torn");
  simulation.get_fabric().options.delay = 50ms;
  accept_torn_blocks(members);
  simulation.run_for(1s);
  EXPECT_EQ(count_torn_blocks(), 0);
  EXPECT_EQ(read_block(0, kLastMissingBlock + 1), "unwritten");
}

class SmallMirrorsTest : public RecoveryTest {
 protected:
  SmallMirrorsTest() {
    for (const int index : {0, 1}) {
      crash_target(index);
      targets[index]->disks[0] = simulation.create_disk(fmt::format("small-drive-{}", index), 4 << 20);
      start_target(index);
    }
    activate_epoch({{0}, {1}});
  }
};

// Each of targets 0 and 1 is full of settled blocks that the other lacks.
class FullMirrorsMergeTest : public SmallMirrorsTest {
 protected:
  FullMirrorsMergeTest() {
    for (const int index : {0, 1}) {
      for (uint32_t block = index * kFirstMissingBlock;; ++block) {
        const RawRequest request = make_write(block, take_version(), index == 0 ? 'a' : 'b');
        if (call(index, request).header.code == ErrorCode::kNoSpace) break;
        write({index}, request);
      }
    }
  }
};

TEST_F(FullMirrorsMergeTest, BothStoreTheVersionsThatDoNotFitAndServeReads) {
  merge_replicas({{0}, {1}});
  const std::vector<uint32_t> blocks{kMissingBlockCount * 4, kFirstMissingBlock + kMissingBlockCount * 4};
  EXPECT_THAT(read_blocks(0, blocks), testing::ElementsAre("a", "damaged"));
  EXPECT_THAT(read_blocks(1, blocks), testing::ElementsAre("damaged", "b"));
  EXPECT_EQ(call(0, make_request(Opcode::kRepairingRead, kReader, blocks[0])).data,
            std::string(kBlockSize, 'a'));
  EXPECT_EQ(call(0, make_request(Opcode::kRepairingRead, kReader, blocks[1])).data,
            std::string(kBlockSize, 'b'));
}

TEST_F(FullMirrorsMergeTest, BothReportTheirMissingDataAndRestoreItOnceItFits) {
  const auto count_reports = [&] {
    simulation.run_for(30s);
    return targets[0]->heartbeat.drives(0).omitted_data_group_ids_size() +
           targets[1]->heartbeat.drives(0).omitted_data_group_ids_size();
  };
  merge_replicas({{0}, {1}});
  EXPECT_EQ(count_reports(), 2);
  for (const int index : {0, 1}) {
    crash_target(index);
    start_target(index);
  }
  activate_epoch({{0}, {1}});
  EXPECT_EQ(count_reports(), 2);

  constexpr uint32_t kKeptBlockCount = kMissingBlockCount * 4;
  for (const uint32_t first_block : {0U, kFirstMissingBlock})
    write({0, 1}, make_write(first_block + kKeptBlockCount, take_version(), 0, 1000));
  EXPECT_EQ(count_reports(), 0);
  for (const int index : {0, 1}) {
    EXPECT_THAT(read_blocks(index, {kKeptBlockCount - 1, kFirstMissingBlock + kKeptBlockCount - 1}),
                testing::ElementsAre("a", "b"));
  }
}

TEST_F(FullMirrorsMergeTest, NeitherOmitsDataWhileAThirdReplicaHasSpace) {
  activate_epoch({{0}, {1}, {2}}, pb::GROUP_PHASE_MERGING);
  EXPECT_TRUE(wait_for_copy(2));
  EXPECT_FALSE(wait_for_copy(0, 3s) || wait_for_copy(1, 3s));
}

TEST_F(FullMirrorsMergeTest, CopyCompletesIfOnlyASyncingReplicaHasTheOmittedData) {
  merge_replicas({{0}, {1}});
  record.set_copy_count(2);
  activate_epoch({{1}, {0, record.epoch() + 1}, {2, record.epoch() + 1}});
  ASSERT_NO_FATAL_FAILURE(copy_replica(2));
  EXPECT_THAT(read_blocks(2, {kMissingBlockCount * 4, kFirstMissingBlock + kMissingBlockCount * 4}),
              testing::ElementsAre("a", "b"));
}

TEST_F(FullMirrorsMergeTest, OmittedBlocksCountAsUnreadableOnlyWhileTheirHolderIsAbsent) {
  const auto count_unreadable_blocks = [&] {
    simulation.run_for(30s);
    const auto& reports = targets[1]->heartbeat.unreadable_blocks();
    return reports.empty() ? 0 : reports[0].block_count();
  };
  merge_replicas({{0}, {1}});
  for (int round = 0; round < 2; ++round) {
    activate_epoch({{1}});
    EXPECT_GT(count_unreadable_blocks(), 0);
    activate_epoch({{1}, {0, record.epoch() + 1}});
    EXPECT_EQ(count_unreadable_blocks(), 0);
    for (int second = 0; second < 20; ++second, simulation.run_for(1s))
      ASSERT_EQ(targets[1]->heartbeat.drives(0).omitted_data_group_ids_size(), 1) << second;
  }
  EXPECT_EQ(targets[1]->heartbeat.unreadable_blocks_size(), 1);
  activate_epoch({{1}, {0}});
  simulation.run_for(30s);
  EXPECT_EQ(targets[1]->heartbeat.unreadable_blocks_size(), 0);
}

using KnownIssueOfFullSalvages = FullMirrorsMergeTest;

TEST_F(KnownIssueOfFullSalvages, SalvageCompletesIfTheVersionsOfItsSourcesDoNotFit) {
  const std::vector<Member> members{{0}, {1}};
  plan_epoch(members);  // No source has received the writes of this epoch, so the salvage proves no block.
  activate_epoch(members, pb::GROUP_PHASE_SALVAGING);
  const bool is_salvaged = wait_for_copy(0, 20s);
  const auto& copies = targets[0]->heartbeat.copies();
  ASSERT_TRUE(is_salvaged || (copies.size() == 1 && copies[0].out_of_space_epoch() == record.epoch()));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_salvaged), "is_salvaged");
}

// Targets 0 and 1 are full of the same data, and each has discards of unwritten blocks that the other lacks.
class FullMirrorsDiscardTest : public SmallMirrorsTest {
 protected:
  FullMirrorsDiscardTest() {
    for (uint32_t block = 0; try_write({0, 1}, make_write(block, take_version(), 'a'));) ++block;
  }
  bool try_write(const std::vector<int>& target_indexes, const RawRequest& request) {
    return std::ranges::all_of(target_indexes,
                               [&](int index) { return call(index, request).header.code == ErrorCode::kOk; });
  }
  bool repair_next_discard(const std::vector<int>& target_indexes) {
    RawRequest request = make_write(last_block += 2, take_version(), 0);
    request.header.opcode = Opcode::kRepairWrite;
    request.runs.front().flags |= added_flags;
    return try_write(target_indexes, request);
  }
  void fill_with_different_discards() {
    for (const int index : {0, 1}) {
      while (repair_next_discard({index})) {
      }
    }
  }

  uint32_t last_block = kFirstMissingBlock;
  uint8_t added_flags = 0;
};

TEST_F(FullMirrorsDiscardTest, BothStoreTheMissingDiscardsAfterRepairsHaveUsedTheReserve) {
  ASSERT_TRUE(repair_next_discard({0}) && repair_next_discard({1}));
  const std::vector<uint32_t> blocks{last_block - 2, last_block};
  while (repair_next_discard({0, 1})) {
  }
  ASSERT_FALSE(repair_next_discard({0}) || repair_next_discard({1}));
  ASSERT_NO_FATAL_FAILURE(merge_replicas({{0}, {1}}));
  for (const int index : {0, 1}) {
    EXPECT_THAT(read_blocks(index, blocks), testing::Each("zero"));
    EXPECT_TRUE(
        try_write({index}, make_write(0, make_version(make_token(Epoch{record.epoch()}, 1), 1), 'b')));
    EXPECT_EQ(read_block(index, 0), "b");
  }
}

TEST_F(FullMirrorsDiscardTest, MergeOmitsUnacknowledgedDiscardsThatDoNotFit) {
  added_flags = kRunUnsettled;
  fill_with_different_discards();
  activate_epoch({{0}, {1}}, pb::GROUP_PHASE_MERGING);
  ASSERT_TRUE(wait_for_copy(0, 20s) && wait_for_copy(1, 20s));
  activate_epoch({{0}, {1}});
  EXPECT_EQ(call(0, make_request(Opcode::kRepairingRead, kReader, last_block - 2)).header.code,
            ErrorCode::kOk);
}

using KnownIssueOfFullMirrors = FullMirrorsDiscardTest;

TEST_F(KnownIssueOfFullMirrors, MergeCompletesIfAllDiscardsDiffer) {
  fill_with_different_discards();
  activate_epoch({{0}, {1}}, pb::GROUP_PHASE_MERGING);
  const bool is_merged = wait_for_copy(0, 20s) || wait_for_copy(1, 1s);
  for (const int index : {0, 1}) {
    const auto& copies = targets[index]->heartbeat.copies();
    ASSERT_TRUE(is_merged || (copies.size() == 1 && copies[0].out_of_space_epoch() == record.epoch()));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_merged), "is_merged");
}

}  // namespace
}  // namespace twinblock::test
