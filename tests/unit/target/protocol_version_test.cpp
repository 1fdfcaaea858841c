#include "unit/target/target_fixture.h"

namespace twinblock::test {
namespace {

TEST_F(TargetTest, RefusesAClientThatKnowsOnlyVersion1) {
  RawRequest request = make_write(0, {1, 1}, 'a');
  request.header.protocol_version = 1;
  const ReplyHeader reply = call(0, request).header;
  EXPECT_EQ(reply.code, ErrorCode::kUnsupportedVersion);
  EXPECT_EQ(reply.protocol_version, 1);
  EXPECT_EQ(read_block(0, 0), "unwritten");
}

TEST_F(TargetTest, AnswersInTheHighestVersionThatTheClientAccepts) {
  struct Exchange {
    uint8_t request_version;
    uint8_t flags;
    uint8_t reply_version;
  };
  uint64_t commit_sequence = 0;
  for (const Exchange& exchange : std::initializer_list<Exchange>{{1, kRequestAcceptsNextVersion, 2},
                                                                  {2, 0, 2},
                                                                  {2, kRequestAcceptsNextVersion, 3},
                                                                  {3, 0, 3},
                                                                  {3, kRequestAcceptsNextVersion, 4},
                                                                  {4, 0, 4},
                                                                  {4, kRequestAcceptsNextVersion, 4}}) {
    RawRequest request = make_write(0, {1, commit_sequence + 1}, 'a');
    request.header.protocol_version = exchange.request_version;
    request.header.flags |= exchange.flags;
    const ReplyHeader reply = call(0, request).header;
    EXPECT_EQ(reply.code, ErrorCode::kOk);
    EXPECT_EQ(reply.protocol_version, exchange.reply_version);
    EXPECT_GT(reply.commit_sequence, reply.opened_commit_sequence);
    EXPECT_GT(reply.commit_sequence, std::exchange(commit_sequence, reply.commit_sequence));
  }
}

TEST_F(TargetTest, RefusesReservedFieldsExceptTheIoClass) {
  RawRequest request = make_write(0, {1, 1}, 'a');
  for (const ReservedRequestFields& fields :
       std::initializer_list<ReservedRequestFields>{{.layer_id = uint64_t{1} << 32},
                                                    {.range_lock_holder_id = 1},
                                                    {.atomic_block_count = 1},
                                                    {.extended_flags = 1}}) {
    request.header.reserved_fields = fields;
    EXPECT_EQ(get_code(0, request), ErrorCode::kUnsupportedVersion);
  }
  EXPECT_EQ(read_block(0, 0), "unwritten");
  request.header.reserved_fields = {.io_class = 1};
  EXPECT_EQ(get_code(0, request), ErrorCode::kOk);
}

}  // namespace
}  // namespace twinblock::test
