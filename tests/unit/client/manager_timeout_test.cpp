#include "protocol/control_channel.h"
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

TEST_F(ClientTest, ReservationCommandsAndDetachUseTheAttachTimeout) {
  Client& client = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  const auto volume =
      simulation_.run_task(client.node->attach({.volume_name = "data", .attach_timeout = 1s}));
  manager_.reset();
  for (int count = 0; count < 3 * kMaxPendingReservationCommandCount; ++count) {
    start_io([](Attachment& attachment) -> Task<Status> {
      const pb::ReservationRequest request;
      co_return (co_await attachment.change_reservation(request)).get_status();
    }(**volume));
  }
  simulation_.run_for(1010ms);
  for (const PendingStatus& status : statuses_) EXPECT_TRUE(status.has_value() && !status->is_ok());
  const Duration start_time = simulation_.get_elapsed_time();
  EXPECT_EQ(wait_for(start_io((*volume)->detach())), ErrorCode::kUnavailable);
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 1010ms);
  tasks_.cancel_all();

  restart_manager();
  wait_until_healthy();
  EXPECT_EQ(show_volume().volume().attachments_size(), 1);
}

class UnverifiedLeaderTest : public ClientTest {
 protected:
  void stop_targets() {
    for (Target& target : targets_) target.shard.reset();
  }
  void start_targets() {
    for (Target& target : targets_) start_target(target);
  }
};

TEST_F(UnverifiedLeaderTest, ConfirmedPreemptionFailsAndIsCancelledLater) {
  attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  Client& contender = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  stop_targets();
  const PendingStatus& status = start_attach(contender, {.volume_name = "data", .preempt = true});
  simulation_.run_for(1s);
  restart_manager();
  ASSERT_TRUE(simulation_.run_until([&] { return status.has_value(); }, 60s));
  EXPECT_EQ(status->get_code(), ErrorCode::kUnavailable);
  start_targets();
  wait_until_healthy();
  simulation_.run_for(2s);
  EXPECT_EQ(show_volume().volume().attachments_size(), 1);
}

TEST_F(UnverifiedLeaderTest, ResumeWaitsForTheVerification) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  stop_targets();
  restart_manager();
  const PendingStatus& status = start_attach(
      client,
      {.volume_name = "data", .attach_timeout = 1h, .resumed_attachment_id = client.volume->get_id()});
  simulation_.run_for(60s);
  start_targets();
  EXPECT_EQ(wait_for(status), ErrorCode::kOk);
}

TEST_F(UnverifiedLeaderTest, RefusedReleaseIsRepeatedOnceASecond) {
  Client& client = attach(pb::ATTACHMENT_MODE_SHARED);
  manager_.reset();
  simulation_.run_for(1s);
  metadata_.content.clear();
  restart_manager();
  simulation_.run_for(10s);
  const uint64_t previous_count = client.node->get_statistics().manager_message_count;
  client.volume->abort_io();
  simulation_.run_for(10s);
  EXPECT_NEAR(client.node->get_statistics().manager_message_count - previous_count, 20, 4);
}

}  // namespace
}  // namespace twinblock
