// Several queues on one attachment.
#include <gtest/gtest.h>
#include <poll.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <mutex>
#include <numeric>
#include <optional>
#include <thread>

#include "scenario_support.h"

namespace twinblock {
namespace {

constexpr size_t kThreadCount = 4;

using PendingStatus = std::optional<twinblock_status>;

twinblock_status submit_request(Queue& queue, Volume& volume, twinblock_io_request request,
                                PendingStatus& status) {
  request.callback = [](twinblock_status result, void* output) {
    *static_cast<PendingStatus*>(output) = result;
  };
  request.user_data = &status;
  return queue.submit(volume, request);
}

twinblock_status run_request(Queue& queue, Volume& volume, const twinblock_io_request& request) {
  PendingStatus status;
  throw_if_error(submit_request(queue, volume, request, status));
  while (!status) queue.poll(-1);
  return *status;
}

twinblock_status transfer_bytes(Queue& queue, Volume& volume, twinblock_operation operation,
                                uint64_t offset_bytes, Bytes& data) {
  const iovec buffer{data.data(), data.size()};
  return run_request(queue, volume,
                     {.operation = operation,
                      .offset_bytes = offset_bytes,
                      .size_bytes = data.size(),
                      .buffers = &buffer,
                      .buffer_count = 1});
}

// Calls `function` with a queue and its index on each of kThreadCount threads, and waits for them.
void run_on_queues(Node& node, const auto& function) {
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (size_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&node, &function, index] {
      Queue queue(node);
      function(queue, index);
    });
  }
}

TEST(Library, BlockingCallFailsInTheCallbackOfAQueue) {
  Node node;
  Volume volume(node, "data");
  Queue queue(node);
  struct Context {
    Volume& volume;
    PendingStatus read_status;
  } context{volume, {}};
  Bytes data(kBlock);
  const auto read_block = [](twinblock_status /*status*/, void* user_data) {
    auto& [callback_volume, read_status] = *static_cast<Context*>(user_data);
    Bytes output(kBlock);
    read_status = callback_volume.read(0, output);
  };
  throw_if_error(queue.submit(volume, {.operation = TWINBLOCK_OPERATION_WRITE_ZEROES,
                                       .size_bytes = kBlock,
                                       .callback = read_block,
                                       .user_data = &context}));
  while (!context.read_status) queue.poll(-1);
  EXPECT_EQ(context.read_status, TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(volume.read(0, data), TWINBLOCK_OK);
}

// A mutex orders the requests, so each read must return exactly the result of all earlier writes.
TEST(Library, QueuesTakingTurnsMatchReference) {
  Node node;
  for (const twinblock_mode mode : {TWINBLOCK_MODE_EXCLUSIVE, TWINBLOCK_MODE_SHARED}) {
    Volume volume(node, "data", {.mode = mode});
    std::mutex mutex;
    Bytes expected = read_bytes(volume, 0, 4 * kBlock);
    run_on_queues(node, [&](Queue& queue, size_t thread_index) {
      std::mt19937_64 random(thread_index);
      for (int round = 0; round < 200; ++round) {
        const size_t size_bytes = random() % 2 == 0 ? kBlock : kSector;
        const size_t offset_bytes = random() % (expected.size() / size_bytes) * size_bytes;
        Bytes data = make_random_bytes(random, size_bytes);
        Bytes output(expected.size());
        std::this_thread::sleep_for(std::chrono::microseconds(100));  // Lets another thread take the mutex.
        const std::lock_guard lock(mutex);
        ASSERT_EQ(transfer_bytes(queue, volume, TWINBLOCK_OPERATION_READ, 0, output), TWINBLOCK_OK);
        ASSERT_TRUE(output == expected);
        ASSERT_EQ(transfer_bytes(queue, volume, TWINBLOCK_OPERATION_WRITE, offset_bytes, data), TWINBLOCK_OK);
        std::memcpy(&expected[offset_bytes], data.data(), data.size());
      }
    });
    EXPECT_TRUE(read_bytes(volume, 0, expected.size()) == expected);
  }
}

TEST(Library, QueuesUpdateOneBlockConcurrently) {
  constexpr size_t kRoundCount = 200;
  Node node;
  for (const twinblock_mode mode : {TWINBLOCK_MODE_EXCLUSIVE, TWINBLOCK_MODE_SHARED}) {
    Volume volume(node, "data", {.mode = mode});
    ASSERT_EQ(volume.write_zeroes(0, kBlock), TWINBLOCK_OK);
    std::vector<uint64_t> values(kThreadCount * kRoundCount);
    run_on_queues(node, [&](Queue& queue, size_t thread_index) {
      const uint64_t offset_bytes = (1 + thread_index) * kSector;
      for (size_t round = 0; round < kRoundCount; ++round) {
        Bytes sector(kSector, static_cast<std::byte>(round));
        Bytes output(kSector);
        ASSERT_EQ(transfer_bytes(queue, volume, TWINBLOCK_OPERATION_WRITE, offset_bytes, sector),
                  TWINBLOCK_OK);
        ASSERT_EQ(run_request(queue, volume,
                              {.operation = TWINBLOCK_OPERATION_FETCH_AND_ADD,
                               .addend = 1,
                               .previous_value = &values[thread_index * kRoundCount + round]}),
                  TWINBLOCK_OK);
        ASSERT_EQ(transfer_bytes(queue, volume, TWINBLOCK_OPERATION_READ, offset_bytes, output),
                  TWINBLOCK_OK);
        ASSERT_TRUE(output == sector);
      }
    });
    std::ranges::sort(values);
    std::vector<uint64_t> expected(values.size());
    std::iota(expected.begin(), expected.end(), 0);
    EXPECT_EQ(values, expected);
  }
  EXPECT_EQ(node.get_statistics().read_count, 2 * kThreadCount * kRoundCount);
}

TEST(Library, PreemptionFencesAllQueues) {
  Node node;
  Node successor({.node_name = "successor"});
  Volume volume(node, "data");
  std::atomic<size_t> write_count = 0;
  std::jthread writers([&] {
    run_on_queues(node, [&](Queue& queue, size_t thread_index) {
      Bytes data(kBlock, std::byte{1});
      twinblock_status status = TWINBLOCK_OK;
      for (; status == TWINBLOCK_OK; ++write_count)
        status = transfer_bytes(queue, volume, TWINBLOCK_OPERATION_WRITE, thread_index * kBlock, data);
      EXPECT_EQ(status, TWINBLOCK_FENCED);
      EXPECT_TRUE(volume.is_fenced());
    });
  });
  while (write_count < 200) std::this_thread::yield();
  Volume preempting_volume(successor, "data", {.preempt = true});
  const Bytes data(kThreadCount * kBlock, std::byte{2});
  ASSERT_EQ(preempting_volume.write(0, data), TWINBLOCK_OK);
  writers.join();
  EXPECT_TRUE(read_bytes(preempting_volume, 0, data.size()) == data);
}

TEST(Library, QueueOutlivesADetachAndServesTheNextAttachment) {
  Node node;
  Queue queue(node);
  for (int round = 0; round < 3; ++round) {
    Volume volume(node, "data");
    Bytes data(kBlock, std::byte{1});
    ASSERT_EQ(transfer_bytes(queue, volume, TWINBLOCK_OPERATION_WRITE, 0, data), TWINBLOCK_OK);
    PendingStatus status;
    ASSERT_EQ(submit_request(queue, volume,
                             {.operation = TWINBLOCK_OPERATION_WRITE_ZEROES, .size_bytes = kBlock}, status),
              TWINBLOCK_OK);
    ASSERT_EQ(volume.detach(), TWINBLOCK_OK);
    while (!status) queue.poll(-1);
    EXPECT_EQ(status, TWINBLOCK_FENCED);
  }
}

TEST(Library, QueueRunsOnItsDescriptorAndDrainsOnClose) {
  Node node;
  Volume volume(node, "data");
  PendingStatus last_status;
  {
    Queue queue(node);
    pollfd entry{.fd = queue.get_descriptor(), .events = POLLIN};
    PendingStatus status;
    ASSERT_EQ(submit_request(queue, volume, {.operation = TWINBLOCK_OPERATION_FLUSH}, status), TWINBLOCK_OK);
    while (!status) {
      ASSERT_EQ(poll(&entry, 1, 10'000), 1);
      queue.poll(0);
    }
    EXPECT_EQ(status, TWINBLOCK_OK);
    ASSERT_EQ(submit_request(queue, volume, {.operation = TWINBLOCK_OPERATION_FLUSH}, last_status),
              TWINBLOCK_OK);
  }
  EXPECT_EQ(last_status, TWINBLOCK_OK);
}

TEST(Library, RejectsBadUseOfAQueue) {
  Node node;
  Node caller_node({.threading = TWINBLOCK_THREADING_CALLER});
  Volume volume(node, "data");
  Volume other_volume(caller_node, "data", {.mode = TWINBLOCK_MODE_READ_ONLY});
  twinblock_queue* handle = nullptr;
  EXPECT_EQ(twinblock_open_queue(caller_node.get_handle(), &handle), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_open_queue(nullptr, &handle), TWINBLOCK_INVALID_ARGUMENT);
  Queue queue(node);
  PendingStatus status;
  const twinblock_io_request flush{.operation = TWINBLOCK_OPERATION_FLUSH};
  EXPECT_EQ(submit_request(queue, other_volume, flush, status), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_submit_queue_io(queue.get_handle(), volume.get_handle(), nullptr),
            TWINBLOCK_INVALID_ARGUMENT);
  std::thread([&] {
    EXPECT_EQ(submit_request(queue, volume, flush, status), TWINBLOCK_INVALID_ARGUMENT);
    EXPECT_EQ(twinblock_poll_queue(queue.get_handle(), 0, nullptr), TWINBLOCK_INVALID_ARGUMENT);
    EXPECT_EQ(twinblock_close_queue(queue.get_handle()), TWINBLOCK_INVALID_ARGUMENT);
  }).join();
  EXPECT_EQ(twinblock_close_node(node.get_handle()), TWINBLOCK_BUSY);
  ASSERT_EQ(
      submit_request(
          queue, volume,
          {.operation = TWINBLOCK_OPERATION_WRITE_ZEROES, .offset_bytes = kVolumeSize, .size_bytes = kBlock},
          status),
      TWINBLOCK_OK);
  EXPECT_FALSE(status);
  while (!status) queue.poll(-1);
  EXPECT_EQ(status, TWINBLOCK_OUT_OF_RANGE);
  for (int index = 0; index < TWINBLOCK_MAX_PENDING_REQUESTS; ++index)
    ASSERT_EQ(submit_request(queue, volume, flush, status), TWINBLOCK_OK);
  EXPECT_EQ(submit_request(queue, volume, flush, status), TWINBLOCK_BUSY);
  for (size_t count = 0; count < TWINBLOCK_MAX_PENDING_REQUESTS;) count += queue.poll(-1);
}

}  // namespace
}  // namespace twinblock
