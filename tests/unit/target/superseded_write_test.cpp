#include "unit/target/target_fixture.h"

namespace twinblock::test {
namespace {

// R5: without the flag, the writer settles the old version on a blank replica, and a salvage trusts it.
TEST_F(TargetTest, ReportsAPartlySupersededWrite) {
  write({0}, make_write(5, {2, 1}, 'b'));
  const RawReply reply = call(0, make_write(4, {1, 9}, 'a', 3));
  EXPECT_EQ(reply.header.code, ErrorCode::kOk);
  EXPECT_EQ(reply.header.flags, kReplySuperseded);
  EXPECT_EQ(read_block(0, 4) + read_block(0, 5) + read_block(0, 6), "aba");
}

TEST_F(TargetTest, RefusesAnOldTokenOverLostAndIntactBlocks) {
  activate_epoch({{0}, {1}});
  RawRequest mark = make_request(Opcode::kRepairWrite, AttachmentId{}, 5);
  mark.runs.push_back({.first_block = 5,
                       .block_count = 1,
                       .version = make_version(make_token(Epoch{2}, 0), 0),
                       .flags = kRunLost});
  ASSERT_EQ(get_code(0, mark), ErrorCode::kOk);
  EXPECT_EQ(get_code(0, make_write(4, make_version(make_token(Epoch{1}, 1), 1), 'a', 3)),
            ErrorCode::kDataLoss);
  EXPECT_EQ(get_code(0, make_write(4, make_version(make_token(Epoch{2}, 1), 1), 'a', 3)), ErrorCode::kOk);
  EXPECT_EQ(read_block(0, 5), "a");
}

}  // namespace
}  // namespace twinblock::test
