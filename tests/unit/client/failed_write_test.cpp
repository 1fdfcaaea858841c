// C4: a write that was reported as failed never replaces a later one.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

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

class FencedWriteTest : public ClientTest {
 protected:
  Task<Status> fence_node(const Client& client) {
    pb::AdminRequest request;
    request.mutable_fence_node()->set_volume_name("data");
    request.mutable_fence_node()->set_node_name(client.process.get_name());
    co_return (co_await admin_connection_->call_admin(request, administrator_.get_time() + 30s)).get_status();
  }

  // The targets receive the write after 150 ms, and its fence after 300 ms.
  const PendingStatus& start_write_before_fence(Client& writer) {
    for (const Target& target : targets_) {
      fabric_.stall_connections(writer.process, target.process, 150ms);
      fabric_.stall_connections(manager_process_, target.process, 300ms);
      fabric_.stall_connections(target.process, writer.process, 1h);
    }
    const PendingStatus& status = start_io(writer.volume->write(0, make_bytes(1)));
    start_io(fence_node(writer));
    EXPECT_TRUE(simulation_.run_until([&writer] { return writer.volume->is_fenced(); }));
    return status;
  }
};

TEST_F(FencedWriteTest, TakesNoEffectAfterItHasReturnedFenced) {
  Client& reader = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  ASSERT_EQ(wait_for(start_write_before_fence(attach(kExclusive))), ErrorCode::kFenced);
  const Bytes content = read_bytes(reader, 0);
  ASSERT_FALSE(content.empty());
  simulation_.run_for(3s);
  EXPECT_TRUE(read_bytes(reader, 0) == content);
}

TEST_F(FencedWriteTest, TimesOutIfNoManagerConfirmsTheFence) {
  Client& writer = attach(kExclusive);
  const PendingStatus& status = start_write_before_fence(writer);
  fabric_.partition(writer.process, manager_process_);
  EXPECT_EQ(write_bytes(writer, 0, make_bytes(2)), ErrorCode::kFenced);
  EXPECT_FALSE(status.has_value());
  EXPECT_EQ(wait_for(status), ErrorCode::kTimeout);
}

TEST_F(FencedWriteTest, CheckFindsAFenceThatTheNodeHasNotReceived) {
  Client& writer = attach(kExclusive);
  EXPECT_EQ(wait_for(start_io(writer.volume->check_attachment())), ErrorCode::kOk);
  fabric_.partition(writer.process, manager_process_);
  ASSERT_EQ(wait_for(start_io(fence_node(writer))), ErrorCode::kOk);
  EXPECT_EQ(wait_for(start_io(writer.volume->check_attachment())), ErrorCode::kFenced);
}

}  // namespace
}  // namespace twinblock
