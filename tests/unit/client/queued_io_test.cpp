// IO that waits in the node: for a limit of the volume, or behind other IO.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class QueuedIoTest : public ClientTest {
 protected:
  void set_iops_limit(uint64_t limit) {
    pb::UpdateVolume update;
    update.set_iops_limit(limit);
    update_volume(update);
  }
  void start_writes(Attachment& volume, uint64_t count) {
    for (uint64_t block = 0; block < count; ++block)
      start_io(volume.write(block * kBlockSize, make_bytes(1)));
  }
  int count_completions() const { return std::ranges::count_if(statuses_, &PendingStatus::has_value); }
};

TEST_F(QueuedIoTest, NewLimitAppliesToWaitingIo) {
  set_iops_limit(20);
  start_writes(*attach(pb::ATTACHMENT_MODE_EXCLUSIVE).volume, 200);
  set_iops_limit(2);
  simulation_.run_for(2s);
  EXPECT_LT(count_completions(), 15);
  set_iops_limit(100);
  simulation_.run_for(1s);
  EXPECT_NEAR(count_completions(), 115, 15);
  simulation_.run_for(1s);
  EXPECT_EQ(count_completions(), 200);
}

TEST_F(QueuedIoTest, DetachFailsTheIoThatWouldExceedItsTimeout) {
  set_iops_limit(10);
  Client& client = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  client.volume =
      std::move(*simulation_.run_task(client.node->attach({.volume_name = "data", .attach_timeout = 2s})));
  start_writes(*client.volume, 100);
  const PendingStatus& last_write = statuses_.back();
  const PendingStatus& detach = start_io(client.volume->detach());
  simulation_.run_for(2s);
  ASSERT_EQ(count_completions(), 101);
  EXPECT_TRUE(statuses_[10]->is_ok());
  EXPECT_EQ(last_write->get_code(), ErrorCode::kFenced);
  EXPECT_TRUE(detach->is_ok());
}

TEST_F(QueuedIoTest, DetachWithoutAManagerReportsNoFenceForASentWrite) {
  Client& client = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  client.volume =
      std::move(*simulation_.run_task(client.node->attach({.volume_name = "data", .attach_timeout = 2s})));
  get_replica_target(0).process.pause();
  manager_.reset();
  start_writes(*client.volume, 1);
  start_io(client.volume->detach());
  simulation_.run_for(2010ms);
  ASSERT_EQ(count_completions(), 2);
  EXPECT_EQ(statuses_[0]->get_code(), ErrorCode::kTimeout);
  EXPECT_EQ(statuses_[1]->get_code(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace twinblock
