// T8: nodes offer five times what the drives deliver, with the production client, manager and targets.
#include "base/checksum.h"
#include "store/block_store.h"
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

// Per drive. A share is then about 28 of the largest writes, so that a single write changes it by under 4%.
constexpr uint64_t kFairnessSampleBytes = 80 << 20;
constexpr uint64_t kVolumeBytes = 4 << 20;
constexpr int kFloodNodeCount = 30;

class OverloadTest : public ClientTest, public testing::WithParamInterface<uint64_t> {
 protected:
  struct Load {
    Client& client;
    Bytes data;
    uint64_t completed_bytes = 0;
    uint64_t error_count = 0;
    Duration max_latency{};
  };

  void SetUp() override {
    ClientTest::SetUp();
    fabric_.send_observer = nullptr;
    for (int index = 0; index < kFloodNodeCount; ++index) {
      const std::string name = fmt::format("flood-{}", index);
      create_volume(name, kVolumeBytes);
      floods_.push_back({attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 10s, name),
                         make_bytes(1, index % 2 == 0 ? 128 << 10 : 64 << 10)});
    }
    for (int index = 0; index < 2; ++index)
      light_loads_.push_back({attach(pb::ATTACHMENT_MODE_SHARED), make_bytes(2, kSectorSize)});
    simulation_.run_for(12s);
    for (Target& target : targets_) target.disk->faults.bytes_per_second = drive_bytes_per_second_;
  }
  void TearDown() override { tasks_.cancel_all(); }

  static Task<> run_write(Load& load, uint64_t offset_bytes) {
    const TimePoint start_time = load.client.process.get_time();
    const Status status = co_await load.client.volume->write(offset_bytes, load.data);
    load.max_latency = std::max(load.max_latency, load.client.process.get_time() - start_time);
    load.completed_bytes += status.is_ok() ? load.data.size() : 0;
    load.error_count += status.is_ok() ? 0 : 1;
  }

  Task<> run_open_loop(Load& load, Duration interval, uint64_t range_bytes) {
    for (uint64_t offset_bytes = 0;; offset_bytes += load.data.size()) {
      co_await sleep_for(load.client.process, simulation_.get_random().add_jitter(interval));
      tasks_.spawn(run_write(load, offset_bytes % range_bytes));
    }
  }

  uint64_t get_peak_bytes_per_second() const { return targets_.size() * drive_bytes_per_second_ / 2; }

  void start_overload() {
    for (Load& load : light_loads_) tasks_.spawn(run_open_loop(load, 2s, kBlockSize));
    for (Load& load : floods_) {
      const Duration interval =
          Duration(1s) * load.data.size() * kFloodNodeCount / (5 * get_peak_bytes_per_second());
      tasks_.spawn(run_open_loop(load, interval, kVolumeBytes));
    }
    simulation_.run_for(12s);
  }

  uint64_t measure_bytes_per_second(Duration duration) {
    for (Load& load : floods_) load.completed_bytes = 0;
    simulation_.run_for(duration);
    uint64_t completed_bytes = 0;
    for (const Load& load : floods_) completed_bytes += load.completed_bytes;
    return completed_bytes / (duration / 1s);
  }

  // Overwrites in turn the volumes that one of the three drives has.
  static Task<> run_store_writer(BlockStore& store, uint64_t& write_count, uint64_t& completed_bytes) {
    constexpr uint32_t kVolumeCount = kFloodNodeCount * 2 / 3;
    constexpr uint32_t kBlockCount = 16;
    const Bytes data = make_bytes(1, kBlockCount * kBlockSize);
    const uint32_t checksum = compute_crc32c(ByteSpan(data).first(kBlockSize));
    while (true) {
      const uint64_t index = write_count++;
      const uint32_t first_block = index / kVolumeCount * kBlockCount % (kVolumeBytes / kBlockSize);
      RunList runs;
      for (uint32_t block = first_block; block < first_block + kBlockCount; ++block)
        runs.push_back({block, 1, {1, index}, checksum});
      const SegmentId segment{GroupId{1}, 0, NamespaceId{1 + index % kVolumeCount}};
      if (!(co_await store.write(segment, to_span(runs), data, WriteClass::kForeground)).is_ok()) co_return;
      completed_bytes += data.size();
    }
  }

  // The share of the drive's bandwidth that a store delivers in a closed loop with 100 ms of work in flight.
  double measure_store_share() {
    sim::Process& process = simulation_.add_process("store");
    const auto disk = simulation_.create_disk(process.get_name(), 256 << 20);
    const std::unique_ptr<Drive> drive = disk->open(process);
    EXPECT_TRUE(simulation_.run_task(format_drive(process, *drive, {"drive", "test"}, {}, false)).is_ok());
    const auto store = std::move(*simulation_.run_task(open_block_store(process, *drive, {})));
    disk->faults.bytes_per_second = drive_bytes_per_second_;
    uint64_t write_count = 0;
    uint64_t completed_bytes = 0;
    TaskScope writers(process);
    for (uint64_t size_bytes = 0; size_bytes < drive_bytes_per_second_ / 10; size_bytes += 64 << 10)
      writers.spawn(run_store_writer(*store, write_count, completed_bytes));
    simulation_.run_for(12s);
    completed_bytes = 0;
    simulation_.run_for(10s);
    return static_cast<double>(completed_bytes) / 10 / drive_bytes_per_second_;
  }

  // Each volume is due an equal share of the drive on which it has the most competitors. Volumes that
  // are due the same share get about the same.
  void expect_fair_shares(Duration duration) {
    std::vector<pb::GroupRecord> groups;
    std::map<std::string, uint64_t> volume_counts;
    for (const Load& load : floods_) {
      groups.push_back(show_volume(load.client.volume->get_volume_state().volume().name()).groups(0));
      for (const pb::Replica& replica : groups.back().replicas()) ++volume_counts[replica.target_name()];
    }
    std::map<uint64_t, std::vector<uint64_t>> completed_bytes_by_volume_count;
    for (size_t index = 0; index < floods_.size(); ++index) {
      const uint64_t volume_count = std::max(volume_counts[groups[index].replicas(0).target_name()],
                                             volume_counts[groups[index].replicas(1).target_name()]);
      EXPECT_GE(floods_[index].completed_bytes,
                drive_bytes_per_second_ * (duration / 1s) / volume_count * 85 / 100);
      completed_bytes_by_volume_count[volume_count].push_back(floods_[index].completed_bytes);
    }
    for (const auto& [volume_count, completed_bytes] : completed_bytes_by_volume_count)
      EXPECT_GE(std::ranges::min(completed_bytes), std::ranges::max(completed_bytes) * 2 / 3) << volume_count;
  }

  void expect_light_latency_below(Duration limit) {
    for (const Load& load : light_loads_) {
      EXPECT_EQ(load.error_count, 0);
      EXPECT_LT(load.max_latency / 1ms, limit / 1ms);
    }
  }

  const uint64_t drive_bytes_per_second_ = GetParam() << 20;
  std::deque<Load> floods_;
  std::deque<Load> light_loads_;
};

TEST_P(OverloadTest, DeliversThePeakFairlyWithoutFenceOrFailover) {
  start_overload();
  const uint64_t bytes_per_second = measure_bytes_per_second(10s);
  const Duration sample_duration = std::chrono::seconds(kFairnessSampleBytes / drive_bytes_per_second_);
  simulation_.run_for(sample_duration - 10s);
  const auto [least, most] = std::ranges::minmax_element(floods_, {}, &Load::completed_bytes);
  expect_fair_shares(sample_duration);
  expect_light_latency_below(5s);
  EXPECT_EQ(show_volume().groups(0).epoch(), 1);

  tasks_.cancel_all();
  const double delivered_share = static_cast<double>(bytes_per_second) / get_peak_bytes_per_second();
  const double store_share = measure_store_share();
  EXPECT_GE(delivered_share / store_share, 0.9322);
  EXPECT_GE(delivered_share, 0.9);
  EXPECT_GE(store_share, 0.93);
  fmt::print(
      "{:.3f} of the peak (store alone: {:.3f}), {} to {} KiB per volume, light writes within {} "
      "ms\n",
      delivered_share, store_share, least->completed_bytes >> 10, most->completed_bytes >> 10,
      light_loads_[0].max_latency / 1ms);
}

TEST_P(OverloadTest, HandlesAFrozenLockHolderAndAKilledTarget) {
  Client& holder = attach(pb::ATTACHMENT_MODE_SHARED);
  start_overload();
  const Bytes sector = make_bytes(3, kSectorSize);
  start_io(holder.volume->write(kBlockSize, sector));
  simulation_.run_for(20us);
  holder.process.pause();
  simulation_.run_for(100ms);
  const Duration start_time = simulation_.get_elapsed_time();
  EXPECT_EQ(write_bytes(light_loads_[0].client, kBlockSize, sector), ErrorCode::kOk);
  EXPECT_GT(simulation_.get_elapsed_time() - start_time, 100ms);
  // L9 has revoked its lock, and F2 fences it for its silence.
  simulation_.run_for(start_time + 10s - simulation_.get_elapsed_time());
  EXPECT_EQ(show_volume().volume().attachments_size(), light_loads_.size());

  get_replica_target(0).shard.reset();
  simulation_.run_for(15s);
  expect_light_latency_below(10s);
  EXPECT_GE(measure_bytes_per_second(10s), drive_bytes_per_second_ / 4);
}

INSTANTIATE_TEST_SUITE_P(DriveMibPerSecond, OverloadTest, testing::Values(2, 8));

}  // namespace
}  // namespace twinblock
