// C4: a write that was reported as failed never replaces a later one.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

constexpr auto kExclusive = pb::ATTACHMENT_MODE_EXCLUSIVE;
constexpr auto kShared = pb::ATTACHMENT_MODE_SHARED;

TEST_F(ClientTest, AbortedWritesSendNothingMore) {
  Client& aborted = attach(kShared);
  Client& other = attach(kShared);
  for (const Target& target : targets_) fabric_.stall_connections(aborted.process, target.process, 300ms);
  const Bytes large_data = make_bytes(1, 8 << 20);
  start_io(aborted.volume->write(0, large_data));
  start_io(aborted.volume->write(0, make_bytes(1, kSectorSize)));
  start_io(aborted.volume->write_zeroes(0, 16 << 20));
  simulation_.run_for(10ms);

  aborted.volume->abort_io();
  for (const PendingStatus& status : statuses_) EXPECT_EQ(wait_for(status), ErrorCode::kFenced);
  EXPECT_EQ(count_requests(Opcode::kWrite) + count_requests(Opcode::kLockedWrite), 0);
  const Bytes later_data = make_bytes(2, 16 << 20);
  ASSERT_EQ(write_bytes(other, 0, later_data), ErrorCode::kOk);
  simulation_.run_for(2s);
  EXPECT_TRUE(read_bytes(other, 0, later_data.size()) == later_data);
  EXPECT_EQ(write_bytes(aborted, 0, make_bytes(3)), ErrorCode::kFenced);
  EXPECT_EQ(show_volume().volume().attachments_size(), 1);
  EXPECT_EQ(wait_for(start_io(aborted.volume->detach())), ErrorCode::kOk);
}

TEST_F(ClientTest, AbortedExclusiveAttachmentStaysAttachedUntilItsDetach) {
  Client& client = attach(kExclusive);
  client.volume->abort_io();
  simulation_.run_for(2s);
  EXPECT_EQ(show_volume().volume().attachments_size(), 1);
  EXPECT_EQ(wait_for(start_io(client.volume->detach())), ErrorCode::kOk);
  EXPECT_EQ(show_volume().volume().attachments_size(), 0);
}

}  // namespace
}  // namespace twinblock
