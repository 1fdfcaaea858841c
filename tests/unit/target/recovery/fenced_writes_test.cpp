// R11: a salvage uses the content below a fenced write only if no reply can have depended on that write.
#include <gtest/gtest-spi.h>

#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

using testing::ElementsAre;

// The write 'f' of blocks 0 and 1 has reached only target 0.
class FencedWriteTest : public RecoveryTest {
 protected:
  FencedWriteTest() {
    write({0, 1}, make_write(0, take_version(), 'a', 2));
    simulation.run_for(2s);
    lower_version = take_version();
    fenced_version = take_version();
    write({0}, make_write(0, fenced_version, 'f', 2), false);
  }

  // Target 2 replaces target 0, and copies nothing. Only the report of target 1 outlasts it.
  void fence_writers() {
    crash_target(0);
    pb::VersionSet& kept_versions = *record.mutable_kept_versions();
    kept_versions.set_last_report_epoch(1);
    activate_epoch({{1}, {2, 2}});
    volume.clear_attachments();
    publish_volume();
    pb::TargetUpdate update;
    pb::RepairRequest& request = *update.add_repairs();
    request.set_group_id(record.group_id());
    request.set_epoch(record.epoch());
    request.set_volume_id(to_integer(kVolumeId));
    send_update(1, update);
    simulation.run_for(2s);
    const pb::ReceivedVersions& report = *targets[1]->results.received_versions().rbegin();
    ASSERT_TRUE(report.has_highest_unlisted_version());
    *kept_versions.mutable_series() = report.versions().series();
    kept_versions.add_complete_volume_ids(report.fenced_volume_id());
    *kept_versions.add_highest_unlisted_versions() = report.highest_unlisted_version();
    *kept_versions.mutable_unlisted_versions() = report.versions().unlisted_versions();
    record.mutable_fence_history()->set_first_unfenced_epoch(3);
    crash_target(1);
  }

  std::vector<std::string> salvage_blocks(int destination_index = 2) {
    start_target(0);
    std::vector<Member> members{{.target_index = 0, .complete_through_epoch = 1},
                                {.target_index = 2, .continuous_since_epoch = 2}};
    if (destination_index == 2) std::ranges::reverse(members);
    activate_epoch(members, pb::GROUP_PHASE_SALVAGING);
    EXPECT_TRUE(wait_for_copy(destination_index));
    return read_blocks(destination_index, {0, 1});
  }

  void repair_mirror(uint32_t block, Version version, char fill) {
    RawRequest repair = make_write(block, version, fill);
    repair.header.opcode = Opcode::kRepairWrite;
    ASSERT_EQ(call(1, repair).header.code, ErrorCode::kOk);
  }
  void repair_other_blocks(uint32_t block_count) {
    for (uint32_t block = 5; block < 5 + block_count; ++block) {
      const Version version = take_version();
      write({0}, make_write(block, version, 'r'), false);
      repair_mirror(block, version, 'r');
    }
  }

  Version lower_version;
  Version fenced_version;
};

TEST_F(FencedWriteTest, SalvageTakesThePreviousContentFromItsHolder) {
  fence_writers();
  EXPECT_THAT(salvage_blocks(), ElementsAre("a", "a"));
}

TEST_F(FencedWriteTest, HolderThatStoresTheSalvageReturnsToThePreviousContent) {
  fence_writers();
  EXPECT_THAT(salvage_blocks(0), ElementsAre("a", "a"));
}

TEST_F(FencedWriteTest, BlockInWhichItHasSupersededAnAcknowledgedWriteIsLost) {
  write({0, 1}, make_write(1, lower_version, 'u'));
  fence_writers();
  EXPECT_THAT(salvage_blocks(), ElementsAre("a", "lost"));
}

TEST_F(FencedWriteTest, BlocksAreLostIfARepairHasBroughtItToTheMirror) {
  repair_mirror(0, fenced_version, 'f');
  fence_writers();
  EXPECT_THAT(salvage_blocks(), ElementsAre("lost", "lost"));
}

TEST_F(FencedWriteTest, RepairsOfLaterWritesToOtherBlocksLoseNothing) {
  repair_other_blocks(256);
  fence_writers();
  EXPECT_THAT(salvage_blocks(), ElementsAre("a", "a"));
}

TEST_F(FencedWriteTest, BlocksAreLostIfTheirRepairHasLeftTheList) {
  repair_mirror(0, fenced_version, 'f');
  repair_other_blocks(256);
  fence_writers();
  EXPECT_THAT(salvage_blocks(), ElementsAre("lost", "lost"));
}

TEST_F(FencedWriteTest, DamagedPreviousContentIsNotSkipped) {
  const RawRequest previous_write = make_write(0, take_version(), 'b');
  write({0}, previous_write, false);
  write({1}, previous_write);
  write({0}, make_write(0, take_version(), 'g'), false);
  write({0, 1}, make_write(5, take_version(), 'c'));
  fence_writers();
  corrupt_blocks(0, 'b');
  EXPECT_THAT(salvage_blocks(), ElementsAre("lost", "a"));
}

TEST_F(FencedWriteTest, SupersededWriteIsForgottenOnceItsBlockIsSettled) {
  write({0, 1}, make_write(1, lower_version, 'u'));
  write({0, 1}, make_write(0, take_version(), 'b', 2));
  simulation.run_for(6s);
  write({0}, make_write(0, take_version(), 'g', 2), false);
  fence_writers();
  EXPECT_THAT(salvage_blocks(), ElementsAre("b", "b"));
}

class KnownIssueOfFencedWrites : public FencedWriteTest {
 protected:
  // No reply has depended on a version of block 1 above its content 'a'.
  void expect_needless_loss() {
    fence_writers();
    const std::string state = salvage_blocks()[1];
    EXPECT_THAT(state, testing::AnyOf("a", "lost"));
    EXPECT_NONFATAL_FAILURE(EXPECT_NE(state, "lost"), "lost");
  }
};

TEST_F(KnownIssueOfFencedWrites, SalvageKeepsTheContentBelowADiscard) {
  write({0, 1}, make_write(0, take_version(), 'a', 2));
  simulation.run_for(2s);
  write({0}, make_write(0, take_version(), 0, 2), false);
  expect_needless_loss();
}

TEST_F(KnownIssueOfFencedWrites, SalvageKeepsTheContentAfterManyRepairsOfOtherBlocks) {
  repair_other_blocks(257);
  expect_needless_loss();
}

TEST_F(KnownIssueOfFencedWrites, SalvageKeepsTheContentAfterManySupersededWritesOfOtherBlocks) {
  for (uint32_t block = 100; block < 165; ++block) {
    const Version superseded_version = take_version();
    write({0, 1}, make_write(block, take_version(), 'b'), false);
    write({0, 1}, make_write(block, superseded_version, 'u'), false);
  }
  expect_needless_loss();
}

}  // namespace
}  // namespace twinblock::test
