// Large requests of one attachment that together need more than their timeout.
#include <gtest/gtest-spi.h>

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

using KnownIssueOfLargeDiscards = ClientTest;

// All chunks of 2 GiB share one timeout, and 16 are in flight. A slow network stands for a larger volume.
TEST_F(KnownIssueOfLargeDiscards, DiscardOfAWholeSharedVolumeSucceeds) {
  constexpr uint64_t kSizeBytes = uint64_t{16} << 40;
  create_volume("large", kSizeBytes);
  Client& client = attach(pb::ATTACHMENT_MODE_SHARED, 10s, "large");
  fabric_.options.delay = 20ms;
  ASSERT_EQ(wait_for(start_io(client.volume->write_zeroes(0, kSizeBytes / 16))), ErrorCode::kOk);
  const ErrorCode result = wait_for(start_io(client.volume->write_zeroes(0, kSizeBytes)));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(result, ErrorCode::kTimeout), "result");
}

}  // namespace
}  // namespace twinblock
