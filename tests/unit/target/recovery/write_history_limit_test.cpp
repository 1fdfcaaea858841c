// Open bugs: a replica keeps only part of what its salvage or rejoin can need.
#include <gtest/gtest-spi.h>

#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

using KnownIssueOfRecovery = RecoveryTest;

constexpr uint32_t kWriteCount = 129;

TEST_F(KnownIssueOfRecovery, SalvageAfterAFenceKeepsOver128UnsettledWrites) {
  record.set_copy_count(2);
  activate_epoch({{0}, {1}});
  for (uint32_t block = 0; block < kWriteCount; ++block)
    write({0, 1}, make_write(block, take_version(), 'u'), false);
  activate_epoch({{1}});
  crash_target(1);
  start_target(1);
  activate_epoch({{1}});
  ASSERT_EQ(targets[1]->results.mirrored_writes_size(), 1);
  *record.mutable_mirrored_writes() = targets[1]->results.mirrored_writes(0).ranges();
  crash_target(1);
  activate_epoch({{.target_index = 0, .complete_through_epoch = 3, .continuous_since_epoch = 4}},
                 pb::GROUP_PHASE_SALVAGING);
  ASSERT_TRUE(wait_for_copy(0));
  ASSERT_EQ(read_block(0, 1), "u");
  const std::string state = read_block(0, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state, "u"), "lost");
}

TEST_F(KnownIssueOfRecovery, SalvageKeepsAResendAfterARejoinWithOver128UnsettledWrites) {
  for (uint32_t block = 0; block < kWriteCount; ++block)
    write({0, 1}, make_write(block, take_version(), 'u'), false);
  activate_epoch({{1}, {0, 2}});
  write({0, 1}, make_write(0, take_version(), 'r'), false);
  crash_target(1);
  activate_epoch({{.target_index = 0, .complete_through_epoch = 1, .continuous_since_epoch = 2}},
                 pb::GROUP_PHASE_SALVAGING);
  ASSERT_TRUE(wait_for_copy(0));
  const std::string state = read_block(0, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state, "r"), "lost");
}

TEST_F(KnownIssueOfRecovery, UnsettledBlockRepairsItsSourceAfterACrashDuringTheRejoin) {
  write({0, 1}, make_write(0, take_version(), 'u'), false);
  activate_epoch({{0}, {1, 2}});
  corrupt_blocks(0, 'u');
  crash_target(1);
  start_target(1);
  activate_epoch({{0}, {1, 3}});
  copy_replica(1);
  const std::string state = read_block(0, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state, "u"), "damaged");
}

TEST_F(KnownIssueOfRecovery, BlockUnderAFencedWriteRepairsItsSourceAfterACheckpoint) {
  write({0, 1}, make_write(5000, take_version(), 'o'));
  write({1}, make_write(5000, take_version(), 'f'), false);
  fill_blocks({0, 1}, 4096, 'a');
  crash_target(1);
  start_target(1);
  activate_epoch({{0}});
  corrupt_blocks(0, 'o');
  activate_epoch({{0}, {1, 3}});
  copy_replica(1);
  const std::string state = read_block(0, 5000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state, "o"), "damaged");
}

// Target 0 has returned to an image from before the write. Without a watermark, a power loss leaves the same
// state.
TEST_F(KnownIssueOfRecovery, RestoredMirrorDoesNotUndoACorruptLastCommitInFormat1) {
  write({0, 1}, make_write(0, take_version(), 'o'));
  write({1}, make_write(0, take_version(), 'n'), false);
  tear_last_commit(1, 'n');
  merge_replicas({{.target_index = 0, .is_unproven = true}, {.target_index = 1, .is_unproven = true}});
  const std::string state = read_block(0, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(state, "o"), "state");
}

}  // namespace
}  // namespace twinblock::test
