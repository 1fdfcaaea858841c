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

}  // namespace
}  // namespace twinblock
