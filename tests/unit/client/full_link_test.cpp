// Bulk IO on a link with a limited rate and an unbounded queue.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class FullLinkTest : public ClientTest {
 protected:
  static constexpr size_t kRequestBytes = 1 << 20;
  static constexpr uint64_t kMegabit = 125'000;  // In bytes.

  struct Load {
    uint64_t completed_bytes = 0;
    size_t error_count = 0;
    std::vector<Duration> latencies;

    Duration get_p99() {
      std::ranges::sort(latencies);
      return latencies.at(latencies.size() * 99 / 100);
    }
  };

  void SetUp() override {
    ClientTest::SetUp();
    fabric_.send_observer = nullptr;
  }
  void TearDown() override { tasks_.cancel_all(); }

  Attachment& add_volume(Client& client, pb::AttachmentMode mode = kExclusive) {
    const std::string name = fmt::format("volume-{}", volumes_.size());
    create_volume(name, 4 << 20);
    return *volumes_.emplace_back(
        std::move(*simulation_.run_task(client.node->attach({.volume_name = name, .mode = mode}))));
  }

  Task<Status> repeat_io(Attachment& volume, bool is_write, uint64_t offset_bytes, size_t size_bytes,
                         Duration interval, Load& load) {
    for (Bytes data = make_bytes(1, size_bytes);;) {
      const Duration start_time = simulation_.get_elapsed_time();
      Task<Status> operation = is_write ? volume.write(offset_bytes, data) : volume.read(offset_bytes, data);
      const Status status = co_await operation;
      load.latencies.push_back(simulation_.get_elapsed_time() - start_time);
      load.completed_bytes += status.is_ok() ? size_bytes : 0;
      load.error_count += status.is_ok() ? 0 : 1;
      co_await sleep_for(administrator_, interval);
    }
  }

  void start_bulk_io(Attachment& volume, int depth, bool is_write = true, size_t size_bytes = kRequestBytes) {
    for (int index = 0; index < depth; ++index)
      start_io(repeat_io(volume, is_write, index * size_bytes % (4 << 20), size_bytes, 0s, bulk_));
  }

  void measure_loads(Duration warmup, Duration duration) {
    simulation_.run_for(warmup);
    bulk_ = small_ = {};
    simulation_.run_for(duration);
    measured_seconds_ = std::chrono::duration<double>(duration).count();
  }

  // The fraction of the link that carried the data of successful bulk requests.
  double get_useful_share(uint64_t bytes_per_second, int copy_count) const {
    return static_cast<double>(copy_count * bulk_.completed_bytes) / measured_seconds_ /
           static_cast<double>(bytes_per_second);
  }

  // B31: what bulk IO adds to the p99 of small writes, as the bytes that the link carries in that time.
  void expect_short_queue(Attachment& small_volume, uint64_t bytes_per_second, int copy_count,
                          const std::function<void()>& start_load) {
    start_io(repeat_io(small_volume, true, 0, kBlockSize, 2ms, small_));
    measure_loads(100ms, 500ms);
    const Duration idle_p99 = small_.get_p99();
    start_load();
    measure_loads(1s, 2s);
    EXPECT_LE((small_.get_p99() - idle_p99) * bytes_per_second / 1s, 192 << 10);
    EXPECT_GE(get_useful_share(bytes_per_second, copy_count), 0.8);
    EXPECT_EQ(bulk_.error_count + small_.error_count, 0);
  }

  Load bulk_;
  Load small_;
  double measured_seconds_ = 0;
  std::vector<std::unique_ptr<Attachment>> volumes_;
};

TEST_F(FullLinkTest, OwnWritesAddLittleToSmallWrites) {
  Client& client = attach(kExclusive);
  fabric_.impair_link(client.process, {.bytes_per_second = 1000 * kMegabit});
  expect_short_queue(*client.volume, 1000 * kMegabit, 2, [&] { start_bulk_io(add_volume(client), 16); });
}

TEST_F(FullLinkTest, OwnReadsAddLittleToSmallWrites) {
  Client& client = attach(kExclusive);
  Attachment& volume = add_volume(client);
  ASSERT_EQ(wait_for(start_io(volume.write(0, make_bytes(1, 4 << 20)))), ErrorCode::kOk);
  fabric_.impair_link(client.process, {.bytes_per_second = 1000 * kMegabit});
  expect_short_queue(*client.volume, 1000 * kMegabit, 1, [&] { start_bulk_io(volume, 16, false); });
}

TEST_F(FullLinkTest, SixteenSendersShareTheLinkOfOneTarget) {
  Client& client = attach(kShared);
  for (int index = 0; index < 16; ++index) attach(kShared);
  const uint32_t epoch = show_volume().groups(0).epoch();
  fabric_.impair_link(get_replica_target(1).process, {.bytes_per_second = 1000 * kMegabit});
  expect_short_queue(*client.volume, 1000 * kMegabit, 1, [&] {
    // Outside the range lock of the small writes, which would otherwise pass the link twice.
    for (size_t index = 1; index < clients_.size(); ++index) {
      start_io(repeat_io(*clients_[index].volume, true, (4 << 20) + index * kRequestBytes / 2,
                         kRequestBytes / 2, 0s, bulk_));
    }
  });
  EXPECT_EQ(show_volume().groups(0).epoch(), epoch);
}

TEST_F(FullLinkTest, OnlyTheExcessTimesOut) {
  Client& client = attach(kExclusive);
  for (int index = 0; index < 8; ++index) add_volume(client);
  // The requests are 27 s of link time.
  fabric_.impair_link(client.process, {.bytes_per_second = 80 * kMegabit});
  for (const auto& volume : volumes_) start_bulk_io(*volume, 16);
  Load idle_volume;
  Load busy_volume;
  start_io(repeat_io(*client.volume, true, 0, kBlockSize, 100ms, idle_volume));
  start_io(repeat_io(*volumes_.front(), false, 0, kBlockSize, 100ms, busy_volume));
  measure_loads(15s, 30s);
  EXPECT_GT(bulk_.error_count, 0);
  EXPECT_GE(get_useful_share(80 * kMegabit, 2), 0.8);
  EXPECT_EQ(idle_volume.error_count + busy_volume.error_count, 0);
  EXPECT_LT(idle_volume.get_p99(), 100ms);
  EXPECT_LT(busy_volume.get_p99(), 100ms);
  tasks_.cancel_all();
}

TEST_F(FullLinkTest, ExpiredRequestIsNotSent) {
  Client& client = attach(kExclusive, 3s);
  fabric_.impair_link(client.process, {.bytes_per_second = 20 * kMegabit});
  EXPECT_EQ(write_bytes(client, 0, make_bytes(1, 8 << 20)), ErrorCode::kTimeout);
  simulation_.run_for(100ms);
  EXPECT_EQ(fabric_.get_queueing_delay(client.process, true), 0s);
}

// The parameter is the size of the requests that fill the link.
class FullLinkFenceTest : public FullLinkTest, public testing::WithParamInterface<size_t> {};

TEST_P(FullLinkFenceTest, LockHolderIsNotFenced) {
  Client& client = attach(kShared);
  for (int index = 0; index < 2; ++index) add_volume(client);
  const uint32_t epoch = show_volume().groups(0).epoch();
  // The requests are 5 s of link time.
  fabric_.impair_link(client.process, {.bytes_per_second = 50 * kMegabit});
  for (const auto& volume : volumes_) start_bulk_io(*volume, (8 << 20) / GetParam(), true, GetParam());
  start_io(repeat_io(*client.volume, true, 0, kSectorSize, 50ms, small_));
  measure_loads(0s, 30s);
  EXPECT_FALSE(client.volume->is_fenced());
  EXPECT_EQ(bulk_.error_count + small_.error_count, 0);
  EXPECT_EQ(show_volume().groups(0).epoch(), epoch);
}

INSTANTIATE_TEST_SUITE_P(RequestSizes, FullLinkFenceTest, testing::Values(1 << 20, 16 << 10));

TEST_F(FullLinkTest, LongRoundTripDoesNotShrinkTheWindow) {
  for (const Target& target : targets_) fabric_.impair_link(target.process, {.delay = 10ms});
  Client& client = attach(kExclusive);
  start_bulk_io(*client.volume, 4);
  measure_loads(500ms, 2s);
  // Without a window, the attachment's 2 MiB of chunks complete 84 times.
  EXPECT_GE(bulk_.completed_bytes, 166 << 20);
}

TEST_F(FullLinkTest, WindowRecoversAfterTheRouteBecomesLonger) {
  Client& client = attach(kExclusive);
  fabric_.impair_link(client.process, {.bytes_per_second = 400 * kMegabit});
  start_bulk_io(*client.volume, 4);
  simulation_.run_for(1s);
  fabric_.impair_link(client.process, {.delay = 2ms, .bytes_per_second = 400 * kMegabit});
  measure_loads(2s, 2s);
  EXPECT_GE(get_useful_share(400 * kMegabit, 2), 0.8);
}

TEST_F(FullLinkTest, FrozenTargetDoesNotHoldTheWindowOfTheNode) {
  add_target("target-4");
  simulation_.run_for(2s);
  Client& client = attach(kExclusive);
  Attachment& volume = add_volume(client);
  const pb::GroupRecord group = show_volume("volume-0").groups(0);
  const int frozen_index = std::ranges::count(group.replicas(), get_replica_target(0).process.get_name(),
                                              &pb::Replica::target_name);
  Target& frozen_target = get_replica_target(frozen_index);
  ASSERT_EQ(std::ranges::count(group.replicas(), frozen_target.process.get_name(), &pb::Replica::target_name),
            0);
  fabric_.impair_link(client.process, {.bytes_per_second = 1000 * kMegabit});
  start_bulk_io(volume, 4);
  simulation_.run_for(500ms);
  frozen_target.process.pause();
  start_io(client.volume->write(0, make_bytes(1, 8 << 20)));
  measure_loads(50ms, 400ms);
  EXPECT_GE(get_useful_share(1000 * kMegabit, 2), 0.8);
}

TEST_F(FullLinkTest, SlicesOfUnalignedRequestsKeepTheirData) {
  Client& client = attach(kExclusive);
  fabric_.impair_link(client.process, {.bytes_per_second = 100 * kMegabit});
  Bytes data((3 << 20) + 3 * kSectorSize);
  for (std::byte& value : data) value = static_cast<std::byte>(simulation_.get_random()());
  ASSERT_EQ(write_bytes(client, 5 * kSectorSize, data), ErrorCode::kOk);
  EXPECT_TRUE(read_bytes(client, 5 * kSectorSize, data.size()) == data);
  EXPECT_TRUE(std::ranges::equal(read_bytes(client, 6 * kSectorSize, 65 * kSectorSize),
                                 std::span(data).subspan(kSectorSize, size_t{65} * kSectorSize)));
}

}  // namespace
}  // namespace twinblock
