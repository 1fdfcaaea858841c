// R11: the set of received versions survives a restart, and never has an incomplete write.
#include "protocol/version_set.h"
#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

class ReceivedVersionsTest : public testing::Test, public StoreHarness {
 public:
  ReceivedVersionsTest() : StoreHarness(16 << 20) {}

  static constexpr uint64_t kToken = 7;

  static WriteRequest make_write(uint32_t first_block, uint32_t block_count, uint64_t sequence) {
    WriteRequest request(first_block, block_count, kToken, kRunUnsettled);
    for (BlockRun& run : request.runs) run.version.minor = sequence;
    return request;
  }
  bool is_received(uint64_t sequence, GroupId group_id = kSegment.group_id) const {
    return store->get_received_versions(group_id).contains({kToken, sequence});
  }
  void write_checkpoint() {
    const uint64_t generation = read_superblock().generation;
    for (uint32_t block = 0; block < 256; block += 64) write({block, 64, generation + 1}, {GroupId{9}});
    simulation.run_for(5s);
    ASSERT_GT(read_superblock().generation, generation);
  }
};

TEST_F(ReceivedVersionsTest, HasOnlyClientWritesAfterAReplayAndAfterACheckpoint) {
  write(make_write(0, 2, 11));
  EXPECT_EQ(write(make_write(1, 2, 10)), WriteOutcome::kPartlySuperseded);
  ASSERT_TRUE(try_write(make_write(5, 1, 12), kSegment, WriteClass::kRepair).is_ok());
  for (int step = 0; step < 3; ++step) {
    EXPECT_TRUE(is_received(10) && is_received(11));
    EXPECT_FALSE(is_received(12) || is_received(11, GroupId{2}));
    if (step == 1) write_checkpoint();
    restart();
  }
}

TEST_F(ReceivedVersionsTest, HasASupersededWrite) {
  write(make_write(0, 1, 11));
  EXPECT_EQ(write(make_write(0, 1, 10)), WriteOutcome::kSuperseded);
  EXPECT_TRUE(is_received(10));
}

TEST_F(ReceivedVersionsTest, LacksAWriteThatAPowerLossHasCut) {
  std::vector<std::shared_ptr<sim::Disk>> images;
  disk->write_observer = [&] { images.push_back(disk->clone()); };
  write(make_write(0, 64, 10));
  std::set<size_t> block_counts;
  for (const auto& image : images) {
    stop();
    disk = image;
    restart();
    const size_t block_count = read(0, 64).runs.size();
    EXPECT_EQ(is_received(10), block_count == 64);
    block_counts.insert(block_count);
  }
  EXPECT_GT(block_counts.size(), 2U);
}

TEST_F(ReceivedVersionsTest, LacksAWriteWithATornBlock) {
  write(make_write(0, 3, 10));
  stop();
  ASSERT_EQ(corrupt_block(*disk, 1, kToken), 1);
  restart();
  EXPECT_FALSE(is_received(10));
}

TEST_F(ReceivedVersionsTest, ClearingAndDeletionOfTheGroupAreDurable) {
  write(make_write(0, 1, 10));
  write(make_write(0, 1, 10), {GroupId{2}});
  write_checkpoint();
  ASSERT_TRUE(simulation.run_task(store->clear_received_versions(kSegment.group_id)).is_ok());
  write(make_write(0, 1, 11));
  restart();
  EXPECT_TRUE(!is_received(10) && is_received(11) && is_received(10, GroupId{2}));
  ASSERT_TRUE(simulation.run_task(store->delete_segments(GroupId{2}, {})).is_ok());
  restart();
  EXPECT_TRUE(is_received(11) && !is_received(10, GroupId{2}));
}

TEST_F(ReceivedVersionsTest, SmallCheckpointKeepsTheRecentIntervals) {
  for (uint32_t index = 0; index < 900; ++index) write(make_write(index, 1, 10 + 2 * index));
  write_checkpoint();
  restart();
  EXPECT_FALSE(is_received(10));
  for (uint64_t sequence = 1200; sequence < 1810; ++sequence)
    ASSERT_EQ(is_received(sequence), sequence % 2 == 0);
}

}  // namespace
}  // namespace twinblock
