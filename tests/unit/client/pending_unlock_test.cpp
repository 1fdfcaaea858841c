#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

TEST_F(ClientTest, FailedPartialWritesLeaveABoundedNumberOfUnlocks) {
  Client& client = attach(pb::ATTACHMENT_MODE_SHARED, 20ms);
  const Target& reachable = get_replica_target(0);
  fabric_.partition(client.process, get_replica_target(1).process);
  manager_.reset();
  const Bytes sector = make_bytes(1, kSectorSize);
  for (int round = 0; round < 100; ++round) {
    for (uint64_t block = 0; block < 20; ++block) start_io(client.volume->write(block * kBlockSize, sector));
    simulation_.run_for(25ms);
  }
  // Each of these still waits for the other replica.
  EXPECT_LT(count_requests(Opcode::kUnlock, &reachable), 300);
  fabric_.heal();
  simulation_.run_for(10s);
  EXPECT_EQ(write_bytes(client, 0, sector), ErrorCode::kOk);
}

}  // namespace
}  // namespace twinblock
