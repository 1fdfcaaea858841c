// F1: a resumed attachment uses each group as soon as its predecessor is fenced there.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

// The first 16 MiB of the volume are in an available group. Its last block is in one whose targets are
// paused.
class PartialResumeTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    const std::set<const Target*> available_targets{&get_replica_target(0), &get_replica_target(1)};
    for (const char* name : {"target-4", "target-5"}) add_target(name);
    simulation_.run_for(2s);
    for (int extent_count = 1; paused_targets_.size() < 2; ++extent_count) {
      ASSERT_LT(extent_count, 16);
      pb::UpdateVolume update;
      // Nearly a full group. After four of those, a volume continues on other drives.
      update.set_size_bytes(size_bytes_ += uint64_t{700} << 30);
      update_volume(update);
      const pb::AdminReply volume = show_volume();
      const auto group =
          std::ranges::find(volume.groups(), volume.volume().volume().extents().rbegin()->group_ids(0),
                            &pb::GroupRecord::group_id);
      paused_targets_.clear();
      for (Target& target : targets_) {
        if (!available_targets.contains(&target) &&
            std::ranges::count(group->replicas(), target.process.get_name(), &pb::Replica::target_name) > 0)
          paused_targets_.push_back(&target);
      }
    }
    client_ = &attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
    for (Target* target : paused_targets_) target->process.pause();
  }

  // Returns the predecessor.
  std::unique_ptr<Attachment> resume_attachment() {
    auto attachment =
        simulation_.run_task(client_->node->attach({.volume_name = "data",
                                                    .resumed_attachment_id = client_->volume->get_id(),
                                                    .returns_before_fence = true}));
    EXPECT_TRUE(attachment.is_ok());
    return std::exchange(client_->volume, std::move(*attachment));
  }

  uint64_t size_bytes_ = 16 << 20;
  std::vector<Target*> paused_targets_;
  Client* client_ = nullptr;
};

TEST_F(PartialResumeTest, FailsOnlyTheIoOfTheUnavailableGroup) {
  for (const uint8_t value : {1, 2}) {
    resume_attachment();
    EXPECT_EQ(write_bytes(*client_, 0, make_bytes(value)), ErrorCode::kOk);
    EXPECT_EQ(write_bytes(*client_, size_bytes_ - kBlockSize, make_bytes(value)), ErrorCode::kTimeout);
    EXPECT_TRUE(read_bytes(*client_, 0) == make_bytes(value));
    EXPECT_TRUE(simulation_.run_task(client_->volume->change_reservation({})).is_ok());
  }
  for (Target* target : paused_targets_) {
    EXPECT_EQ(count_requests(Opcode::kToken, target), 0);
    target->process.resume();
  }
  wait_until_healthy();
  EXPECT_FALSE(client_->volume->is_awaiting_fence());
  // Neither of the writes that timed out was sent.
  EXPECT_TRUE(read_bytes(*client_, size_bytes_ - kBlockSize) == make_bytes(0));
}

TEST_F(PartialResumeTest, SendsNothingToAGroupThatHasOnlyCompletedAnEarlierFence) {
  resume_attachment();
  ASSERT_EQ(write_bytes(*client_, 0, make_bytes(1)), ErrorCode::kOk);
  fabric_.stall_connections(manager_process_, get_replica_target(1).process, 400ms);
  resume_attachment();
  requests_.clear();
  const PendingStatus& write = start_io(client_->volume->write(kBlockSize, make_bytes(2)));
  const PendingStatus& update = start_io(client_->volume->compare_and_write(0, make_bytes(1), make_bytes(2)));
  simulation_.run_for(300ms);
  for (const Opcode opcode : {Opcode::kToken, Opcode::kRead, Opcode::kWrite})
    EXPECT_EQ(count_requests(opcode), 0);
  EXPECT_EQ(wait_for(write), ErrorCode::kOk);
  EXPECT_EQ(wait_for(update), ErrorCode::kOk);
}

TEST_F(PartialResumeTest, ReportsNoOtherFenceBeforeItIsComplete) {
  pb::ReservationRequest registration;
  registration.set_action(pb::RESERVATION_ACTION_REGISTER);
  registration.set_other_key(1);
  ASSERT_EQ(simulation_.run_task(client_->volume->change_reservation(registration)).get_code(),
            ErrorCode::kTimeout);
  const AttachmentId resumed_id = resume_attachment()->get_id();
  ASSERT_EQ(write_bytes(*client_, 0, make_bytes(1)), ErrorCode::kOk);
  EXPECT_EQ(simulation_.run_task(client_->volume->change_reservation({})).get_code(), ErrorCode::kTimeout);
  const VolumeId volume_id{client_->volume->get_volume_state().volume().volume_id()};
  EXPECT_EQ(wait_for(start_io(client_->node->detach_by_id(resumed_id, volume_id))), ErrorCode::kTimeout);
}

TEST_F(PartialResumeTest, WaitsForAManagerThatIsAtItsRequestLimit) {
  const AttachmentId resumed_id = resume_attachment()->get_id();
  const VolumeId volume_id{client_->volume->get_volume_state().volume().volume_id()};
  for (int count = 0; count < 1 << 16; ++count) start_io(client_->node->detach_by_id(resumed_id, volume_id));
  ASSERT_EQ(wait_for(start_io(client_->node->detach_by_id(resumed_id, volume_id))), ErrorCode::kBusy);
  EXPECT_EQ(wait_for(start_attach(*client_, {.volume_name = "data",
                                             .attach_timeout = 60s,
                                             .resumed_attachment_id = client_->volume->get_id(),
                                             .returns_before_fence = true})),
            ErrorCode::kOk);
}

TEST_F(PartialResumeTest, DetachThatTheRequestLimitRefusesIsRepeated) {
  const AttachmentId resumed_id = resume_attachment()->get_id();
  const VolumeId volume_id{client_->volume->get_volume_state().volume().volume_id()};
  for (int count = 0; count < 1 << 16; ++count) start_io(client_->node->detach_by_id(resumed_id, volume_id));
  ASSERT_EQ(wait_for(start_io(client_->volume->detach())), ErrorCode::kBusy);
  simulation_.run_for(2s);
  for (Target* target : paused_targets_) target->process.resume();
  simulation_.run_for(10s);
  EXPECT_EQ(show_volume().volume().attachments_size(), 0);
}

}  // namespace
}  // namespace twinblock
