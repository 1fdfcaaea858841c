#include <sys/socket.h>
#include <sys/stat.h>

#include <deque>

#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

class NetworkTest : public LoopFixture {
 public:
  Network& network = loop->get_network();
};

TEST_F(NetworkTest, RefusesMalformedAddresses) {
  for (const char* address :
       {"", "127.0.0.1", ":80", "127.0.0.1:", "127.0.0.1:65536", "127.0.0.1:-1", "unix:"}) {
    EXPECT_EQ(network.listen(address, nullptr).get_code(), ErrorCode::kInvalidArgument) << address;
    EXPECT_EQ(connect(network, address).get_code(), ErrorCode::kInvalidArgument) << address;
  }
}

TEST_F(NetworkTest, ReleasesThePortWithTheListener) {
  auto listener = listen(network);
  const std::string address = listener->get_address();
  EXPECT_EQ(network.listen(address, nullptr).get_code(), ErrorCode::kBusy);
  EXPECT_TRUE(connect(network, "localhost" + address.substr(address.find(':'))).is_ok());
  listener.reset();
  EXPECT_TRUE(network.listen(address, nullptr).is_ok());
}

TEST_F(NetworkTest, ReplacesOnlyAStaleUnixSocket) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("socket");
  ASSERT_EQ(mknod(path.c_str(), S_IFSOCK | 0600, 0), 0);
  EXPECT_EQ(connect(network, "unix:" + path).get_code(), ErrorCode::kUnavailable);
  auto listener = listen(network, "unix:" + path);
  EXPECT_EQ(network.listen("unix:" + path, nullptr).get_code(), ErrorCode::kBusy);
  listener.reset();
  ASSERT_EQ(mknod(path.c_str(), S_IFREG | 0600, 0), 0);
  EXPECT_EQ(network.listen("unix:" + path, nullptr).get_code(), ErrorCode::kAlreadyExists);
}

TEST_F(NetworkTest, AllowsTheAcceptCallbackToDestroyTheListener) {
  std::unique_ptr<Listener> listener;
  listener = take_value(
      network.listen("127.0.0.1:0", [&](std::unique_ptr<Stream> /*stream*/) { listener.reset(); }));
  const auto stream = connect(*loop->create_network("127.0.0.2"), listener->get_address());
  EXPECT_TRUE(run_until([&] { return listener == nullptr; }));
}

TEST_F(NetworkTest, ServesMoreReadyStreamsThanTheRingHasEntries) {
  const size_t stream_count = std::min<size_t>(9000, (raise_open_file_limit() - 100) / 2);
  std::deque<RecordingHandler> handlers(stream_count);
  std::vector<std::unique_ptr<Stream>> senders;
  for (RecordingHandler& handler : handlers) {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
    senders.push_back(loop->adopt_socket(FileDescriptor(sockets[0])));
    accepted.emplace_back(loop->adopt_socket(FileDescriptor(sockets[1])))->set_handler(handler);
  }
  for (size_t round = 1; round <= 3; ++round) {
    for (auto& sender : senders) sender->send(to_bytes("x"));
    ASSERT_TRUE(run_until([&] {
      return std::ranges::all_of(handlers,
                                 [&](const auto& handler) { return handler.received.size() == round; });
    }));
  }
}

TEST_F(NetworkTest, LosesNoByteAcrossReleaseAndAdoption) {
  const auto listener = listen(network);
  const auto client = take_value(connect(network, listener->get_address()));
  ASSERT_TRUE(run_until([&] { return !accepted.empty(); }));
  RecordingHandler client_handler;
  RecordingHandler handler;
  handler.message_size_bytes = 4;
  client->set_handler(client_handler);
  accepted[0]->set_handler(handler);
  client->send(to_bytes("abcdef"));
  ASSERT_TRUE(run_until([&] { return handler.received == "abcd"; }));

  accepted[0]->send(to_bytes(std::string(16 << 20, 'x')));
  client->send(to_bytes("gh"));
  auto released = take_value(run_task(*loop, loop->release_socket(std::move(accepted[0]), kNoDeadline)));
  const auto adopted = loop->adopt_socket(std::move(released.socket), released.unconsumed_input);
  adopted->set_handler(handler);
  EXPECT_TRUE(run_until(
      [&] { return handler.received == "abcdefgh" && client_handler.received.size() == 16 << 20; }));
  EXPECT_FALSE(client_handler.close_code.has_value());
}

}  // namespace
}  // namespace twinblock
