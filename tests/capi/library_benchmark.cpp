// Times each operation of the C API on two existing volumes of at least 512 MiB, which it overwrites.
//
//   TWINBLOCK_CLUSTER=DIR library_benchmark VOLUME BUSY_VOLUME [SECONDS_PER_PATTERN]
#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <functional>
#include <random>
#include <twinblock/twinblock.hpp>
#include <vector>

namespace twinblock {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr uint64_t kRegionSize = 256 << 20;
constexpr size_t kBlock = TWINBLOCK_BLOCK_SIZE;
constexpr size_t kSector = TWINBLOCK_SECTOR_SIZE;
constexpr size_t kMebibyte = 1 << 20;

// Keeps sequential 1 MiB requests in flight for as long as it exists.
class BusyLoad {
 public:
  // `polled_node` is the node of `volume` if this thread runs its event loop, and otherwise null.
  BusyLoad(Volume& volume, Node* polled_node, twinblock_operation operation, size_t depth)
      : volume_(volume), polled_node_(polled_node), operation_(operation), pending_count_(depth) {
    for (size_t index = 0; index < depth; ++index) submit_request();
  }
  BusyLoad(const BusyLoad&) = delete;
  BusyLoad& operator=(const BusyLoad&) = delete;
  ~BusyLoad() {
    is_stopping_ = true;
    while (pending_count_ > 0) {
      if (polled_node_ != nullptr) twinblock_poll(polled_node_->get_handle(), -1, nullptr);
    }
  }

  double get_megabytes_per_second() const {
    throw_if_error(failure_);
    return static_cast<double>(request_count_ * kMebibyte) / Seconds(Clock::now() - start_time_).count() /
           1e6;
  }

 private:
  void submit_request() {
    twinblock_request request{operation_, request_count_++ * kMebibyte % kRegionSize, kMebibyte, data_.data(),
                              data_.data()};
    request.user_data = this;
    request.callback = [](twinblock_status status, void* user_data) {
      static_cast<BusyLoad*>(user_data)->complete_request(status);
    };
    if (const twinblock_status status = twinblock_submit(volume_.get_handle(), &request);
        status != TWINBLOCK_OK) {
      failure_ = status;
      --pending_count_;
    }
  }

  void complete_request(twinblock_status status) {
    if (status != TWINBLOCK_OK) failure_ = status;
    if (status == TWINBLOCK_OK && !is_stopping_) return submit_request();
    --pending_count_;
  }

  Volume& volume_;
  Node* polled_node_;
  twinblock_operation operation_;
  std::vector<std::byte> data_ = std::vector<std::byte>(kMebibyte, std::byte{1});
  Clock::time_point start_time_ = Clock::now();
  std::atomic<size_t> pending_count_;
  std::atomic<uint64_t> request_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<twinblock_status> failure_ = TWINBLOCK_OK;
};

class PatternTimer {
 public:
  PatternTimer(Node& node, Volume& volume, Seconds duration)
      : node_(node), volume_(volume), duration_(duration) {
    for (std::byte& value : data_) value = static_cast<std::byte>(random_());
  }

  void time_first_writes() {
    throw_if_error(volume_.write_zeroes(0, 2 * kRegionSize));
    time_pattern("write 4 KiB, first", kBlock, [this](uint64_t index) {
      return write(kRegionSize + index * 7919 % (kRegionSize / kBlock) * kBlock, kBlock);
    });
  }

  void fill_region() {
    for (uint64_t offset = 0; offset < kRegionSize; offset += kMebibyte)
      throw_if_error(write(offset, kMebibyte));
  }

  void time_small_io() {
    time_pattern("write 4 KiB", kBlock, [this](uint64_t) { return write(draw_offset(kBlock), kBlock); });
    time_pattern("read 4 KiB", kBlock, [this](uint64_t) { return read(draw_offset(kBlock), kBlock); });
  }

  void time_other_operations() {
    for (const size_t size : {2 * kBlock, 4 * kBlock, kMebibyte}) {
      time_pattern(fmt::format("write {} KiB", size >> 10), size,
                   [&](uint64_t) { return write(draw_offset(size), size); });
      time_pattern(fmt::format("read {} KiB", size >> 10), size,
                   [&](uint64_t) { return read(draw_offset(size), size); });
    }
    time_pattern("append 512 B", kSector,
                 [this](uint64_t index) { return write(index * kSector % kRegionSize, kSector); });
    time_pattern("write 4 KiB, unaligned", kBlock,
                 [this](uint64_t) { return write(draw_offset(kBlock) + kSector, kBlock); });
    throw_if_error(write(0, kSector));
    time_pattern("compare-and-write 512 B", kSector, [this](uint64_t index) {
      return volume_.compare_and_write(0, std::span(data_).subspan(index % 2 * kSector, kSector),
                                       std::span(data_).subspan((index + 1) % 2 * kSector, kSector));
    });
    time_pattern("32 appends of 512 B at once", 32 * kSector, [this](uint64_t index) {
      return write_burst(32, kSector,
                         [&](uint64_t part) { return (index * 32 + part) * kSector % kRegionSize; });
    });
    time_pattern("256 writes of 4 KiB at once", 256 * kBlock, [this](uint64_t) {
      return write_burst(256, kBlock, [this](uint64_t) { return draw_offset(kBlock); });
    });
    time_pattern("discard 4 KiB", 0,
                 [this](uint64_t) { return volume_.write_zeroes(draw_offset(kBlock), kBlock); });
    time_pattern("discard 1 MiB", 0,
                 [this](uint64_t) { return volume_.write_zeroes(draw_offset(kMebibyte), kMebibyte); });
  }

  void time_writes_beside(Volume& busy_volume, Node* polled_node) {
    for (const auto& [operation, depth] : {std::pair{TWINBLOCK_OPERATION_WRITE, 16},
                                           {TWINBLOCK_OPERATION_READ, 16},
                                           {TWINBLOCK_OPERATION_READ, 1}}) {
      const BusyLoad load(busy_volume, polled_node, operation, depth);
      time_pattern(fmt::format("write 4 KiB beside 1 MiB {} at depth {} on {} node",
                               operation == TWINBLOCK_OPERATION_READ ? "reads" : "writes", depth,
                               polled_node != nullptr ? "this" : "another"),
                   kBlock, [this](uint64_t) { return write(draw_offset(kBlock), kBlock); });
      fmt::print("  the busy volume: {:.0f} MB/s\n", load.get_megabytes_per_second());
    }
  }

 private:
  uint64_t draw_offset(size_t alignment) { return random_() % (kRegionSize / alignment) * alignment; }
  twinblock_status write(uint64_t offset, size_t size) {
    return volume_.write(offset, std::span(data_).first(size));
  }
  twinblock_status read(uint64_t offset, size_t size) {
    return volume_.read(offset, std::span(output_).first(size));
  }

  twinblock_status write_burst(size_t count, size_t size,
                               const std::function<uint64_t(uint64_t)>& get_offset) {
    for (size_t index = 0; index < count; ++index) {
      submit_request({TWINBLOCK_OPERATION_WRITE, get_offset(index), size, nullptr, data_.data()});
    }
    while (pending_count_ > 0) node_.poll(-1);
    return TWINBLOCK_OK;
  }

  void submit_request(twinblock_request request) {
    request.user_data = this;
    request.callback = [](twinblock_status status, void* user_data) {
      auto& timer = *static_cast<PatternTimer*>(user_data);
      --timer.pending_count_;
      if (status != TWINBLOCK_OK) timer.failure_ = status;
    };
    ++pending_count_;
    throw_if_error(twinblock_submit(volume_.get_handle(), &request));
  }

  void time_pattern(std::string_view name, size_t size,
                    const std::function<twinblock_status(uint64_t)>& operation) {
    std::vector<double> latencies_us;
    const Clock::time_point start_time = Clock::now();
    Clock::time_point now = start_time;
    while (now - start_time < duration_) {
      throw_if_error(operation(latencies_us.size()));
      const Clock::time_point previous = std::exchange(now, Clock::now());
      latencies_us.push_back(Seconds(now - previous).count() * 1e6);
    }
    throw_if_error(failure_);
    std::ranges::sort(latencies_us);
    const size_t count = latencies_us.size();
    fmt::print("{}: {:.0f} {:.0f} {:.0f}\n", name, latencies_us[count / 2], latencies_us[count * 99 / 100],
               static_cast<double>(count * size) / Seconds(now - start_time).count() / 1e6);
  }

  Node& node_;
  Volume& volume_;
  Seconds duration_;
  std::mt19937_64 random_{1};
  std::vector<std::byte> data_ = std::vector<std::byte>(kMebibyte);
  std::vector<std::byte> output_ = std::vector<std::byte>(kMebibyte);
  size_t pending_count_ = 0;
  twinblock_status failure_ = TWINBLOCK_OK;
};

void time_attachment(const std::string& volume_name, twinblock_mode mode, twinblock_threading threading,
                     Seconds duration) {
  const bool uses_caller_thread = threading == TWINBLOCK_THREADING_CALLER;
  fmt::print("# {}, {} thread: p50 us, p99 us, MB/s\n",
             mode == TWINBLOCK_MODE_SHARED ? "shared" : "exclusive",
             uses_caller_thread ? "caller's" : "library's");
  Node node({.threading = threading});
  Volume volume(node, volume_name, {.mode = mode});
  PatternTimer timer(node, volume, duration);
  timer.time_first_writes();
  timer.fill_region();
  timer.time_small_io();
  if (uses_caller_thread) timer.time_other_operations();
}

void time_interference(const std::string& volume_name, const std::string& busy_volume_name,
                       Seconds duration) {
  fmt::print("# beside a busy volume: p50 us, p99 us, MB/s\n");
  Node node({.threading = TWINBLOCK_THREADING_CALLER});
  Volume volume(node, volume_name, {});
  PatternTimer timer(node, volume, duration);
  {
    Volume busy_volume(node, busy_volume_name, {});
    PatternTimer(node, busy_volume, duration).fill_region();
    timer.time_writes_beside(busy_volume, &node);
  }
  Node other_node({.threading = TWINBLOCK_THREADING_LIBRARY});
  Volume busy_volume(other_node, busy_volume_name, {});
  timer.time_writes_beside(busy_volume, nullptr);
}

}  // namespace
}  // namespace twinblock

int main(int argc, char** argv) try {
  if (argc < 3 || argc > 4) {
    fmt::print(stderr, "usage: library_benchmark VOLUME BUSY_VOLUME [SECONDS_PER_PATTERN]\n");
    return 2;
  }
  const twinblock::Seconds duration(std::max(0.001, argc > 3 ? std::stod(argv[3]) : 0.5));
  twinblock::time_attachment(argv[1], TWINBLOCK_MODE_EXCLUSIVE, TWINBLOCK_THREADING_CALLER, duration);
  twinblock::time_attachment(argv[1], TWINBLOCK_MODE_SHARED, TWINBLOCK_THREADING_CALLER, duration);
  twinblock::time_attachment(argv[1], TWINBLOCK_MODE_EXCLUSIVE, TWINBLOCK_THREADING_LIBRARY, duration);
  twinblock::time_interference(argv[1], argv[2], duration);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "library_benchmark: {}\n", error.what());
  return 1;
}
