// Recovery around a write that had reached only one replica when a mirror left the group.
#include <gmock/gmock.h>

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
    replace_first_replica_and_fence_writer();
  }

  void replace_first_replica_and_fence_writer() {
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

  pb::AdminReply salvage_without_second_replica() {
    second_->shard.reset();
    start_target(*first_);
    simulation_.run_for(5s);
    pb::AdminRequest request;
    request.mutable_salvage_volume()->set_name("data");
    request.mutable_salvage_volume()->add_assumed_lost(second_->process.get_name());
    return run_admin(request);
  }

  // `other_data` is half-written too, at the start of the volume.
  void serve_half_write_alone(ByteSpan other_data = {}) {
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
    if (!other_data.empty()) {
      start_io(writer_->volume->write(0, other_data));
      simulation_.run_for(50ms);
    }
    writer_->process.pause();
    second_->shard.reset();
    fabric_.heal();
    ASSERT_TRUE(wait_until([this] { return !get_replica_state(*second_); }));
    simulation_.run_for(1s);
  }

  // The mirror then returns.
  void restart_holder_and_corrupt_write() {
    first_->shard.reset();
    start_target(*first_);
    simulation_.run_for(3s);
    damage_blocks(*first_, kNewValue);
    start_target(*second_);
    ASSERT_TRUE(wait_until([this] { return is_serving_from(*second_); }));
    simulation_.run_for(5s);
  }

  // They restart without a witness.
  void reboot_members() {
    const std::array members{&get_replica_target(0), &get_replica_target(1)};
    for (Target* member : members) member->shard.reset();
    for (Target* member : members) {
      member->commit_counters = nullptr;
      start_target(*member);
    }
  }

  // The targets that stay up must be a majority.
  void add_majority() {
    for (const char* name : {"target-6", "target-7"}) add_target(name);
    simulation_.run_for(70s);
  }

  ErrorCode get_read_result() {
    read_block();
    return statuses_.back()->get_code();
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

TEST_F(HalfWriteTest, SalvageNamesNoVolumeWhoseLostBlocksWereAllAccepted) {
  fence_half_write();
  accept_first_replica_alone();
  const Result<pb::AdminReply> reply = salvage_volume();
  ASSERT_TRUE(reply.is_ok()) << reply.get_status().get_message();
  EXPECT_TRUE(reply->unlisted_volume_names().empty()) << reply->message();
}

TEST_F(HalfWriteTest, WaitForAnAbsentMirrorDoesNotSayThatDataIsLost) {
  for (Target* mirror : {first_, second_}) mirror->shard.reset();
  first_->commit_counters = nullptr;
  start_target(*first_);
  simulation_.run_for(10s);
  const pb::Problem problem = get_status().problems(0);
  ASSERT_EQ(problem.wait_cause(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  EXPECT_THAT(problem.action(), testing::HasSubstr("; if they are lost permanently, run"));
}

TEST_F(HalfWriteTest, SalvageKeepsTheContentBelowAFencedWrite) {
  fence_half_write();
  const pb::AdminReply reply = salvage_without_second_replica();
  EXPECT_EQ(reply.lost_ranges_size(), 0);
  EXPECT_TRUE(read_block() == make_bytes(kOldValue));
}

class LateFormerReplicaTest : public HalfWriteTest {
 protected:
  void return_after_restore_of_members(Duration delay) {
    add_majority();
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
    simulation_.run_for(delay);
    start_target(*first_);
    wait_until_healthy();
  }
};

TEST_F(LateFormerReplicaTest, RestoredMembersTakeItsResentWrite) {
  ASSERT_NO_FATAL_FAILURE(return_after_restore_of_members(20s));
  EXPECT_TRUE(read_block() == new_data_);
}

using KnownIssueOfLateFormerReplicas = LateFormerReplicaTest;

TEST_F(KnownIssueOfLateFormerReplicas, RestoredMembersServeNoOldDataAfterTheirWait) {
  ASSERT_NO_FATAL_FAILURE(return_after_restore_of_members(70s));
  const bool is_outdated = read_block() == make_bytes(kOldValue);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_outdated), "is_outdated");
}

class LateWriteTest : public LateFormerReplicaTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(LateFormerReplicaTest::SetUp());
    ASSERT_NO_FATAL_FAILURE(return_after_restore_of_members(70s));
    simulation_.run_for(10s);
  }

  bool is_late_replica_deleted() {
    const pb::ClusterStatus status = get_status();
    const auto target =
        std::ranges::find(status.targets(), first_->process.get_name(), &pb::TargetStatus::id);
    EXPECT_EQ(target->drives(0).state(), "up");
    return target->drives(0).used_bytes() < kChunkBytes;
  }

  // Empty if the status has no such problem.
  std::string describe_late_writes() {
    const pb::ClusterStatus status = get_status();
    const auto problem =
        std::ranges::find(status.problems(), pb::PROBLEM_CAUSE_LATE_WRITES, &pb::Problem::cause);
    return problem == status.problems().end() ? "" : problem->description();
  }

  ErrorCode get_command_result(const pb::AdminRequest& request) {
    return simulation_.run_task(admin_connection_->call_admin(request, administrator_.get_time() + 60s))
        .get_status()
        .get_code();
  }

  ErrorCode decide_late_writes(bool restores) {
    pb::AdminRequest request;
    request.mutable_salvage_volume()->set_name("data");
    request.mutable_salvage_volume()->set_restore_late_writes(restores);
    request.mutable_salvage_volume()->set_discard_late_writes(!restores);
    return get_command_result(request);
  }

  void fence_writer() {
    pb::AdminRequest request;
    request.mutable_fence_node()->set_volume_name("data");
    request.mutable_fence_node()->set_node_name(writer_->process.get_name());
    run_admin(request);
  }

  void expect_decided_block(uint8_t value) {
    simulation_.run_for(40s);
    EXPECT_EQ(describe_late_writes(), "");
    EXPECT_TRUE(is_late_replica_deleted());
    EXPECT_TRUE(read_block() == make_bytes(value));
  }
};

TEST_F(LateWriteTest, OnlyCopyOfTheWriteIsNotDeleted) {
  const std::string range = fmt::format("4096 bytes at {} of data", kOffsetBytes);
  EXPECT_THAT(describe_late_writes(), testing::HasSubstr(range));
  first_->shard.reset();
  restart_manager();
  simulation_.run_for(20s);
  start_target(*first_);
  simulation_.run_for(70s);
  EXPECT_THAT(describe_late_writes(), testing::HasSubstr(range));
  EXPECT_FALSE(is_late_replica_deleted());
}

TEST_F(LateWriteTest, RestoreWaitsForTheEndOfTheWritersAndReturnsTheWrite) {
  EXPECT_EQ(decide_late_writes(true), ErrorCode::kBusy);
  fence_writer();
  ASSERT_EQ(decide_late_writes(true), ErrorCode::kOk);
  EXPECT_TRUE(read_block() == new_data_);
  expect_decided_block(kNewValue);
}

TEST_F(LateWriteTest, LastCopyCheckRefusesTheDriveUntilTheDiscard) {
  const pb::ClusterStatus status = get_status();
  const auto target = std::ranges::find(status.targets(), first_->process.get_name(), &pb::TargetStatus::id);
  pb::AdminRequest request;
  request.mutable_check_drive_content()->set_drive_uuid(target->drives(0).uuid());
  EXPECT_EQ(get_command_result(request), ErrorCode::kBusy);
  ASSERT_EQ(decide_late_writes(false), ErrorCode::kOk);
  simulation_.run_for(5s);
  EXPECT_EQ(get_command_result(request), ErrorCode::kOk);
}

TEST_F(LateWriteTest, DiscardDeletesTheReplica) {
  ASSERT_EQ(decide_late_writes(false), ErrorCode::kOk);
  expect_decided_block(kOldValue);
}

TEST_F(LateWriteTest, OverwriteDeletesTheReplicaWithoutAnOperator) {
  fence_writer();
  const Bytes data = make_bytes(0x55);
  ASSERT_EQ(wait_for(start_io(attach(pb::ATTACHMENT_MODE_EXCLUSIVE).volume->write(kOffsetBytes, data))),
            ErrorCode::kOk);
  expect_decided_block(0x55);
}

TEST_F(LateWriteTest, RebuildPrefersAnotherDrive) {
  Target& member = get_replica_target(0);
  member.shard.reset();
  ASSERT_TRUE(wait_until([&] { return !get_replica_state(member); }));
  simulation_.run_for(30s);
  EXPECT_FALSE(get_replica_state(*first_));
  fence_writer();
  ASSERT_EQ(decide_late_writes(true), ErrorCode::kOk);
  EXPECT_TRUE(read_block() == new_data_);
}

TEST_F(LateWriteTest, ReplicaStillRepairsABlockThatIsCorruptOnAllMembers) {
  for (const int index : {0, 1}) damage_blocks(get_replica_target(index), 1);
  Client& reader = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  read_bytes(reader, 0);
  simulation_.run_for(20s);
  EXPECT_TRUE(read_bytes(reader, 0) == make_bytes(1));
}

TEST_F(HalfWriteTest, ReturnedMirrorDisprovesACorruptWriteAfterARestartOfItsHolder) {
  serve_half_write_alone();
  restart_holder_and_corrupt_write();
  EXPECT_TRUE(read_block() == make_bytes(kOldValue));
}

class KnownIssueOfCorruptHalfWrites : public HalfWriteTest {
 protected:
  void expect_needless_tear() {
    restart_holder_and_corrupt_write();
    const Bytes content = read_block();
    const bool is_torn =
        statuses_.back()->get_code() == ErrorCode::kDataLoss &&
        std::ranges::count(get_status().problems(), pb::PROBLEM_CAUSE_TORN_BLOCKS, &pb::Problem::cause) > 0;
    EXPECT_TRUE(is_torn || content == make_bytes(kOldValue));
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_torn), "is_torn");
  }
};

TEST_F(KnownIssueOfCorruptHalfWrites, ReturnedMirrorDisprovesOneAfterARebootOfItsHolder) {
  serve_half_write_alone();
  first_->commit_counters = nullptr;
  expect_needless_tear();
}

TEST_F(KnownIssueOfCorruptHalfWrites, ReturnedMirrorDisprovesOneAfterSeparateReadsOfManyOthers) {
  const Bytes other_data = make_bytes(0x55, 65 * kBlockSize);
  serve_half_write_alone(other_data);
  Client& reader = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  for (uint64_t offset_bytes = 0; offset_bytes < other_data.size(); offset_bytes += kBlockSize)
    ASSERT_TRUE(read_bytes(reader, offset_bytes) == make_bytes(0x55));
  expect_needless_tear();
}

TEST_F(HalfWriteTest, ReturnedMirrorDisprovesACorruptWriteAfterReadsOfALargeOtherOne) {
  const Bytes other_data = make_bytes(0x55, 65 * kBlockSize);
  serve_half_write_alone(other_data);
  Client& reader = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  ASSERT_TRUE(read_bytes(reader, 0, other_data.size()) == other_data);
  for (uint64_t offset_bytes = 0; offset_bytes < other_data.size(); offset_bytes += kBlockSize)
    ASSERT_TRUE(read_bytes(reader, offset_bytes) == make_bytes(0x55));
  restart_holder_and_corrupt_write();
  EXPECT_TRUE(read_block() == make_bytes(kOldValue));
}

TEST_F(HalfWriteTest, CorruptBlockAtTheEndOfALargeReadIsTorn) {
  Bytes other_data = make_bytes(0x55, 8 * kBlockSize);
  std::ranges::copy(new_data_, other_data.end() - kBlockSize);
  serve_half_write_alone(other_data);
  Client& reader = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  ASSERT_TRUE(read_bytes(reader, 0, other_data.size()) == other_data);
  restart_holder_and_corrupt_write();
  read_bytes(reader, other_data.size() - kBlockSize);
  EXPECT_EQ(statuses_.back()->get_code(), ErrorCode::kDataLoss);
  EXPECT_TRUE(read_block() == make_bytes(kOldValue));
}

TEST_F(HalfWriteTest, CorruptWriteThatWasReadBeforeARestartOfItsHolderIsTorn) {
  serve_half_write_alone();
  ASSERT_TRUE(read_block() == new_data_);
  restart_holder_and_corrupt_write();
  EXPECT_EQ(get_read_result(), ErrorCode::kDataLoss);
}

TEST_F(HalfWriteTest, CorruptWriteThatWasReadAfterAnImageOfItsHolderIsTorn) {
  serve_half_write_alone();
  Client& reader = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  simulation_.run_for(1s);
  const std::shared_ptr<sim::Disk> image = first_->disk->clone();
  manager_.reset();
  ASSERT_TRUE(read_bytes(reader, kOffsetBytes) == new_data_);
  reader.process.pause();
  first_->shard.reset();
  first_->disk->restore(*image);
  first_->commit_counters = nullptr;
  restart_manager();
  start_target(*second_);
  damage_blocks(*first_, kNewValue);
  start_target(*first_);
  simulation_.run_for(20s);
  EXPECT_EQ(get_read_result(), ErrorCode::kDataLoss);
}

TEST_F(HalfWriteTest, PowerLossAfterTheLossOfATargetNeedsNoOperatorOnceTheWriterHasResent) {
  add_majority();
  const PendingStatus& status = start_half_write();
  replace_first_replica();
  fabric_.heal();
  ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  wait_until_healthy();
  writer_->process.pause();
  reboot_members();
  wait_until_healthy();
  EXPECT_TRUE(read_block() == new_data_);
}

TEST_F(HalfWriteTest, RebootedMembersAwaitTheFormerReplicaWhileTheWriterMayResend) {
  add_majority();
  start_half_write();
  replace_first_replica();
  simulation_.run_for(3s);
  writer_->process.pause();
  fabric_.heal();
  wait_until_healthy();
  reboot_members();
  simulation_.run_for(20s);
  const pb::Problem problem = get_status().problems(0);
  ASSERT_EQ(problem.wait_cause(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  EXPECT_THAT(problem.targets(), testing::ElementsAre(first_->process.get_name()));
  pb::AdminRequest request;
  request.mutable_confirm_drives();
  run_admin(request);
  wait_until_healthy();
  EXPECT_EQ(get_read_result(), ErrorCode::kOk);
}

TEST_F(HalfWriteTest, RebootedMembersNeedNoOperatorIfTheFormerReplicaNeverReturns) {
  add_majority();
  start_half_write();
  replace_first_replica();
  simulation_.run_for(3s);
  writer_->process.pause();
  fabric_.heal();
  wait_until_healthy();
  reboot_members();
  simulation_.run_for(65s);
  EXPECT_EQ(get_read_result(), ErrorCode::kOk);
}

}  // namespace
}  // namespace twinblock
