#include "tools/history/checker.h"

#include <gtest/gtest.h>

#include <random>

namespace twinblock::history {
namespace {

BlockValue make_value(uint64_t low_sectors, uint64_t high_sectors) {
  return {low_sectors,  low_sectors,  low_sectors,  low_sectors,
          high_sectors, high_sectors, high_sectors, high_sectors};
}

class CheckerTest : public testing::Test {
 protected:
  Operation& add_operation(OperationKind kind, int64_t invoke_ns, int64_t response_ns) {
    return history.operations.emplace_back(Operation{.attachment_id = 1,
                                                     .invoke_ns = invoke_ns,
                                                     .response_ns = response_ns,
                                                     .kind = kind,
                                                     .outcome = Outcome::kOk});
  }
  Operation& add_write(int64_t invoke_ns, int64_t response_ns, uint64_t write_id,
                       uint8_t mask = kAllSectors) {
    Operation& operation = add_operation(OperationKind::kWrite, invoke_ns, response_ns);
    operation.write_id = write_id;
    operation.sector_mask = mask;
    return operation;
  }
  void add_read(int64_t invoke_ns, int64_t response_ns, const BlockValue& value) {
    add_operation(OperationKind::kRead, invoke_ns, response_ns).value = value;
  }
  void add_read(int64_t invoke_ns, int64_t response_ns, uint64_t write_id) {
    add_read(invoke_ns, response_ns, make_value(write_id, write_id));
  }
  Operation& add_compare_and_write(int64_t invoke_ns, int64_t response_ns, uint64_t expected,
                                   uint64_t write_id) {
    Operation& operation = add_operation(OperationKind::kCompareAndWrite, invoke_ns, response_ns);
    operation.value.fill(expected);
    operation.write_id = write_id;
    return operation;
  }
  Verdict get_verdict(const CheckOptions& options = {}) const {
    return check_history(history, options).verdict;
  }

  History history;
};

TEST_F(CheckerTest, ClockToleranceAppliesOnlyBetweenHosts) {
  add_write(0, 10, 1);
  add_write(20, 30, 2);
  add_read(35, 40, 1);
  EXPECT_EQ(get_verdict({.clock_tolerance_ns = 100}), Verdict::kViolation);
  add_read(0, 1, kZeroValue);
  history.operations[3].host = HostIndex{1};
  EXPECT_EQ(get_verdict({.clock_tolerance_ns = 100}), Verdict::kViolation);
  history.operations[2].host = HostIndex{1};
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
  EXPECT_EQ(get_verdict({.clock_tolerance_ns = 4}), Verdict::kViolation);
  EXPECT_EQ(get_verdict({.clock_tolerance_ns = 5}), Verdict::kOk);
}

TEST_F(CheckerTest, RejectsOldValueAfterNewValue) {
  add_write(0, 10, 1);
  add_write(20, 100, 2);
  add_read(30, 40, 2);
  EXPECT_EQ(get_verdict(), Verdict::kOk);
  add_read(50, 60, 1);
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
}

TEST_F(CheckerTest, RejectsZerosWithoutDiscard) {
  add_write(0, 10, 1);
  add_read(20, 30, kZeroValue);
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
  add_operation(OperationKind::kDiscard, 5, 8);
  EXPECT_EQ(get_verdict(), Verdict::kOk);
}

TEST_F(CheckerTest, RejectsTornBlock) {
  add_write(0, 10, 1);
  add_write(0, 10, 2);
  add_read(5, 30, make_value(1, 2));
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
}

TEST_F(CheckerTest, RejectsCorruptSector) {
  add_read(0, 10, kCorruptValue);
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
}

TEST_F(CheckerTest, RejectsOppositeOrdersOfSectorWrites) {
  add_write(0, 100, 1, 0x0f);
  add_write(0, 100, 2, 0xf0);
  add_read(0, 100, make_value(1, 0));
  EXPECT_EQ(get_verdict(), Verdict::kOk);
  add_read(0, 100, make_value(0, 2));
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
}

TEST_F(CheckerTest, RejectsTwoCompareAndWritesOnOneBase) {
  add_write(0, 10, 1);
  add_compare_and_write(20, 30, 1, 2);
  add_compare_and_write(20, 30, 1, 3);
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
  history.operations.back().outcome = Outcome::kMiscompare;
  EXPECT_EQ(get_verdict(), Verdict::kOk);
}

TEST_F(CheckerTest, DecidesManyPartialWritesThatWaitedForOneLock) {
  add_write(0, 2000, 1, 1);  // Only this write explains the miscompare, so it follows the read.
  for (uint8_t index = 1; index <= 60; ++index)
    add_write(index, 2000 + index, 1 + index, static_cast<uint8_t>(index << 1));
  add_operation(OperationKind::kDiscard, 100, 110);
  add_read(1000, 1010, kZeroValue);
  Operation& comparison = add_compare_and_write(1500, 3000, kZeroValue, 100);
  comparison.sector_mask = 1;
  comparison.outcome = Outcome::kMiscompare;
  EXPECT_EQ(get_verdict({.backtrack_limit = 1000}), Verdict::kOk);
}

TEST_F(CheckerTest, DecidesOperationsThatWaitedForTheEndOfAnOutage) {
  constexpr int64_t kOutageEndNs = 1'000'000;
  std::mt19937 generator(1);
  BlockValue value{};
  for (int64_t index = 1; index <= 100; ++index) {
    const auto invoke_ns = static_cast<int64_t>(generator() % kOutageEndNs);
    const int64_t response_ns = kOutageEndNs + 100 * index + static_cast<int64_t>(generator() % 300);
    if (index % 3 == 0) {
      add_read(invoke_ns, response_ns, value);
      continue;
    }
    const uint64_t write_id = index % 3 == 1 ? index : kZeroValue;
    Operation& write = add_write(invoke_ns, response_ns, write_id, static_cast<uint8_t>(generator() | 1));
    if (write_id == kZeroValue) write.kind = OperationKind::kDiscard;
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      if (has_sector(write.sector_mask, sector)) value[sector] = write_id;
    }
  }
  EXPECT_EQ(get_verdict({.backtrack_limit = 1000}), Verdict::kOk);
  add_write(2 * kOutageEndNs, 2 * kOutageEndNs + 1, 1000);
  add_read(3 * kOutageEndNs, 3 * kOutageEndNs + 1, value);
  EXPECT_NE(get_verdict({.backtrack_limit = 1000}), Verdict::kOk);
}

TEST_F(CheckerTest, RejectsMiscompareThatNoWriteExplains) {
  add_write(0, 10, 1);
  add_compare_and_write(20, 30, 1, 2).outcome = Outcome::kMiscompare;
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
  add_write(11, 12, 3).outcome = Outcome::kFailed;
  EXPECT_EQ(get_verdict(), Verdict::kOk);
}

TEST_F(CheckerTest, RejectsFailedWriteOverLaterWrite) {
  add_write(0, 10, 1).outcome = Outcome::kFailed;
  add_write(20, 100, 2);
  add_read(30, 40, 2);
  add_read(50, 60, 1);
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
  history.operations.front().outcome = Outcome::kPending;
  EXPECT_EQ(get_verdict(), Verdict::kOk);
}

TEST_F(CheckerTest, RejectsWriteThatTakesEffectAfterItReturnedFenced) {
  add_write(20, 30, 2).outcome = Outcome::kFenced;
  add_write(0, 10, 1);
  add_read(60, 70, 2);
  EXPECT_EQ(get_verdict(), Verdict::kOk);
  add_read(40, 50, 1);
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
  history.operations.front().outcome = Outcome::kFailed;
  EXPECT_EQ(get_verdict(), Verdict::kOk);
}

TEST_F(CheckerTest, RejectsWriteThatTakesEffectAfterFenceOrConflictingAttach) {
  history.attaches.push_back({.attachment_id = 1, .node = "a", .invoke_ns = 0, .response_ns = 1});
  add_write(2, 10, 1).outcome = Outcome::kFailed;
  add_read(30, 40, kZeroValue);
  add_read(50, 60, 1);
  history.fences.push_back({.node = "b", .invoke_ns = 15, .response_ns = 20});
  EXPECT_EQ(get_verdict(), Verdict::kOk);
  history.fences.back().node = "a";
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
  history.fences.clear();
  history.attaches.push_back(
      {.attachment_id = 2, .mode = AccessMode::kExclusive, .invoke_ns = 15, .response_ns = 20});
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
}

TEST_F(CheckerTest, RejectsZerosFromADiscardThatWasInvokedAfterItsFence) {
  add_write(0, 10, 1);
  add_operation(OperationKind::kDiscard, 30, kNever).outcome = Outcome::kPending;
  add_read(40, 50, kZeroValue);
  EXPECT_EQ(get_verdict(), Verdict::kOk);
  history.fences.push_back({.attachment_id = 1, .invoke_ns = 15, .response_ns = 20});
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
}

TEST_F(CheckerTest, RejectsMiscompareFromAWriteThatWasInvokedAfterItsFence) {
  add_write(0, 10, 1);
  add_write(30, 35, 2).outcome = Outcome::kFailed;
  add_compare_and_write(40, 50, 1, 3).outcome = Outcome::kMiscompare;
  EXPECT_EQ(get_verdict(), Verdict::kOk);
  history.fences.push_back({.attachment_id = 1, .invoke_ns = 15, .response_ns = 20});
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
}

TEST_F(CheckerTest, RejectsAcknowledgedWriteAfterFence) {
  history.fences.push_back({.attachment_id = 1, .invoke_ns = 0, .response_ns = 5});
  add_write(10, 20, 1);
  EXPECT_EQ(get_verdict(), Verdict::kViolation);
}

}  // namespace
}  // namespace twinblock::history
