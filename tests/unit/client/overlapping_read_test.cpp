// R4: a read that overlaps a write gets the replicas' answers from different moments.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

TEST_F(ClientTest, ReadFindsTheIntactCopyOfAWriteThatFollowedItsFirstAnswer) {
  Client& writer = attach(pb::ATTACHMENT_MODE_SHARED);
  Client& reader = attach(pb::ATTACHMENT_MODE_SHARED);
  Target& mirror = get_replica_target(1);
  ASSERT_EQ(write_bytes(writer, 0, make_bytes(1)), ErrorCode::kOk);
  ASSERT_TRUE(read_bytes(reader, 0) == make_bytes(1));

  // The primary answers before the write, and the mirror's probe before the write is settled.
  Bytes content(kBlockSize);
  fabric_.stall_connections(reader.process, mirror.process, 20ms);
  const PendingStatus& read_status = start_io(reader.volume->read(0, content));
  simulation_.run_for(5ms);
  reader.process.pause();
  requests_.clear();
  const Bytes data = make_bytes(2);
  const PendingStatus& write_status = start_io(writer.volume->write(0, data));
  while (count_requests(Opcode::kWrite) < 2) simulation_.run_for(1us);
  writer.process.pause();
  simulation_.run_for(30ms);
  writer.process.resume();
  ASSERT_EQ(wait_for(write_status), ErrorCode::kOk);
  simulation_.run_for(1s);

  damage_blocks(mirror, 2);
  requests_.clear();
  reader.process.resume();
  EXPECT_EQ(wait_for(read_status), ErrorCode::kOk);
  EXPECT_GT(count_requests(Opcode::kRead, &mirror), 0);
  EXPECT_TRUE(content == data);
}

}  // namespace
}  // namespace twinblock
