#include "platform/security/tls_network.h"

#include <sys/socket.h>

#include <deque>

#include "io/task_scope.h"
#include "platform/security/tls_handshake.h"
#include "platform/uring/socket_stream.h"
#include "unit/platform/uring/loop_fixture.h"
#include "unit/platform/uring/thread_limit.h"

namespace twinblock {
namespace {

// Copies one direction of a connection, and can corrupt it.
struct RelayHandler : RecordingHandler {
  size_t on_receive(ByteSpan bytes) override {
    Buffer copy(bytes);
    if (is_corrupting) copy.data()[copy.size() - 1] ^= std::byte{1};
    output->send(copy);
    return RecordingHandler::on_receive(bytes);
  }
  Stream* output = nullptr;
  bool is_corrupting = false;
};

Result<bool> advance_handshake(TlsSession& session, ByteSpan input, Stream& stream) {
  Buffer output;
  Result<bool> is_complete = session.continue_handshake(input, output);
  stream.send(output);
  return is_complete;
}

void send_plain_mode(TlsSession& session, Stream& stream) {
  const auto cipher = session.create_record_cipher();
  Buffer record;
  cipher->append_plain_text(to_bytes("P"), record);
  cipher->seal_last_record(record);
  stream.send(record);
}

// A client that takes each step of its handshake when the test says so.
struct ManualClient : RecordingHandler {
  ManualClient(SSL_CTX& context, std::unique_ptr<Stream> transport)
      : stream(std::move(transport)), session(context, TlsSide::kClient) {
    stream->set_handler(*this);
  }
  // Returns whether the handshake is complete.
  bool continue_handshake() {
    const std::string records = std::exchange(received, {});
    const ByteSpan input = to_bytes(records);
    return take_value(advance_handshake(session, input, *stream));
  }

  std::unique_ptr<Stream> stream;
  TlsSession session;
};

class TlsNetworkTest : public LoopFixture {
 public:
  std::unique_ptr<Network> create_network(const Credential& issuer, Role role, Encryption encryption) {
    return take_value(
        create_tls_network(*loop, sockets, take_value(issue_credential(issuer, role, "name")), encryption));
  }
  std::unique_ptr<Stream> connect_unauthenticated(RecordingHandler& handler) {
    auto stream = take_value(connect(sockets, listener->get_address()));
    stream->set_handler(handler);
    return stream;
  }
  // Runs a handshake that create_tls_network() would not start.
  void expect_refusal(SSL_CTX& context) {
    RecordingHandler handler;
    const auto stream = connect_unauthenticated(handler);
    TlsSession session(context, TlsSide::kClient);
    bool is_complete = false;
    EXPECT_TRUE(run_until(
        [&] {
          const ByteSpan input = to_bytes(handler.received);
          if (!is_complete) {
            const auto result = advance_handshake(session, input, *stream);
            is_complete = !result.is_ok() || *result;
            if (result.is_ok() && *result) send_plain_mode(session, *stream);
          }
          handler.received.clear();
          return handler.close_code.has_value();
        },
        kHandshakeTimeout / 2));
    EXPECT_TRUE(accepted.empty());
  }

  ManualClient& add_manual_client() {
    return manual_clients.emplace_back(*client_context,
                                       take_value(connect(sockets, listener->get_address())));
  }
  // Returns once the server has answered the first message.
  ManualClient& start_handshake() {
    ManualClient& peer = add_manual_client();
    peer.continue_handshake();
    EXPECT_TRUE(run_until([&] { return !peer.received.empty(); }));
    return peer;
  }

  Network& sockets = loop->get_network();
  Credential authority = take_value(create_certificate_authority());
  std::unique_ptr<Network> server = create_network(authority, Role::kTarget, Encryption::kHandshakeOnly);
  std::unique_ptr<Network> client = create_network(authority, Role::kClient, Encryption::kHandshakeOnly);
  std::unique_ptr<Listener> listener = listen(*server);
  OpensslPointer<SSL_CTX> client_context =
      take_value(create_tls_context(take_value(issue_credential(authority, Role::kClient, "c"))));
  std::deque<ManualClient> manual_clients;
};

TEST_F(TlsNetworkTest, TellsEachEndTheOthersIdentity) {
  const auto stream = take_value(connect(*client, listener->get_address()));
  ASSERT_TRUE(run_until([&] { return !accepted.empty(); }));
  EXPECT_EQ(stream->get_peer().role, Role::kTarget);
  EXPECT_EQ(accepted[0]->get_peer().role, Role::kClient);
  EXPECT_EQ(accepted[0]->get_peer().name, "name");
  EXPECT_NE(accepted[0]->get_peer().certificate_serial, stream->get_peer().certificate_serial);
}

TEST_F(TlsNetworkTest, EncryptsIfEitherEndRequiresItAndDetectsTampering) {
  for (int mask = 0; mask < 4; ++mask) {
    const auto select = [&](int bit) {
      return (mask & bit) != 0 ? Encryption::kAlways : Encryption::kHandshakeOnly;
    };
    const auto target = create_network(authority, Role::kTarget, select(1));
    const auto node = create_network(authority, Role::kClient, select(2));
    const auto target_listener = listen(*target);
    const auto upstream = take_value(connect(sockets, target_listener->get_address()));
    std::unique_ptr<Stream> downstream;
    RelayHandler requests;
    RelayHandler replies;
    const auto relay = take_value(sockets.listen("127.0.0.1:0", [&](std::unique_ptr<Stream> stream) {
      downstream = std::move(stream);
      requests.output = upstream.get();
      replies.output = downstream.get();
      downstream->set_handler(requests);
      upstream->set_handler(replies);
    }));
    const auto stream = take_value(connect(*node, relay->get_address()));
    ASSERT_TRUE(run_until([&] { return !accepted.empty(); }));
    RecordingHandler handler;
    accepted[0]->set_handler(handler);
    stream->send(to_bytes("block data"));
    ASSERT_TRUE(run_until([&] { return handler.received == "block data"; }));
    EXPECT_EQ(requests.received.ends_with("block data"), mask == 0);
    if (mask != 0) {
      requests.is_corrupting = true;
      stream->send(to_bytes("more"));
      ASSERT_TRUE(run_until([&] { return handler.close_code.has_value(); }));
      EXPECT_EQ(handler.received, "block data");
    }
    accepted.clear();
  }
}

TEST_F(TlsNetworkTest, RefusesAServerOfAnotherCluster) {
  const auto foreign =
      create_network(take_value(create_certificate_authority()), Role::kClient, Encryption::kAlways);
  EXPECT_EQ(connect(*foreign, listener->get_address()).get_code(), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(accepted.empty());
}

TEST_F(TlsNetworkTest, RefusesAClientOfAnotherCluster) {
  const auto credential =
      take_value(issue_credential(take_value(create_certificate_authority()), Role::kClient, "c"));
  const auto context = take_value(create_tls_context(credential));
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_NONE, nullptr);
  expect_refusal(*context);
}

TEST_F(TlsNetworkTest, RefusesAClientWithoutACertificate) {
  const OpensslPointer<SSL_CTX> context(SSL_CTX_new(TLS_method()));
  SSL_CTX_set_keylog_callback(context.get(), SSL_CTX_get_keylog_callback(client_context.get()));
  expect_refusal(*context);
}

TEST_F(TlsNetworkTest, RefusesTheAuthorityAsAPeer) {
  EXPECT_EQ(create_tls_network(*loop, sockets, authority, Encryption::kAlways).get_code(),
            ErrorCode::kPermissionDenied);
  expect_refusal(*take_value(create_tls_context(authority)));
}

TEST_F(TlsNetworkTest, RefusesAnExpiredAdministrator) {
  expect_refusal(*take_value(
      create_tls_context(take_value(issue_credential(authority, Role::kAdministrator, "guest", -1s)))));
}

TEST_F(TlsNetworkTest, RefusesTls12) {
  const auto context =
      take_value(create_tls_context(take_value(issue_credential(authority, Role::kClient, "c"))));
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_max_proto_version(context.get(), TLS1_2_VERSION);
  expect_refusal(*context);
}

TEST_F(TlsNetworkTest, ClosesMalformedAndOversizedHandshakesAtOnce) {
  for (const std::string& input : {std::string("GET / HTTP/1.1\r\n"), std::string("\x16\x03\x01\xff\xff"),
                                   std::string("\x16\x03\x01\x01\x01") + make_random_text(257)}) {
    RecordingHandler handler;
    const auto stream = connect_unauthenticated(handler);
    stream->send(to_bytes(input));
    EXPECT_TRUE(run_until([&] { return handler.close_code.has_value(); }, kHandshakeTimeout / 2));
  }
  EXPECT_TRUE(accepted.empty());
}

TEST_F(TlsNetworkTest, BoundsSilentPeersInNumberAndTimeAndStillAdmitsClients) {
  ASSERT_GT(raise_open_file_limit(), 2 * kMaxUnfinishedHandshakeCount + 100);
  std::deque<RecordingHandler> handlers(kMaxUnfinishedHandshakeCount + 1);
  std::vector<std::unique_ptr<Stream>> streams;
  streams.reserve(handlers.size());
  for (RecordingHandler& handler : handlers) streams.push_back(connect_unauthenticated(handler));
  EXPECT_TRUE(run_until([&] { return handlers.front().close_code.has_value(); }, 2s));
  EXPECT_FALSE(handlers.back().close_code.has_value());
  EXPECT_TRUE(connect(*client, listener->get_address()).is_ok());
  EXPECT_TRUE(run_until([&] { return handlers.back().close_code.has_value(); }, 2 * kHandshakeTimeout));
}

TEST_F(TlsNetworkTest, NewConnectionsDoNotDropAStartedHandshake) {
  ASSERT_GT(raise_open_file_limit(), 2 * kMaxUnfinishedHandshakeCount + 100);
  ManualClient& peer = start_handshake();
  std::deque<RecordingHandler> handlers(kMaxUnfinishedHandshakeCount);
  std::vector<std::unique_ptr<Stream>> streams;
  streams.reserve(handlers.size());
  for (RecordingHandler& handler : handlers) streams.push_back(connect_unauthenticated(handler));
  ASSERT_TRUE(run_until([&] { return handlers.front().close_code || peer.close_code; }));
  ASSERT_FALSE(peer.close_code.has_value());
  ASSERT_TRUE(peer.continue_handshake());
  send_plain_mode(peer.session, *peer.stream);
  EXPECT_TRUE(run_until([&] { return !accepted.empty(); }));
}

TEST_F(TlsNetworkTest, StartsTheNewestWaitingHandshakeFirst) {
  constexpr size_t kPeerCount = 400;
  for (size_t count = 0; count < kPeerCount; ++count) add_manual_client();
  for (ManualClient& peer : manual_clients) peer.continue_handshake();
  const auto count_answers = [&] {
    return std::ranges::count_if(manual_clients,
                                 [](const ManualClient& peer) { return !peer.received.empty(); });
  };
  ASSERT_TRUE(run_until([&] { return count_answers() > 0; }));
  start_handshake();
  EXPECT_LT(count_answers(), kPeerCount);
  EXPECT_TRUE(run_until([&] { return count_answers() == kPeerCount + 1; }));
}

TEST_F(TlsNetworkTest, StartsNoHandshakeForAPeerThatHasClosed) {
  const auto silent_listener = listen(sockets);
  ManualClient peer(*client_context, take_value(connect(sockets, silent_listener->get_address())));
  peer.continue_handshake();
  ASSERT_TRUE(run_until([&] { return !accepted.empty(); }));
  RecordingHandler first_message;
  accepted[0]->set_handler(first_message);
  ASSERT_TRUE(run_until([&] { return !first_message.received.empty(); }));

  const auto stream = take_value(connect(sockets, listener->get_address()));
  const ReleasedSocket released =
      take_value(run_task(*loop, dynamic_cast<SocketStream&>(*stream).release(kNoDeadline)));
  send(released.socket.get(), first_message.received.data(), first_message.received.size(), 0);
  shutdown(released.socket.get(), SHUT_WR);
  char byte = 0;
  ssize_t result = -1;
  while ((result = recv(released.socket.get(), &byte, 1, MSG_DONTWAIT)) < 0 && errno == EAGAIN) run_for(1ms);
  EXPECT_EQ(result, 0);
}

TEST_F(TlsNetworkTest, TimesOutOnASilentServer) {
  const auto silent_listener = listen(sockets);
  EXPECT_EQ(connect(*client, silent_listener->get_address(), 50ms).get_code(), ErrorCode::kTimeout);
}

Task<> expect_connection(Network& network, std::string address) {
  EXPECT_TRUE((co_await network.connect(address, kNoDeadline)).is_ok());
}

TEST_F(TlsNetworkTest, CompletesABurstOfHandshakes) {
  TaskScope scope(*loop);
  for (int index = 0; index < 300; ++index) scope.spawn(expect_connection(*client, listener->get_address()));
  loop->run(scope.wait_for_all());
  EXPECT_EQ(accepted.size(), 300U);
}

TEST_F(TlsNetworkTest, ReportsABacklogOnlyWhenAPeerAuthenticatesBehindIt) {
  constexpr size_t kPeerCount = 400;
  for (size_t count = 0; count < kPeerCount; ++count) add_manual_client();
  for (ManualClient& peer : manual_clients) peer.continue_handshake();
  ASSERT_TRUE(run_until([&] {
    return std::ranges::none_of(manual_clients,
                                [](const ManualClient& peer) { return peer.received.empty(); });
  }));
  EXPECT_TRUE(connect(*client, listener->get_address()).is_ok());
  ASSERT_TRUE(run_until([&] { return accepted.size() == 1; }));
  EXPECT_EQ(server->get_last_backlog_time(), TimePoint::min());
  std::set<const ManualClient*> complete_peers;
  ASSERT_TRUE(run_until([&] {
    for (ManualClient& peer : manual_clients) {
      if (complete_peers.contains(&peer) || !peer.continue_handshake()) continue;
      send_plain_mode(peer.session, *peer.stream);
      complete_peers.insert(&peer);
    }
    return accepted.size() == kPeerCount + 1;
  }));
  EXPECT_GT(server->get_last_backlog_time(), TimePoint::min());
}

TEST_F(TlsNetworkTest, RunsHandshakesOffTheThreadOfTheLoop) {
  static std::atomic<int> own_thread_step_count;
  static std::atomic<int> other_thread_step_count;
  SSL_CTX_set_info_callback(client_context.get(), [](const SSL*, int, int) {
    ++(gettid() == getpid() ? own_thread_step_count : other_thread_step_count);
  });
  HandshakeRunner runner(*loop, std::move(client_context), Encryption::kAlways);
  auto transport = take_value(connect(sockets, listener->get_address()));
  EXPECT_TRUE(
      run_task(*loop, runner.authenticate(std::move(transport), TlsSide::kClient, kNoDeadline)).is_ok());
  EXPECT_EQ(own_thread_step_count, 0);
  EXPECT_GT(other_thread_step_count, 0);
}

TEST_F(TlsNetworkTest, ConnectsWhileNoThreadCanBeCreated) {
  const ScopedThreadLimit limit;
  EXPECT_TRUE(connect(*client, listener->get_address()).is_ok());
}

TEST_F(TlsNetworkTest, DestroysANetworkAtAnyStepOfItsHandshakes) {
  for (int iteration_count = 0; iteration_count < 40; ++iteration_count) {
    const auto network = create_network(authority, Role::kClient, Encryption::kAlways);
    TaskScope scope(*loop);
    for (int index = 0; index < 3; ++index) scope.spawn(expect_connection(*network, listener->get_address()));
    for (int index = 0; index < iteration_count; ++index) loop->run_once(loop->get_time() + 1ms);
  }
  EXPECT_TRUE(connect(*client, listener->get_address()).is_ok());
}

TEST_F(TlsNetworkTest, DecryptsRecordsThatArriveWithTheEndOfTheHandshake) {
  const auto target = create_network(authority, Role::kTarget, Encryption::kAlways);
  const std::string greeting = make_random_text(300'000);
  const auto target_listener = take_value(target->listen("127.0.0.1:0", [&](std::unique_ptr<Stream> stream) {
    stream->send(to_bytes(greeting));
    accepted.push_back(std::move(stream));
  }));
  const auto stream = take_value(connect(*client, target_listener->get_address()));
  RecordingHandler handler;
  stream->set_handler(handler);
  EXPECT_TRUE(run_until([&] { return handler.received == greeting; }));
}

}  // namespace
}  // namespace twinblock
