// S7 and S8 on a node. The test plays the leader's part, so that it can stop at any step.
#include "client/control/hold_responder.h"
#include "client/io/volume_attachment.h"
#include "client/queues/client_queue.h"
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class WriteHoldTest : public ClientTest {
 protected:
  static constexpr Duration kDrainTimeout = 250ms;

  void TearDown() override {
    tasks_.cancel_all();
    queue_.reset();
    volume_.reset();
  }

  PostFunction make_post_function(sim::Process& process) {
    return [this, &process](std::function<void()> function) {
      process.schedule(messages_.emplace_back(std::move(function)));
    };
  }
  void attach_volume(pb::AttachmentMode mode, bool has_queue = false,
                     Duration io_timeout = kDefaultIoTimeout) {
    node_ = create_multi_queue_node(node_process_, node_process_.get_networks(), {"node", {"manager-1:7000"}},
                                    has_queue ? make_post_function(node_process_) : nullptr);
    volume_ = std::move(*simulation_.run_task(
        node_->attach({.volume_name = "data", .mode = mode, .io_timeout = io_timeout})));
    if (has_queue) {
      queue_process_.step_clock(node_process_.get_time() - queue_process_.get_time());
      queue_ = create_client_queue(queue_process_, queue_process_.get_network(),
                                   make_post_function(queue_process_), node_->get_shared_node());
    }
    ASSERT_EQ(wait_for(start_write()), ErrorCode::kOk);
    simulation_.run_for(1s);
    requests_.clear();
  }
  // That of the queue, if there is one.
  Attachment& get_view() {
    return queue_ ? queue_->get_attachment(node_->get_shared_attachment(volume_->get_id())) : *volume_;
  }
  const PendingStatus& start_write() { return start_io(get_view().write(0, block_)); }

  void send_step(pb::HoldStep step, uint64_t attempt_id = 1, uint32_t layer = 0) {
    pb::HoldRequest request;
    request.set_attempt_id(attempt_id);
    request.set_step(step);
    request.set_drain_timeout_ms(kDrainTimeout / 1ms);
    pb::AttachmentLayer& entry = *request.add_attachments();
    entry.set_attachment_id(to_integer(volume_->get_id()));
    entry.set_layer(layer);
    report_.reset();
    responder_.handle_request(request);
  }
  // Returns whether the node accepts it.
  bool run_step(pb::HoldStep step, uint64_t attempt_id = 1, uint32_t layer = 0) {
    send_step(step, attempt_id, layer);
    return wait_for_report() && report_->is_accepted();
  }
  bool wait_for_report() {
    return simulation_.run_until([this] { return report_.has_value(); }, kDrainTimeout);
  }

  sim::Process& node_process_ = simulation_.add_process("node", Role::kClient);
  sim::Process& queue_process_ = simulation_.add_process("node", Role::kClient);
  std::deque<Callback> messages_;
  std::unique_ptr<MultiQueueNode> node_;
  std::unique_ptr<Attachment> volume_;
  std::unique_ptr<ClientQueue> queue_;
  std::optional<pb::HoldReport> report_;
  HoldResponder responder_{
      node_process_,
      [this](AttachmentId) { return &dynamic_cast<VolumeAttachment&>(*volume_).get_control(); },
      [this](const pb::ControlMessage& message) { report_ = message.hold_report(); }};
  const Bytes block_ = make_bytes(1);
};

class WriteHoldModeTest : public WriteHoldTest,
                          public testing::WithParamInterface<std::tuple<pb::AttachmentMode, bool>> {
 protected:
  void SetUp() override {
    WriteHoldTest::SetUp();
    attach_volume(std::get<0>(GetParam()), std::get<1>(GetParam()));
  }
};

INSTANTIATE_TEST_SUITE_P(ModesAndQueues, WriteHoldModeTest,
                         testing::Combine(testing::Values(kExclusive, kShared), testing::Bool()));

TEST_P(WriteHoldModeTest, HoldsEveryKindOfWriteAndNoRead) {
  ASSERT_TRUE(run_step(pb::HOLD_STEP_HOLD));
  const Bytes sector = make_bytes(2, kSectorSize);
  const Bytes large_data = make_bytes(3, 4 << 20);
  std::array additions = {Addition{1, false}, Addition{1, true}, Addition{1, true}};
  std::vector writes = {&start_io(get_view().write(kBlockSize, block_)),
                        &start_io(get_view().write(2 * kBlockSize, sector)),
                        &start_io(get_view().write((4 << 20) + kSectorSize, large_data)),
                        &start_io(get_view().write_zeroes(3 * kBlockSize, kBlockSize)),
                        &start_io(get_view().write_zeroes(4 * kBlockSize, kSectorSize)),
                        &start_io(get_view().compare_and_write(0, block_, block_))};
  for (Addition& addition : additions)
    writes.push_back(&start_io(get_view().fetch_and_add(5 * kBlockSize, addition)));
  simulation_.run_for(100ms);
  EXPECT_EQ(requests_.size(), 0);

  // It needs the chunk window, and covers the blocks of the held partial writes.
  Bytes output(1 << 20);
  ASSERT_EQ(wait_for(start_io(get_view().read(0, output))), ErrorCode::kOk);
  EXPECT_EQ(std::ranges::count(output, std::byte{0}), output.size() - kBlockSize);
  for (const PendingStatus* write : writes) EXPECT_FALSE(write->has_value());

  ASSERT_TRUE(run_step(pb::HOLD_STEP_RELEASE));
  const Duration release_time = simulation_.get_elapsed_time();
  for (const PendingStatus* write : writes) EXPECT_EQ(wait_for(*write), ErrorCode::kOk);
  EXPECT_LT(simulation_.get_elapsed_time() - release_time, 500ms);
}

TEST_P(WriteHoldModeTest, ConfirmsOnlyAfterTheWritesBehindLocksAndBatchesHaveEnded) {
  get_replica_target(1).process.pause();
  const Bytes sector = make_bytes(2, kSectorSize);
  std::array additions = {Addition{1, true}, Addition{1, true}, Addition{1, true}};
  std::vector writes = {&start_io(get_view().write(0, sector)), &start_write(),
                        &start_io(get_view().write(0, sector))};
  for (Addition& addition : additions) writes.push_back(&start_io(get_view().fetch_and_add(8, addition)));
  send_step(pb::HOLD_STEP_HOLD);
  const PendingStatus& held_write = start_write();
  simulation_.run_for(100ms);
  EXPECT_FALSE(report_.has_value());
  for (Target& target : targets_) target.process.resume();
  ASSERT_TRUE(wait_for_report());
  EXPECT_TRUE(report_->is_accepted());
  for (const PendingStatus* write : writes) EXPECT_TRUE(write->has_value() && (*write)->is_ok());
  EXPECT_FALSE(held_write.has_value());
}

TEST_P(WriteHoldModeTest, PausesALargeWriteBetweenItsChunks) {
  const Bytes data = make_bytes(2, 8 << 20);
  const PendingStatus& write = start_io(get_view().write(0, data));
  ASSERT_TRUE(run_step(pb::HOLD_STEP_HOLD));
  requests_.clear();
  simulation_.run_for(200ms);
  EXPECT_EQ(count_requests(Opcode::kWrite), 0);
  EXPECT_FALSE(write.has_value());
  send_step(pb::HOLD_STEP_CANCEL);
  EXPECT_EQ(wait_for(write), ErrorCode::kOk);
  Bytes output(data.size());
  ASSERT_EQ(wait_for(start_io(get_view().read(0, output))), ErrorCode::kOk);
  EXPECT_TRUE(output == data);
}

TEST_P(WriteHoldModeTest, AcceptsAReleaseUntilHalfASecondAfterTheDrainTimeout) {
  ASSERT_TRUE(run_step(pb::HOLD_STEP_HOLD));
  simulation_.run_for(kDrainTimeout + 490ms);
  EXPECT_TRUE(run_step(pb::HOLD_STEP_RELEASE));
  EXPECT_FALSE(run_step(pb::HOLD_STEP_RELEASE));
}

TEST_P(WriteHoldModeTest, RefusesALaterReleaseAndResumesByItself) {
  ASSERT_TRUE(run_step(pb::HOLD_STEP_HOLD));
  const PendingStatus& write = start_write();
  simulation_.run_for(kDrainTimeout + 510ms);
  EXPECT_FALSE(run_step(pb::HOLD_STEP_RELEASE));
  simulation_.run_for(980ms);
  EXPECT_FALSE(write.has_value());
  simulation_.run_for(50ms);
  ASSERT_TRUE(write.has_value());
  EXPECT_TRUE(write->is_ok());
}

TEST_P(WriteHoldModeTest, FenceFailsAHeldWriteAtOnceAndRefusesTheRelease) {
  ASSERT_TRUE(run_step(pb::HOLD_STEP_HOLD));
  const PendingStatus& write = start_write();
  pb::AdminRequest request;
  request.mutable_fence_node()->set_volume_name("data");
  request.mutable_fence_node()->set_node_name("node");
  run_admin(request);
  simulation_.run_for(10ms);
  ASSERT_TRUE(write.has_value());
  EXPECT_EQ(write->get_code(), ErrorCode::kFenced);
  EXPECT_FALSE(run_step(pb::HOLD_STEP_RELEASE));
  EXPECT_FALSE(run_step(pb::HOLD_STEP_PING, 2));
  EXPECT_FALSE(run_step(pb::HOLD_STEP_HOLD, 2));
}

TEST_F(WriteHoldTest, HeldWriteKeepsItsTimeoutAndCausesNoFence) {
  attach_volume(kShared, false, 400ms);
  ASSERT_TRUE(run_step(pb::HOLD_STEP_HOLD));
  const Duration start_time = simulation_.get_elapsed_time();
  const Bytes large_data = make_bytes(3, 1 << 20);
  const PendingStatus& large_write = start_io(volume_->write(0, large_data));
  EXPECT_EQ(wait_for(start_write()), ErrorCode::kTimeout);
  EXPECT_EQ(wait_for(large_write), ErrorCode::kTimeout);
  EXPECT_LE(simulation_.get_elapsed_time() - start_time, 400ms);
  simulation_.run_for(20s);
  EXPECT_EQ(count_requests(Opcode::kWrite), 0);
  EXPECT_EQ(wait_for(start_write()), ErrorCode::kOk);
}

TEST_F(WriteHoldTest, HeldWriteLeavesTheCongestionWindowAndQueuesAgain) {
  const TimePoint now = node_process_.get_time();
  CongestionWindow window(node_process_, now, kDefaultIoTimeout);
  std::deque<CongestionWindow::Ticket> tickets;
  while (tickets.empty() || tickets.back().is_admitted()) tickets.emplace_back(window, false).try_admit(now);
  tickets.front().withdraw();
  tickets.back().try_admit(now);
  EXPECT_TRUE(tickets.back().is_admitted());
  tickets.front().try_admit(now);
  EXPECT_FALSE(tickets.front().is_admitted());
}

TEST_F(WriteHoldTest, StepsOfAReplacedAttemptChangeNothing) {
  attach_volume(kExclusive);
  ASSERT_TRUE(run_step(pb::HOLD_STEP_HOLD, 1));
  const PendingStatus& write = start_write();
  ASSERT_TRUE(run_step(pb::HOLD_STEP_HOLD, 2));
  send_step(pb::HOLD_STEP_CANCEL, 1);
  EXPECT_FALSE(run_step(pb::HOLD_STEP_RELEASE, 1));
  simulation_.run_for(100ms);
  EXPECT_FALSE(write.has_value());
  EXPECT_TRUE(run_step(pb::HOLD_STEP_RELEASE, 2));
  EXPECT_EQ(wait_for(write), ErrorCode::kOk);
}

TEST_F(WriteHoldTest, PingAndHoldForAnUnknownLayerHoldNothing) {
  attach_volume(kExclusive);
  EXPECT_TRUE(run_step(pb::HOLD_STEP_PING));
  EXPECT_FALSE(run_step(pb::HOLD_STEP_PING, 1, 1));
  EXPECT_FALSE(run_step(pb::HOLD_STEP_HOLD, 1, 1));
  const PendingStatus& write = start_write();
  simulation_.run_for(50ms);
  EXPECT_TRUE(write.has_value());
}

TEST_F(WriteHoldTest, IdleQueueThatIsNotPolledDelaysNoConfirmationAndIsHeld) {
  attach_volume(kExclusive, true);
  queue_process_.pause();
  ASSERT_TRUE(run_step(pb::HOLD_STEP_HOLD));
  const PendingStatus& write = start_write();
  queue_process_.resume();
  simulation_.run_for(100ms);
  EXPECT_FALSE(write.has_value());
}

TEST_F(WriteHoldTest, QueueThatIsNotPolledDuringAWritePreventsTheConfirmation) {
  attach_volume(kExclusive, true);
  start_write();
  queue_process_.pause();
  send_step(pb::HOLD_STEP_HOLD);
  EXPECT_FALSE(wait_for_report());
}

TEST_F(WriteHoldTest, QueueEndsAHoldWithoutTheNodesThread) {
  attach_volume(kExclusive, true);
  ASSERT_TRUE(run_step(pb::HOLD_STEP_HOLD));
  node_process_.pause();
  const Duration start_time = simulation_.get_elapsed_time();
  EXPECT_EQ(wait_for(start_write()), ErrorCode::kOk);
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, kDrainTimeout + 1550ms);
}

}  // namespace
}  // namespace twinblock
