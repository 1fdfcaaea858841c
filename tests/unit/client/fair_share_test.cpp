// T8: how a saturated drive is divided between shared and exclusive volumes.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

constexpr uint64_t kDriveBytesPerSecond = 4'000'000;
constexpr uint64_t kRegionBytes = 256 << 10;  // Each writer has its own.
constexpr int kSharedWriterCount = 64;

class FairShareTest : public ClientTest {
 protected:
  // Writers in a closed loop.
  struct Load {
    size_t write_size_bytes = kBlockSize;
    uint64_t queue_depth = 1;
    uint64_t completed_bytes = 0;
    uint64_t error_count = 0;
    Duration max_latency{};
  };

  void SetUp() override {
    ClientTest::SetUp();
    fabric_.send_observer = nullptr;
    // All volumes then use the same two drives.
    targets_.back().shard.reset();
    simulation_.run_for(5s);
  }
  void TearDown() override { tasks_.cancel_all(); }

  void add_volumes(Load& load, pb::AttachmentMode mode, int volume_count, int writer_count) {
    for (int volume_index = 0; volume_index < volume_count; ++volume_index) {
      const std::string name = fmt::format("volume-{}", writers_.size());
      create_volume(name, std::max<uint64_t>(writer_count * kRegionBytes, 1 << 20));
      for (int index = 0; index < writer_count; ++index)
        writers_.push_back({attach(mode, 10s, name), load, index * kRegionBytes});
    }
  }

  void run_loads() {
    for (Target& target : targets_) target.disk->faults.bytes_per_second = kDriveBytesPerSecond;
    for (const Writer& writer : writers_) {
      for (uint64_t index = 0; index < writer.load.queue_depth; ++index)
        tasks_.spawn(run_writes(
            writer,
            writer.offset_bytes + index * std::max<size_t>(writer.load.write_size_bytes, kBlockSize)));
    }
    simulation_.run_for(5s);
    shared_.completed_bytes = exclusive_.completed_bytes = 0;
    simulation_.run_for(20s);
    fmt::print("shared: {} KiB, at most {} ms, {} errors; exclusive: {} KiB, at most {} ms, {} errors\n",
               shared_.completed_bytes >> 10, shared_.max_latency / 1ms, shared_.error_count,
               exclusive_.completed_bytes >> 10, exclusive_.max_latency / 1ms, exclusive_.error_count);
    EXPECT_EQ(shared_.error_count + exclusive_.error_count, 0);
    EXPECT_GT(exclusive_.max_latency, 100ms) << "the drives were not saturated";
  }

  Load shared_;
  Load exclusive_;

 private:
  struct Writer {
    Client& client;
    Load& load;
    uint64_t offset_bytes;
  };

  static Task<> run_writes(Writer writer, uint64_t offset_bytes) {
    Load& load = writer.load;
    const Bytes data = make_bytes(1, load.write_size_bytes);
    for (;;) {
      const TimePoint start_time = writer.client.process.get_time();
      const Status status = co_await writer.client.volume->write(offset_bytes, data);
      load.max_latency = std::max(load.max_latency, writer.client.process.get_time() - start_time);
      load.completed_bytes += status.is_ok() ? data.size() : 0;
      load.error_count += status.is_ok() ? 0 : 1;
    }
  }

  std::deque<Writer> writers_;
};

class SharedVolumeCountTest : public FairShareTest, public testing::WithParamInterface<int> {};

TEST_P(SharedVolumeCountTest, SharedWritersDoNotStarveBesideManyVolumes) {
  add_volumes(exclusive_, pb::ATTACHMENT_MODE_EXCLUSIVE, 384, 1);
  add_volumes(shared_, pb::ATTACHMENT_MODE_SHARED, GetParam(), kSharedWriterCount / GetParam());
  run_loads();
  EXPECT_LT(shared_.max_latency / 1ms, 2500);
  EXPECT_LT(exclusive_.max_latency / 1ms, 2500);
  // An attachment is due at least half of an equal share.
  EXPECT_GT(shared_.completed_bytes / kSharedWriterCount, exclusive_.completed_bytes / 384 * 45 / 100);
}

TEST_P(SharedVolumeCountTest, SharedWritersDoNotDisplaceAnExclusiveVolume) {
  shared_ = {.write_size_bytes = 16 << 10, .queue_depth = 2};
  exclusive_ = {.write_size_bytes = 16 << 10, .queue_depth = GetParam() == kSharedWriterCount ? 4U : 64U};
  add_volumes(exclusive_, pb::ATTACHMENT_MODE_EXCLUSIVE, 1, 1);
  add_volumes(shared_, pb::ATTACHMENT_MODE_SHARED, GetParam(), kSharedWriterCount / GetParam());
  run_loads();
  // A volume is due at least half of an equal share.
  const uint64_t equal_share_bytes =
      (shared_.completed_bytes + exclusive_.completed_bytes) / (GetParam() + 1);
  EXPECT_GT(exclusive_.completed_bytes, equal_share_bytes * 45 / 100);
}

INSTANTIATE_TEST_SUITE_P(FairShare, SharedVolumeCountTest, testing::Values(1, 4, kSharedWriterCount));

TEST_F(FairShareTest, SectorWritesOfASharedVolumeDoNotStarveAnother) {
  shared_ = {.write_size_bytes = kSectorSize, .queue_depth = 16};
  add_volumes(shared_, pb::ATTACHMENT_MODE_SHARED, 1, kSharedWriterCount);
  add_volumes(exclusive_, pb::ATTACHMENT_MODE_EXCLUSIVE, 1, 1);
  run_loads();
  EXPECT_LT(exclusive_.max_latency, 2 * shared_.max_latency);
}

}  // namespace
}  // namespace twinblock
