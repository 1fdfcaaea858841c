// Measures random 4 KiB IO to one exclusive volume through several queues, each on its own thread. It
// overwrites up to 1 GiB of the volume, and checks the block index in each block that it reads.
//
//   TWINBLOCK_CLUSTER=DIR queue_benchmark VOLUME write|read QUEUE_COUNT DEPTH SECONDS
#include <fmt/core.h>

#include <array>
#include <chrono>
#include <future>
#include <random>
#include <twinblock/twinblock.hpp>
#include <vector>

namespace twinblock {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;
using Block = std::array<uint64_t, TWINBLOCK_BLOCK_SIZE / sizeof(uint64_t)>;

constexpr uint64_t kMaxRegionBytes = 1 << 30;
constexpr Seconds kWarmUpTime{0.5};

struct Workload {
  Volume& volume;
  twinblock_operation operation;
  uint64_t block_count;
  size_t depth;
  Clock::time_point start_time;
  Clock::time_point end_time;
};

// Keeps one request in flight until the workload's end.
struct RequestSlot {
  void submit_request() {
    block.front() = block_index = random() % workload->block_count;
    const iovec buffer{block.data(), sizeof(block)};
    status = queue->submit(workload->volume, {.operation = workload->operation,
                                              .offset_bytes = block_index * sizeof(block),
                                              .size_bytes = sizeof(block),
                                              .buffers = &buffer,
                                              .buffer_count = 1,
                                              .callback =
                                                  [](twinblock_status result, void* slot) {
                                                    static_cast<RequestSlot*>(slot)->complete_request(result);
                                                  },
                                              .user_data = this});
  }
  void complete_request(twinblock_status result) {
    status = result;
    has_wrong_data |= block.front() != block_index;
    const Clock::time_point now = Clock::now();
    if (status != TWINBLOCK_OK || now >= workload->end_time) return;
    if (now >= workload->start_time) ++completion_count;
    submit_request();
  }

  const Workload* workload = nullptr;
  Queue* queue = nullptr;
  std::minstd_rand random;
  twinblock_status status = TWINBLOCK_OK;
  bool has_wrong_data = false;
  uint64_t completion_count = 0;
  uint64_t block_index = 0;
  Block block{};
};

uint64_t run_queue(Node& node, const Workload& workload, size_t queue_index) {
  std::vector<RequestSlot> slots(workload.depth);
  {
    Queue queue(node);
    for (size_t index = 0; index < slots.size(); ++index) {
      slots[index] = {&workload, &queue,
                      std::minstd_rand(std::mt19937(queue_index * slots.size() + index)())};
      slots[index].block.fill(slots[index].random());
      slots[index].submit_request();
    }
    while (Clock::now() < workload.end_time) queue.poll(10'000);
  }
  uint64_t completion_count = 0;
  for (const RequestSlot& slot : slots) {
    throw_if_error(slot.status);
    if (slot.has_wrong_data) throw std::runtime_error("a read returned the content of another block");
    completion_count += slot.completion_count;
  }
  return completion_count;
}

void fill_region(Volume& volume, uint64_t block_count) {
  std::vector<Block> blocks(1024);
  for (uint64_t first_block = 0; first_block < block_count; first_block += blocks.size()) {
    blocks.resize(std::min<uint64_t>(blocks.size(), block_count - first_block));
    for (size_t index = 0; index < blocks.size(); ++index) blocks[index].fill(first_block + index);
    throw_if_error(volume.write(first_block * sizeof(Block), std::as_bytes(std::span(blocks))));
  }
}

void run_benchmark(const std::string& volume_name, bool is_read, size_t queue_count, size_t depth,
                   Seconds duration) {
  Node node;
  Volume volume(node, volume_name);
  const uint64_t block_count = std::min(volume.get_size_bytes(), kMaxRegionBytes) / sizeof(Block);
  fill_region(volume, block_count);
  const auto start_time = Clock::now() + std::chrono::duration_cast<Clock::duration>(kWarmUpTime);
  const Workload workload{volume,      is_read ? TWINBLOCK_OPERATION_READ : TWINBLOCK_OPERATION_WRITE,
                          block_count, depth,
                          start_time,  start_time + std::chrono::duration_cast<Clock::duration>(duration)};
  std::vector<std::future<uint64_t>> results(queue_count);
  for (size_t index = 0; index < queue_count; ++index)
    results[index] = std::async(std::launch::async, run_queue, std::ref(node), std::cref(workload), index);
  uint64_t completion_count = 0;
  for (std::future<uint64_t>& result : results) completion_count += result.get();
  fmt::print("{{\"queue_count\": {}, \"iops\": {:.0f}}}\n", queue_count,
             static_cast<double>(completion_count) / duration.count());
}

}  // namespace
}  // namespace twinblock

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv, argv + argc);
  if (argc != 6 || (arguments[2] != "write" && arguments[2] != "read")) {
    fmt::print(stderr, "usage: queue_benchmark VOLUME write|read QUEUE_COUNT DEPTH SECONDS\n");
    return 2;
  }
  twinblock::run_benchmark(arguments[1], arguments[2] == "read", std::stoul(arguments[3]),
                           std::stoul(arguments[4]),
                           twinblock::Seconds(std::max(0.001, std::stod(arguments[5]))));
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "queue_benchmark: {}\n", error.what());
  return 1;
}
