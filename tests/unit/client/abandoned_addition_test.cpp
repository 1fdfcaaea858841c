// L10: a fence or a returned error ends the effect of an addition that allows gaps, as it does a write's.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

// The holder's node gets the block lock while it is paused, and the waiter's addition is queued behind it.
class AbandonedAdditionTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    reader_ = &attach(pb::ATTACHMENT_MODE_SHARED);
    holder_ = &attach(pb::ATTACHMENT_MODE_SHARED);
    waiter_ = &attach(pb::ATTACHMENT_MODE_SHARED, 400ms);
    simulation_.run_for(10s);

    const PendingStatus& first_status = start_io(reader_->volume->fetch_and_add(0, first_addition_));
    ASSERT_TRUE(simulation_.run_until([&] { return count_requests(Opcode::kLock) == 2; }, 1s));
    reader_->process.pause();
    simulation_.run_for(5ms);
    holder_status_ = &start_io(holder_->volume->fetch_and_add(0, holder_addition_));
    simulation_.run_for(5ms);
    holder_->process.pause();
    waiter_status_ = &start_io(waiter_->volume->fetch_and_add(0, waiter_addition_));
    simulation_.run_for(5ms);
    reader_->process.resume();
    ASSERT_EQ(wait_for(first_status), ErrorCode::kOk);
    simulation_.run_for(5ms);
  }

  uint64_t read_counter_after_holder() {
    holder_->process.resume();
    EXPECT_EQ(wait_for(*holder_status_), ErrorCode::kOk);
    return load_object<uint64_t>(read_bytes(*reader_, 0));
  }

  Addition first_addition_{.addend = 1};
  Addition holder_addition_{.addend = 10, .allows_gaps = true};
  Addition waiter_addition_{.addend = 100, .allows_gaps = true};
  Client* reader_ = nullptr;
  Client* holder_ = nullptr;
  Client* waiter_ = nullptr;
  const PendingStatus* holder_status_ = nullptr;
  const PendingStatus* waiter_status_ = nullptr;
};

TEST_F(AbandonedAdditionTest, AdditionHasNoEffectAfterItsFence) {
  pb::AdminRequest request;
  request.mutable_fence_node()->set_volume_name("data");
  request.mutable_fence_node()->set_node_name(waiter_->process.get_name());
  run_admin(request);
  ASSERT_EQ(load_object<uint64_t>(read_bytes(*reader_, 0)), 1);
  EXPECT_EQ(read_counter_after_holder(), 11);
}

TEST_F(AbandonedAdditionTest, FailedAdditionDoesNotChangeALaterWrite) {
  ASSERT_EQ(wait_for(*waiter_status_), ErrorCode::kTimeout);
  ASSERT_EQ(write_bytes(*waiter_, 0, make_bytes(0)), ErrorCode::kOk);
  EXPECT_LE(read_counter_after_holder(), 10);
}

}  // namespace
}  // namespace twinblock
