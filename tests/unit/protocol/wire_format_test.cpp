// Messages of each released protocol version. Add those of a new version, and never change the others.
#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>

#include "protocol/data_message.h"
#include "protocol/release_support.h"

namespace twinblock {
namespace {

struct DataExchange {
  uint8_t version;
  const char* request_hex;
  const char* reply_hex;
};

constexpr DataExchange kDataExchanges[] = {
    {1,
     "0102800059fca48600000000000000000b0000000c0000000d000000000000000e0000000f0000001000000000000000"
     "1100000012000000130000000000000014000000000000001500000016000000",
     "0100040092ba51e400000000000000000b00000016000000170000000000000018000000000000001900000000000000"},
    {2,
     "02028000d9f0a5cd00000000000000000b0000000c0000000d000000000000000e0000000f0000001000000000000000"
     "110000001200000013000000000000001400000000000000150000001600000000000000000000000000000000000000"
     "0000000000000000",
     "02000400e24b894000000000000000000b00000016000000170000000000000018000000000000001900000000000000"
     "1a000000000000001b0000000000000000000000000000000000000000000000"},
    {3,
     "03028000ce737e8a00000000000000000b0000000c0000000d000000000000000e0000000f0000001000000000000000"
     "110000001200000013000000000000001400000000000000150000001600000000000000000000000000000000000000"
     "0000000000000000",
     "030004000e25b34800000000000000000b00000016000000170000000000000018000000000000001900000000000000"
     "1a000000000000001b0000000000000000000000000000000000000000000000"},
    {4,
     "040280005a8c905800000000000000000b0000000c0000000d000000000000000e0000000f0000001000000000000000"
     "110000001200000013000000000000001400000000000000150000001600000000000000000000000000000000000000"
     "0000000000000000",
     "040004008a2d147000000000000000000b00000016000000170000000000000018000000000000001900000000000000"
     "1a000000000000001b0000000000000000000000000000000000000000000000"},
};

constexpr std::pair<const char*, const char*> kControlMessages[] = {
    {"1a0f080110071908000000000000002002",
     "hello { protocol_version: 1 highest_term: 7 instance_id: 8 maximum_protocol_version: 2 }"},
    {"2210080710021802a90b0900000000000000",
     "leadership { term: 7 protocol_version: 2 feature_level: 2 process_id: 9 }"},
    {"52050805d80501", "register_shard { incarnation: 5 supports_fence_history: true }"},
    {"a20103b00901", "register_node { accepts_repair_delegations: true }"},
    {"1a0408022003", "hello { protocol_version: 2 maximum_protocol_version: 3 }"},
    {"5209e00303e80302d80501",
     "register_shard { supported_feature_level: 3 known_feature_level: 2 supports_fence_history: true }"},
};

std::string decode_hex(const char* text) { return boost::algorithm::unhex(std::string(text)); }

TEST(WireFormatTest, ParsesTheRequestOfEachVersion) {
  ASSERT_EQ(std::size(kDataExchanges), kDataProtocolVersion);
  for (const DataExchange& exchange : kDataExchanges) {
    const std::string bytes = decode_hex(exchange.request_hex);
    DataRequest request;
    ASSERT_TRUE(*parse_message(to_bytes(bytes), request));
    EXPECT_EQ(request.size_bytes, bytes.size());
    const BlockRange range{{GroupId{14}, 15, NamespaceId{16}}, 17, 18};
    EXPECT_THAT(request.header,
                testing::FieldsAre(exchange.version, Opcode::kToken, kRequestAcceptsNextVersion,
                                   ReadMode::kData, testing::_, 0, 0, 11, Epoch{12}, AttachmentId{13}, range,
                                   LockId{19}, 20, 21, 22, ReservedRequestFields()));
  }
}

TEST(WireFormatTest, ParsesTheReplyOfEachVersion) {
  for (const DataExchange& exchange : kDataExchanges) {
    const std::string bytes = decode_hex(exchange.reply_hex);
    DataReply reply;
    ASSERT_TRUE(*parse_message(to_bytes(bytes), reply));
    EXPECT_EQ(reply.size_bytes, bytes.size());
    const bool has_sequences = exchange.version > 1;
    const ReplyHeader expected{.protocol_version = exchange.version,
                               .flags = kReplyRangeLock,
                               .header_checksum = reply.header.header_checksum,
                               .request_id = 11,
                               .covered_block_count = 22,
                               .grant_count = 23,
                               .token = Token{24},
                               .range_lock_token = Token{25},
                               .commit_sequence = has_sequences ? 26U : 0,
                               .opened_commit_sequence = has_sequences ? 27U : 0};
    EXPECT_EQ(to_text(get_object_bytes(reply.header)), to_text(get_object_bytes(expected)));
  }
}

TEST(WireFormatTest, ManagerAcceptsTheFirstControlMessagesOfVersions2And3) {
  for (const auto& [hex, expected_text] : kControlMessages) {
    pb::ControlMessage message;
    ASSERT_TRUE(message.ParseFromString(decode_hex(hex)));
    EXPECT_EQ(message.ShortDebugString(), expected_text);
    EXPECT_TRUE(check_peer_release(message).is_ok()) << expected_text;
  }
}

}  // namespace
}  // namespace twinblock
