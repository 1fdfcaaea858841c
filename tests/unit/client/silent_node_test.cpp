// What the manager concludes from a node that it does not hear (F2).
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class SilentNodeTest : public ClientTest {
 protected:
  // Writes for `duration`, and returns the number of successes.
  int count_writes(Client& client, Duration duration) {
    int count = 0;
    for (const Duration end = simulation_.get_elapsed_time() + duration;
         simulation_.get_elapsed_time() < end;)
      count += write_bytes(client, 0, make_bytes(1)) == ErrorCode::kOk ? 1 : 0;
    return count;
  }
  Client& attach_active_reader() {
    pb::UpdateVolume update;
    update.set_iops_limit(100);
    update_volume(update);
    Client& reader = attach(pb::ATTACHMENT_MODE_READ_ONLY);
    for (int count = 0; count < 100; ++count) read_bytes(reader, 0);
    return reader;
  }
};

TEST_F(SilentNodeTest, SlowCommitsFenceNoAttachmentThatTheTargetsHear) {
  Client& holder = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  Client& contender = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  fabric_.partition(holder.process, manager_process_);
  simulation_.run_for(12s);
  metadata_.latency = 600ms;
  start_attach(contender, {.volume_name = "data", .mode = pb::ATTACHMENT_MODE_READ_ONLY});
  EXPECT_EQ(wait_for(start_attach(contender, {.volume_name = "data"})), ErrorCode::kBusy);
  EXPECT_EQ(write_bytes(holder, 0, make_bytes(1)), ErrorCode::kOk);
}

TEST_F(SilentNodeTest, DeadReaderLosesItsShareOfTheLimit) {
  Client& reader = attach_active_reader();
  reader.volume.reset();
  reader.node.reset();
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  count_writes(writer, 4s);
  EXPECT_NEAR(count_writes(writer, 1s), 100, 5);
}

TEST_F(SilentNodeTest, ReaderKeepsItsShareWhileTheTargetsHearIt) {
  Client& reader = attach_active_reader();
  fabric_.partition(reader.process, manager_process_);
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  for (int count = 0; count < 12; ++count) {
    read_bytes(reader, 0);
    EXPECT_LT(count_writes(writer, 1s), 65);
  }
  reader.process.pause();
  count_writes(writer, 4s);
  EXPECT_NEAR(count_writes(writer, 1s), 100, 5);
}

TEST_F(SilentNodeTest, ReaderThatOnlyTargetsHearRegainsItsShareAfterAPause) {
  Client& reader = attach_active_reader();
  fabric_.partition(reader.process, manager_process_);
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  reader.process.pause();
  count_writes(writer, 5s);
  reader.process.resume();
  for (int count = 0; count < 4; ++count) {
    read_bytes(reader, 0);
    count_writes(writer, 1s);
  }
  read_bytes(reader, 0);
  EXPECT_LT(count_writes(writer, 1s), 65);
}

TEST_F(SilentNodeTest, IdleReaderThatResumesWithoutAManagerTakesItsShare) {
  Client& reader = attach_active_reader();
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  count_writes(writer, 4s);
  fabric_.partition(reader.process, manager_process_);
  for (int count = 0; count < 5; ++count) {
    read_bytes(reader, 0);
    count_writes(writer, 1s);
  }
  EXPECT_LT(count_writes(writer, 1s), 65);
  fabric_.heal();
  count_writes(writer, 15s);
  EXPECT_NEAR(count_writes(writer, 1s), 100, 5);
}

TEST_F(SilentNodeTest, AttachmentWhoseReplyWasLostEnds) {
  Client& client = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  metadata_.latency = 100ms;
  start_attach(client, {.volume_name = "data"});
  simulation_.run_for(10ms);
  tasks_.cancel_all();
  fabric_.reset_connections(client.process, manager_process_);
  client.volume.reset();
  client.node.reset();
  simulation_.run_for(1s);
  ASSERT_EQ(show_volume().volume().attachments_size(), 2);
  simulation_.run_for(10s);
  EXPECT_EQ(show_volume().volume().attachments_size(), 1);
}

}  // namespace
}  // namespace twinblock
