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

  ErrorCode change_reservation(Client& client, pb::ReservationAction action, uint64_t current_key,
                               uint64_t other_key) {
    return simulation_
        .run_task(client.volume->change_reservation(make_request(action, current_key, other_key)))
        .get_code();
  }

  static pb::ReservationRequest make_request(pb::ReservationAction action, uint64_t current_key,
                                             uint64_t other_key) {
    pb::ReservationRequest request;
    request.set_action(action);
    request.set_type(pb::RESERVATION_TYPE_WRITE_EXCLUSIVE);
    request.set_current_key(current_key);
    request.set_other_key(other_key);
    return request;
  }

  Task<Status> approve_command() {
    if (++approval_count_ == 2) delay_transmission_();
    co_return {};
  }

  Task<> register_key(Attachment& volume) {
    const pb::ReservationRequest request = make_request(pb::RESERVATION_ACTION_REGISTER, 0, 1);
    const auto result =
        co_await volume.change_approved_reservation(request, [this] { return approve_command(); });
    EXPECT_TRUE(result.is_ok());
  }

  static Task<> run_unapproved_command(Attachment& volume) {
    std::ignore = co_await volume.change_reservation(make_request(pb::RESERVATION_ACTION_REGISTER, 0, 1));
  }

  int approval_count_ = 0;
  std::function<void()> delay_transmission_ = [this] { manager_process_.pause(); };
};

TEST_F(AbandonedReservationTest, DelayedCommandDoesNotStartAfterItsCallerHasLeft) {
  EXPECT_EQ(count_registrants_after_delay(/*is_abandoned=*/true), 0);
}

TEST_F(AbandonedReservationTest, DelayedCommandIsRepeatedWhileItsCallerWaits) {
  EXPECT_EQ(count_registrants_after_delay(/*is_abandoned=*/false), 1);
}

TEST_F(AbandonedReservationTest, DelayedRegisterUndoesNoPreemptionWithinItsLifetime) {
  Client& client = attach(pb::ATTACHMENT_MODE_SHARED);
  Client& survivor = attach(pb::ATTACHMENT_MODE_SHARED);
  ASSERT_EQ(change_reservation(client, pb::RESERVATION_ACTION_REGISTER, 0, 1), ErrorCode::kOk);
  ASSERT_EQ(change_reservation(survivor, pb::RESERVATION_ACTION_REGISTER, 0, 2), ErrorCode::kOk);
  delay_transmission_ = [&] { fabric_.block_link(client.process, manager_process_); };
  TaskScope command(client.process);
  command.spawn(register_key(*client.volume));
  simulation_.run_for(100ms);
  ASSERT_EQ(approval_count_, 2);
  command.cancel_all();
  ASSERT_EQ(change_reservation(survivor, pb::RESERVATION_ACTION_PREEMPT_AND_ABORT, 2, 1), ErrorCode::kOk);
  fabric_.heal();
  simulation_.run_for(20s);
  EXPECT_EQ(simulation_.run_task(survivor.volume->change_reservation({}))->registrants_size(), 1);
}

TEST_F(AbandonedReservationTest, CancelledCommandOfALibraryProgramDoesNotStart) {
  Client& client = attach(pb::ATTACHMENT_MODE_SHARED);
  manager_process_.pause();
  TaskScope command(client.process);
  command.spawn(run_unapproved_command(*client.volume));
  simulation_.run_for(1s);
  command.cancel_all();
  manager_process_.resume();
  simulation_.run_for(20s);
  EXPECT_EQ(simulation_.run_task(client.volume->change_reservation({}))->registrants_size(), 0);
}

}  // namespace
}  // namespace twinblock
