#include "target/data/lock_table.h"
#include "unit/target/target_fixture.h"

namespace twinblock::test {
namespace {

class LockTest : public TargetTest {
 protected:
  // kWriter holds lock 1 on the lock owner, and the returned request of kSecondWriter waits for it.
  uint32_t queue_second_writer() {
    EXPECT_EQ(get_code(0, make_lock_request(Opcode::kLock, kWriter, 1)), ErrorCode::kOk);
    RawClient& client = get_client(0, kSecondWriter);
    const uint32_t request_id = client.send(make_lock_request(Opcode::kLock, kSecondWriter, 1));
    simulation.run_for(5ms);
    EXPECT_FALSE(client.has_reply(request_id));
    return request_id;
  }
  RawReply receive_queued(uint32_t request_id) {
    return simulation.run_task(get_client(0, kSecondWriter).receive(request_id));
  }
};

TEST_F(LockTest, IssuesIncreasingTokensOnLockOwnerOnly) {
  const auto get_token = [&](int target_index) {
    return call(target_index, make_request(Opcode::kToken, kWriter)).header.token;
  };
  EXPECT_EQ(get_token(0), make_token(Epoch{1}, 1));
  EXPECT_EQ(call(0, make_lock_request(Opcode::kLock, kWriter, 1)).header.token, make_token(Epoch{1}, 2));
  EXPECT_EQ(get_token(0), make_token(Epoch{1}, 3));
  EXPECT_EQ(get_code(1, make_request(Opcode::kToken, kWriter)), ErrorCode::kInvalidArgument);
  activate_epoch({{1}, {0}});
  EXPECT_EQ(get_token(1), make_token(Epoch{2}, 1));
}

TEST_F(LockTest, ExecutesQueuedReadAtTheGrant) {
  const uint32_t request_id = queue_second_writer();
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kLockedWrite, kSecondWriter, 1)), ErrorCode::kLockNotHeld);
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kLockedWrite, kWriter, 1)), ErrorCode::kOk);
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kUnlock, kWriter, 1)), ErrorCode::kOk);
  EXPECT_EQ(receive_queued(request_id).data, std::string(kBlockSize, 'L'));
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kLockedWrite, kWriter, 1)), ErrorCode::kLockNotHeld);
}

TEST_F(LockTest, OtherReplicaAnswersBusyAndRegrantsToHolder) {
  EXPECT_EQ(get_code(1, make_lock_request(Opcode::kLock, kWriter, 1)), ErrorCode::kOk);
  EXPECT_EQ(get_code(1, make_lock_request(Opcode::kLock, kSecondWriter, 1)), ErrorCode::kLockBusy);
  EXPECT_EQ(get_code(1, make_lock_request(Opcode::kLock, kWriter, 1)), ErrorCode::kOk);
}

TEST_F(LockTest, LockOwnerRefusesTryLockAndFlagsQueuedGrant) {
  const uint32_t request_id = queue_second_writer();
  RawRequest try_lock = make_lock_request(Opcode::kLock, kWriter, 2);
  try_lock.header.flags = kRequestTryLock;
  EXPECT_EQ(get_code(0, try_lock), ErrorCode::kLockBusy);
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kUnlock, kWriter, 1)), ErrorCode::kOk);
  EXPECT_EQ(receive_queued(request_id).header.flags, kReplyQueued);
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kUnlock, kSecondWriter, 1)), ErrorCode::kOk);
  const RawReply reply = call(0, try_lock);
  EXPECT_TRUE(reply.header.code == ErrorCode::kOk && reply.header.flags == 0);
}

TEST_F(LockTest, UnlockCancelsQueuedRequest) {
  const uint32_t request_id = queue_second_writer();
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kUnlock, kSecondWriter, 1)), ErrorCode::kOk);
  EXPECT_EQ(receive_queued(request_id).header.code, ErrorCode::kLockBusy);
}

TEST_F(LockTest, NeverGrantsAnIdAfterItsUnlock) {
  for (uint64_t lock_id = 2; lock_id < 6 * LockTable::kReleasedIntervalCount; lock_id += 2) {
    ASSERT_EQ(get_code(0, make_lock_request(Opcode::kUnlock, kWriter, lock_id)), ErrorCode::kOk);
    ASSERT_EQ(get_code(0, make_lock_request(Opcode::kLock, kWriter, lock_id)), ErrorCode::kLockBusy);
    ASSERT_EQ(get_code(0, make_lock_request(Opcode::kLock, kWriter, 2)), ErrorCode::kLockBusy);
  }
}

TEST_F(LockTest, GrantsAnIdBelowAReleasedOne) {
  for (uint64_t lock_id = 9; lock_id < 3 * LockTable::kReleasedIntervalCount; ++lock_id)
    ASSERT_EQ(get_code(0, make_lock_request(Opcode::kUnlock, kWriter, lock_id, 1)), ErrorCode::kOk);
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kLock, kWriter, 8)), ErrorCode::kOk);
}

TEST_F(LockTest, GrantsTheOldestOfThousandsOfOutstandingIds) {
  for (uint64_t lock_id = 2; lock_id <= 2 * LockTable::kMaxLockCount; lock_id += 2)
    ASSERT_EQ(get_code(0, make_lock_request(Opcode::kUnlock, kWriter, lock_id, 1)), ErrorCode::kOk);
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kLock, kWriter, 1)), ErrorCode::kOk);
}

// Nodes of release 1.2.0 rely on the owner to combine their additions.
TEST_F(LockTest, CombinesOnlyTheAdditionsOfOneAttachmentAndConnection) {
  LockTable table(simulation.add_process("owner"));
  const BlockRange block{.block_count = 1};
  std::deque<LockTable::QueueEntry> entries;
  for (const auto& [attachment_id, connection_id] :
       {std::pair(kWriter, 1), {kWriter, 1}, {kWriter, 1}, {kWriter, 2}, {kSecondWriter, 1}}) {
    const uint64_t addend = uint64_t{1} << entries.size();
    LockTable::QueueEntry& entry =
        entries.emplace_back(table, LockHolder{attachment_id, LockId{entries.size() + 1}}, connection_id);
    entry.addition = {.addend = addend};
    table.request_lock(block, entry, true);
  }
  table.unlock(block, {kWriter, LockId{1}});
  EXPECT_EQ(table.get_batch_sum(block), 4);
}

TEST_F(LockTest, FencePassesLockOn) {
  const uint32_t request_id = queue_second_writer();
  fence_writer();
  EXPECT_EQ(receive_queued(request_id).header.code, ErrorCode::kOk);
}

TEST_F(LockTest, ClosedConnectionLeavesTheQueue) {
  ASSERT_EQ(get_code(0, make_lock_request(Opcode::kLock, kWriter, 1)), ErrorCode::kOk);
  auto client = connect(0, {Role::kClient, "node-2"});
  client->send(make_lock_request(Opcode::kLock, kSecondWriter, 1));
  simulation.run_for(5ms);
  client.reset();
  simulation.run_for(5ms);
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kUnlock, kWriter, 1)), ErrorCode::kOk);
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kLock, kWriter, 2)), ErrorCode::kOk);
}

TEST_F(LockTest, EpochChangeRejectsQueueAndRejoinDropsLocks) {
  const uint32_t request_id = queue_second_writer();
  ASSERT_EQ(get_code(1, make_lock_request(Opcode::kLock, kWriter, 1)), ErrorCode::kOk);
  activate_epoch({{0}, {1, 2}});
  EXPECT_EQ(receive_queued(request_id).header.code, ErrorCode::kStaleEpoch);
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kLockedWrite, kWriter, 1)), ErrorCode::kOk);
  EXPECT_EQ(get_code(1, make_lock_request(Opcode::kLockedWrite, kWriter, 1)), ErrorCode::kLockNotHeld);
}

TEST_F(LockTest, WriteSentBeforeAGrantMustRetryUnlessSuperseded) {
  write({0}, make_write(0, {5, 0}, 'a'));
  RawRequest grant_read = make_request(Opcode::kRead, kSecondWriter);
  grant_read.header.flags = kRequestCountsAsGrant;
  ASSERT_EQ(call(0, grant_read).header.grant_count, 1);

  RawRequest delayed_write = make_write(0, {6, 0}, 'b');
  EXPECT_EQ(get_code(0, delayed_write), ErrorCode::kRetry);
  EXPECT_EQ(get_code(0, make_write(0, {6, 0}, 0, 8192)), ErrorCode::kRetry);
  EXPECT_EQ(read_block(0, 0), "a");
  EXPECT_EQ(call(0, make_write(0, {5, 0}, 'a')).header.flags, kReplySuperseded);
  EXPECT_EQ(get_code(0, make_write(1, {6, 0}, 0, 8191)), ErrorCode::kOk);
  delayed_write.header.grant_count = 1;
  EXPECT_EQ(get_code(0, delayed_write), ErrorCode::kOk);

  // The grant stays effective after it has left the bounded record.
  grant_read.header.range.first_block = 1;
  for (size_t count = 0; count < LockTable::kRecordedGrantCount; ++count) call(0, grant_read);
  EXPECT_EQ(get_code(0, make_write(0, {7, 0}, 'c')), ErrorCode::kRetry);
}

TEST_F(LockTest, ResendIsRefusedOnlyForAGrantInItsRange) {
  const auto record_grants = [this](uint32_t block, size_t grant_count) {
    RawRequest grant_read = make_request(Opcode::kRead, kSecondWriter, block);
    grant_read.header.flags = kRequestCountsAsGrant;
    for (size_t count = 0; count < grant_count; ++count) call(0, grant_read);
  };
  RawRequest request = make_write(0, {6, 0}, 'a');
  for (const bool has_grant_in_range : {true, true, false}) {
    if (has_grant_in_range) record_grants(0, 1);
    record_grants(1, LockTable::kRecordedGrantCount);
    const ReplyHeader reply = call(0, request).header;
    EXPECT_EQ(reply.code, has_grant_in_range ? ErrorCode::kRetry : ErrorCode::kOk);
    request.header.grant_count = reply.grant_count;
  }
}

// The record is visible only through its effect, so the volume is restored with the same id.
TEST_F(LockTest, ErasesTheGrantsOfADeletedVolume) {
  RawRequest grant_read = make_request(Opcode::kRead, kSecondWriter);
  grant_read.header.flags = kRequestCountsAsGrant;
  ASSERT_EQ(call(0, grant_read).header.grant_count, 1);
  EXPECT_EQ(get_code(0, make_write(0, {6, 0}, 'a')), ErrorCode::kRetry);
  pb::TargetUpdate update;
  update.add_deleted_volume_ids(to_integer(kVolumeId));
  send_update(0, update);
  simulation.run_for(1s);
  publish_volume();
  EXPECT_EQ(get_code(0, make_write(0, {6, 0}, 'a')), ErrorCode::kOk);
}

TEST_F(LockTest, ReportsOldLocksAndAttachmentSilence) {
  ASSERT_EQ(
      call(*connect(0, {Role::kClient, "node-1"}), make_lock_request(Opcode::kLock, kWriter, 1)).header.code,
      ErrorCode::kOk);
  simulation.run_for(3s);
  pb::TargetUpdate update;
  update.add_queried_attachment_ids(to_integer(kWriter));
  update.add_queried_attachment_ids(to_integer(kSecondWriter));
  send_update(0, update);
  simulation.run_for(1ms);
  ASSERT_EQ(targets[0]->heartbeat.old_locks_size(), 1);
  EXPECT_NEAR(targets[0]->heartbeat.old_locks(0).age_ms(), 2900, 110);
  ASSERT_EQ(targets[0]->results.attachment_silences_size(), 1);
  EXPECT_NEAR(targets[0]->results.attachment_silences(0).age_ms(), 3000, 10);
}

}  // namespace
}  // namespace twinblock::test
