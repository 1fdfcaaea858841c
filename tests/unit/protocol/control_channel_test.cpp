#include "protocol/control_channel.h"

#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

struct CountingHandler : ControlChannel::Handler {
  void on_message(pb::ControlMessage& message) override {
    ++message_count;
    if (reply_channel == nullptr) return;
    message.mutable_error()->set_message(std::string(1 << 20, 'x'));
    reply_channel->send(message);
  }
  void on_close(const Status& status) override { ADD_FAILURE() << status.get_message(); }

  ControlChannel* reply_channel = nullptr;
  int message_count = 0;
};

using ControlChannelTest = LoopFixture;

TEST_F(ControlChannelTest, ServerReadsNoRequestWhileItsRepliesAreUnread) {
  const auto listener = listen(loop->get_network());
  auto owned_stream = take_value(connect(loop->get_network(), listener->get_address()));
  Stream& client_stream = *owned_stream;
  ASSERT_TRUE(run_until([&] { return !accepted.empty(); }));
  ConnectionBudget budget(*loop);
  CountingHandler client_handler;
  CountingHandler server_handler;
  ControlChannel client(*loop, std::move(owned_stream), client_handler);
  ControlChannel server(*loop, std::move(accepted[0]), server_handler);
  server.join_budget(budget);
  server_handler.reply_channel = &server;

  constexpr int kRequestCount = 100;
  client_stream.set_receiving(false);
  pb::ControlMessage request;
  request.set_request_id(1);
  for (int index = 0; index < kRequestCount; ++index) client.send(request);
  ASSERT_TRUE(run_until([&] { return server_handler.message_count > 0; }));
  run_for(100ms);
  EXPECT_LT(server_handler.message_count, kRequestCount / 2);
  client_stream.set_receiving(true);
  EXPECT_TRUE(run_until([&] { return client_handler.message_count == kRequestCount; }));
}

}  // namespace
}  // namespace twinblock
