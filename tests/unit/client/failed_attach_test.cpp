// Known issues of an attach whose manager becomes unreachable.
#include <gtest/gtest-spi.h>

#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

using KnownIssue = ClientTest;

TEST_F(KnownIssue, UnansweredPreemptionExceedsAShortTimeout) {
  attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  Client& contender = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  metadata_.latency = 100ms;
  const PendingStatus& status =
      start_attach(contender, {.volume_name = "data", .preempt = true, .attach_timeout = 2s});
  simulation_.run_for(10ms);  // The manager has the first request.
  fabric_.block_link(contender.process, manager_process_);
  simulation_.run_for(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.has_value()), "has_value");
}

TEST_F(KnownIssue, FailedAttachOutlastsACrashOfTheManagerAndTheEndOfItsNode) {
  Client& client = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  ASSERT_EQ(wait_for(start_io(client.volume->detach())), ErrorCode::kOk);
  client.volume.reset();
  for (Target& target : targets_) target.process.pause();
  const PendingStatus& status = start_attach(client, {.volume_name = "data", .attach_timeout = 1s});
  simulation_.run_for(100ms);
  manager_.reset();
  for (Target& target : targets_) target.process.resume();
  ASSERT_EQ(wait_for(status), ErrorCode::kUnavailable);
  ASSERT_EQ(wait_for(start_io(client.node->wait_for_cancellations())), ErrorCode::kTimeout);
  client.node.reset();
  restart_manager();
  simulation_.run_for(30s);
  const int attachment_count = show_volume().volume().attachments_size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(attachment_count, 0), "attachment_count");
}

}  // namespace
}  // namespace twinblock
