// Updates of one block that arrive at a steady rate, through an outage that outlasts their timeout.
#include <gtest/gtest-spi.h>

#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class BlockBacklogTest : public ClientTest {
 protected:
  // Returns the number of submitted writes.
  size_t submit_sector_writes(Client& client, Duration duration) {
    const size_t write_count = duration / arrival_interval_;
    for (size_t index = 0; index < write_count; ++index) {
      start_io(client.volume->write(statuses_.size() * kSectorSize % kBlockSize, sector_));
      simulation_.run_for(arrival_interval_);
    }
    return write_count;
  }
  void run_outage(Client& client, Duration duration) {
    for (Target& target : targets_) fabric_.partition(client.process, target.process);
    submit_sector_writes(client, duration);
    fabric_.heal();
  }
  size_t count_failures(size_t first_index) {
    size_t failure_count = 0;
    for (size_t index = first_index; index < statuses_.size(); ++index) {
      const ErrorCode code = wait_for(statuses_[index]);
      EXPECT_TRUE(code == ErrorCode::kOk || code == ErrorCode::kTimeout);
      failure_count += code == ErrorCode::kOk ? 0 : 1;
    }
    return failure_count;
  }

  Duration arrival_interval_ = 10ms;

 private:
  const std::vector<std::byte> sector_{kSectorSize, std::byte{1}};
};

TEST_F(BlockBacklogTest, SectorWritesSucceedAgainAfterALongOutage) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  fabric_.options.delay = 10ms;
  submit_sector_writes(client, 2s);
  ASSERT_EQ(count_failures(0), 0);
  run_outage(client, 12s);
  submit_sector_writes(client, 10s);
  const size_t first_index = statuses_.size();
  submit_sector_writes(client, 15s);
  EXPECT_EQ(count_failures(first_index), 0);
}

TEST_F(BlockBacklogTest, OutageBelowTheTimeoutFailsNoWrite) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  fabric_.options.delay = 10ms;
  run_outage(client, 6s);
  submit_sector_writes(client, 15s);
  EXPECT_EQ(count_failures(0), 0);
}

using KnownIssueOfSlowWrites = BlockBacklogTest;

TEST_F(KnownIssueOfSlowWrites, SectorWritesSucceedAgainAfterALongOutage) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  fabric_.options.delay = 450ms;
  submit_sector_writes(client, 80ms);
  ASSERT_EQ(count_failures(0), 0);
  arrival_interval_ = 300ms;
  submit_sector_writes(client, 20s);
  ASSERT_EQ(count_failures(0), 0);
  run_outage(client, 14s);
  submit_sector_writes(client, 40s);
  const size_t first_index = statuses_.size();
  submit_sector_writes(client, 15s);
  const size_t failure_count = count_failures(first_index);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0), "failure_count");
}

}  // namespace
}  // namespace twinblock
