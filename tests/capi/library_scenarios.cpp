// Scenarios for the public library. Each expects TWINBLOCK_CLUSTER and a new volume "data" of 64 MiB.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <cstring>
#include <future>
#include <latch>
#include <random>
#include <thread>
#include <vector>

#include "scenario_support.h"

namespace twinblock {
namespace {

using testing::HasSubstr;

void check_random_operations(twinblock_mode mode, twinblock_threading threading) {
  constexpr size_t kSectorCount = 4096;
  Node node({.node_name = "node-1", .threading = threading});
  Volume volume(node, "data", {.mode = mode});
  ASSERT_EQ(volume.get_size_bytes(), kVolumeSize);
  std::mt19937_64 random(mode);
  Bytes reference(kSectorCount * kSector);
  ASSERT_EQ(volume.write_zeroes(0, kVolumeSize), TWINBLOCK_OK);
  for (int iteration = 0; iteration < 600; ++iteration) {
    const size_t sector_count = 1 + random() % (random() % 2 == 0 ? 16 : 1024);
    const size_t offset = random() % (kSectorCount - sector_count + 1) * kSector;
    const std::span<std::byte> range = std::span(reference).subspan(offset, sector_count * kSector);
    const Bytes data = make_random_bytes(random, range.size());
    if (iteration % 4 == 0) {
      ASSERT_EQ(volume.write(offset, data), TWINBLOCK_OK);
      std::ranges::copy(data, range.begin());
    } else if (iteration % 4 == 1) {
      ASSERT_TRUE(std::ranges::equal(read_bytes(volume, offset, range.size()), range)) << "offset " << offset;
    } else if (iteration % 8 == 2) {
      ASSERT_EQ(volume.write_zeroes(offset, range.size()), TWINBLOCK_OK);
      std::ranges::fill(range, std::byte{0});
    } else {
      const auto sector = std::span(data).first(kSector);
      ASSERT_EQ(volume.compare_and_write(offset, sector, sector), TWINBLOCK_MISCOMPARE);
      ASSERT_EQ(volume.compare_and_write(offset, range.first(kSector), sector), TWINBLOCK_OK);
      std::ranges::copy(sector, range.begin());
    }
  }
  EXPECT_TRUE(read_bytes(volume, 0, reference.size()) == reference);
  EXPECT_EQ(volume.flush(), TWINBLOCK_OK);
  EXPECT_EQ(volume.detach(), TWINBLOCK_OK);
}

TEST(Library, MatchesReference) {
  check_random_operations(TWINBLOCK_MODE_EXCLUSIVE, TWINBLOCK_THREADING_LIBRARY);
  check_random_operations(TWINBLOCK_MODE_SHARED, TWINBLOCK_THREADING_CALLER);
}

TEST(Library, TransfersMaximumSize) {
  Node node;
  Volume volume(node, "data");
  std::mt19937_64 random(1);
  const Bytes data = make_random_bytes(random, TWINBLOCK_MAX_TRANSFER_SIZE);
  ASSERT_EQ(volume.write(kSector, data), TWINBLOCK_OK);
  EXPECT_TRUE(read_bytes(volume, kSector, data.size()) == data);
}

// Buffers of random lengths, some of them empty, in the reverse order of their addresses.
std::vector<iovec> split_into_buffers(std::mt19937_64& random, std::span<std::byte> bytes) {
  std::vector<iovec> buffers;
  for (size_t split_count = random() % 20; split_count > 0; --split_count) {
    const size_t size_bytes = random() % 4 == 0 ? 0 : random() % bytes.size() / 2;
    buffers.push_back({bytes.last(size_bytes).data(), size_bytes});
    bytes = bytes.first(bytes.size() - size_bytes);
  }
  buffers.push_back({bytes.data(), bytes.size()});
  return buffers;
}

Bytes concatenate_buffers(std::span<const iovec> buffers) {
  Bytes bytes;
  for (const iovec& buffer : buffers) {
    const auto* start = static_cast<const std::byte*>(buffer.iov_base);
    bytes.insert(bytes.end(), start, start + buffer.iov_len);
  }
  return bytes;
}

// Frees the array of the buffers before it waits.
twinblock_status run_io_request(Volume& volume, twinblock_io_request request, std::vector<iovec> buffers) {
  using Promise = std::promise<twinblock_status>;
  Promise promise;
  std::future<twinblock_status> result = promise.get_future();
  request.struct_size = sizeof(request);
  request.buffers = buffers.data();
  request.buffer_count = buffers.size();
  request.callback = [](twinblock_status status, void* user_data) {
    Promise(std::move(*static_cast<Promise*>(user_data))).set_value(status);
  };
  request.user_data = &promise;
  const twinblock_status status = twinblock_submit_io(volume.get_handle(), &request);
  buffers = std::vector<iovec>();
  return status == TWINBLOCK_OK ? result.get() : status;
}

TEST(Library, TransfersVectors) {
  Node node;
  Volume volume(node, "data");
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 60; ++iteration) {
    const uint64_t offset = random() % 64 * kSector;
    Bytes data = make_random_bytes(random, (1 + random() % 600) * kSector);
    Bytes output(data.size());
    const std::vector<iovec> inputs = split_into_buffers(random, data);
    const std::vector<iovec> outputs = split_into_buffers(random, output);
    if (iteration % 2 == 0) {
      ASSERT_EQ(volume.write_vectored(offset, inputs), TWINBLOCK_OK);
      ASSERT_EQ(volume.read_vectored(offset, outputs), TWINBLOCK_OK);
    } else {
      twinblock_io_request request{
          .operation = TWINBLOCK_OPERATION_WRITE, .offset_bytes = offset, .size_bytes = data.size()};
      ASSERT_EQ(run_io_request(volume, request, inputs), TWINBLOCK_OK);
      request.operation = TWINBLOCK_OPERATION_READ;
      ASSERT_EQ(run_io_request(volume, request, outputs), TWINBLOCK_OK);
    }
    const Bytes stored = read_bytes(volume, offset, data.size());
    ASSERT_TRUE(stored == concatenate_buffers(inputs) && stored == concatenate_buffers(outputs));
  }

  ASSERT_EQ(
      run_io_request(volume, {.operation = TWINBLOCK_OPERATION_WRITE_ZEROES, .size_bytes = kVolumeSize}, {}),
      TWINBLOCK_OK);
  Bytes ones(kSector, std::byte{1});
  const iovec sector{ones.data(), kSector};
  const std::vector<std::vector<iovec>> invalid_vectors = {
      {sector, {ones.data(), 1}},
      {sector, {nullptr, kSector}},
      {sector, {ones.data(), SIZE_MAX}, {ones.data(), 1}},
      std::vector(TWINBLOCK_MAX_BUFFER_COUNT + 1, sector)};
  for (const auto& buffers : invalid_vectors)
    EXPECT_EQ(volume.write_vectored(0, buffers), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(run_io_request(volume, {.operation = TWINBLOCK_OPERATION_WRITE, .size_bytes = kBlock}, {sector}),
            TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(run_io_request(volume, {.operation = TWINBLOCK_OPERATION_FLUSH, .flags = 1}, {}),
            TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_write_vectored(volume.get_handle(), 0, nullptr, 1), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(volume.write_vectored(0, {}), TWINBLOCK_OK);
  EXPECT_TRUE(read_bytes(volume, 0, kBlock) == Bytes(kBlock));
}

TEST(Library, MiscompareReturnsTheCurrentBytes) {
  std::mt19937_64 random(1);
  for (const twinblock_mode mode : {TWINBLOCK_MODE_EXCLUSIVE, TWINBLOCK_MODE_SHARED}) {
    Node node;
    Volume volume(node, "data", {.mode = mode});
    const uint64_t offset = mode * kBlock + 3 * kSector;
    const Bytes first = make_random_bytes(random, 2 * kSector);
    Bytes second = make_random_bytes(random, first.size());
    Bytes expected = first;
    ASSERT_EQ(volume.compare_and_exchange(offset, expected, first), TWINBLOCK_MISCOMPARE);
    ASSERT_EQ(volume.compare_and_exchange(offset, expected, first), TWINBLOCK_OK);
    EXPECT_TRUE(expected == Bytes(first.size()));

    Bytes current(first.size());
    const twinblock_io_request request{.operation = TWINBLOCK_OPERATION_COMPARE_AND_WRITE,
                                       .offset_bytes = offset,
                                       .size_bytes = second.size(),
                                       .expected = expected.data(),
                                       .current = current.data()};
    ASSERT_EQ(run_io_request(volume, request, split_into_buffers(random, second)), TWINBLOCK_MISCOMPARE);
    EXPECT_TRUE(current == first);
    EXPECT_TRUE(read_bytes(volume, offset, first.size()) == first);
  }
}

constexpr int kCounterNodeCount = 64;
constexpr int kIncrementCount = 20;

void increment_counter(int node_index, std::latch& all_attached) {
  const std::string name = "node-" + std::to_string(node_index);
  Node node({.node_name = name.c_str(), .threading = TWINBLOCK_THREADING_CALLER});
  Volume volume(node, "data", kShared);
  all_attached.count_down();
  while (!all_attached.try_wait()) node.poll(10'000);
  for (int success_count = 0; success_count < kIncrementCount;) {
    std::array<uint64_t, kSector / sizeof(uint64_t)> expected{};
    throw_if_error(volume.read(kSector, std::as_writable_bytes(std::span(expected))));
    auto next = expected;
    ++next[0];
    const twinblock_status status =
        volume.compare_and_write(kSector, std::as_bytes(std::span(expected)), std::as_bytes(std::span(next)));
    if (status == TWINBLOCK_MISCOMPARE) continue;
    throw_if_error(status);
    ++success_count;
  }
}

TEST(Library, CounterOf64NodesIsExact) {
  std::latch all_attached(kCounterNodeCount);
  {
    std::vector<std::jthread> threads;
    threads.reserve(kCounterNodeCount);
    for (int index = 0; index < kCounterNodeCount; ++index) {
      threads.emplace_back(increment_counter, index, std::ref(all_attached));
    }
  }
  Node node;
  Volume volume(node, "data", {.mode = TWINBLOCK_MODE_READ_ONLY});
  uint64_t counter = 0;
  std::memcpy(&counter, read_bytes(volume, kSector, kSector).data(), sizeof(counter));
  EXPECT_EQ(counter, kCounterNodeCount * kIncrementCount);
}

// Races on purpose, so it does not run under ThreadSanitizer.
TEST(Library, ToleratesUnstableBuffer) {
  Node node;
  Volume volume(node, "data");
  std::vector<uint64_t> buffer(64 * kBlock / sizeof(uint64_t));
  const std::jthread mutator([&buffer](const std::stop_token& stop) {
    for (uint64_t value = 1; !stop.stop_requested(); ++value) {
      static_cast<volatile uint64_t*>(buffer.data())[value * 509 % buffer.size()] = value;
    }
  });
  for (size_t index = 0; index < 300; ++index) {
    const size_t size_bytes = std::array{kSector, kBlock, 64 * kBlock}[index % 3];
    const uint64_t offset = index / 3 * 128 * kBlock + index % 3 * kBlock;
    ASSERT_EQ(volume.write(offset, std::as_bytes(std::span(buffer)).first(size_bytes)), TWINBLOCK_OK);
    ASSERT_TRUE(read_bytes(volume, offset, size_bytes) == read_bytes(volume, offset, size_bytes));
  }
}

TEST(Library, RejectsBadRequestsAndChangesNothing) {
  Node node;
  Volume volume(node, "data");
  twinblock_volume* const handle = volume.get_handle();
  const Bytes ones(TWINBLOCK_MAX_TRANSFER_SIZE + kBlock, std::byte{1});
  const Bytes zeros(2 * kBlock);
  EXPECT_EQ(twinblock_write(handle, 100, ones.data(), kSector), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_THAT(twinblock_get_last_error(), HasSubstr("offset_bytes=100"));
  EXPECT_EQ(twinblock_write(handle, 0, ones.data(), 100), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_write(handle, 0, ones.data(), ones.size()), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_write(handle, 0, nullptr, kBlock), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_write(nullptr, 0, ones.data(), kBlock), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_write(handle, kVolumeSize - kBlock, ones.data(), 2 * kBlock), TWINBLOCK_OUT_OF_RANGE);
  EXPECT_EQ(twinblock_write(handle, UINT64_MAX - kBlock + 1, ones.data(), 2 * kBlock),
            TWINBLOCK_OUT_OF_RANGE);
  EXPECT_EQ(twinblock_discard(handle, kBlock, UINT64_MAX - kBlock + 1), TWINBLOCK_OUT_OF_RANGE);
  EXPECT_EQ(twinblock_read(handle, 0, nullptr, kBlock), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_compare_and_write(handle, kSector, zeros.data(), ones.data(), kBlock),
            TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_compare_and_write(handle, 0, zeros.data(), ones.data(), 0), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_compare_and_write(handle, 0, nullptr, ones.data(), kBlock), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(volume.submit({}, [](twinblock_status) { ADD_FAILURE(); }), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(volume.change_reservation({}), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_poll(node.get_handle(), 0, nullptr), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_write(handle, kVolumeSize, nullptr, 0), TWINBLOCK_OK);

  Volume reader(node, "data", {.mode = TWINBLOCK_MODE_READ_ONLY});
  EXPECT_EQ(reader.write(0, std::span(ones).first(kBlock)), TWINBLOCK_READ_ONLY);
  EXPECT_EQ(reader.write_zeroes(0, kBlock), TWINBLOCK_READ_ONLY);
  EXPECT_TRUE(read_bytes(reader, 0, zeros.size()) == zeros);
  EXPECT_TRUE(read_bytes(reader, kVolumeSize - zeros.size(), zeros.size()) == zeros);
}

TEST(Library, RejectsBadNames) {
  twinblock_node* handle = nullptr;
  for (const twinblock_node_options& options :
       {twinblock_node_options{.cluster_path = "/nonexistent"}, {.node_name = "a/b"}, {.node_name = ""}}) {
    EXPECT_NE(twinblock_open_node(&options, &handle), TWINBLOCK_OK);
    EXPECT_EQ(handle, nullptr);
  }
  Node node;
  twinblock_volume* volume = nullptr;
  EXPECT_EQ(twinblock_attach(node.get_handle(), "missing", nullptr, &volume), TWINBLOCK_NOT_FOUND);
  EXPECT_THAT(twinblock_get_last_error(), HasSubstr("missing"));
  EXPECT_EQ(twinblock_attach(node.get_handle(), "../\xff", nullptr, &volume), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_attach(node.get_handle(), nullptr, nullptr, &volume), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(volume, nullptr);
}

TEST(Library, BoundsPendingRequestsAndDrainsThemOnDetach) {
  Node node({.threading = TWINBLOCK_THREADING_CALLER});
  Volume volume(node, "data");
  const Bytes data(kBlock, std::byte{7});
  int success_count = 0;
  const auto submit_write = [&](uint64_t block) {
    return volume.submit({TWINBLOCK_OPERATION_WRITE, block * kBlock, kBlock, nullptr, data.data()},
                         [&](twinblock_status status) { success_count += status == TWINBLOCK_OK ? 1 : 0; });
  };
  for (int block = 0; block < TWINBLOCK_MAX_PENDING_REQUESTS; ++block)
    ASSERT_EQ(submit_write(block), TWINBLOCK_OK);
  EXPECT_EQ(submit_write(0), TWINBLOCK_BUSY);
  std::jthread([&] { EXPECT_EQ(volume.flush(), TWINBLOCK_INVALID_ARGUMENT); }).join();
  EXPECT_EQ(volume.detach(), TWINBLOCK_OK);
  EXPECT_EQ(success_count, TWINBLOCK_MAX_PENDING_REQUESTS);
}

TEST(Library, RunsCallbacksOutsideSubmit) {
  Node node({.threading = TWINBLOCK_THREADING_CALLER});
  Volume volume(node, "data");
  std::vector<twinblock_status> statuses;
  const auto record_status = [&](twinblock_status status) { statuses.push_back(status); };
  ASSERT_EQ(volume.submit({TWINBLOCK_OPERATION_WRITE_ZEROES, kVolumeSize, kBlock}, record_status),
            TWINBLOCK_OK);
  ASSERT_EQ(volume.submit({TWINBLOCK_OPERATION_FLUSH}, record_status), TWINBLOCK_OK);
  EXPECT_TRUE(statuses.empty());
  while (statuses.size() < 2) node.poll(-1);
  EXPECT_THAT(statuses, testing::UnorderedElementsAre(TWINBLOCK_OUT_OF_RANGE, TWINBLOCK_OK));
  EXPECT_EQ(node.poll(1000), 0);
}

TEST(Library, RefusesBlockingCallInCallback) {
  Node node;
  Volume volume(node, "data");
  std::promise<twinblock_status> result;
  ASSERT_EQ(
      volume.submit({TWINBLOCK_OPERATION_FLUSH}, [&](twinblock_status) { result.set_value(volume.flush()); }),
      TWINBLOCK_OK);
  EXPECT_EQ(result.get_future().get(), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(volume.detach(), TWINBLOCK_OK);
}

TEST(Library, PreemptionFencesTheHolder) {
  Node first_node({.node_name = "node-1"});
  Node second_node({.node_name = "node-2"});
  Volume first(first_node, "data");
  twinblock_volume* refused = nullptr;
  EXPECT_EQ(twinblock_attach(second_node.get_handle(), "data", nullptr, &refused), TWINBLOCK_BUSY);
  Volume second(second_node, "data", {.preempt = true});
  EXPECT_EQ(first.write(0, Bytes(kBlock, std::byte{1})), TWINBLOCK_FENCED);
  EXPECT_TRUE(first.is_fenced());
  EXPECT_TRUE(read_bytes(second, 0, kBlock) == Bytes(kBlock));
}

TEST(Library, FlushReportsAFenceDuringAPause) {
  Node paused_node({.node_name = "node-1", .threading = TWINBLOCK_THREADING_CALLER});
  Volume paused(paused_node, "data");
  Node other_node({.node_name = "node-2"});
  const Volume other(other_node, "data", {.preempt = true});
  EXPECT_EQ(paused.flush(), TWINBLOCK_FENCED);
}

TEST(Library, NewProcessFencesItsPredecessorByReservation) {
  constexpr auto kType = TWINBLOCK_RESERVATION_WRITE_EXCLUSIVE;
  const std::vector<std::vector<twinblock_reservation_change>> takeovers = {
      {{TWINBLOCK_ACTION_REPLACE, kType, 1, 2}},
      {{TWINBLOCK_ACTION_REPLACE, kType, 1, 1}},
      {{TWINBLOCK_ACTION_PREEMPT, kType, 1, 1}},
      {{TWINBLOCK_ACTION_PREEMPT_AND_ABORT, kType, 1, 1}},
      {{TWINBLOCK_ACTION_UNREGISTER, kType, 1},
       {TWINBLOCK_ACTION_REGISTER, kType, 0, 2},
       {TWINBLOCK_ACTION_PREEMPT, kType, 2, 1}}};
  for (const auto& takeover : takeovers) {
    SCOPED_TRACE(takeover.front().action);
    Node old_node({.node_name = "node-1"});
    Volume old_volume(old_node, "data", kShared);
    ASSERT_EQ(old_volume.change_reservation({TWINBLOCK_ACTION_REPLACE, kType, 0, 1, true}), TWINBLOCK_OK);
    ASSERT_EQ(old_volume.change_reservation({TWINBLOCK_ACTION_ACQUIRE, kType, 1}), TWINBLOCK_OK);
    Node new_node({.node_name = "node-1"});
    Volume new_volume(new_node, "data", kShared);
    // This names no key of the old process, so both keep writing.
    ASSERT_EQ(new_volume.change_reservation({TWINBLOCK_ACTION_PREEMPT, kType, 1, 77}), TWINBLOCK_OK);
    ASSERT_EQ(old_volume.write(0, Bytes(kBlock, std::byte{1})), TWINBLOCK_OK);

    for (const auto& change : takeover) ASSERT_EQ(new_volume.change_reservation(change), TWINBLOCK_OK);
    ASSERT_EQ(new_volume.write(0, Bytes(kBlock, std::byte{2})), TWINBLOCK_OK);
    EXPECT_EQ(old_volume.write(0, Bytes(kBlock, std::byte{3})), TWINBLOCK_FENCED);
    EXPECT_TRUE(read_bytes(new_volume, 0, kBlock) == Bytes(kBlock, std::byte{2}));
  }
}

TEST(Library, ReservationExcludesOtherNodes) {
  constexpr auto kType = TWINBLOCK_RESERVATION_WRITE_EXCLUSIVE;
  Node first_node({.node_name = "node-1"});
  Node second_node({.node_name = "node-2"});
  Volume first(first_node, "data", kShared);
  Volume second(second_node, "data", kShared);
  const Bytes ones(kBlock, std::byte{1});
  const Bytes twos(kBlock, std::byte{2});
  ASSERT_EQ(first.change_reservation({.action = TWINBLOCK_ACTION_REGISTER, .other_key = 1}), TWINBLOCK_OK);
  ASSERT_EQ(second.change_reservation({.action = TWINBLOCK_ACTION_REGISTER, .other_key = 2}), TWINBLOCK_OK);
  ASSERT_EQ(first.change_reservation({TWINBLOCK_ACTION_ACQUIRE, kType, 1}), TWINBLOCK_OK);
  EXPECT_EQ(second.change_reservation({TWINBLOCK_ACTION_ACQUIRE, kType, 2}), TWINBLOCK_RESERVATION_CONFLICT);
  EXPECT_EQ(first.write(0, ones), TWINBLOCK_OK);
  EXPECT_EQ(second.write(0, twos), TWINBLOCK_RESERVATION_CONFLICT);
  EXPECT_EQ(second.write(0, std::span(twos).first(kSector)), TWINBLOCK_RESERVATION_CONFLICT);
  EXPECT_TRUE(read_bytes(second, 0, kBlock) == ones);

  ASSERT_EQ(second.change_reservation({TWINBLOCK_ACTION_PREEMPT_AND_ABORT, kType, 2, 1}), TWINBLOCK_OK);
  EXPECT_EQ(second.write(0, twos), TWINBLOCK_OK);
  EXPECT_EQ(first.write(0, ones), TWINBLOCK_RESERVATION_CONFLICT);
  twinblock_reservation reservation{};
  twinblock_registrant registrant{};
  ASSERT_EQ(twinblock_get_reservation(first.get_handle(), &reservation, &registrant, 1), TWINBLOCK_OK);
  EXPECT_EQ(reservation.type, kType);
  EXPECT_EQ(reservation.registrant_count, 1);
  EXPECT_STREQ(registrant.node_name, "node-2");
  EXPECT_TRUE(registrant.is_holder);

  ASSERT_EQ(second.change_reservation({TWINBLOCK_ACTION_RELEASE, kType, 2}), TWINBLOCK_OK);
  EXPECT_EQ(first.write(0, ones), TWINBLOCK_OK);
}

}  // namespace
}  // namespace twinblock
