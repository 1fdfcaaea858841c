// T6 starves neither a write of whole blocks nor the partial writes around it.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

constexpr int kNodeCount = 32;

struct PartialWriteLoad {
  uint64_t first_block = 0;
  uint64_t block_count = 0;
  int queue_depth = 1;  // Of each node.
};

class WriteProgressTest : public ClientTest, public testing::WithParamInterface<PartialWriteLoad> {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    const PartialWriteLoad& load = GetParam();
    for (int index = 0; index < kNodeCount; ++index) attach(kShared);
    writer_ = &attach(kShared);
    fabric_.options.delay = 2500us;
    for (int index = 0; index < kNodeCount * load.queue_depth; ++index)
      tasks_.spawn(
          write_sector_repeatedly(clients_[index % kNodeCount], load.first_block + index % load.block_count));
    simulation_.run_for(300ms);
  }

  Task<> write_sector_repeatedly(Client& client, uint64_t block) {
    const Bytes data = make_bytes(1, kSectorSize);
    for (;; ++partial_write_count_) {
      const Status status = co_await client.volume->write(block * kBlockSize, data);
      EXPECT_TRUE(status.is_ok()) << status.get_message();
    }
  }

  Client* writer_ = nullptr;
  uint64_t partial_write_count_ = 0;
};

TEST_P(WriteProgressTest, LargeWriteCompletesAmongPartialWrites) {
  const uint64_t initial_count = partial_write_count_;
  for (uint8_t value = 2; value < 12; ++value) {
    const Duration start_time = simulation_.get_elapsed_time();
    ASSERT_EQ(write_bytes(*writer_, 0, make_bytes(value, 128 << 10)), ErrorCode::kOk);
    EXPECT_LT(simulation_.get_elapsed_time() - start_time, 1s);
  }
  EXPECT_GT(partial_write_count_, initial_count);
  for (uint64_t block = 0; block < kStripeUnitBlockCount; ++block)
    EXPECT_TRUE(read_bytes(*writer_, block * kBlockSize + kSectorSize, kSectorSize) ==
                make_bytes(11, kSectorSize));
}

TEST_P(WriteProgressTest, PausedWriterDefersLocksOnlyBriefly) {
  requests_.clear();
  const PendingStatus& status = start_io(writer_->volume->write(0, make_bytes(2, 128 << 10)));
  ASSERT_TRUE(
      simulation_.run_until([&] { return status.has_value() || count_requests(Opcode::kWrite) >= 4; }));
  writer_->process.pause();
  simulation_.run_for(50ms);
  const uint64_t initial_count = partial_write_count_;
  simulation_.run_for(100ms);
  EXPECT_GT(partial_write_count_, initial_count);
}

// In the range of the write, on one of its blocks, and outside it with over 256 grants per round trip.
INSTANTIATE_TEST_SUITE_P(Loads, WriteProgressTest,
                         testing::Values(PartialWriteLoad{0, 32}, PartialWriteLoad{0, 1},
                                         PartialWriteLoad{32, 1024, 32}));

}  // namespace
}  // namespace twinblock
