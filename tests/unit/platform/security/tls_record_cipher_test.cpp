// The record layer, with OpenSSL's own as its peer.
#include <openssl/err.h>

#include "platform/security/tls_session.h"
#include "platform/security/traffic_key.h"
#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

constexpr uint64_t kRecordsPerKey = 4;

class TlsRecordCipherTest : public testing::TestWithParam<TlsSide> {
 protected:
  void SetUp() override {
    SSL_set_bio(peer.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    (GetParam() == TlsSide::kClient ? SSL_set_accept_state : SSL_set_connect_state)(peer.get());
    SSL_set_msg_callback(peer.get(), count_key_update);
    SSL_set_msg_callback_arg(peer.get(), &sent_key_update_count);
    TlsSession session(*context, GetParam());
    for (int round = 0; round < 3; ++round) {
      const std::string records = take_peer_output();
      ByteSpan input = to_bytes(records);
      Buffer output;
      ASSERT_TRUE(session.continue_handshake(input, output).is_ok());
      BIO_write(SSL_get_rbio(peer.get()), output.data(), static_cast<int>(output.size()));
      SSL_do_handshake(peer.get());
    }
    ASSERT_EQ(SSL_is_init_finished(peer.get()), 1);
    cipher = session.create_record_cipher(kRecordsPerKey);
  }

  static void count_key_update(int is_sent, int /*version*/, int content_type, const void* message,
                               size_t /*size_bytes*/, SSL* /*ssl*/, void* count) {
    if (is_sent == 0 && content_type == SSL3_RT_HANDSHAKE &&
        *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE)
      ++*static_cast<int*>(count);
  }

  std::string take_peer_output() {
    std::string records(BIO_ctrl_pending(SSL_get_wbio(peer.get())), '\0');
    BIO_read(SSL_get_wbio(peer.get()), records.data(), static_cast<int>(records.size()));
    return records;
  }
  std::string encrypt_with_peer(std::string_view text) {
    EXPECT_EQ(SSL_write(peer.get(), text.data(), static_cast<int>(text.size())), text.size());
    return take_peer_output();
  }
  // Returns the plain text that OpenSSL reads.
  std::string send_to_peer(std::string_view text) {
    Buffer records;
    cipher->append_plain_text(to_bytes(text.substr(0, text.size() / 3)), records);
    cipher->append_plain_text(to_bytes(text.substr(text.size() / 3)), records);
    cipher->seal_last_record(records);
    BIO_write(SSL_get_rbio(peer.get()), records.data(), static_cast<int>(records.size()));
    std::string result;
    std::string part(kMaxTlsPlainTextBytes, '\0');
    for (size_t size_bytes = 0; SSL_read_ex(peer.get(), part.data(), part.size(), &size_bytes) == 1;)
      result.append(part, 0, size_bytes);
    return result;
  }
  Status receive_bytes(std::string_view bytes) {
    partial_record += bytes;
    ByteSpan input = to_bytes(partial_record);
    Status status = cipher->open_records(input, received);
    partial_record.erase(0, partial_record.size() - input.size());
    return status;
  }

  OpensslPointer<SSL_CTX> context = take_value(create_tls_context(
      take_value(issue_credential(take_value(create_certificate_authority()), Role::kClient, "name"))));
  OpensslPointer<SSL> peer{SSL_new(context.get())};
  std::unique_ptr<RecordCipher> cipher;
  std::string partial_record;
  Buffer received;
  int sent_key_update_count = 0;
};

INSTANTIATE_TEST_SUITE_P(, TlsRecordCipherTest, testing::Values(TlsSide::kClient, TlsSide::kServer),
                         [](const auto& test) {
                           return test.param == TlsSide::kClient ? "client" : "server";
                         });

TEST_P(TlsRecordCipherTest, ExchangesMessagesOfManySizes) {
  std::vector<size_t> sizes = {4096, 16383, 16384, 16385, 1 << 20};
  for (size_t size_bytes = 1; size_bytes <= 1600; ++size_bytes) sizes.push_back(size_bytes);
  for (const size_t size_bytes : sizes) {
    const std::string message = make_random_text(size_bytes, size_bytes);
    ASSERT_TRUE(send_to_peer(message) == message) << size_bytes;
    received.clear();
    ASSERT_TRUE(receive_bytes(encrypt_with_peer(message)).is_ok());
    ASSERT_TRUE(to_text(received) == message) << size_bytes;
  }
}

// It sends while it holds an incomplete record of the peer.
TEST_P(TlsRecordCipherTest, UpdatesKeysInBothDirectionsBetweenPartialRecords) {
  constexpr int kMessageCount = 400;
  std::string expected;
  std::string records;
  for (int index = 0; index < kMessageCount; ++index) {
    const std::string message = make_random_text(1 + index % 50, index);
    expected += message;
    ASSERT_EQ(send_to_peer(message), message);
    if (index % 3 == 0) SSL_key_update(peer.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    records += encrypt_with_peer(message);
    ASSERT_TRUE(receive_bytes(records.substr(0, index % 97)).is_ok());
    records.erase(0, index % 97);
  }
  ASSERT_TRUE(receive_bytes(records).is_ok());
  EXPECT_TRUE(to_text(received) == expected);
  EXPECT_EQ(sent_key_update_count, kMessageCount / kRecordsPerKey - 1);
}

TEST_P(TlsRecordCipherTest, AnswersAKeyUpdateRequestOnceBeforeItsNextData) {
  ASSERT_EQ(SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED), 1);
  ASSERT_TRUE(receive_bytes(encrypt_with_peer("request")).is_ok());
  for (const char* const reply : {"first", "second"}) {
    EXPECT_EQ(send_to_peer(reply), reply);
    EXPECT_EQ(sent_key_update_count, 1);
  }
}

TEST_P(TlsRecordCipherTest, RemovesPaddingButNotTrailingZeros) {
  ASSERT_EQ(SSL_set_block_padding(peer.get(), 512), 1);
  const std::string message("data\0\0", 6);
  const std::string record = encrypt_with_peer(message);
  ASSERT_GT(record.size(), 512);
  ASSERT_TRUE(receive_bytes(record).is_ok());
  EXPECT_EQ(to_text(received), message);
}

TEST_P(TlsRecordCipherTest, RefusesAReplayedRecord) {
  const std::string record = encrypt_with_peer("data");
  EXPECT_EQ(receive_bytes(record + record).get_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(to_text(received), "data");
}

TEST_P(TlsRecordCipherTest, RefusesTheRecordAfterAnOmittedOne) {
  encrypt_with_peer("omitted");
  EXPECT_EQ(receive_bytes(encrypt_with_peer("data")).get_code(), ErrorCode::kUnavailable);
  EXPECT_TRUE(received.empty());
}

TEST_P(TlsRecordCipherTest, RefusesItsOwnRecord) {
  Buffer record;
  cipher->append_plain_text(to_bytes("data"), record);
  cipher->seal_last_record(record);
  EXPECT_EQ(receive_bytes(to_text(record)).get_code(), ErrorCode::kUnavailable);
}

TEST_P(TlsRecordCipherTest, IgnoresErrorsOfOtherOpensslUsersOnItsThread) {
  const std::string record = encrypt_with_peer("data");
  ERR_raise(ERR_LIB_USER, 1);
  EXPECT_TRUE(receive_bytes(record.substr(0, 3)).is_ok());
  EXPECT_TRUE(receive_bytes(record.substr(3)).is_ok());
  EXPECT_EQ(to_text(received), "data");
}

TEST_P(TlsRecordCipherTest, ReportsAShutdownAsAClosedConnection) {
  ASSERT_EQ(SSL_shutdown(peer.get()), 0);
  EXPECT_EQ(receive_bytes(take_peer_output()).get_code(), ErrorCode::kUnavailable);
}

// The first record under a secret of zeros. `content` ends with its type and padding.
std::string make_record(std::string_view content) {
  Buffer record(kTlsHeaderBytes);
  record.append(to_bytes(content));
  TrafficKey<EvpAesGcm>(TrafficSecret{}).seal_record(record, 0);
  return std::string(to_text(record));
}

Result<std::string> open_first_records(const std::string& records) {
  ByteSpan input = to_bytes(records);
  Buffer output;
  const Status status = create_tls_record_cipher({})->open_records(input, output);
  if (status.is_ok()) return std::string(to_text(output));
  EXPECT_TRUE(output.empty());
  return status;
}

// The further bytes complete a record whose length has changed.
TEST(TlsRecordTest, RefusesEveryAlteredBitAndEveryTruncation) {
  const std::string record = make_record("block data\x17");
  const std::string further_bytes(1 << 16, 'x');
  ASSERT_EQ(take_value(open_first_records(record)), "block data");
  for (size_t index = 0; index < record.size(); ++index) {
    EXPECT_EQ(take_value(open_first_records(record.substr(0, index))), "");
    EXPECT_FALSE(open_first_records(record.substr(0, index) + further_bytes).is_ok()) << index;
    for (int bit = 0; bit < 8; ++bit) {
      std::string altered = record + further_bytes;
      altered[index] = static_cast<char>(altered[index] ^ 1 << bit);
      EXPECT_FALSE(open_first_records(altered).is_ok()) << index << " " << bit;
    }
  }
}

TEST(TlsRecordTest, RefusesAuthenticRecordsWithInvalidContent) {
  using namespace std::string_literals;
  for (const std::string& content :
       {"\0\0\0"s, "\x15"s, "data\x14"s, "\x18\0\0\x01\x02\x16"s, "\x18\0\x16"s, "\x18\0\0\x01\0\0\x16"s})
    EXPECT_EQ(open_first_records(make_record(content)).get_code(), ErrorCode::kPermissionDenied);
  // The size is checked before the authentication, so it may be corrupt.
  for (const std::string& content : {""s, std::string(kMaxTlsPlainTextBytes + 2, '\x17')})
    EXPECT_EQ(open_first_records(make_record(content)).get_code(), ErrorCode::kUnavailable);
}

TEST(TlsRecordTest, OpensslCipherOpensOnlyIntactRecords) {
  const auto cipher = create_tls_record_cipher({});
  TrafficKey<EvpAesGcm> key(TrafficSecret{});
  for (const bool is_intact : {true, true, false}) {
    Buffer record;
    cipher->append_plain_text(to_bytes("data"), record);
    cipher->seal_last_record(record);
    if (!is_intact) record.data()[kTlsHeaderBytes] ^= std::byte{1};
    Buffer content(5);
    ASSERT_EQ(key.open_record(record, content.data()), is_intact);
    if (is_intact) EXPECT_EQ(to_text(content), "data\x17");
  }
}

}  // namespace
}  // namespace twinblock
