// G5: the timeout of NBD requests that wait unread behind the limit of their connection.
#include <gtest/gtest-spi.h>

#include <deque>

#include "frontend/nbd/nbd_connection.h"
#include "initiator/nbd_initiator.h"
#include "unit/frontend/frontend_fixture.h"

namespace twinblock {
namespace {

// Only the first block of the volume is available.
class DeepQueueTest : public FrontendFixture {
 protected:
  static constexpr double kMaxReplySeconds = 13;
  static constexpr double kMaxDefectSeconds = 30;  // Longer is a hang, which no known issue covers.
  static constexpr size_t kLargeReadBytes = 2 << 20;
  static constexpr size_t kLargeReadsPerBatch = 32;  // 64 MiB.

  DeepQueueTest() {
    volume->available_bytes = kBlockSize;
    start_listener([this](std::unique_ptr<Stream> stream) {
      connections.add(std::make_unique<NbdConnection>(process, std::move(stream), exports));
    });
    client = open_connection<NbdInitiator>();
    EXPECT_TRUE(run(client->select_export("volume")).has_value());
  }

  void start_unavailable_reads(size_t read_count, size_t size_bytes) {
    for (; read_count > 0; --read_count) {
      requests.spawn(store_value(client->read(kBlockSize, std::span(buffer).first(size_bytes)),
                                 read_errors.emplace_back()));
    }
  }

  // The first read times out 1 s before the others, so the request behind the limit has time to succeed.
  void start_large_reads(bool has_available_write) {
    start_unavailable_reads(1, kLargeReadBytes);
    simulation.run_for(1s);
    start_unavailable_reads(kLargeReadsPerBatch - 1, kLargeReadBytes);
    if (has_available_write)
      requests.spawn(store_value(client->write(0, std::span(buffer).first(kBlockSize)), write_error));
    start_unavailable_reads(4 * kLargeReadsPerBatch, kLargeReadBytes);
  }

  double measure_last_reply_seconds() {
    const TimePoint start_time = process.get_time();
    while (!requests.is_empty() && process.get_time() < start_time + 120s) simulation.run_for(100ms);
    EXPECT_EQ(std::ranges::count(read_errors, uint32_t{EIO}), read_errors.size());
    return std::chrono::duration<double>(process.get_time() - start_time).count();
  }

  ConnectionSet connections{process};
  std::unique_ptr<NbdInitiator> client;
  std::vector<std::byte> buffer = std::vector<std::byte>(kLargeReadBytes);
  std::deque<std::optional<uint32_t>> read_errors;
  std::optional<uint32_t> write_error;
  TaskScope requests{process};
};

TEST_F(DeepQueueTest, LargeReadsShareOneTimeout) {
  start_large_reads(false);
  EXPECT_LE(measure_last_reply_seconds(), kMaxReplySeconds);
}

TEST_F(DeepQueueTest, TwoQueuesOfReadsShareOneTimeout) {
  start_unavailable_reads(2 * Connection::kMaxRequestCount, kBlockSize);
  EXPECT_LE(measure_last_reply_seconds(), kMaxReplySeconds);
}

using KnownIssueOfDeepQueue = DeepQueueTest;

TEST_F(KnownIssueOfDeepQueue, LargeReadsShareOneTimeoutBesideAWriteToAnAvailableGroup) {
  start_large_reads(true);
  const double reply_seconds = measure_last_reply_seconds();
  EXPECT_EQ(write_error, nbd::kSuccess);
  EXPECT_LE(reply_seconds, kMaxDefectSeconds);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(reply_seconds, kMaxReplySeconds), "reply_seconds");
}

TEST_F(KnownIssueOfDeepQueue, FourQueuesOfReadsShareOneTimeout) {
  start_unavailable_reads(4 * Connection::kMaxRequestCount, kBlockSize);
  const double reply_seconds = measure_last_reply_seconds();
  EXPECT_LE(reply_seconds, kMaxDefectSeconds);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(reply_seconds, kMaxReplySeconds), "reply_seconds");
}

TEST_F(KnownIssueOfDeepQueue, LargeReadsJustAfterABacklogShareOneTimeout) {
  std::deque<std::optional<uint32_t>> write_errors(kLargeReadsPerBatch + 2);
  for (std::optional<uint32_t>& error : write_errors)
    requests.spawn(store_value(client->write(kBlockSize, buffer), error));
  run(requests.wait_for_all());
  EXPECT_EQ(std::ranges::count(write_errors, uint32_t{EIO}), write_errors.size());
  start_unavailable_reads(6 * kLargeReadsPerBatch, kLargeReadBytes);
  const double reply_seconds = measure_last_reply_seconds();
  EXPECT_LE(reply_seconds, kMaxDefectSeconds);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(reply_seconds, 11), "reply_seconds");
}

}  // namespace
}  // namespace twinblock
