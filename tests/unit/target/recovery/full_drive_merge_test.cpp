#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

constexpr uint32_t kFirstMissingBlock = 5000;
constexpr uint32_t kMissingBlockCount = 64;  // More than the repair reserve.
constexpr uint32_t kLastMissingBlock = kFirstMissingBlock + kMissingBlockCount - 1;

// The drive of target 0 is full.
class FullDriveMergeTest : public RecoveryTest {
 protected:
  FullDriveMergeTest() : RecoveryTest(4 << 20) {
    uint32_t block = 0;
    while (call(0, make_write(block, take_version(), 'a')).header.code == ErrorCode::kOk) ++block;
  }
  void write_to_mirror(bool is_settled) {
    write({1}, make_write(kFirstMissingBlock, take_version(), 'n', kMissingBlockCount), is_settled);
  }
};

TEST_F(FullDriveMergeTest, ReportsThatSettledBlocksDoNotFit) {
  write_to_mirror(true);
  activate_epoch({{0}, {1}}, pb::GROUP_PHASE_MERGING);
  EXPECT_FALSE(wait_for_copy(0, 3s));
  ASSERT_EQ(targets[0]->heartbeat.copies_size(), 1);
  EXPECT_EQ(targets[0]->heartbeat.copies(0).out_of_space_epoch(), record.epoch());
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

}  // namespace
}  // namespace twinblock::test
