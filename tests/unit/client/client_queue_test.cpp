// Q1 to Q4. Each queue has a simulated event loop of its own, so that it can stop while the node runs.
#include "client/queues/client_queue.h"

#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

constexpr const char* kNodeName = "node-with-queues";

class ClientQueueTest : public ClientTest {
 protected:
  struct Queue {
    sim::Process& process;
    std::unique_ptr<ClientQueue> queue;
  };

  void TearDown() override { tasks_.cancel_all(); }

  PostFunction make_post_function(sim::Process& process) {
    return [this, &process](std::function<void()> function) {
      Callback& message = messages_.emplace_back(std::move(function));
      if (&process != delayed_process_) process.schedule(message);
    };
  }
  void attach_with_queues(pb::AttachmentMode mode, Duration io_timeout = kDefaultIoTimeout) {
    node_ = create_multi_queue_node(node_process_, node_process_.get_networks(),
                                    {kNodeName, {"manager-1:7000"}}, make_post_function(node_process_));
    volume_ = std::move(*simulation_.run_task(
        node_->attach({.volume_name = "data", .mode = mode, .io_timeout = io_timeout})));
    shared_ = node_->get_shared_attachment(volume_->get_id());
    for (int index = 0; index < 2; ++index) {
      sim::Process& process = simulation_.add_process(kNodeName, Role::kClient);
      process.step_clock(node_process_.get_time() - process.get_time());
      queues_.push_back(
          {process, create_client_queue(process, process.get_network(), make_post_function(process),
                                        node_->get_shared_node())});
    }
  }
  Attachment& get_view(int queue_index) { return queues_[queue_index].queue->get_attachment(shared_); }
  ErrorCode write_on_queue(int queue_index, const Bytes& data, uint64_t offset_bytes = 0) {
    return wait_for(start_io(get_view(queue_index).write(offset_bytes, data)));
  }
  ErrorCode read_on_queue(int queue_index) {
    return wait_for(start_io(get_view(queue_index).read(0, output_)));
  }

  // After the operator's false confirmation, only the attachment can refuse the older images.
  void take_images_without_manager() {
    simulation_.run_for(2s);
    mirrors_ = {&get_replica_target(0), &get_replica_target(1)};
    manager_.reset();
    for (const Target* mirror : mirrors_) images_.push_back(mirror->disk->clone());
  }
  void restore_images() {
    for (Target* mirror : mirrors_) mirror->shard.reset();
    for (size_t index = 0; index < mirrors_.size(); ++index) {
      mirrors_[index]->disk->restore(*images_[index]);
      start_target(*mirrors_[index]);
    }
    restart_manager();
    simulation_.run_for(5s);
    pb::AdminRequest request;
    request.mutable_confirm_drives();
    run_admin(request);
    wait_until_healthy();
  }

  sim::Process& node_process_ = simulation_.add_process(kNodeName, Role::kClient);
  const sim::Process* delayed_process_ = nullptr;  // Messages to it do not arrive before the test ends.
  std::deque<Callback> messages_;
  std::unique_ptr<MultiQueueNode> node_;
  std::unique_ptr<Attachment> volume_;
  std::shared_ptr<SharedAttachment> shared_;
  std::vector<Queue> queues_;
  std::vector<Target*> mirrors_;
  std::vector<std::shared_ptr<sim::Disk>> images_;
  Bytes output_ = make_bytes(0);
};

TEST_F(ClientQueueTest, LaterWriteOfAnotherQueueIsNotSuperseded) {
  attach_with_queues(kExclusive);
  for (uint8_t value = 1; value <= 9; ++value) {
    ASSERT_EQ(write_on_queue(value % 2, make_bytes(value)), ErrorCode::kOk);
    ASSERT_EQ(read_on_queue(0), ErrorCode::kOk);
    ASSERT_TRUE(output_ == make_bytes(value));
  }
}

TEST_F(ClientQueueTest, PartialWriteDoesNotRestoreTheSectorsThatAnotherQueueReplaced) {
  attach_with_queues(kExclusive);
  ASSERT_EQ(write_on_queue(0, make_bytes(1, kSectorSize)), ErrorCode::kOk);
  ASSERT_EQ(write_on_queue(1, make_bytes(2)), ErrorCode::kOk);
  ASSERT_EQ(write_on_queue(0, make_bytes(2, kSectorSize), kSectorSize), ErrorCode::kOk);
  ASSERT_EQ(read_on_queue(1), ErrorCode::kOk);
  EXPECT_TRUE(output_ == make_bytes(2));
}

TEST_F(ClientQueueTest, RefusesARollbackOfTheWriteOfAClosedQueue) {
  attach_with_queues(kExclusive);
  take_images_without_manager();
  ASSERT_EQ(write_on_queue(0, make_bytes(1)), ErrorCode::kOk);
  queues_[0].queue.reset();
  restore_images();
  EXPECT_EQ(read_on_queue(1), ErrorCode::kDataLoss);
  EXPECT_EQ(wait_for(start_io(volume_->read(0, output_))), ErrorCode::kDataLoss);
}

TEST_F(ClientQueueTest, RepeatsAWriteWhoseRepliesItProcessesAfterTheNodeHasAcceptedARollback) {
  attach_with_queues(kExclusive);
  ASSERT_EQ(read_on_queue(0), ErrorCode::kOk);
  take_images_without_manager();
  const Bytes data = make_bytes(1);
  requests_.clear();
  const PendingStatus& status = start_io(get_view(0).write(0, data));
  ASSERT_TRUE(simulation_.run_until([this] { return count_requests(Opcode::kWrite) == 2; }));
  queues_[0].process.pause();
  delayed_process_ = &queues_[0].process;
  simulation_.run_for(100ms);
  restore_images();
  queues_[0].process.resume();
  ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  ASSERT_EQ(read_on_queue(1), ErrorCode::kOk);
  EXPECT_TRUE(output_ == data);
}

TEST_F(ClientQueueTest, GetsTheConflictThatPreventsTheCheckOfRestartedReplicas) {
  attach_with_queues(kShared);
  ASSERT_EQ(write_on_queue(0, make_bytes(1)), ErrorCode::kOk);
  Client& holder = attach(kShared);
  pb::ReservationRequest request;
  request.set_other_key(1);
  request.set_current_key(1);
  request.set_type(pb::RESERVATION_TYPE_EXCLUSIVE_ACCESS);
  const auto change_reservation = [&](pb::ReservationAction action) {
    request.set_action(action);
    return simulation_.run_task(holder.volume->change_reservation(request)).get_code();
  };
  ASSERT_EQ(change_reservation(pb::RESERVATION_ACTION_REGISTER), ErrorCode::kOk);
  ASSERT_EQ(change_reservation(pb::RESERVATION_ACTION_ACQUIRE), ErrorCode::kOk);
  for (Target& target : targets_) target.shard.reset();
  for (Target& target : targets_) start_target(target);
  wait_until_healthy();
  EXPECT_EQ(read_on_queue(0), ErrorCode::kReservationConflict);
  ASSERT_EQ(change_reservation(pb::RESERVATION_ACTION_RELEASE), ErrorCode::kOk);
  EXPECT_EQ(read_on_queue(0), ErrorCode::kOk);
}

TEST_F(ClientQueueTest, FollowsAFailoverThatItMissedWhileIdle) {
  attach_with_queues(kExclusive);
  ASSERT_EQ(write_on_queue(0, make_bytes(1)), ErrorCode::kOk);
  queues_[0].process.pause();
  get_replica_target(0).shard.reset();
  simulation_.run_for(5s);
  ASSERT_EQ(write_on_queue(1, make_bytes(2)), ErrorCode::kOk);
  queues_[0].process.resume();
  ASSERT_EQ(write_on_queue(0, make_bytes(3)), ErrorCode::kOk);
  ASSERT_EQ(read_on_queue(1), ErrorCode::kOk);
  EXPECT_TRUE(output_ == make_bytes(3));
}

TEST_F(ClientQueueTest, IdleQueueDoesNotFenceASharedAttachment) {
  attach_with_queues(kShared);
  const Bytes sector = make_bytes(1, kSectorSize);
  const PendingStatus& status = start_io(get_view(0).write(0, sector));
  ASSERT_TRUE(simulation_.run_until([this] { return count_requests(Opcode::kLockedWrite) == 2; }));
  queues_[0].process.pause();
  simulation_.run_for(10ms);
  for (const Target& target : targets_)
    fabric_.block_link(queues_[0].process, target.process);  // The unlock.
  queues_[0].process.resume();
  ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  queues_[0].process.pause();
  simulation_.run_for(30s);
  EXPECT_EQ(write_bytes(attach(kShared, 1s), 0, make_bytes(2, kSectorSize)), ErrorCode::kOk);
  fabric_.heal();
  queues_[0].process.resume();
  EXPECT_EQ(write_on_queue(0, make_bytes(3)), ErrorCode::kOk);
  EXPECT_FALSE(volume_->is_fenced());
}

TEST_F(ClientQueueTest, QueueThatResumesBeforeThePausedNodeFencesTheAttachment) {
  attach_with_queues(kShared);
  ASSERT_EQ(write_on_queue(0, make_bytes(1)), ErrorCode::kOk);
  manager_.reset();
  node_process_.pause();
  queues_[0].process.pause();
  simulation_.run_for(9s);
  queues_[0].process.resume();
  requests_.clear();
  EXPECT_EQ(write_on_queue(0, make_bytes(2)), ErrorCode::kFenced);
  EXPECT_EQ(count_requests(Opcode::kToken) + count_requests(Opcode::kWrite), 0);
  EXPECT_EQ(read_on_queue(1), ErrorCode::kFenced);
}

TEST_F(ClientQueueTest, QueuesShareTheIopsLimit) {
  attach_with_queues(kExclusive);
  pb::UpdateVolume update;
  update.set_name("data");
  update.set_iops_limit(100);
  update_volume(update);
  const Bytes data = make_bytes(1);
  const Duration start_time = simulation_.get_elapsed_time();
  std::vector<const PendingStatus*> writes(210);
  for (size_t index = 0; index < writes.size(); ++index)
    writes[index] = &start_io(get_view(static_cast<int>(index % 2)).write(index * kBlockSize, data));
  for (const PendingStatus* write : writes) ASSERT_EQ(wait_for(*write), ErrorCode::kOk);
  EXPECT_NEAR(static_cast<double>((simulation_.get_elapsed_time() - start_time) / 1ms), 2000, 50);
}

TEST_F(ClientQueueTest, NodeCountsTheIoOfItsQueues) {
  attach_with_queues(kExclusive);
  for (const int index : {0, 1}) ASSERT_EQ(write_on_queue(index, make_bytes(1)), ErrorCode::kOk);
  queues_[0].queue.reset();
  simulation_.run_for(300ms);
  EXPECT_EQ(node_->get_write_metrics().latency.get_count(), 2);
  EXPECT_EQ(node_->get_write_metrics().transferred_bytes, 2 * kBlockSize);
}

TEST_F(ClientQueueTest, DetachEndsARequestBehindTheWriteOfAnIdleQueue) {
  attach_with_queues(kExclusive, 1h);
  const Bytes sector = make_bytes(1, kSectorSize);
  start_io(get_view(0).write(0, sector));
  queues_[0].process.pause();
  const PendingStatus& write_status = start_io(volume_->write(0, sector));
  const PendingStatus& detach_status = start_io(volume_->detach());
  simulation_.run_for(1min);
  ASSERT_TRUE(detach_status && write_status);
  EXPECT_EQ(detach_status->get_code(), ErrorCode::kOk);
  EXPECT_EQ(write_status->get_code(), ErrorCode::kFenced);
}

TEST_F(ClientQueueTest, DetachDuringAnOutageEndsTheWriteOfAQueue) {
  attach_with_queues(kExclusive, 1h);
  const Bytes data = make_bytes(1);
  ASSERT_EQ(write_on_queue(0, data), ErrorCode::kOk);
  manager_.reset();
  for (Target& target : targets_) fabric_.block_link(target.process, queues_[0].process);
  const PendingStatus& write_status = start_io(get_view(0).write(0, data));
  simulation_.run_for(1s);
  EXPECT_NE(wait_for(start_io(volume_->detach())), ErrorCode::kOk);
  simulation_.run_for(100ms);
  ASSERT_TRUE(write_status);
  EXPECT_EQ(write_status->get_code(), ErrorCode::kTimeout);
}

TEST_F(ClientQueueTest, IdleQueueAppliesARaisedFenceTimeoutToAPause) {
  attach_with_queues(kShared);
  ASSERT_EQ(write_on_queue(0, make_bytes(1)), ErrorCode::kOk);
  Attachment& view = get_view(0);
  queues_[0].process.pause();
  delayed_process_ = &queues_[0].process;
  pb::UpdateVolume update;
  update.set_fence_timeout_seconds(300);
  update_volume(update);
  node_process_.pause();
  simulation_.run_for(10s);
  queues_[0].process.resume();
  EXPECT_EQ(wait_for(start_io(view.flush())), ErrorCode::kOk);
}

TEST_F(ClientQueueTest, NodeListsTheLastSlowRequestOfAnIdleQueueWithItsAge) {
  attach_with_queues(kExclusive);
  fabric_.options.delay = 10ms;
  ASSERT_EQ(write_on_queue(0, make_bytes(1)), ErrorCode::kOk);
  queues_[0].process.pause();
  simulation_.run_for(8s);
  const std::vector<pb::SlowRequest> requests = node_->list_slow_requests();
  ASSERT_EQ(requests.size(), 1);
  EXPECT_NEAR(static_cast<double>(requests.front().age_ms()), 8000, 100);
}

}  // namespace
}  // namespace twinblock
