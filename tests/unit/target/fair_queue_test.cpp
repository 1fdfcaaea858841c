// T8: the window of requests that a drive's store gets.
#include "target/scheduler/fair_queue.h"

#include <gtest/gtest.h>

#include <deque>

#include "sim_environment/simulation.h"

namespace twinblock {
namespace {

constexpr size_t kRequestBytes = 124 << 10;
constexpr size_t kRequestsPerMib = 8;

class FairQueueTest : public testing::Test {
 protected:
  FairQueueTest() {
    while (queue_.has_capacity()) slots_.emplace_back(queue_, kRequestBytes);
  }

  // Completes the oldest request beside a backlog, and fills the window again.
  void complete_request(Duration latency) {
    {
      const FairQueue::Entry waiting_request(queue_, VolumeId{1}, AttachmentId{1}, kRequestBytes);
      slots_.front().record_latency(latency, {});
    }
    slots_.pop_front();
    while (queue_.has_capacity()) slots_.emplace_back(queue_, kRequestBytes);
  }

  sim::Simulation simulation_{1};
  FairQueue queue_{simulation_.add_process("target")};
  std::deque<FairQueue::Slot> slots_;
};

TEST_F(FairQueueTest, WindowExceedsItsInitialSizeOnlyAtALowLatency) {
  for (int index = 0; index < 1000; ++index) complete_request(80ms);
  EXPECT_EQ(slots_.size(), 4 * kRequestsPerMib);
  for (int index = 0; index < 1000; ++index) complete_request(5ms);
  EXPECT_EQ(slots_.size(), 32 * kRequestsPerMib);
}

TEST_F(FairQueueTest, ShortBurstDoesNotGrowTheWindow) {
  for (size_t index = 0; index < 32 * kRequestsPerMib; ++index) complete_request(5ms);
  EXPECT_EQ(slots_.size(), 4 * kRequestsPerMib);
}

TEST_F(FairQueueTest, FastRequestsBetweenSlowOnesDoNotGrowTheWindow) {
  for (int index = 0; index < 4000; ++index) complete_request(index % 4 == 0 ? 15ms : 45ms);
  EXPECT_EQ(slots_.size(), 4 * kRequestsPerMib);
}

TEST_F(FairQueueTest, DriveThatSlowsDownGetsNoRequestUntilItsBacklogIsShort) {
  for (size_t index = 0; index < 3 * kRequestsPerMib; ++index) complete_request(2s);
  EXPECT_EQ(slots_.size(), kRequestsPerMib);
}

}  // namespace
}  // namespace twinblock
