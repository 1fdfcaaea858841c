// R11: updates of a block whose failed write only a former replica holds.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class PendingWriteTest : public ClientTest {
 protected:
  // The failed write fills blocks 0 to 7 with the byte 1.
  Client& fail_write(pb::AttachmentMode mode) {
    Target& former = get_replica_target(0);
    const Target& mirror = get_replica_target(1);
    Client& client = attach(mode, 400ms);
    EXPECT_EQ(write_bytes(client, 16 * kBlockSize, make_bytes(9)), ErrorCode::kOk);
    requests_.clear();
    const PendingStatus& status = start_io(client.volume->write(0, make_bytes(1, 8 * kBlockSize)));
    simulation_.run_until([this] { return count_requests(Opcode::kWrite) == 2; });
    fabric_.stall_connections(client.process, mirror.process, 600ms);
    EXPECT_EQ(wait_for(status), ErrorCode::kTimeout);
    former.shard.reset();
    simulation_.run_for(5s);
    wait_until_healthy();
    return client;
  }
  // No target of this fixture has a witness.
  void restart_targets() {
    manager_.reset();
    for (Target& target : targets_) target.shard.reset();
    for (Target& target : targets_) start_target(target);
    restart_manager();
    simulation_.run_for(10s);
  }
};

TEST_F(PendingWriteTest, PartialWriteInFlightDoesNotUndoItAfterARead) {
  Client& client = fail_write(pb::ATTACHMENT_MODE_EXCLUSIVE);
  requests_.clear();
  const Bytes sector = make_bytes(2, kSectorSize);
  const PendingStatus& status = start_io(client.volume->write(0, sector));
  ASSERT_TRUE(simulation_.run_until([this] { return count_requests(Opcode::kWrite) == 2; }));
  client.process.pause();
  restart_targets();
  Client& reader = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  ASSERT_TRUE(read_bytes(reader, 0) == make_bytes(1));
  client.process.resume();
  EXPECT_EQ(wait_for(status), ErrorCode::kIoError);
  EXPECT_TRUE(read_bytes(reader, kSectorSize, kSectorSize) == make_bytes(1, kSectorSize));
}

class ZeroUpdateTest : public PendingWriteTest, public testing::WithParamInterface<pb::AttachmentMode> {};

TEST_P(ZeroUpdateTest, StopsTheFailedWriteOnlyInItsBlocks) {
  Client& client = fail_write(GetParam());
  const Bytes zeros = make_bytes(0);
  for (uint32_t block = 0; block < 4; ++block)
    ASSERT_EQ(
        wait_for(start_io(client.volume->compare_and_write(uint64_t{block} * kBlockSize, zeros, zeros))),
        ErrorCode::kOk);
  ASSERT_EQ(write_bytes(client, 0, make_bytes(2, kSectorSize)), ErrorCode::kOk);
  restart_targets();
  Bytes expected = make_bytes(2, kSectorSize);
  expected.resize(4 * kBlockSize);
  expected.resize(8 * kBlockSize, std::byte{1});
  EXPECT_TRUE(read_bytes(attach(pb::ATTACHMENT_MODE_READ_ONLY), 0, expected.size()) == expected);
}

INSTANTIATE_TEST_SUITE_P(Modes, ZeroUpdateTest,
                         testing::Values(pb::ATTACHMENT_MODE_EXCLUSIVE, pb::ATTACHMENT_MODE_SHARED));

}  // namespace
}  // namespace twinblock
