#include "target/drive_witness.h"

#include <gtest/gtest.h>

namespace twinblock {
namespace {

TEST(IncarnationHistoryTest, CrashLoopKeepsTheServingIncarnationAndItsLastCommit) {
  pb::IncarnationHistory history;
  append_start(history, 7, 0);
  for (uint64_t count = 0; count < 100; ++count) append_start(history, 100 + count, 50 + count);
  ASSERT_EQ(history.starts_size(), 3);
  EXPECT_EQ(history.starts(0).incarnation(), 7);
  EXPECT_EQ(history.starts(1).opened_commit_sequence(), 50);
  EXPECT_EQ(history.starts(2).incarnation(), 199);
}

TEST(IncarnationHistoryTest, CrashLoopKeepsTheEvidenceOfLostCommits) {
  pb::IncarnationHistory history;
  for (uint64_t count = 0; count < 100; ++count) {
    append_start(history, 100 + count, 50 + count);
    history.mutable_starts()->rbegin()->set_follows_lost_commits(count == 10);
  }
  EXPECT_TRUE(std::ranges::any_of(history.starts(), &pb::IncarnationStart::follows_lost_commits));
}

TEST(IncarnationHistoryTest, OldestIncarnationsAreDropped) {
  pb::IncarnationHistory history;
  for (uint64_t incarnation = 1; incarnation <= 100; ++incarnation)
    append_start(history, incarnation, 10 * incarnation);
  ASSERT_EQ(history.starts_size(), kMaxWitnessedIncarnationCount);
  EXPECT_EQ(history.starts(0).incarnation(), 101 - kMaxWitnessedIncarnationCount);
}

}  // namespace
}  // namespace twinblock
