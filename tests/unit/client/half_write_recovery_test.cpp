// Recovery around a write that had reached only one replica when a mirror left the group.
#include <gtest/gtest-spi.h>

#include "unit/client/eviction_fixture.h"

namespace twinblock {
namespace {

class HalfWriteTest : public EvictionFixture {
 protected:
  static constexpr uint64_t kOffsetBytes = (kChunkCount - 1) * kChunkBytes;
  static constexpr uint8_t kOldValue = kChunkCount;
  static constexpr uint8_t kNewValue = 0x77;

  // The write reaches only `first_`, until the network heals.
  const PendingStatus& start_half_write() {
    fabric_.partition(writer_->process, second_->process);
    fabric_.partition(first_->process, second_->process);
    const PendingStatus& status = start_io(writer_->volume->write(kOffsetBytes, new_data_));
    simulation_.run_for(50ms);
    return status;
  }

  void replace_first_replica() {
    first_->shard.reset();
    ASSERT_TRUE(wait_until([this] { return !get_replica_state(*first_); }));
  }

  void fence_half_write() {
    delay_copies_from(*second_);
    start_half_write();
    writer_->process.pause();
    replace_first_replica();
    pb::AdminRequest request;
    request.mutable_fence_node()->set_volume_name("data");
    request.mutable_fence_node()->set_node_name(writer_->process.get_name());
    run_admin(request);
    fabric_.heal();
  }

  // Loses all members during their rebuild, and salvages the group from `first_`.
  void accept_first_replica_alone() {
    pb::AdminRequest request;
    pb::SalvageVolume& salvage = *request.mutable_salvage_volume();
    salvage.set_name("data");
    salvage.set_accept_unproven_blocks(true);
    Target& successor = get_replica_target(1);
    ASSERT_EQ(get_replica_state(successor), pb::REPLICA_STATE_SYNCING);
    for (Target* member : {second_, &successor}) {
      salvage.add_assumed_lost(member->process.get_name());
      member->shard.reset();
    }
    start_target(*first_);
    simulation_.run_for(5s);
    run_admin(request);
  }

  Bytes read_block() { return read_bytes(attach(pb::ATTACHMENT_MODE_READ_ONLY), kOffsetBytes); }

  const Bytes new_data_ = make_bytes(kNewValue);
};

TEST_F(HalfWriteTest, AcceptanceSkipsAWriteThatAFenceHasDropped) {
  fence_half_write();
  accept_first_replica_alone();
  EXPECT_TRUE(read_block() == make_bytes(kOldValue));
}

TEST_F(HalfWriteTest, AcceptanceSelectsAWriteWhoseResendWasAcknowledged) {
  delay_copies_from(*second_);
  const PendingStatus& status = start_half_write();
  replace_first_replica();
  fabric_.heal();
  ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  ASSERT_EQ(wait_for(start_io(writer_->volume->detach())), ErrorCode::kOk);
  simulation_.run_for(1s);
  accept_first_replica_alone();
  EXPECT_TRUE(read_block() == new_data_);
}

TEST_F(HalfWriteTest, AcceptanceSelectsAWriteThatWasResentAfterTheFenceOfAnotherWriter) {
  ASSERT_EQ(wait_for(start_io(writer_->volume->detach())), ErrorCode::kOk);
  Client& other_writer = attach(pb::ATTACHMENT_MODE_SHARED);
  writer_ = &attach(pb::ATTACHMENT_MODE_SHARED, 60s);
  delay_copies_from(*second_);
  // The token has been issued when the data is sent.
  fabric_.send_observer = [&](const sim::Process& source, const sim::Process& /*destination*/, ByteSpan bytes,
                              bool /*is_from_initiator*/) {
    if (&source == &writer_->process && bytes.size() >= kBlockSize) {
      fabric_.partition(writer_->process, second_->process);
      fabric_.partition(first_->process, second_->process);
    }
  };
  const PendingStatus& status = start_io(writer_->volume->write(kOffsetBytes, new_data_));
  simulation_.run_for(50ms);
  fabric_.send_observer = nullptr;
  replace_first_replica();
  ASSERT_EQ(wait_for(start_io(other_writer.volume->detach())), ErrorCode::kOk);
  simulation_.run_for(500ms);
  ASSERT_FALSE(status.has_value());
  fabric_.heal();
  ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  accept_first_replica_alone();
  EXPECT_TRUE(read_block() == new_data_);
}

using KnownIssueOfHalfWrites = HalfWriteTest;

TEST_F(KnownIssueOfHalfWrites, SalvageKeepsTheContentBelowAFencedWrite) {
  fence_half_write();
  second_->shard.reset();
  start_target(*first_);
  simulation_.run_for(5s);
  pb::AdminRequest request;
  request.mutable_salvage_volume()->set_name("data");
  request.mutable_salvage_volume()->add_assumed_lost(second_->process.get_name());
  const pb::AdminReply reply = run_admin(request);
  ASSERT_LE(reply.lost_ranges_size(), 1);
  read_block();
  const bool is_lost = statuses_.back()->get_code() == ErrorCode::kDataLoss;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_lost), "is_lost");
}

TEST_F(KnownIssueOfHalfWrites, RestoredMembersTakeAResentWriteFromAFormerReplicaThatReturnsLate) {
  // The targets that stay up must be a majority.
  for (const char* name : {"target-6", "target-7"}) add_target(name);
  simulation_.run_for(70s);
  const PendingStatus& status = start_half_write();
  writer_->process.pause();
  replace_first_replica();
  fabric_.heal();
  fabric_.partition(writer_->process, second_->process);
  wait_until_healthy();
  Target* const members[] = {&get_replica_target(0), &get_replica_target(1)};
  manager_.reset();
  const std::shared_ptr<sim::Disk> images[] = {members[0]->disk->clone(), members[1]->disk->clone()};
  fabric_.heal();
  writer_->process.resume();
  ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  writer_->process.pause();
  for (const int index : {0, 1}) {
    members[index]->shard.reset();
    members[index]->disk->restore(*images[index]);
    members[index]->commit_counters = nullptr;
    start_target(*members[index]);
  }
  restart_manager();
  simulation_.run_for(20s);
  start_target(*first_);
  wait_until_healthy();
  const bool is_outdated = read_block() == make_bytes(kOldValue);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_outdated), "is_outdated");
}

TEST_F(KnownIssueOfHalfWrites, ReturnedMirrorDisprovesACorruptWriteAfterARestartOfItsHolder) {
  for (Target& target : targets_) {
    if (&target == first_ || &target == second_) continue;
    target.shard.reset();
    simulation_.run_for(1s);
    pb::AdminRequest request;
    request.mutable_change_target()->set_target_name(target.process.get_name());
    request.mutable_change_target()->set_action(pb::TARGET_ACTION_REMOVE);
    run_admin(request);
  }
  start_half_write();
  writer_->process.pause();
  second_->shard.reset();
  fabric_.heal();
  ASSERT_TRUE(wait_until([this] { return !get_replica_state(*second_); }));
  simulation_.run_for(1s);
  first_->shard.reset();
  start_target(*first_);
  simulation_.run_for(3s);
  damage_blocks(*first_, kNewValue);
  start_target(*second_);
  ASSERT_TRUE(wait_until([this] { return is_serving_from(*second_); }));
  simulation_.run_for(5s);
  read_block();
  const bool is_torn =
      statuses_.back()->get_code() == ErrorCode::kDataLoss &&
      std::ranges::count(get_status().problems(), pb::PROBLEM_CAUSE_TORN_BLOCKS, &pb::Problem::cause) > 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_torn), "is_torn");
}

}  // namespace
}  // namespace twinblock
