#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

TEST_F(ClientTest, ExclusiveWriteIsOneRequestPerReplicaAndSettlesLazily) {
  Client& client = attach(kExclusive);
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  simulation_.run_for(50ms);
  EXPECT_EQ(requests_.size(), 2);
  ASSERT_EQ(write_bytes(client, kBlockSize, make_bytes(2)), ErrorCode::kOk);
  EXPECT_EQ(count_requests(Opcode::kSettle), 2);
  simulation_.run_for(510ms);
  EXPECT_EQ(count_requests(Opcode::kSettle), 4);
  EXPECT_EQ(requests_.size(), 8);
}

TEST_F(ClientTest, SharedWritesShareATokenUnlessTheyOverlap) {
  Client& client = attach(kShared);
  for (const uint64_t block : {0, 1, 2, 3, 3})
    start_io(client.volume->write(block * kBlockSize, make_bytes(1)));
  for (const PendingStatus& status : statuses_) EXPECT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_EQ(count_requests(Opcode::kToken), 2);
  EXPECT_EQ(count_requests(Opcode::kProbe), 2);
}

TEST_F(ClientTest, ConcurrentSectorWritesOfOneAttachmentAllLand) {
  for (const auto mode : {kExclusive, kShared}) {
    Client& client = attach(mode);
    start_io(client.volume->write(0, make_bytes(100 + mode)));
    if (mode == kShared) wait_for(statuses_.back());  // Only an exclusive attachment orders it locally.
    Bytes expected = make_bytes(100 + mode);
    for (size_t sector = 0; sector < 7; ++sector) {
      const Bytes data = make_bytes(10 * mode + sector, kSectorSize);
      start_io(client.volume->write(sector * kSectorSize, data));
      std::ranges::copy(data, expected.begin() + sector * kSectorSize);
    }
    for (const PendingStatus& status : statuses_) EXPECT_EQ(wait_for(status), ErrorCode::kOk);
    EXPECT_TRUE(read_bytes(client, 0) == expected);
    EXPECT_EQ(wait_for(start_io(client.volume->detach())), ErrorCode::kOk);
  }
}

TEST_F(ClientTest, ExclusiveAppendsReadTheirBlockOnceUnlessItIsOverwritten) {
  Client& client = attach(kExclusive);
  for (size_t sector = 0; sector < 4; ++sector) {
    ASSERT_EQ(write_bytes(client, sector * kSectorSize, make_bytes(1, kSectorSize)), ErrorCode::kOk);
  }
  EXPECT_EQ(count_requests(Opcode::kRead), 2);
  ASSERT_EQ(wait_for(start_io(client.volume->write_zeroes(0, 1 << 20))), ErrorCode::kOk);
  ASSERT_EQ(write_bytes(client, 0, make_bytes(2, kSectorSize)), ErrorCode::kOk);
  EXPECT_TRUE(read_bytes(client, kSectorSize) == make_bytes(0));
}

TEST_F(ClientTest, ExclusiveAppendsToOneBlockShareAWrite) {
  Client& client = attach(kExclusive);
  for (size_t sector = 0; sector < 8; ++sector)
    start_io(client.volume->write(sector * kSectorSize, make_bytes(1, kSectorSize)));
  start_io(client.volume->write(0, make_bytes(2, kSectorSize)));
  for (const PendingStatus& status : statuses_) EXPECT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_EQ(count_requests(Opcode::kWrite), 4);
  EXPECT_TRUE(read_bytes(client, 0, kSectorSize) == make_bytes(2, kSectorSize));
  EXPECT_TRUE(read_bytes(client, kSectorSize, 7 * kSectorSize) == make_bytes(1, 7 * kSectorSize));
}

Task<> ignore_status(Task<Status> operation) { static_cast<void>(co_await std::move(operation)); }

TEST_F(ClientTest, MergedAppendSurvivesTheCancellationOfItsWrite) {
  Client& client = attach(kExclusive);
  const Bytes data = make_bytes(1, kSectorSize);
  TaskScope first_append(client.process);
  first_append.spawn(ignore_status(client.volume->write(0, data)));
  const PendingStatus& status = start_io(client.volume->write(kSectorSize, make_bytes(2, kSectorSize)));
  simulation_.run_until([this] { return count_requests(Opcode::kWrite) == 2; });
  first_append.cancel_all();
  EXPECT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_EQ(count_requests(Opcode::kWrite), 4);
  EXPECT_TRUE(read_bytes(client, kSectorSize, kSectorSize) == make_bytes(2, kSectorSize));
}

// The parameters: whether the busy volume writes, and whether it is on the same node.
class BusyVolumeTest : public ClientTest, public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(BusyVolumeTest, SmallWritesOvertakeTheBacklogOfAnotherVolume) {
  constexpr size_t kRequestSize = 1 << 20;
  constexpr int kRequestCount = 64;
  const auto [is_writing, is_same_node] = GetParam();
  create_volume("busy", kRequestSize);
  Client& busy = attach(kExclusive, 10s, "busy");
  Bytes data = make_bytes(1, kRequestSize);
  ASSERT_EQ(write_bytes(busy, 0, data), ErrorCode::kOk);
  const std::unique_ptr<Attachment> volume =
      is_same_node
          ? std::move(*simulation_.run_task(busy.node->attach({.volume_name = "data", .mode = kExclusive})))
          : std::move(attach(kExclusive).volume);
  statuses_.clear();
  for (int index = 0; index < kRequestCount; ++index)
    start_io(is_writing ? busy.volume->write(0, data) : busy.volume->read(0, data));

  const size_t initial_count = requests_.size();
  for (uint64_t block = 0; block < 8; ++block)
    ASSERT_EQ(wait_for(start_io(volume->write(block * kBlockSize, make_bytes(2)))), ErrorCode::kOk);
  // Each busy request is 8 chunks to 2 replicas, and most of them have yet to be sent. A chunk may be sent in
  // slices, so those count by their size.
  size_t block_count = 0;
  for (const SentRequest& request : std::span(requests_).subspan(initial_count)) {
    const uint32_t count = request.header.range.block_count;
    block_count += count > 1 ? count : kStripeUnitBlockCount;
  }
  EXPECT_LT(block_count / kStripeUnitBlockCount, kRequestCount * 16 / 2);
  for (const PendingStatus& status : statuses_) EXPECT_EQ(wait_for(status), ErrorCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(Loads, BusyVolumeTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(ClientTest, WriteCopiesItsBufferBeforeSuspending) {
  Client& client = attach(kShared);
  Bytes data = make_bytes(1, 4 << 20);
  const PendingStatus& status = start_io(client.volume->write(kSectorSize, data));
  std::ranges::fill(data, std::byte{2});
  ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_TRUE(read_bytes(client, kSectorSize, data.size()) == make_bytes(1, data.size()));
}

TEST_F(ClientTest, LargeReadHasLessDataInFlightBesideSmallIo) {
  Client& client = attach(kExclusive);
  Bytes output(4 << 20);
  const auto count_first_bytes = [&] {
    requests_.clear();
    const PendingStatus& status = start_io(client.volume->read(0, output));
    simulation_.run_until([this] { return count_requests(Opcode::kRead) > 0; });
    size_t size_bytes = 0;
    // The other replica of each chunk is asked at once, while its data may wait for the link's window.
    for (const SentRequest& request : requests_) {
      if (request.header.opcode == Opcode::kRead && request.header.read_mode == ReadMode::kUnsettled)
        size_bytes += size_t{request.header.range.block_count} * kBlockSize;
    }
    EXPECT_EQ(wait_for(status), ErrorCode::kOk);
    return size_bytes;
  };
  EXPECT_EQ(count_first_bytes(), 2 << 20);
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  EXPECT_EQ(count_first_bytes(), 256 << 10);
}

TEST_F(ClientTest, DiscardsTerabytesAndKeepsNeighbouringSectors) {
  constexpr uint64_t kSize = uint64_t{1} << 41;
  create_volume("large", kSize);
  Client& client = attach(kExclusive, 10s, "large");
  for (const uint64_t offset : {uint64_t{0}, kSize / 3 / kBlockSize * kBlockSize, kSize - kBlockSize}) {
    ASSERT_EQ(write_bytes(client, offset, make_bytes(1)), ErrorCode::kOk);
  }
  ASSERT_EQ(wait_for(start_io(client.volume->write_zeroes(kSectorSize, kSize - 2 * kSectorSize))),
            ErrorCode::kOk);
  EXPECT_LT(count_requests(Opcode::kWrite), 2200);
  EXPECT_TRUE(read_bytes(client, 0, kSectorSize) == make_bytes(1, kSectorSize));
  EXPECT_TRUE(read_bytes(client, kSectorSize) == make_bytes(0));
  EXPECT_TRUE(read_bytes(client, kSize - kSectorSize, kSectorSize) == make_bytes(1, kSectorSize));
  const VerificationReport report = verify_copies("large");
  EXPECT_EQ(report.compared_block_count, 2);
  EXPECT_EQ(report.differing_block_count, 0);
}

TEST_F(ClientTest, CancelledUpdateReleasesItsBlockLock) {
  Client& first = attach(kShared);
  Client& second = attach(kShared);
  start_io(first.volume->write(0, make_bytes(1, kSectorSize)));
  simulation_.run_until([this] { return count_requests(Opcode::kLock) == 2; });
  tasks_.cancel_all();
  const Duration start_time = simulation_.get_elapsed_time();
  EXPECT_EQ(write_bytes(second, 0, make_bytes(2, kSectorSize)), ErrorCode::kOk);
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 10ms);
}

Task<Status> write_sector_until(Environment& environment, Attachment& volume, TimePoint end_time,
                                int& write_count) {
  const Bytes data = make_bytes(1, kSectorSize);
  for (; environment.get_time() < end_time; ++write_count)
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await volume.write(0, data));
  co_return Status();
}

TEST_F(ClientTest, NoWriterOfAContendedBlockStarves) {
  std::vector<int> write_counts(16);
  for (size_t index = 0; index < write_counts.size(); ++index) attach(kShared);
  for (size_t index = 0; Client & client : clients_) {
    start_io(write_sector_until(client.process, *client.volume, client.process.get_time() + 2s,
                                write_counts[index++]));
  }
  for (const PendingStatus& status : statuses_) EXPECT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_GT(std::ranges::min(write_counts), std::ranges::max(write_counts) * 9 / 10);
}

TEST_F(ClientTest, FollowsAResize) {
  Client& client = attach(kExclusive);
  int change_count = 0;
  client.volume->set_change_callback([&change_count] { ++change_count; });
  constexpr uint64_t kSize = uint64_t{1} << 41;
  EXPECT_EQ(write_bytes(client, kSize - kBlockSize, make_bytes(1)), ErrorCode::kOutOfRange);
  pb::UpdateVolume update;
  update.set_size_bytes(kSize);
  update_volume(update);
  EXPECT_EQ(change_count, 1);
  EXPECT_EQ(write_bytes(client, kSize - (1 << 20), make_bytes(1, 1 << 20)), ErrorCode::kOk);
}

TEST_F(ClientTest, AttachmentsShareTheIopsLimit) {
  Client& client = attach(kShared);
  Client& other_client = attach(kShared);
  pb::UpdateVolume update;
  update.set_iops_limit(20);
  update_volume(update);
  const Duration start_time = simulation_.get_elapsed_time();
  for (uint64_t block = 0; block < 150; ++block) {
    start_io(client.volume->write(block * kBlockSize, make_bytes(1)));
    start_io(other_client.volume->write((150 + block) * kBlockSize, make_bytes(1)));
  }
  // Longer than the IO timeout, which must not count the wait.
  for (const PendingStatus& status : statuses_) EXPECT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_NEAR((simulation_.get_elapsed_time() - start_time) / 1.0s, 15, 0.3);
}

TEST_F(ClientTest, IdleAttachmentsTakeNoShareOfTheIopsLimit) {
  for (int count = 0; count < 4; ++count) attach(kShared);
  pb::UpdateVolume update;
  update.set_iops_limit(20);
  update_volume(update);
  for (const Client& client : clients_) {
    const Duration start_time = simulation_.get_elapsed_time();
    for (uint64_t block = 0; block < 200; ++block)
      start_io(client.volume->write(block * kBlockSize, make_bytes(1)));
    for (const PendingStatus& status : statuses_) EXPECT_EQ(wait_for(status), ErrorCode::kOk);
    EXPECT_NEAR((simulation_.get_elapsed_time() - start_time) / 1.0s, 10, 0.3);
    if (&client == &clients_[1]) restart_manager();
    simulation_.run_for(5s);
  }
}

TEST_F(ClientTest, CancelledIoDoesNotCountForTheLimit) {
  Client& client = attach(kExclusive);
  pb::UpdateVolume update;
  update.set_iops_limit(10);
  update_volume(update);
  for (int index = 0; index < 100; ++index) {
    Task<Status> discard = client.volume->write_zeroes(0, kBlockSize);
    EXPECT_FALSE(discard.await_ready());  // Starts the task, whose destructor then cancels it.
  }
  const Duration start_time = simulation_.get_elapsed_time();
  EXPECT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 1s);
}

TEST_F(ClientTest, EnforcesTheBandwidthLimit) {
  Client& client = attach(kExclusive);
  pb::UpdateVolume update;
  update.set_bytes_per_second_limit(1 << 20);
  update_volume(update);
  const Duration start_time = simulation_.get_elapsed_time();
  for (int index = 0; index < 17; ++index) EXPECT_EQ(read_bytes(client, 0, 256 << 10).size(), 256 << 10);
  EXPECT_NEAR((simulation_.get_elapsed_time() - start_time) / 1.0s, 4, 0.2);
}

TEST_F(ClientTest, RemovingTheLimitStartsTheWaitingIo) {
  Client& client = attach(kExclusive);
  pb::UpdateVolume update;
  update.set_iops_limit(10);
  update_volume(update);
  for (uint64_t block = 0; block < 200; ++block)
    start_io(client.volume->write(block * kBlockSize, make_bytes(1)));
  const Duration start_time = simulation_.get_elapsed_time();
  update.set_iops_limit(0);
  update_volume(update);
  for (const PendingStatus& status : statuses_) EXPECT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 3s);
}

TEST_F(ClientTest, IdleNodeSendsNothingToTargets) {
  attach(kShared);
  simulation_.run_for(30s);
  EXPECT_TRUE(requests_.empty());
}

}  // namespace
}  // namespace twinblock
