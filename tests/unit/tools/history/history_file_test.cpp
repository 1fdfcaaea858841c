#include "tools/history/history_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "tools/history/sector_pattern.h"

namespace twinblock::history {
namespace {

class HistoryFileTest : public testing::Test {
 protected:
  void TearDown() override {
    for (const std::string& path : paths) std::filesystem::remove(path);
  }

  const std::string prefix = testing::TempDir() + "history-" + std::to_string(getpid());
  const std::vector<std::string> paths = {prefix + "-1", prefix + "-2"};
};

void record_until_killed(const std::string& path) {
  const auto recorder = std::move(*create_history_file(path, ClockKind::kMonotonic));
  recorder->add_attach({.attachment_id = 7, .node = "node-1"});
  for (uint64_t write_id = 1; write_id <= 100'000; ++write_id) {
    recorder->add_operation({.write_id = write_id, .kind = OperationKind::kWrite}).outcome = Outcome::kOk;
  }
  recorder->add_operation({.write_id = 100'001, .kind = OperationKind::kWrite});
  std::raise(SIGKILL);
}

TEST_F(HistoryFileTest, KeepsAllRecordsAfterSigkill) {
  EXPECT_EXIT(record_until_killed(paths[0]), testing::KilledBySignal(SIGKILL), "");
  const Result<History> history = read_history_files(std::span(paths).first(1));
  ASSERT_TRUE(history.is_ok());
  ASSERT_EQ(history->operations.size(), 100'001U);
  EXPECT_EQ(history->operations[99'999].outcome, Outcome::kOk);
  EXPECT_EQ(history->operations.back().outcome, Outcome::kPending);
  EXPECT_EQ(history->attaches.at(0).node, "node-1");
}

TEST_F(HistoryFileTest, RefusesDifferentClocksAndExistingPath) {
  ASSERT_TRUE(create_history_file(paths[0], ClockKind::kMonotonic).is_ok());
  ASSERT_TRUE(create_history_file(paths[1], ClockKind::kRealtime).is_ok());
  EXPECT_EQ(read_history_files(paths).get_code(), ErrorCode::kInvalidArgument);
  EXPECT_FALSE(create_history_file(paths[0], ClockKind::kMonotonic).is_ok());
}

TEST_F(HistoryFileTest, OffsetAppliesToItsHostAndEachVersion1FileIsAHost) {
  for (const std::string& path : paths)
    (*create_history_file(path, ClockKind::kRealtime))->add_operation({.invoke_ns = 100});
  const auto list_invoke_times = [&] {
    const Result<History> history = read_history_files(paths, {{paths[0], 30}});
    return std::pair(history->operations.at(0).invoke_ns, history->operations.at(1).invoke_ns);
  };
  EXPECT_EQ(list_invoke_times(), std::pair(70L, 70L));
  EXPECT_FALSE(read_history_files(paths, {{paths[0], 30}, {paths[1], 40}}).is_ok());
  EXPECT_FALSE(read_history_files(paths, {{"unlisted", 30}}).is_ok());

  constexpr int kVersionOffset = 16;
  constexpr int kBootIdOffset = 24;
  for (const std::string& path : paths) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(kVersionOffset).put(1).seekp(kBootIdOffset) << std::string(40, '\0');
  }
  EXPECT_EQ(list_invoke_times(), std::pair(70L, 100L));
}

TEST(SectorPatternTest, DetectsFlippedBitAndWrongAddress) {
  std::array<std::byte, 512> sector{};
  EXPECT_EQ(identify_sector({1, 2}, sector), kZeroValue);
  fill_sector({1, 2}, 42, sector);
  EXPECT_EQ(identify_sector({1, 2}, sector), 42U);
  EXPECT_EQ(identify_sector({1, 3}, sector), kCorruptValue);
  EXPECT_EQ(identify_sector({2, 2}, sector), kCorruptValue);
  sector[511] ^= std::byte{1};
  EXPECT_EQ(identify_sector({1, 2}, sector), kCorruptValue);
}

}  // namespace
}  // namespace twinblock::history
