#include "unit/target/target_fixture.h"

namespace twinblock::test {
namespace {

TEST_F(TargetTest, AnswersInVersion1UntilTheClientAcceptsVersion2) {
  RawRequest request = make_write(0, {1, 1}, 'a');
  request.header.protocol_version = 1;
  const ReplyHeader old_reply = call(0, request).header;
  EXPECT_EQ(old_reply.code, ErrorCode::kOk);
  EXPECT_EQ(old_reply.protocol_version, 1);

  request.header.flags |= kRequestAcceptsVersion2;
  const ReplyHeader new_reply = call(0, request).header;
  EXPECT_EQ(new_reply.protocol_version, 2);
  EXPECT_GT(new_reply.commit_sequence, new_reply.opened_commit_sequence);
  EXPECT_GT(call(0, make_write(0, {1, 2}, 'b')).header.commit_sequence, new_reply.commit_sequence);
}

TEST_F(TargetTest, RefusesReservedFieldsExceptTheIoClass) {
  RawRequest request = make_write(0, {1, 1}, 'a');
  for (const ReservedRequestFields& fields : std::initializer_list<ReservedRequestFields>{
           {.layer_id = 1}, {.range_lock_holder_id = 1}, {.atomic_block_count = 1}, {.extended_flags = 1}}) {
    request.header.reserved_fields = fields;
    EXPECT_EQ(get_code(0, request), ErrorCode::kUnsupportedVersion);
  }
  EXPECT_EQ(read_block(0, 0), "unwritten");
  request.header.reserved_fields = {.io_class = 1};
  EXPECT_EQ(get_code(0, request), ErrorCode::kOk);
}

}  // namespace
}  // namespace twinblock::test
