// The contract of io/network.h, for every kind of real stream.
#include "platform/security/tls_network.h"
#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

struct FunctionHandler : RecordingHandler {
  size_t on_receive(ByteSpan bytes) override { return function(bytes); }
  std::function<size_t(ByteSpan)> function;
};

class StreamTest : public LoopFixture, public testing::WithParamInterface<std::string> {
 public:
  void SetUp() override {
    Network* network = &loop->get_network();
    if (GetParam() == "authenticated" || GetParam() == "encrypted") {
      const auto credential =
          take_value(issue_credential(take_value(create_certificate_authority()), Role::kTarget, "t"));
      const auto encryption = GetParam() == "encrypted" ? Encryption::kAlways : Encryption::kHandshakeOnly;
      tls_network = take_value(create_tls_network(*loop, *network, credential, encryption));
      network = tls_network.get();
    }
    const auto listener =
        listen(*network, GetParam() == "unix" ? "unix:" + directory.get_path("s") : "127.0.0.1:0");
    client = take_value(connect(*network, listener->get_address()));
    ASSERT_TRUE(run_until([&] { return !accepted.empty(); }));
    server = std::move(accepted.front());
    client->set_handler(client_handler);
  }

  TemporaryDirectory directory;
  std::unique_ptr<Network> tls_network;
  RecordingHandler client_handler;
  RecordingHandler server_handler;
  std::unique_ptr<Stream> client;
  std::unique_ptr<Stream> server;
};

class SocketDeliveryTest : public StreamTest {};
INSTANTIATE_TEST_SUITE_P(, SocketDeliveryTest, testing::Values("unix", "tcp"));

TEST_P(SocketDeliveryTest, SenderKnowsWhetherALocalPeerHasReadEverything) {
  client->send(to_bytes("abc"));
  client->set_receiving(false);
  run_for(300ms);  // Longer than a delayed TCP acknowledgement.
  EXPECT_EQ(server->get_unread_bytes(), 3);
  EXPECT_FALSE(client->has_peer_read_all());
  server->set_handler(server_handler);
  ASSERT_TRUE(run_until([&] { return server_handler.received == "abc"; }));
  EXPECT_TRUE(client->has_peer_read_all());
}

TEST_P(SocketDeliveryTest, BytesThatAClosingPeerDiscardsAreNotRead) {
  client->send(to_bytes("abc"));
  ASSERT_TRUE(run_until([&] { return client_handler.drain_count > 0; }));
  server.reset();
  ASSERT_TRUE(run_until([&] { return client_handler.close_code.has_value(); }));
  EXPECT_FALSE(client->has_peer_read_all());
}

TEST_P(StreamTest, DeliversMixedSizesInOrderUnderBackpressure) {
  server_handler.message_size_bytes = 100'000;
  server->set_handler(server_handler);
  const std::string text = make_random_text(30'000'000);
  Random random(2);
  for (ByteSpan rest = to_bytes(text); !rest.empty();) {
    const size_t size_bytes = std::min(rest.size(), random.draw_below(2U << random.draw_below(20)));
    client->send(rest.first(size_bytes));
    rest = rest.subspan(size_bytes);
    server->set_receiving(random.draw_below(3) == 0);
    if (random.draw_below(4) == 0) loop->run_once(TimePoint::min());
  }
  server->set_receiving(true);
  ASSERT_TRUE(run_until([&] { return server_handler.received.size() == text.size(); }));
  EXPECT_TRUE(server_handler.received == text);
  EXPECT_EQ(client->get_queued_bytes(), 0U);
}

TEST_P(StreamTest, ReportsDrainOnlyWhenThePeerReads) {
  client->send(to_bytes(std::string(32 << 20, 'x')));
  run_for(20ms);
  EXPECT_GT(client->get_queued_bytes(), 0U);
  EXPECT_EQ(client_handler.drain_count, 0);
  server->set_handler(server_handler);
  ASSERT_TRUE(run_until([&] { return client_handler.drain_count > 0; }));
  EXPECT_EQ(client->get_queued_bytes(), 0U);
}

TEST_P(StreamTest, PresentsUnconsumedBytesOnResumption) {
  FunctionHandler handler;
  handler.function = [&](ByteSpan bytes) {
    handler.received += to_text(bytes.first(1));
    server->set_receiving(false);
    return 1;
  };
  server->set_handler(handler);
  client->send(to_bytes("abc"));
  ASSERT_TRUE(run_until([&] { return !handler.received.empty(); }));
  run_for(10ms);
  EXPECT_EQ(handler.received, "a");
  server->set_receiving(true);
  EXPECT_TRUE(run_until([&] { return handler.received == "ab"; }));
}

TEST_P(StreamTest, GivesUnconsumedBytesToTheNextHandler) {
  FunctionHandler handler;
  handler.function = [&](ByteSpan /*bytes*/) {
    server->set_handler(server_handler);
    return 2;
  };
  server->set_handler(handler);
  client->send(to_bytes("abcde"));
  EXPECT_TRUE(run_until([&] { return server_handler.received == "cde"; }));
}

TEST_P(StreamTest, SendsTheQueueWhenACallbackDestroysTheStream) {
  FunctionHandler handler;
  handler.function = [&](ByteSpan bytes) {
    server->send(bytes);
    server.reset();
    EXPECT_EQ(to_text(bytes), "last");
    return 1;
  };
  server->set_handler(handler);
  client->send(to_bytes("last"));
  ASSERT_TRUE(run_until([&] { return client_handler.close_code.has_value(); }));
  EXPECT_EQ(client_handler.received, "last");
  EXPECT_EQ(client_handler.close_code, ErrorCode::kUnavailable);
}

TEST_P(StreamTest, ReportsDataAndCloseThatPrecedeTheHandler) {
  client->send(to_bytes("early"));
  client.reset();
  run_for(10ms);
  server->set_handler(server_handler);
  ASSERT_TRUE(run_until([&] { return server_handler.close_code.has_value(); }));
  EXPECT_EQ(server_handler.received, "early");
}

TEST_P(StreamTest, ReportsALostPeerToAPausedSenderWithoutSigpipe) {
  client->set_receiving(false);
  client->send(to_bytes(std::string(32 << 20, 'x')));
  run_for(10ms);
  server.reset();
  ASSERT_TRUE(run_until([&] { return client_handler.close_code.has_value(); }));
  client->send(to_bytes("ignored"));
  EXPECT_EQ(client->get_queued_bytes(), 0U);
}

TEST_P(StreamTest, SendsBehindADeepPipelineEvenIfThePeerNeverAnswers) {
  server->set_handler(server_handler);
  client->set_pipeline_depth(100);
  for (size_t count = 1; count <= 3; ++count) {
    client->send(to_bytes("x"));
    ASSERT_TRUE(run_until([&] { return server_handler.received.size() == count; }));
  }
}

TEST_P(SocketDeliveryTest, SendsHalfOfThePipelineBeforeTheLoopIsIdle) {
  for (size_t depth = 10; depth < 20; ++depth) {
    client->set_pipeline_depth(depth);
    client->send(to_bytes("x"));
  }
  EXPECT_EQ(client->get_queued_bytes(), 10);
  client->set_pipeline_depth(19);
  EXPECT_EQ(client->get_queued_bytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(Kinds, StreamTest, testing::Values("tcp", "unix", "authenticated", "encrypted"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace twinblock
