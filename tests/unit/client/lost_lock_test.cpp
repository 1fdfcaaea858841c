// L4 for a node that loses its write access while it reads the outcome of its update.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class LostLockTest : public ClientTest {
 protected:
  static constexpr uint64_t kSizeBytes = 16 << 20;
  static constexpr uint64_t kOffsetBytes = kSizeBytes - kBlockSize;  // A copy reaches it last.

  void SetUp() override {
    ClientTest::SetUp();
    holder_ = &attach(pb::ATTACHMENT_MODE_SHARED, 5min);
    peer_ = &attach(pb::ATTACHMENT_MODE_SHARED);
    pb::UpdateVolume update;
    update.set_fence_timeout_seconds(120);
    update_volume(update);
    for (uint64_t offset_bytes = 0; offset_bytes < kSizeBytes; offset_bytes += 1 << 20)
      ASSERT_EQ(write_bytes(*peer_, offset_bytes, make_bytes(7, 1 << 20)), ErrorCode::kOk);
    simulation_.run_for(10s);
  }

  void pause_holder_after(Opcode opcode) {
    requests_.clear();
    holder_->process.resume();
    ASSERT_TRUE(simulation_.run_until([&] { return count_requests(opcode) == 2; }, 5s));
    holder_->process.pause();
  }

  // Meanwhile its write becomes settled.
  void drop_replies_and_revoke_lock() {
    for (const Target& target : targets_) fabric_.block_link(target.process, holder_->process);
    simulation_.run_for(5ms);
    EXPECT_EQ(wait_for(start_io(peer_->volume->compare_and_write(kOffsetBytes, old_sector_, old_sector_))),
              ErrorCode::kMiscompare);
    simulation_.run_for(3s);
    for (const Target& target : targets_) fabric_.reset_connections(holder_->process, target.process);
    fabric_.heal();
  }

  void reserve_for_peer() {
    pb::ReservationRequest request;
    request.set_action(pb::RESERVATION_ACTION_REGISTER);
    request.set_type(pb::RESERVATION_TYPE_WRITE_EXCLUSIVE);
    request.set_other_key(1);
    ASSERT_TRUE(simulation_.run_task(peer_->volume->change_reservation(request)).is_ok());
    request.set_action(pb::RESERVATION_ACTION_ACQUIRE);
    request.set_current_key(1);
    request.set_other_key(0);
    ASSERT_TRUE(simulation_.run_task(peer_->volume->change_reservation(request)).is_ok());
  }

  const Bytes old_sector_ = make_bytes(7, kSectorSize);
  const Bytes new_sector_ = make_bytes(1, kSectorSize);
  Client* holder_ = nullptr;
  Client* peer_ = nullptr;
};

TEST_F(LostLockTest, UpdateThatASyncingReplicaLacksIsNotAcknowledged) {
  const PendingStatus& status =
      start_io(holder_->volume->compare_and_write(kOffsetBytes, old_sector_, new_sector_));
  pause_holder_after(Opcode::kLockedWrite);
  drop_replies_and_revoke_lock();
  for (const Target& target : targets_) target.disk->faults.latency = 40ms;
  get_replica_target(1).shard.reset();
  simulation_.run_for(200ms);
  pause_holder_after(Opcode::kLock);
  reserve_for_peer();
  holder_->process.resume();

  EXPECT_EQ(wait_for(status), ErrorCode::kReservationConflict);
  EXPECT_EQ(show_volume().groups(0).replicas(1).state(), pb::REPLICA_STATE_SYNCING);
  EXPECT_EQ(read_bytes(*holder_, kOffsetBytes, kSectorSize), new_sector_);
}

}  // namespace
}  // namespace twinblock
