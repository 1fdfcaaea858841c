// T8: the shards' threads are the bottleneck, so the backlog is in the sockets.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class SocketBacklogTest : public ClientTest {
 protected:
  struct Load {
    uint64_t completed_count = 0;
    uint64_t error_count = 0;
    Duration max_latency{};
  };

  void SetUp() override {
    ClientTest::SetUp();
    fabric_.send_observer = nullptr;
  }
  void TearDown() override { tasks_.cancel_all(); }

  void set_iteration_cost(Duration cost) {
    for (Target& target : targets_) target.process.set_iteration_cost(cost);
  }
  static Task<> run_writes(Client& client, Load& load, uint64_t offset_bytes, size_t size_bytes,
                           Duration interval = {}) {
    for (const Bytes data = make_bytes(1, size_bytes);; co_await sleep_for(client.process, interval)) {
      const TimePoint start_time = client.process.get_time();
      const Status status = co_await client.volume->write(offset_bytes, data);
      load.max_latency = std::max(load.max_latency, client.process.get_time() - start_time);
      ++(status.is_ok() ? load.completed_count : load.error_count);
    }
  }
  static Task<> run_reads(Client& client, Load& load, size_t size_bytes) {
    for (Bytes data(size_bytes);;) {
      const Status status = co_await client.volume->read(0, data);
      ++(status.is_ok() ? load.completed_count : load.error_count);
    }
  }

  Load heavy_;
  Load light_;
};

TEST_F(SocketBacklogTest, BacklogOfSecondsFencesNoNodeAndSparesALightOne) {
  constexpr uint64_t kNodeCount = 24;
  constexpr uint64_t kQueueDepth = 48;
  create_volume("shared", kNodeCount * kBlockSize);
  std::vector<std::pair<Client*, Client*>> nodes;
  for (uint64_t index = 0; index < kNodeCount; ++index) {
    const std::string name = fmt::format("heavy-{}", index);
    create_volume(name, 1 << 20);
    nodes.emplace_back(&attach(kExclusive, 10s, name), &attach(kShared, 10s, "shared"));
  }
  Client& light = attach(kExclusive);
  simulation_.run_for(2s);
  set_iteration_cost(30ms);
  for (uint64_t index = 0; index < kNodeCount; ++index) {
    for (uint64_t block = 0; block < kQueueDepth; ++block)
      tasks_.spawn(run_writes(*nodes[index].first, heavy_, block * kBlockSize, kBlockSize));
    // These hold block locks.
    tasks_.spawn(run_writes(*nodes[index].second, heavy_, index * kBlockSize, kSectorSize, 1s));
  }
  simulation_.run_for(5s);
  tasks_.spawn(run_writes(light, light_, 0, kBlockSize, 500ms));
  simulation_.run_for(15s);

  EXPECT_GT(heavy_.max_latency, 1s) << "the shards were not saturated";
  EXPECT_EQ(heavy_.error_count + light_.error_count, 0);
  EXPECT_GT(light_.completed_count, 10);
  EXPECT_LT(light_.max_latency / 1ms, heavy_.max_latency / 1ms / 3);
  EXPECT_EQ(show_volume("shared").volume().attachments_size(), kNodeCount);
  for (uint64_t index = 0; index < kNodeCount; ++index)
    EXPECT_EQ(show_volume(fmt::format("heavy-{}", index)).groups(0).epoch(), 1);
}

TEST_F(SocketBacklogTest, IterationAnswersOneLargeReadBesideSmallWrites) {
  constexpr Duration kIterationCost = 200us;
  constexpr size_t kReadBytes = 128 << 10;
  Client& reader = attach(kShared);
  Client& writer = attach(kShared);
  ASSERT_EQ(write_bytes(reader, 0, make_bytes(2, kReadBytes)), ErrorCode::kOk);
  tasks_.spawn(run_writes(writer, light_, kReadBytes, kBlockSize, 5ms));
  simulation_.run_for(20ms);
  set_iteration_cost(kIterationCost);
  size_t max_send_bytes = 0;
  fabric_.send_observer = [&](const sim::Process&, const sim::Process&, ByteSpan bytes, bool) {
    max_send_bytes = std::max(max_send_bytes, bytes.size());
  };
  for (int index = 0; index < 16; ++index) tasks_.spawn(run_reads(reader, heavy_, kReadBytes));
  simulation_.run_for(200ms);
  fabric_.send_observer = nullptr;

  EXPECT_EQ(heavy_.error_count + light_.error_count, 0);
  EXPECT_GT(heavy_.completed_count, 50);
  EXPECT_LT(max_send_bytes, 2 * kReadBytes);
}

}  // namespace
}  // namespace twinblock
