// L9, and the fence timeout of F2.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class LockRevocationTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    holder_ = &attach(pb::ATTACHMENT_MODE_SHARED, 5min);
    waiter_ = &attach(pb::ATTACHMENT_MODE_SHARED);
    simulation_.run_for(10s);
  }

  // Starts a compare-and-write of sector 0, which miscompares if it runs twice.
  const PendingStatus& pause_holder_after(Opcode opcode) {
    requests_.clear();
    const PendingStatus& status = start_io(holder_->volume->compare_and_write(0, zeros_, holder_sector_));
    EXPECT_TRUE(simulation_.run_until([&] { return count_requests(opcode) == 2; }, 1s));
    holder_->process.pause();
    return status;
  }

  Duration measure_waiter_stall() {
    simulation_.run_for(5ms);
    const Duration start_time = simulation_.get_elapsed_time();
    EXPECT_EQ(write_bytes(*waiter_, kSectorSize, waiter_sector_), ErrorCode::kOk);
    return simulation_.get_elapsed_time() - start_time;
  }

  void expect_both_writes(const PendingStatus& holder_status) {
    EXPECT_EQ(wait_for(holder_status), ErrorCode::kOk);
    EXPECT_EQ(read_bytes(*waiter_, 0, kSectorSize), holder_sector_);
    EXPECT_EQ(read_bytes(*holder_, kSectorSize, kSectorSize), waiter_sector_);
  }

  void set_fence_timeout(uint32_t timeout_seconds) {
    pb::UpdateVolume update;
    update.set_fence_timeout_seconds(timeout_seconds);
    update_volume(update);
    simulation_.run_for(100ms);
  }

  const Bytes zeros_ = make_bytes(0, kSectorSize);
  const Bytes holder_sector_ = make_bytes(1, kSectorSize);
  const Bytes waiter_sector_ = make_bytes(2, kSectorSize);
  Client* holder_ = nullptr;
  Client* waiter_ = nullptr;
};

TEST_F(LockRevocationTest, PausedHolderLosesItsLockAndCompletesItsUpdateOnce) {
  for (const Opcode opcode : {Opcode::kLock, Opcode::kLockedWrite, Opcode::kLock, Opcode::kLockedWrite}) {
    ASSERT_EQ(write_bytes(*waiter_, 0, make_bytes(0)), ErrorCode::kOk);
    const PendingStatus& status = pause_holder_after(opcode);
    const Duration stall = measure_waiter_stall();
    EXPECT_GT(stall, 900ms);
    EXPECT_LT(stall, 1500ms);
    holder_->process.resume();
    expect_both_writes(status);
    simulation_.run_for(2s);
  }
}

TEST_F(LockRevocationTest, SupersededWriteOfARevokedHolderSucceeds) {
  const PendingStatus& status = pause_holder_after(Opcode::kLock);
  simulation_.run_for(5ms);
  ASSERT_EQ(write_bytes(*waiter_, 0, make_bytes(3)), ErrorCode::kOk);
  holder_->process.resume();
  ASSERT_TRUE(simulation_.run_until([&] { return count_requests(Opcode::kLockedWrite) == 2; }, 1s));
  for (const Target& target : targets_) fabric_.block_link(target.process, holder_->process);
  holder_->process.pause();
  measure_waiter_stall();
  for (const Target& target : targets_) fabric_.reset_connections(holder_->process, target.process);
  fabric_.heal();
  holder_->process.resume();
  EXPECT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_EQ(read_bytes(*holder_, 0, kSectorSize), make_bytes(3, kSectorSize));
  EXPECT_EQ(read_bytes(*holder_, kSectorSize, kSectorSize), waiter_sector_);
}

TEST_F(LockRevocationTest, ExitedHolderLosesItsLockAtOnce) {
  pause_holder_after(Opcode::kLock);
  simulation_.run_for(5ms);
  tasks_.cancel_all();
  holder_->volume.reset();
  holder_->node.reset();
  holder_->process.resume();
  EXPECT_LT(measure_waiter_stall(), 100ms);
}

TEST_F(LockRevocationTest, RunningHolderKeepsItsLock) {
  for (const Target& target : targets_) fabric_.stall_connections(target.process, holder_->process, 2s);
  const PendingStatus& status = start_io(holder_->volume->compare_and_write(0, zeros_, holder_sector_));
  EXPECT_GT(measure_waiter_stall(), 1500ms);
  expect_both_writes(status);
}

TEST_F(LockRevocationTest, SilentHolderThatTakesTheLockAgainIsFenced) {
  set_fence_timeout(90);
  fabric_.partition(holder_->process, manager_process_);
  fabric_.partition(holder_->process, get_replica_target(1).process);
  const uint32_t epoch = show_volume().groups(0).epoch();
  start_io(holder_->volume->write(0, holder_sector_));
  simulation_.run_for(9s);
  EXPECT_EQ(show_volume().groups(0).epoch(), epoch + 1);
  EXPECT_EQ(show_volume().volume().attachments_size(), 1);
  EXPECT_LT(measure_waiter_stall(), 100ms);
}

TEST_F(LockRevocationTest, HolderOutlastsAPauseBelowTheFenceTimeout) {
  set_fence_timeout(90);
  const PendingStatus& status = pause_holder_after(Opcode::kLock);
  EXPECT_LT(measure_waiter_stall(), 1500ms);
  simulation_.run_for(60s);
  holder_->process.resume();
  expect_both_writes(status);
}

TEST_F(LockRevocationTest, ConflictingAttachIsRefusedUntilTheFenceTimeout) {
  set_fence_timeout(30);
  ASSERT_EQ(wait_for(start_io(waiter_->volume->detach())), ErrorCode::kOk);
  holder_->process.pause();
  simulation_.run_for(10s);
  const AttachOptions options{.volume_name = "data", .mode = pb::ATTACHMENT_MODE_EXCLUSIVE};
  EXPECT_EQ(wait_for(start_attach(*waiter_, options)), ErrorCode::kBusy);
  simulation_.run_for(22s);
  EXPECT_EQ(show_volume().volume().attachments_size(), 0);
  holder_->process.resume();
  EXPECT_EQ(write_bytes(*holder_, 0, holder_sector_), ErrorCode::kFenced);
}

}  // namespace
}  // namespace twinblock
