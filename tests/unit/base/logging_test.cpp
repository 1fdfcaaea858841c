#include "base/logging.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/log_queue.h"
#include "base/log_rate_limiter.h"

namespace twinblock {
namespace {

void block_standard_error() {
  std::array<int, 2> descriptors{};
  TWINBLOCK_CHECK(pipe(descriptors.data()) == 0);
  const std::string filler(fcntl(descriptors[1], F_GETPIPE_SZ), 'x');
  TWINBLOCK_CHECK(write(descriptors[1], filler.data(), filler.size()) == std::ssize(filler));
  dup2(descriptors[1], STDERR_FILENO);
}

TEST(LogQueue, CountsTheLinesThatABlockedOutputDrops) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  LogQueue queue(descriptors[1]);
  constexpr int kLineCount = 5000;
  for (int index = 0; index < kLineCount; ++index) queue.push_line(std::string(1023, 'x') + "\n");
  queue.push_final_line("final\n");
  EXPECT_FALSE(queue.wait_until_empty(1ms));
  std::string output;
  while (!output.ends_with("final\n")) {
    std::array<char, 4096> buffer{};
    output.append(buffer.data(), read(descriptors[0], buffer.data(), buffer.size()));
  }
  EXPECT_TRUE(queue.wait_until_empty(60s));
  EXPECT_LT(output.size(), 3 * LogQueue::kCapacityBytes);
  int64_t line_count = std::ranges::count(output, 'x') / 1023;
  for (size_t offset = 0; (offset = output.find("dropped ", offset)) != std::string::npos; ++offset)
    line_count += std::stoi(output.substr(offset + 8, 10));
  EXPECT_EQ(line_count, kLineCount);
  for (const int descriptor : descriptors) close(descriptor);
}

TEST(LogRateLimiter, LimitsIdenticalMessagesAndReportsTheirCount) {
  LogRateLimiter limiter;
  const TimePoint now;
  for (int index = 0; index < 100; ++index)
    EXPECT_EQ(limiter.admit_message("block 1 is damaged", now).has_value(), index < 3);
  EXPECT_EQ(limiter.admit_message("target-1 is down", now), 0);
  EXPECT_EQ(limiter.admit_message("block 1 is damaged", now + 10s), 97);
  EXPECT_EQ(limiter.admit_message("block 1 is damaged", now + 10s), std::nullopt);
}

TEST(LogRateLimiter, LimitsMessagesThatDifferInNumbers) {
  LogRateLimiter limiter;
  const TimePoint now;
  for (int index = 0; index < 10'000; ++index)
    ASSERT_EQ(limiter.admit_message(fmt::format("block {} is damaged", index), now).has_value(), index < 200);
  EXPECT_EQ(limiter.admit_message("block 0 is damaged", now + 1s), 9800);
}

TEST(LogRateLimiter, CanAdmitEveryDistinctMessage) {
  LogRateLimiter limiter;
  const TimePoint now;
  for (int index = 0; index < 5000; ++index)
    ASSERT_EQ(limiter.admit_distinct_message(fmt::format("node-{}", index % 1000), now).has_value(),
              index < 3000);
  EXPECT_EQ(limiter.admit_distinct_message("node-0", now + 10s), 2);
}

void log_and_exit() {
  install_default_logger();
  spdlog::error("last message");
  std::exit(3);
}

void log_and_fail_check() {
  install_default_logger();
  spdlog::error("last message");
  TWINBLOCK_CHECK(false);
}

TEST(LoggingDeathTest, LastMessagesAppear) {
  EXPECT_EXIT(log_and_exit(), testing::ExitedWithCode(3), "last message");
  EXPECT_DEATH(log_and_fail_check(), "last message\n.*check failed");
}

TEST(LoggingDeathTest, BlockedStandardErrorDoesNotPreventTermination) {
  EXPECT_EXIT((block_standard_error(), log_and_exit()), testing::ExitedWithCode(3), "");
  EXPECT_EXIT((block_standard_error(), log_and_fail_check()), testing::KilledBySignal(SIGABRT), "");
}

}  // namespace
}  // namespace twinblock
