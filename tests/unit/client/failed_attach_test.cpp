// An attach whose manager becomes unreachable.
#include <gtest/gtest-spi.h>

#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

using KnownIssue = ClientTest;

TEST_F(KnownIssue, UnansweredPreemptionExceedsAShortTimeout) {
  attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  Client& contender = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  metadata_.latency = 100ms;
  const PendingStatus& status =
      start_attach(contender, {.volume_name = "data", .preempt = true, .attach_timeout = 2s});
  simulation_.run_for(10ms);  // The manager has the first request.
  fabric_.block_link(contender.process, manager_process_);
  simulation_.run_for(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.has_value()), "has_value");
}

class LostAttachReplyTest : public ClientTest {
 protected:
  void fail_attach_and_close_node() {
    Client& client = attach(pb::ATTACHMENT_MODE_READ_ONLY);
    ASSERT_EQ(wait_for(start_io(client.volume->detach())), ErrorCode::kOk);
    client.volume.reset();
    for (Target& target : targets_) target.process.pause();
    const PendingStatus& status = start_attach(client, {.volume_name = "data", .attach_timeout = 1s});
    simulation_.run_for(100ms);
    manager_.reset();
    for (Target& target : targets_) target.process.resume();
    ASSERT_EQ(wait_for(status), ErrorCode::kUnavailable);
    ASSERT_EQ(wait_for(start_io(client.node->wait_for_cancellations())), ErrorCode::kTimeout);
    client.node.reset();
  }
  int count_attachments_after_restart() {
    restart_manager();
    simulation_.run_for(30s);
    return show_volume().volume().attachments_size();
  }
};

TEST_F(LostAttachReplyTest, FailedAttachEndsAfterACrashOfTheManagerAndTheEndOfItsNode) {
  fail_attach_and_close_node();
  EXPECT_EQ(count_attachments_after_restart(), 0);
}

TEST_F(LostAttachReplyTest, FailedAttachEndsAlthoughAReplicaFails) {
  Target& target = get_replica_target(0);
  fail_attach_and_close_node();
  target.shard.reset();
  EXPECT_EQ(count_attachments_after_restart(), 0);
}

using KnownIssueOfLostAttachReply = LostAttachReplyTest;

TEST_F(KnownIssueOfLostAttachReply, FailedAttachEndsAlthoughTheReplyToItsReceiptIsLost) {
  Client& client = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  ASSERT_EQ(wait_for(start_io(client.volume->detach())), ErrorCode::kOk);
  client.volume.reset();
  for (const Target& target : targets_) fabric_.block_link(client.process, target.process);
  const PendingStatus& status = start_attach(client, {.volume_name = "data", .attach_timeout = 200ms});
  simulation_.run_for(50ms);  // The node has the first reply.
  fabric_.block_link(manager_process_, client.process);
  simulation_.run_for(100ms);  // The manager has the receipt.
  manager_.reset();
  ASSERT_NE(wait_for(status), ErrorCode::kOk);
  client.node.reset();
  const int attachment_count = count_attachments_after_restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(attachment_count, 0), "attachment_count");
}

TEST_F(KnownIssueOfLostAttachReply, FailedAttachEndsAlthoughAllReplicasRestart) {
  fail_attach_and_close_node();
  for (Target& target : targets_) {
    target.shard.reset();
    start_target(target);
  }
  const int attachment_count = count_attachments_after_restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(attachment_count, 0), "attachment_count");
}

// F2: an idle exclusive attachment that its node has received is never taken for a lost one.
class ReceivedAttachmentTest : public ClientTest {
 protected:
  void expect_survival_of_silence(Client& client) {
    client.process.pause();
    restart_manager();
    simulation_.run_for(30s);
    client.process.resume();
    EXPECT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  }
};

TEST_F(ReceivedAttachmentTest, SurvivesWithoutIo) {
  expect_survival_of_silence(attach(pb::ATTACHMENT_MODE_EXCLUSIVE));
}

TEST_F(ReceivedAttachmentTest, SurvivesARestartOfItsReplicas) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  client.process.pause();
  manager_.reset();
  for (Target& target : targets_) {
    target.shard.reset();
    start_target(target);
  }
  expect_survival_of_silence(client);
}

TEST_F(ReceivedAttachmentTest, SurvivesTheReplacementOfAReplica) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  get_replica_target(0).shard.reset();
  expect_survival_of_silence(client);
}

TEST_F(ReceivedAttachmentTest, SurvivesIfItsNodeHasReachedNoReplica) {
  Client& client = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  for (const Target& target : targets_) fabric_.block_link(client.process, target.process);
  auto attachment =
      simulation_.run_task(client.node->attach({.volume_name = "data", .attach_timeout = 200ms}));
  ASSERT_TRUE(attachment.is_ok());
  const AttachmentId id = (*attachment)->get_id();
  attachment->reset();
  client.volume.reset();
  client.node.reset();
  restart_manager();
  simulation_.run_for(30s);
  EXPECT_EQ(show_volume().volume().attachments().rbegin()->attachment_id(), to_integer(id));
}

TEST_F(ClientTest, RefusedAttachNeedsNoManagerToCancelIt) {
  attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  Client& contender = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  ASSERT_EQ(wait_for(start_attach(contender, {.volume_name = "data"})), ErrorCode::kBusy);
  manager_.reset();
  EXPECT_EQ(wait_for(start_io(contender.node->wait_for_cancellations())), ErrorCode::kOk);
}

class StalledStoreTest : public ClientTest {
 protected:
  // Returns the result of the holder's write after a failed preemption and the end of the stall.
  ErrorCode preempt_during_stall(bool starts_after_first_request) {
    Client& holder = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
    Client& contender = attach(pb::ATTACHMENT_MODE_READ_ONLY);
    if (starts_after_first_request) fabric_.stall_connections(manager_process_, contender.process, 200ms);
    metadata_.are_writes_stalled = !starts_after_first_request;
    const PendingStatus& status = start_attach(contender, {.volume_name = "data", .preempt = true});
    simulation_.run_for(100ms);
    metadata_.are_writes_stalled = true;
    EXPECT_NE(wait_for(status), ErrorCode::kOk);
    EXPECT_EQ(write_bytes(holder, 0, make_bytes(1)), ErrorCode::kOk);
    metadata_.are_writes_stalled = false;
    simulation_.run_for(10s);
    return write_bytes(holder, 0, make_bytes(2));
  }
};

TEST_F(StalledStoreTest, FailedPreemptionHasNoLaterEffect) {
  EXPECT_EQ(preempt_during_stall(false), ErrorCode::kOk);
}

using KnownIssueOfStalledStore = StalledStoreTest;

TEST_F(KnownIssueOfStalledStore, PreemptionWhoseOwnCommitStallsHasNoLaterEffect) {
  const ErrorCode holder_code = preempt_during_stall(true);
  ASSERT_TRUE(holder_code == ErrorCode::kOk || holder_code == ErrorCode::kFenced);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(holder_code, ErrorCode::kOk), "holder_code");
}

}  // namespace
}  // namespace twinblock
