// R10: two replicas lose map pages that differ, so each lost mark identifies the page of only one of them.
#include "protocol/drive_checksum.h"
#include "protocol/versioned_range.h"
#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

using testing::ElementsAre;

class MirrorPageTest : public RecoveryTest {
 protected:
  // A restart of a target resets its feature level.
  MirrorPageTest() {
    raise_feature_levels();
    fill_blocks({0, 1}, 1024, 'a');
  }

  void raise_feature_levels() {
    for (const int index : {0, 1, 2}) raise_feature_level(index);
  }
  // Block 1 has 'w' only on target 0.
  void damage_different_pages() {
    write({0}, make_write(1, take_version(), 'w'));
    run_checkpoints({0, 1});
    for (const int index : {0, 1}) damage_first_map_page(index);
  }
  void run_checkpoints(const std::vector<int>& target_indexes) {
    for (uint32_t block = 1024; block < 4096; block += kMaxDataBlockCount)
      write(target_indexes, make_write(block, take_version(), 'c', kMaxDataBlockCount));
    simulation.run_for(60s);
  }
  // Both replicas mark the blocks, and the higher mark replaces the other.
  void lose_pages_in_merge() {
    damage_different_pages();
    activate_epoch({{0}, {1}});
    for (const int index : {0, 1}) ASSERT_EQ(read_block(index, 0), "not ready");
    merge_replicas({{0}, {1}});
    run_checkpoints({0, 1});
    expect_blocks("lost", "lost");
  }
  // Only target 0 marks the blocks. Target 1, which `source` describes, copies the marks.
  void lose_pages_in_map_repair(const Member& source) {
    activate_epoch({{0}, {1, 2}});
    ASSERT_EQ(read_block(0, 0), "not ready");
    ASSERT_EQ(read_block(1, 0), "not ready");
    record.set_is_automatic_salvage(true);
    activate_epoch(
        {{.target_index = 0, .complete_through_epoch = record.epoch(), .has_damaged_map = true}, source},
        pb::GROUP_PHASE_SALVAGING);
    ASSERT_TRUE(wait_for_copy(0));
    record.set_is_automatic_salvage(false);
    activate_epoch({{0}, {1, record.epoch() + 1}});
    copy_replica(1);
    activate_epoch({{0}, {1}});
    run_checkpoints({0, 1});
    expect_blocks("lost", "lost");
  }
  void end_fault(int target_index) {
    flip_first_map_page(target_index);
    simulation.run_for(60s);
  }
  void expect_blocks(const std::string& first_state, const std::string& second_state) {
    for (const int index : {0, 1})
      EXPECT_THAT(read_blocks(index, {0, 1}), ElementsAre(first_state, second_state)) << "target " << index;
  }
};

class MergedPageTest : public MirrorPageTest, public testing::WithParamInterface<int> {
 protected:
  const int recovered_index = GetParam();
  const std::string recovered_state = recovered_index == 0 ? "w" : "a";
};
INSTANTIATE_TEST_SUITE_P(EachReplica, MergedPageTest, testing::Values(0, 1));

TEST_P(MergedPageTest, OnePageRestoresTheBlocksAndTheOtherChangesNone) {
  lose_pages_in_merge();
  raise_feature_levels();
  end_fault(recovered_index);
  expect_blocks("a", recovered_state);
  end_fault(1 - recovered_index);
  expect_blocks("a", recovered_state);
}

TEST_P(MergedPageTest, PagesThatReturnTogetherRestoreTheContentOfTheLockOwner) {
  lose_pages_in_merge();
  raise_feature_levels();
  for (const int index : {0, 1}) flip_first_map_page(index);
  activate_epoch({{recovered_index}, {1 - recovered_index}});
  simulation.run_for(60s);
  expect_blocks("a", recovered_state);
  EXPECT_EQ(read_digest(0), read_digest(1));
}

TEST_P(MergedPageTest, NewLockOwnerKeepsWhatOnlyThePreviousOneHasRestored) {
  lose_pages_in_merge();
  raise_feature_levels();
  // An epoch with one replica neither restores nor repairs.
  activate_epoch({{recovered_index}});
  for (const int index : {0, 1}) flip_first_map_page(index);
  RawRequest request = make_request(Opcode::kRead, AttachmentId{}, 1);
  request.header.read_mode = ReadMode::kLostPages;
  const RawReply page = call(recovered_index, request);
  ASSERT_EQ(page.runs.size(), 1U);
  request = make_write(1, page.runs.front().version, recovered_state.front());
  request.header.opcode = Opcode::kRepairWrite;
  request.runs.front().flags |= kRunUnsettled;
  ASSERT_EQ(call(recovered_index, request).header.code, ErrorCode::kOk);
  activate_epoch({{1 - recovered_index}, {recovered_index}});
  simulation.run_for(60s);
  expect_blocks("a", recovered_state);
}

TEST_P(MergedPageTest, PageWithoutAWitnessRestoresNothing) {
  record.add_outdated_page_drive_checksums(
      compute_drive_checksum(record.replicas(1 - recovered_index).drive_uuid()));
  lose_pages_in_merge();
  raise_feature_levels();
  end_fault(1 - recovered_index);
  expect_blocks("lost", "lost");
  end_fault(recovered_index);
  expect_blocks("a", recovered_state);
}

TEST_P(MergedPageTest, OverwrittenBlockKeepsItsNewContent) {
  lose_pages_in_merge();
  raise_feature_levels();
  write({0, 1}, make_write(1, make_version(make_token(Epoch{record.epoch()}, 1), 0), 'n'));
  end_fault(recovered_index);
  expect_blocks("a", "n");
}

TEST_F(MirrorPageTest, PageOfAMirrorWaitsForFeatureLevel3) {
  for (const auto& target : targets) target->feature_level = FeatureLevel::kLevel2;
  lose_pages_in_merge();
  end_fault(1);
  expect_blocks("lost", "lost");
  raise_feature_levels();
  simulation.run_for(60s);
  expect_blocks("a", "a");
}

TEST_F(MirrorPageTest, SourceThatReceivedEveryWriteRestoresTheBlocks) {
  damage_different_pages();
  raise_feature_levels();
  lose_pages_in_map_repair({.target_index = 1, .complete_through_epoch = 1, .continuous_since_epoch = 2});
  end_fault(1);
  expect_blocks("a", "a");
}

TEST_F(MirrorPageTest, SourceThatMissedAnEpochRestoresNothing) {
  damage_different_pages();
  raise_feature_levels();
  lose_pages_in_map_repair({.target_index = 1, .complete_through_epoch = 1});
  end_fault(1);
  expect_blocks("lost", "lost");
  end_fault(0);
  expect_blocks("a", "w");
}

TEST_F(MirrorPageTest, SourceDoesNotRestoreABlockWithAnUnmirroredWrite) {
  damage_different_pages();
  raise_feature_levels();
  *record.add_unmirrored_writes() = make_versioned_range(make_write(1, {}, 'w').header.range, take_version());
  lose_pages_in_map_repair({.target_index = 1, .complete_through_epoch = 1, .continuous_since_epoch = 2});
  end_fault(1);
  expect_blocks("a", "lost");
}

TEST_F(MirrorPageTest, SourceDoesNotRestoreItsUnsettledWrite) {
  // Without target 0, R3 cannot repair the write.
  crash_target(0);
  write({1}, make_write(1, take_version(), 'f'), false);
  run_checkpoints({1});
  damage_first_map_page(1);
  start_target(0);
  damage_first_map_page(0);
  raise_feature_levels();
  lose_pages_in_map_repair({.target_index = 1, .complete_through_epoch = 1, .continuous_since_epoch = 2});
  end_fault(1);
  expect_blocks("a", "lost");
}

}  // namespace
}  // namespace twinblock::test
