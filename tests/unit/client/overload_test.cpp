// T8: nodes offer five times what the drives deliver, with the production client, manager and targets.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

// Per drive. A share is then about 28 of the largest writes, so that a single write changes it by under 4%.
constexpr uint64_t kFairnessSampleBytes = 80 << 20;
// Per block: the second 48-byte log entry, and 6 bytes of hash entry in each copy. No scheduling saves them.
constexpr uint64_t kRedundancyBytes = 60;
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
  EXPECT_GE(bytes_per_second * (kBlockSize + kRedundancyBytes) / kBlockSize,
            get_peak_bytes_per_second() * 9 / 10);
  const Duration sample_duration = std::chrono::seconds(kFairnessSampleBytes / drive_bytes_per_second_);
  simulation_.run_for(sample_duration - 10s);
  const auto [least, most] = std::ranges::minmax_element(floods_, {}, &Load::completed_bytes);
  expect_fair_shares(sample_duration);
  expect_light_latency_below(5s);
  EXPECT_EQ(show_volume().groups(0).epoch(), 1);
  fmt::print("{}% of the peak, {} to {} KiB per volume, light writes within {} ms\n",
             100 * bytes_per_second / get_peak_bytes_per_second(), least->completed_bytes >> 10,
             most->completed_bytes >> 10, light_loads_[0].max_latency / 1ms);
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
  EXPECT_EQ(show_volume().volume().attachments_size(), light_loads_.size());

  get_replica_target(0).shard.reset();
  simulation_.run_for(15s);
  expect_light_latency_below(10s);
  EXPECT_GE(measure_bytes_per_second(10s), drive_bytes_per_second_ / 4);
}

INSTANTIATE_TEST_SUITE_P(DriveMibPerSecond, OverloadTest, testing::Values(2, 8));

}  // namespace
}  // namespace twinblock
