// A commit takes 200 ms, which limits the leader to about 1,000 requests per second.
#include "manager/request_admission.h"

#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

constexpr int kAdmittedVolumeCount = 100;
constexpr int kBacklogRequestCount = 30 * RequestAdmission::kMaxRequestsPerRound;

class RequestAdmissionTest : public ManagerFixture {
 protected:
  void SetUp() override {
    metadata.max_transaction_size = 10000;
    start_cluster();
    create_volume("v");
    for (int index = 0; index < kAdmittedVolumeCount; ++index) create_volume(fmt::format("v{}", index), kMiB);
    for (const char* name : {"a", "b"}) add_node(name);
    simulation.run_for(1s);
    metadata.latency = 200ms;
  }

  pb::ControlMessage make_attach(const std::string& volume_name, Duration timeout) {
    pb::ControlMessage message;
    pb::AttachRequest& request = *message.mutable_attach_request();
    request.set_volume_name(volume_name);
    request.set_mode(pb::ATTACHMENT_MODE_SHARED);
    request.set_idempotency_key(++last_key);
    request.set_timeout_ms(timeout / 1ms);
    return message;
  }
  static pb::ControlMessage make_cancellation(const pb::ControlMessage& attach) {
    pb::ControlMessage message;
    *message.mutable_detach_request()->mutable_cancelled_request() = attach.attach_request();
    return message;
  }
  void send_backlog(StubNode& node) {
    const auto query = parse_message<pb::ControlMessage>("attachment_query { volume_name: 'v' }");
    for (int count = 0; count < kBacklogRequestCount; ++count)
      last_backlog_reply = start_task(node.call(query));
  }
  int count_attachments() { return show_volume("v").volume().attachments_size(); }

  // As a node of release 1.1.0, whose caller retries after 1 s. The second call is the receipt.
  Task<> attach_with_retries(StubNode& node, std::string volume_name, Duration timeout) {
    for (;; co_await sleep_for(administrator, 1s)) {
      const TimePoint deadline = node.environment.get_time() + timeout;
      const pb::ControlMessage request = make_attach(volume_name, timeout * 9 / 10);
      auto reply = co_await node.connection->call(request, deadline);
      if (reply.is_ok()) reply = co_await node.connection->call(request, deadline);
      if (reply.is_ok()) break;
      start_task(node.connection->call(make_cancellation(request), kNoDeadline));
    }
    ++attached_count;
  }
  void expect_complete_burst(Duration timeout) {
    constexpr int kAttachCount = 12000;
    for (int index = 0; index < kAttachCount; ++index)
      tasks.spawn(
          attach_with_retries(nodes[index % 2], fmt::format("v{}", index % kAdmittedVolumeCount), timeout));
    // The commits alone take 19 s.
    simulation.run_until([&] { return attached_count == kAttachCount; }, 30s);
    ASSERT_EQ(attached_count, kAttachCount);
    EXPECT_EQ(get_status().attachment_count(), kAttachCount);
  }

  uint64_t last_key = 0;
  int attached_count = 0;
  Future<Result<pb::ControlMessage>> last_backlog_reply;
};

TEST_F(RequestAdmissionTest, CompletesABurstWithinTheTimeout) { expect_complete_burst(600s); }

TEST_F(RequestAdmissionTest, CompletesABurstThatOutlastsTheTimeout) { expect_complete_burst(6s); }

TEST_F(RequestAdmissionTest, ExpiredAttachChangesNothing) {
  const uint64_t version = show_volume("v").volume().state_version();
  send_backlog(nodes[0]);
  EXPECT_EQ(simulation.run_task(nodes[0].call(make_attach("v", 1s))).get_code(), ErrorCode::kTimeout);
  EXPECT_FALSE(last_backlog_reply->has_value());
  ASSERT_TRUE(wait_for_success(last_backlog_reply));
  EXPECT_EQ(show_volume("v").volume().state_version(), version);
}

TEST_F(RequestAdmissionTest, CancellationRemovesEveryWaitingCopyOfItsAttach) {
  send_backlog(nodes[0]);
  for (int copy_count = 1; copy_count <= 3; ++copy_count) {
    const pb::ControlMessage request = make_attach("v", 60s);
    for (int count = 0; count < copy_count; ++count) start_task(nodes[0].call(request));
    EXPECT_OK(simulation.run_task(nodes[0].call(make_cancellation(request))).get_status());
  }
  EXPECT_FALSE(last_backlog_reply->has_value());
  ASSERT_TRUE(wait_for_success(last_backlog_reply));
  EXPECT_EQ(count_attachments(), 0);
}

TEST_F(RequestAdmissionTest, BacklogOfOneNodeDelaysNoOtherPrincipal) {
  send_backlog(nodes[0]);
  simulation.run_for(100ms);
  EXPECT_OK(simulation.run_task(nodes[1].call(make_attach("v", 60s))).get_status());
  EXPECT_EQ(count_attachments(), 1);
  EXPECT_FALSE(last_backlog_reply->has_value());
}

TEST_F(RequestAdmissionTest, AttachStartsInTheSecondHalfOfItsTimeoutIfNothingElseWaits) {
  const TimePoint start_time = administrator.get_time();
  send_backlog(nodes[0]);
  ASSERT_TRUE(wait_for_success(last_backlog_reply));
  const Duration backlog_time = administrator.get_time() - start_time;
  send_backlog(nodes[0]);
  EXPECT_OK(simulation.run_task(nodes[0].call(make_attach("v", backlog_time * 3 / 2))).get_status());
}

TEST_F(RequestAdmissionTest, FullQueueRefusesAnAttachAsRetryableAndAcceptsACancellation) {
  for (size_t count = 0; count < RequestAdmission::kMaxOutstandingRequestsPerSender + kBacklogRequestCount;
       count += kBacklogRequestCount)
    send_backlog(nodes[0]);
  const pb::ControlMessage request = make_attach("v", 60s);
  const auto cancellation = start_task(nodes[0].call(make_cancellation(request)));
  EXPECT_EQ(simulation.run_task(nodes[0].call(request)).get_code(), ErrorCode::kUnavailable);
  EXPECT_TRUE(wait_for_success(cancellation));
}

}  // namespace
}  // namespace twinblock::manager
