#include "target/data/write_combiner.h"
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

constexpr size_t kWriterCount = 3 * WriteCombiner::kMinimumWriterCount;

class WriteCombiningTest : public ClientTest {
 protected:
  // Each node writes its number to block 0.
  void start_writes() {
    while (clients_.size() < kWriterCount) attach(pb::ATTACHMENT_MODE_SHARED);
    simulation_.run_for(10ms);
    requests_.clear();
    for (size_t index = 0; index < kWriterCount; ++index)
      start_io(clients_[index].volume->write(0, make_bytes(index + 1)));
  }
};

TEST_F(WriteCombiningTest, SupersededWritersSendNoData) {
  start_writes();
  for (const PendingStatus& status : statuses_) ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_LE(count_requests(Opcode::kWrite), 2 * (WriteCombiner::kMinimumWriterCount + 4));
  EXPECT_FALSE(read_bytes(clients_.front(), 0) == make_bytes(0));
  EXPECT_EQ(verify_copies().differing_block_count, 0);
}

TEST_F(WriteCombiningTest, NoWriteCompletesBeforeEveryReplicaHasAVersion) {
  Target& other = get_replica_target(1);
  other.disk->faults.latency = 1ms;
  start_writes();
  const uint64_t written_bytes = other.disk->statistics.written_bytes;
  ASSERT_TRUE(
      simulation_.run_until([this] { return std::ranges::any_of(statuses_, &PendingStatus::has_value); }));
  EXPECT_GT(other.disk->statistics.written_bytes, written_bytes);
  get_replica_target(0).shard.reset();
  for (const PendingStatus& status : statuses_) ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_FALSE(read_bytes(clients_.front(), 0) == make_bytes(0));
}

TEST_F(WriteCombiningTest, PausedLeaderDelaysTheOthersOnlyBriefly) {
  start_writes();
  ASSERT_TRUE(simulation_.run_until([this] { return count_requests(Opcode::kToken) == kWriterCount; }));
  for (Client& client : clients_) client.process.pause();
  simulation_.run_for(2 * WriteCombiner::kLeaderTimeout);
  // Every token has been answered by now, so each node completes by itself.
  for (size_t index = 0; index < kWriterCount; ++index) {
    clients_[index].process.resume();
    simulation_.run_for(WriteCombiner::kLeaderTimeout);
    ASSERT_TRUE(statuses_[index].has_value()) << index;
    EXPECT_EQ(statuses_[index]->get_code(), ErrorCode::kOk);
  }
}

}  // namespace
}  // namespace twinblock
