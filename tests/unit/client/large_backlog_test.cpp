// Large requests of one attachment that together need more than their timeout.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class LargeBacklogTest : public ClientTest {
 protected:
  static constexpr size_t kRequestBytes = 8 << 20;

  // Returns how many of `request_count` concurrent reads succeed. The others must time out.
  size_t count_successful_reads(Client& client, size_t request_count) {
    std::vector<Bytes> outputs(request_count, Bytes(kRequestBytes));
    statuses_.clear();
    for (Bytes& output : outputs) start_io(client.volume->read(0, output));
    size_t success_count = 0;
    for (const PendingStatus& status : statuses_) {
      const ErrorCode code = wait_for(status);
      EXPECT_TRUE(code == ErrorCode::kOk || code == ErrorCode::kTimeout);
      success_count += code == ErrorCode::kOk ? 1 : 0;
    }
    return success_count;
  }
};

TEST_F(LargeBacklogTest, RequestsThatFitIntoTheTimeoutSucceed) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1, kRequestBytes)), ErrorCode::kOk);
  // The network is the limit. A slow drive would report an overload, after which requests wait in order (T8).
  fabric_.options.delay = 10ms;
  fabric_.options.window_bytes = 32 << 10;
  ASSERT_EQ(count_successful_reads(client, 2), 2);
  EXPECT_GE(count_successful_reads(client, 24), 2);
  EXPECT_EQ(wait_for(statuses_.front()), ErrorCode::kOk);
}

using LargeDiscardTest = ClientTest;

// 16 chunks of 2 GiB are in flight. A slow network stands for a larger volume.
TEST_F(LargeDiscardTest, DiscardOfAWholeSharedVolumeSucceeds) {
  constexpr uint64_t kSizeBytes = uint64_t{16} << 40;
  create_volume("large", kSizeBytes);
  Client& client = attach(pb::ATTACHMENT_MODE_SHARED, 10s, "large");
  fabric_.options.delay = 20ms;
  ASSERT_EQ(wait_for(start_io(client.volume->write_zeroes(0, kSizeBytes / 16))), ErrorCode::kOk);
  EXPECT_EQ(wait_for(start_io(client.volume->write_zeroes(0, kSizeBytes))), ErrorCode::kOk);
}

TEST_F(LargeDiscardTest, FailsWithinItsTimeoutAfterTheStartOfAnOutage) {
  constexpr uint64_t kSizeBytes = uint64_t{16} << 40;
  create_volume("large", kSizeBytes);
  Client& client = attach(pb::ATTACHMENT_MODE_SHARED, 10s, "large");
  fabric_.options.delay = 20ms;
  const PendingStatus& status = start_io(client.volume->write_zeroes(0, kSizeBytes));
  simulation_.run_for(15s);
  ASSERT_FALSE(status.has_value());
  for (Target& target : targets_) target.process.pause();
  simulation_.run_for(10s);
  ASSERT_TRUE(status.has_value());
  EXPECT_EQ(wait_for(status), ErrorCode::kTimeout);
}

}  // namespace
}  // namespace twinblock
