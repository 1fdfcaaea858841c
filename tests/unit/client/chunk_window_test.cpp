// No request of an attachment starves in its chunk window.
#include "client/io/chunk_window.h"

#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

constexpr size_t kMebibyte = 1 << 20;

class ChunkWindowTest : public ClientTest {
 protected:
  Task<Status> repeat_discard(Client& client, uint64_t offset_bytes) {
    for (;; ++discard_count_)
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await client.volume->write_zeroes(offset_bytes, kBlockSize));
  }

  size_t discard_count_ = 0;
};

TEST_F(ChunkWindowTest, SmallDiscardsAndLargeWritesShareTheWindow) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  fabric_.options.delay = 2ms;
  for (size_t index = 0; index < 1024; ++index) start_io(repeat_discard(client, index * 2 * kBlockSize));
  const Bytes data = make_bytes(1, kMebibyte);
  std::vector<const PendingStatus*> writes(32);
  for (const PendingStatus*& write : writes) write = &start_io(client.volume->write(8 * kMebibyte, data));
  for (const PendingStatus* write : writes) EXPECT_EQ(wait_for(*write), ErrorCode::kOk);
  EXPECT_GE(discard_count_, writes.size());
}

TEST_F(ChunkWindowTest, LargeReadDoesNotWaitForTheBlockLockOfUnalignedWrites) {
  Client& holder = attach(pb::ATTACHMENT_MODE_SHARED);
  Client& client = attach(pb::ATTACHMENT_MODE_SHARED);
  const Bytes sectors = make_bytes(1, size_t{2} * kSectorSize);
  start_io(holder.volume->write(0, sectors));
  ASSERT_TRUE(simulation_.run_until([&] { return count_requests(Opcode::kLock) == 2; }, 1s));
  holder.process.pause();
  simulation_.run_for(5ms);
  for (size_t index = 0; index < 2 * ChunkWindow::kSize; ++index)
    start_io(client.volume->write(kBlockSize - kSectorSize, sectors));
  simulation_.run_for(5ms);
  const Duration start_time = simulation_.get_elapsed_time();
  EXPECT_EQ(read_bytes(client, kMebibyte, kMebibyte).size(), kMebibyte);
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 100ms);
}

TEST_F(ChunkWindowTest, SmallChunkDoesNotWaitForTheLargeBacklogOfAnotherGroup) {
  ChunkWindow window(administrator_);
  std::deque<std::unique_ptr<ChunkWindow::Slot>> slots;
  const auto acquire_slot = [](ChunkWindow& chunk_window, auto& granted_slots, GroupId group_id,
                               bool is_small) -> Task<Status> {
    granted_slots.push_back(
        co_await chunk_window.acquire_slot(group_id, 1, kNoDeadline, {is_small, chunk_window.draw_rank()}));
    co_return Status();
  };
  for (int index = 0; index < 100; ++index) start_io(acquire_slot(window, slots, GroupId{1}, false));
  start_io(acquire_slot(window, slots, GroupId{2}, false));
  const PendingStatus& small_status = start_io(acquire_slot(window, slots, GroupId{2}, true));
  for (int index = 0; index < 2; ++index) {
    simulation_.run_for(1ms);
    slots.pop_front();
  }
  simulation_.run_for(1ms);
  EXPECT_TRUE(small_status);
  tasks_.cancel_all();
}

class StripedChunkWindowTest : public ClientTest {
 protected:
  StripedChunkWindowTest() { groups_per_volume_ = 8; }

  // The reads start in different groups.
  size_t count_successful_reads(Client& client, size_t request_count) {
    Bytes output(8 * kMebibyte);
    statuses_.clear();
    for (size_t index = 0; index < request_count; ++index)
      start_io(client.volume->read(index % 64 * (128 << 10), output));
    return std::ranges::count(statuses_, ErrorCode::kOk,
                              [this](const PendingStatus& status) { return wait_for(status); });
  }
};

TEST_F(StripedChunkWindowTest, BacklogOfLargeRequestsDoesNotDelayTheOldest) {
  for (const char* name : {"target-4", "target-5", "target-6", "target-7", "target-8"}) add_target(name);
  simulation_.run_for(2s);
  create_volume("striped", 16 * kMebibyte);
  ASSERT_EQ(show_volume("striped").groups_size(), 8);
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 10s, "striped");
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1, 16 * kMebibyte)), ErrorCode::kOk);
  fabric_.options.delay = 30ms;
  fabric_.options.window_bytes = 32 << 10;
  const size_t success_count = count_successful_reads(client, 24);
  ASSERT_GE(success_count, 4);
  ASSERT_LT(success_count, 24);
  simulation_.run_for(10s);
  EXPECT_GE(count_successful_reads(client, 400), success_count - 2);
}

}  // namespace
}  // namespace twinblock
