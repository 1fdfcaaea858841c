#include "tools/history/snapshot_checker.h"

#include <gtest/gtest.h>

namespace twinblock::history {
namespace {

// Block 0 of the volumes 1 and 2. The snapshot's command runs from 100 to 200.
class SnapshotCheckerTest : public testing::Test {
 protected:
  static BlockValue fill_block(uint64_t write_id) {
    BlockValue value;
    value.fill(write_id);
    return value;
  }
  Operation& add_operation(OperationKind kind, uint64_t volume_id, int64_t invoke_ns, int64_t response_ns) {
    return history.operations.emplace_back(Operation{.volume_id = volume_id,
                                                     .attachment_id = volume_id,
                                                     .invoke_ns = invoke_ns,
                                                     .response_ns = response_ns,
                                                     .kind = kind,
                                                     .outcome = Outcome::kOk});
  }
  Operation& add_write(uint64_t volume_id, uint64_t write_id, int64_t invoke_ns, int64_t response_ns) {
    Operation& write = add_operation(OperationKind::kWrite, volume_id, invoke_ns, response_ns);
    write.write_id = write_id;
    return write;
  }
  void add_read(uint64_t volume_id, uint64_t write_id, int64_t invoke_ns, int64_t response_ns) {
    add_operation(OperationKind::kRead, volume_id, invoke_ns, response_ns).value = fill_block(write_id);
  }
  bool accepts_blocks(const BlockValue& first_value, const BlockValue& second_value) {
    EXPECT_EQ(check_history(history).verdict, Verdict::kOk);
    snapshot.reads = {{1, 0, first_value, "first"}, {2, 0, second_value, "second"}};
    return check_snapshot(history, snapshot).empty();
  }
  bool accepts(uint64_t first_write_id, uint64_t second_write_id) {
    return accepts_blocks(fill_block(first_write_id), fill_block(second_write_id));
  }

  History history;
  ObservedSnapshot snapshot{.invoke_ns = 100, .response_ns = 200};
};

TEST_F(SnapshotCheckerTest, RequiresTheLastWriteThatWasAcknowledgedBeforeTheCommand) {
  add_write(1, 7, 10, 20);
  add_write(1, 8, 30, 99);
  EXPECT_TRUE(accepts(8, 0));
  EXPECT_FALSE(accepts(7, 0));
  EXPECT_FALSE(accepts(0, 0));
}

TEST_F(SnapshotCheckerTest, RejectsAWriteThatWasIssuedAfterTheCommandOrNever) {
  add_write(1, 7, 201, 210);
  EXPECT_TRUE(accepts(0, 0));
  EXPECT_FALSE(accepts(7, 0));
  EXPECT_FALSE(accepts(9, 0));
  EXPECT_FALSE(accepts(kCorruptValue, 0));
}

TEST_F(SnapshotCheckerTest, RejectsALaterWriteWithoutAnAcknowledgedOneOfAnotherVolume) {
  add_write(1, 7, 110, 120);
  add_write(2, 8, 121, 130);
  EXPECT_TRUE(accepts(0, 0));
  EXPECT_TRUE(accepts(7, 0));
  EXPECT_TRUE(accepts(7, 8));
  EXPECT_FALSE(accepts(0, 8));
}

TEST_F(SnapshotCheckerTest, AcceptsEitherOfTwoConcurrentWrites) {
  add_write(1, 7, 110, 125);
  add_write(2, 8, 121, 130);
  EXPECT_TRUE(accepts(0, 8));
  EXPECT_TRUE(accepts(7, 0));
}

TEST_F(SnapshotCheckerTest, RejectsALaterWriteWithoutAnUnacknowledgedOneThatWasRead) {
  add_write(1, 7, 110, 115).outcome = Outcome::kFailed;
  add_write(2, 8, 140, 150);
  EXPECT_TRUE(accepts(0, 8));
  EXPECT_TRUE(accepts(7, 8));
  add_read(1, 7, 120, 130);
  EXPECT_FALSE(accepts(0, 8));
}

TEST_F(SnapshotCheckerTest, RejectsALaterDiscardWithoutAnAcknowledgedWrite) {
  add_write(2, 6, 10, 20);
  add_write(1, 7, 110, 120);
  add_operation(OperationKind::kDiscard, 2, 121, 130);
  EXPECT_TRUE(accepts(0, 6));
  EXPECT_TRUE(accepts(7, 0));
  EXPECT_FALSE(accepts(0, 0));
}

TEST_F(SnapshotCheckerTest, AttributesZerosToTheEarliestDiscardThatExplainsThem) {
  add_write(2, 6, 10, 20);
  add_operation(OperationKind::kDiscard, 2, 105, 140);
  add_write(1, 7, 110, 120);
  add_operation(OperationKind::kDiscard, 2, 121, 130);
  EXPECT_TRUE(accepts(0, 0));
}

TEST_F(SnapshotCheckerTest, RejectsALaterWriteWithoutAnAcknowledgedDiscard) {
  add_write(1, 6, 10, 20);
  add_operation(OperationKind::kDiscard, 1, 110, 120);
  add_write(2, 8, 121, 130);
  EXPECT_TRUE(accepts(0, 8));
  EXPECT_FALSE(accepts(6, 8));
}

TEST_F(SnapshotCheckerTest, RejectsATornBlockAndOrdersSectorWrites) {
  add_write(1, 7, 110, 120);
  add_write(1, 8, 121, 130).sector_mask = 1;
  EXPECT_TRUE(accepts_blocks({8, 7, 7, 7, 7, 7, 7, 7}, {}));
  EXPECT_FALSE(accepts_blocks({8, 0, 0, 0, 0, 0, 0, 0}, {}));
  EXPECT_FALSE(accepts_blocks({7, 7, 7, 7, 0, 0, 0, 0}, {}));
}

TEST_F(SnapshotCheckerTest, RejectsACompareAndWriteThatFailedItsComparison) {
  Operation& comparison = add_operation(OperationKind::kCompareAndWrite, 1, 110, 120);
  comparison.write_id = 7;
  comparison.outcome = Outcome::kMiscompare;
  add_write(1, 6, 10, 20);
  EXPECT_TRUE(accepts(6, 0));
  EXPECT_FALSE(accepts(7, 0));
}

TEST_F(SnapshotCheckerTest, RejectsAChangeAndUnequalCopiesAlthoughEachValueIsValid) {
  add_write(1, 7, 110, 115).outcome = Outcome::kFailed;
  EXPECT_TRUE(accepts(0, 0));
  EXPECT_TRUE(accepts(7, 0));
  snapshot.reads.push_back({1, 0, fill_block(7), "a later read"});
  EXPECT_TRUE(check_snapshot(history, snapshot).empty());
  snapshot.reads.push_back({1, 0, fill_block(0), "the mirror"});
  const std::vector<Finding> findings = check_snapshot(history, snapshot);
  ASSERT_EQ(findings.size(), 1);
  EXPECT_NE(findings[0].description.find("the mirror"), std::string::npos);
}

// Write 7 is in the snapshot, write 8 replaces it, and the resend of write 7 replaces that.
TEST_F(SnapshotCheckerTest, OnlyAResentWriteMayTakeEffectTwice) {
  add_write(1, 7, 110, 400);
  add_write(1, 8, 210, 220);
  add_read(1, 8, 230, 240);
  add_read(1, 7, 410, 420);
  EXPECT_FALSE(accepts(7, 0));
  snapshot.resent_write_ids = {7};
  EXPECT_TRUE(accepts(7, 0));
  EXPECT_FALSE(accepts(8, 0));
}

TEST_F(SnapshotCheckerTest, ResentWriteStillNeedsItsPredecessors) {
  add_write(2, 6, 101, 105);
  add_write(1, 7, 110, 400);
  snapshot.resent_write_ids = {7};
  EXPECT_TRUE(accepts(7, 6));
  EXPECT_FALSE(accepts(7, 0));
}

}  // namespace
}  // namespace twinblock::history
