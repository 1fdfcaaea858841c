// F4 for a reservation command that waits on its way to the manager.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class AbandonedReservationTest : public ClientTest {
 protected:
  // The last transmission waits in the manager's socket for longer than its lifetime.
  int count_registrants_after_delay(bool is_abandoned) {
    Client& client = attach(pb::ATTACHMENT_MODE_SHARED);
    TaskScope command(client.process);
    command.spawn(register_key(*client.volume));
    simulation_.run_for(kReservationLifetime + 500ms);
    if (is_abandoned) command.cancel_all();
    manager_process_.resume();
    simulation_.run_for(20s);
    EXPECT_TRUE(command.is_empty());
    return simulation_.run_task(client.volume->change_reservation({}))->registrants_size();
  }

 private:
  Task<Status> approve_command() {
    if (++approval_count_ == 2) manager_process_.pause();
    co_return {};
  }

  Task<> register_key(Attachment& volume) {
    pb::ReservationRequest request;
    request.set_action(pb::RESERVATION_ACTION_REGISTER);
    request.set_other_key(1);
    const auto result =
        co_await volume.change_approved_reservation(request, [this] { return approve_command(); });
    EXPECT_TRUE(result.is_ok());
  }

  int approval_count_ = 0;
};

TEST_F(AbandonedReservationTest, DelayedCommandDoesNotStartAfterItsCallerHasLeft) {
  EXPECT_EQ(count_registrants_after_delay(/*is_abandoned=*/true), 0);
}

TEST_F(AbandonedReservationTest, DelayedCommandIsRepeatedWhileItsCallerWaits) {
  EXPECT_EQ(count_registrants_after_delay(/*is_abandoned=*/false), 1);
}

}  // namespace
}  // namespace twinblock
