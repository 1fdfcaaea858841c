#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

TEST_F(ClientTest, PreemptionTimesOutIfTheManagerDiesDuringItsFence) {
  attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  Client& contender = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  for (Target& target : targets_) target.process.pause();
  const PendingStatus& status =
      start_attach(contender, {.volume_name = "data", .preempt = true, .attach_timeout = 2s});
  simulation_.run_for(500ms);
  manager_.reset();
  simulation_.run_for(1510ms);
  ASSERT_TRUE(status.has_value());
  EXPECT_EQ(status->get_code(), ErrorCode::kUnavailable);
}

TEST_F(ClientTest, DelayedPreemptionTimesOutAndHasNoLaterEffect) {
  Client& holder = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  Client& contender = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  metadata_.latency = 100ms;
  const PendingStatus& status = start_attach(contender, {.volume_name = "data", .preempt = true});
  simulation_.run_for(10ms);  // The manager has the first request.
  fabric_.block_link(contender.process, manager_process_);
  simulation_.run_for(30s);
  ASSERT_TRUE(status.has_value());
  EXPECT_FALSE(status->is_ok());
  fabric_.heal();
  simulation_.run_for(10s);
  EXPECT_EQ(write_bytes(holder, 0, make_bytes(1)), ErrorCode::kOk);
}

}  // namespace
}  // namespace twinblock
