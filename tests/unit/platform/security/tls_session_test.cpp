#include "platform/security/tls_session.h"

#include <openssl/err.h>

#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

// Collects what a session sends.
class BufferStream final : public Stream {
 public:
  const PeerIdentity& get_peer() const override { return peer_; }
  void set_handler(StreamHandler& /*handler*/) override {}
  void set_receiving(bool /*is_receiving*/) override {}
  void send(ByteSpan bytes) override { output += to_text(bytes); }
  size_t get_queued_bytes() const override { return 0; }

  std::string output;

 private:
  PeerIdentity peer_;
};

struct Endpoint {
  static constexpr uint64_t kMaxRecordsPerKey = 4;

  Endpoint(const Credential& authority, TlsSide side)
      : context(
            take_value(create_tls_context(take_value(issue_credential(authority, Role::kClient, "name"))))) {
    SSL_CTX_set_msg_callback(context.get(), count_key_update);
    SSL_CTX_set_msg_callback_arg(context.get(), this);
    session.emplace(*context, side, stream, kMaxRecordsPerKey);
  }

  static void count_key_update(int is_sent, int /*version*/, int content_type, const void* message,
                               size_t /*size_bytes*/, SSL* ssl, void* endpoint) {
    static_cast<Endpoint*>(endpoint)->ssl = ssl;
    if (is_sent == 0 && content_type == SSL3_RT_HANDSHAKE &&
        *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE) {
      ++static_cast<Endpoint*>(endpoint)->received_key_update_count;
    }
  }

  // Decrypts up to `size_bytes` of what `sender` has sent.
  Status receive_from(Endpoint& sender, size_t size_bytes = std::string::npos) {
    const std::string input = sender.stream.output.substr(0, size_bytes);
    sender.stream.output.erase(0, size_bytes);
    return session->decrypt(to_bytes(input), received);
  }

  OpensslPointer<SSL_CTX> context;
  BufferStream stream;
  std::optional<TlsSession> session;
  SSL* ssl = nullptr;
  Buffer received;
  int received_key_update_count = 0;
};

class TlsSessionTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const auto& [receiver, sender] :
         {std::pair(&client, &server), {&server, &client}, {&client, &server}, {&server, &client}}) {
      const std::string records = std::exchange(sender->stream.output, {});
      ByteSpan input = to_bytes(records);
      ASSERT_TRUE(receiver->session->continue_handshake(input).is_ok());
    }
  }

  Credential authority = take_value(create_certificate_authority());
  Endpoint client{authority, TlsSide::kClient};
  Endpoint server{authority, TlsSide::kServer};
};

// Both ends send while they hold an incomplete record of the other.
TEST_F(TlsSessionTest, UpdatesKeysInBothDirectionsBetweenPartialRecords) {
  constexpr int kMessageCount = 400;
  std::string expected;
  for (int index = 0; index < kMessageCount; ++index) {
    const std::string message = make_random_text(1 + index % 50, index);
    expected += message;
    for (Endpoint* endpoint : {&client, &server})
      ASSERT_TRUE(endpoint->session->encrypt(to_bytes(message)).is_ok());
    ASSERT_TRUE(client.receive_from(server, index % 97).is_ok());
    ASSERT_TRUE(server.receive_from(client, index % 89).is_ok());
  }
  ASSERT_TRUE(client.receive_from(server).is_ok());
  ASSERT_TRUE(server.receive_from(client).is_ok());
  for (const Endpoint* endpoint : {&client, &server}) {
    EXPECT_TRUE(to_text(endpoint->received) == expected);
    EXPECT_EQ(endpoint->received_key_update_count, kMessageCount / Endpoint::kMaxRecordsPerKey - 1);
  }
}

TEST_F(TlsSessionTest, IgnoresErrorsOfOtherOpensslUsersOnItsThread) {
  ASSERT_TRUE(client.session->encrypt(to_bytes("data")).is_ok());
  ERR_raise(ERR_LIB_USER, 1);
  EXPECT_TRUE(server.receive_from(client, 3).is_ok());
  EXPECT_TRUE(server.receive_from(client).is_ok());
  EXPECT_EQ(to_text(server.received), "data");
}

TEST_F(TlsSessionTest, ReportsAShutdownAsAClosedConnection) {
  ASSERT_EQ(SSL_shutdown(client.ssl), 0);
  EXPECT_EQ(server.receive_from(client).get_code(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace twinblock
