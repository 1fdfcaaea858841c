#include "target/data/lock_table.h"
#include "unit/target/target_fixture.h"

namespace twinblock::test {
namespace {

class CounterLimitTest : public TargetTest {
 protected:
  // The attachment belongs to the node of kWriter.
  void add_attachment(uint64_t id) {
    pb::AttachmentRecord attachment = volume.attachments(0);
    attachment.set_attachment_id(id);
    *volume.add_attachments() = attachment;
    volume.set_last_attachment_id(id);
    publish_volume();
  }

  bool is_range_lock_granted(AttachmentId attachment_id) {
    const auto client = connect(0, {Role::kClient, "node-1"});
    RawRequest request = make_request(Opcode::kToken, attachment_id);
    request.header.flags = kRequestRevokesRangeLocks | kRequestRangeLock;
    for (int count = 0; count < 100; ++count) {
      const ReplyHeader reply = call(*client, request).header;
      EXPECT_EQ(reply.code, ErrorCode::kOk);
      if ((reply.flags & kReplyRangeLock) != 0) return true;
    }
    return false;
  }
};

TEST_F(CounterLimitTest, AttachmentsThatShareATagGetNoRangeLock) {
  add_attachment(to_integer(kWriter) + kRangeLockMinorBit);
  EXPECT_FALSE(is_range_lock_granted(kWriter));
  volume.mutable_attachments()->RemoveLast();
  publish_volume();
  EXPECT_TRUE(is_range_lock_granted(kWriter));
}

TEST_F(CounterLimitTest, LargeAttachmentIdGetsARangeLock) {
  add_attachment(kTagGenerationUnit);
  EXPECT_TRUE(is_range_lock_granted(AttachmentId{kTagGenerationUnit}));
}

TEST_F(CounterLimitTest, LockIdsWorkNearTheirLimit) {
  for (const uint64_t lock_id : {UINT64_MAX - 3, UINT64_MAX - 1, UINT64_MAX - 2}) {
    EXPECT_EQ(get_code(1, make_lock_request(Opcode::kLock, kWriter, lock_id)), ErrorCode::kOk);
    EXPECT_EQ(get_code(1, make_lock_request(Opcode::kLock, kSecondWriter, lock_id)), ErrorCode::kLockBusy);
    EXPECT_EQ(get_code(1, make_lock_request(Opcode::kUnlock, kWriter, lock_id)), ErrorCode::kOk);
    EXPECT_NE(get_code(1, make_lock_request(Opcode::kLock, kWriter, lock_id)), ErrorCode::kOk);
  }
}

TEST_F(CounterLimitTest, TokenCounterAsksForAnEpochAndNeverCarriesIntoIt) {
  constexpr uint64_t kBatchSize = uint64_t{1} << 30;
  LockTable locks(client_process);
  locks.begin_epoch(Epoch{kMaxEpoch - 1});
  uint64_t issued_count = 0;
  while (const std::optional<Token> token = locks.issue_tokens(kBatchSize)) {
    ASSERT_EQ(get_token_epoch(*token + kBatchSize), Epoch{kMaxEpoch - 1});
    issued_count += kBatchSize;
    ASSERT_EQ(locks.is_token_counter_low(), issued_count >= uint64_t{1} << (kTokenCounterBits - 1));
  }
  EXPECT_TRUE(locks.is_token_counter_low());
  locks.begin_epoch(Epoch{kMaxEpoch});
  EXPECT_EQ(locks.issue_tokens(1), make_token(Epoch{kMaxEpoch}, 1));
}

}  // namespace
}  // namespace twinblock::test
