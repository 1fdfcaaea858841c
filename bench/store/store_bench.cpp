// Drives block stores on one event loop, without a network: fills them, ages them, measures
// writes, restarts them and verifies a sample with cold reads. Prints one line of name=value pairs.
#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>

#include "base/checksum.h"
#include "heap_usage.h"
#include "io/task_scope.h"
#include "platform/uring/uring_environment.h"
#include "store/metric_values.h"

namespace twinblock {
namespace {

constexpr uint32_t kPatternCount = 61;
constexpr uint32_t kUnitBlockCount = kStripeUnitBlockCount;  // Of the fill, and the largest write.
constexpr uint32_t kCopyBlockCount = 16;
constexpr uint32_t kMaxOutstandingCount = 1024;
constexpr uint32_t kVerifiedBlockCount = 5000;

struct Options {
  std::string directory = "/dev/shm";
  uint32_t drive_count = 1;
  uint64_t drive_size_bytes = uint64_t{4} << 30;
  double fill_fraction = 0.25;
  double aging_pass_count = 2;
  uint32_t segment_count = 8;
  bool is_skewed = false;
  bool is_sequential = false;
  uint32_t write_block_count = 1;
  uint32_t queue_depth = 32;
  double rate = 0;
  uint64_t copy_bytes_per_second = 0;
  double seconds = 5;
  StoreOptions store;
};

void check_status(const Status& status) {
  if (status.is_ok()) return;
  fmt::print(stderr, "{}\n", status);
  std::exit(1);
}

double to_microseconds(Duration duration) { return static_cast<double>(duration.count()) / 1e3; }

class StoreBenchmark {
 public:
  StoreBenchmark(UringEnvironment& loop, const Options& options)
      : loop_(loop),
        options_(options),
        blocks_per_segment_(static_cast<uint32_t>(static_cast<double>(options.drive_size_bytes) *
                                                  options.fill_fraction / kBlockSize /
                                                  options.segment_count) /
                            kUnitBlockCount * kUnitBlockCount),
        block_count_(uint64_t{blocks_per_segment_} * options.segment_count * options.drive_count),
        patterns_((kPatternCount + kUnitBlockCount) * kBlockSize),
        versions_(block_count_) {
    TWINBLOCK_CHECK(blocks_per_segment_ > 0 && blocks_per_segment_ <= kMaxSegmentBlockCount);
    for (std::byte& byte : patterns_) byte = static_cast<std::byte>(random_());
    for (size_t offset = 0; offset < patterns_.size(); offset += kBlockSize) {
      checksums_.push_back(compute_crc32c(ByteSpan(patterns_).subspan(offset, kBlockSize)));
    }
  }

  Task<> run() {
    const double initial_heap_bytes = get_heap_bytes();
    co_await create_drives();
    co_await open_stores();
    TaskScope tasks(loop_);
    uint64_t next_block = 0;
    for (int count = 0; count < 8; ++count) tasks.spawn(fill_blocks(next_block));
    co_await tasks.wait_for_all();
    const auto aging_count =
        static_cast<uint64_t>(options_.aging_pass_count * static_cast<double>(block_count_)) /
        options_.write_block_count;
    co_await run_closed_loop(128, aging_count, kNoDeadline);

    co_await measure_writes();
    fmt::print("heap_mib={:.1f} cache_mib={:.1f} file_mib={:.0f} data_mib={} ",
               (get_heap_bytes() - initial_heap_bytes) / 0x1p20, sum_metric("cache_bytes") / 0x1p20,
               sum_metric("allocated_bytes") / 0x1p20, block_count_ * kBlockSize >> 20);
    stores_.clear();
    const TimePoint start = loop_.get_time();
    co_await open_stores();
    fmt::print("restart_ms={:.1f} ", to_microseconds(loop_.get_time() - start) / 1e3 / options_.drive_count);
    co_await verify_sample();
    stores_.clear();
  }

 private:
  struct Location {
    BlockStore& store;
    SegmentId segment;
    uint32_t block = 0;
  };

  Location locate(uint64_t index) const {
    const uint32_t segment = index / blocks_per_segment_;
    return {*stores_[segment % options_.drive_count],
            {GroupId{1}, segment, NamespaceId{1}},
            static_cast<uint32_t>(index % blocks_per_segment_)};
  }

  // Skewed: the rank is log-uniform, which approximates Zipf with exponent 1. Hot blocks are scattered.
  uint64_t draw_block() {
    const uint64_t position_count = block_count_ / options_.write_block_count;
    uint64_t position =
        options_.is_sequential ? last_version_ % position_count : random_.draw_below(position_count);
    if (options_.is_skewed) {
      position = Random(static_cast<uint64_t>(std::pow(position_count, random_.draw_fraction())))
                     .draw_below(position_count);
    }
    return position * options_.write_block_count;
  }

  double sum_metric(const std::string& name) const {
    double sum = 0;
    for (const auto& store : stores_) sum += store::MetricValues(*store).get(name);
    return sum;
  }

  Task<> create_drives() {
    for (uint32_t index = 0; index < options_.drive_count; ++index) {
      std::string path = options_.directory + "/store-bench-XXXXXX";
      const FileDescriptor file(mkstemp(path.data()));
      if (!file.is_valid() || ftruncate(file.get(), static_cast<off_t>(options_.drive_size_bytes)) != 0) {
        check_status(make_system_error(errno, "create " + path));
      }
      auto drive = loop_.open_drive(path, {});
      unlink(path.c_str());
      check_status(drive.get_status());
      check_status(co_await format_drive(loop_, **drive, {path, "bench"}, options_.store, false));
      drives_.push_back(std::move(*drive));
    }
  }

  Task<> open_stores() {
    for (const auto& drive : drives_) {
      auto store = co_await open_block_store(loop_, *drive, options_.store);
      check_status(store.get_status());
      stores_.push_back(std::move(*store));
    }
  }

  Task<> write_blocks(uint64_t index, uint32_t count, TimePoint start) {
    const Location location = locate(index);
    const uint32_t version = ++last_version_;
    const uint32_t pattern = version % kPatternCount;
    RunList runs;
    for (uint32_t offset = 0; offset < count; ++offset) {
      runs.push_back({location.block + offset, 1, {1, version}, checksums_[pattern + offset], kRunUnsettled});
      if ((index + offset) % kUnitBlockCount == 0) versions_[index + offset] = version;
    }
    const ByteSpan data = ByteSpan(patterns_).subspan(pattern * kBlockSize, count * kBlockSize);
    check_status((co_await location.store.write(location.segment, to_span(runs), data, {})).get_status());
    location.store.settle(location.segment, to_span(runs));
    latencies_.record(loop_.get_time() - start);
  }

  Task<> fill_blocks(uint64_t& next_block) {
    while (next_block < block_count_) {
      co_await write_blocks(std::exchange(next_block, next_block + kUnitBlockCount), kUnitBlockCount,
                            loop_.get_time());
    }
  }

  Task<> write_repeatedly(uint64_t& remaining_count, TimePoint deadline) {
    for (TimePoint now; remaining_count > 0 && (now = loop_.get_time()) < deadline;) {
      --remaining_count;
      co_await write_blocks(draw_block(), options_.write_block_count, now);
      // A target gets its next request from the network, so its loop polls between two writes.
      co_await sleep_until(loop_, TimePoint::min());
    }
  }

  Task<> run_closed_loop(uint32_t queue_depth, uint64_t write_count, TimePoint deadline) {
    TaskScope tasks(loop_);
    for (uint32_t count = 0; count < queue_depth; ++count)
      tasks.spawn(write_repeatedly(write_count, deadline));
    co_await tasks.wait_for_all();
  }

  Task<> write_with_permit([[maybe_unused]] Semaphore::Permit permit, TimePoint start) {
    co_await write_blocks(draw_block(), options_.write_block_count, start);
  }

  // Poisson arrivals, timed from the intended submission.
  Task<> run_open_loop(TimePoint deadline) {
    Semaphore permits(loop_, kMaxOutstandingCount);
    TaskScope tasks(loop_);
    for (TimePoint next = loop_.get_time(); next < deadline;) {
      if (loop_.get_time() < next) co_await sleep_until(loop_, next);
      tasks.spawn(write_with_permit(co_await permits.acquire(), next));
      next += Duration(static_cast<int64_t>(-std::log1p(-random_.draw_fraction()) * 1e9 / options_.rate));
    }
    co_await tasks.wait_for_all();
  }

  // Writes new segments of the first store as a rebuild does.
  Task<> copy_blocks() {
    const Duration period(uint64_t{kCopyBlockCount} * kBlockSize * 1'000'000'000 /
                          options_.copy_bytes_per_second);
    for (uint64_t index = 0;; index += kCopyBlockCount) {
      const TimePoint start = loop_.get_time();
      co_await stores_[0]->wait_for_background_space();
      RunList runs;
      for (uint32_t offset = 0; offset < kCopyBlockCount; ++offset) {
        runs.push_back(
            {static_cast<uint32_t>(index % blocks_per_segment_ + offset), 1, {1, 1}, checksums_[offset]});
      }
      const SegmentId segment{GroupId{2}, static_cast<uint32_t>(index / blocks_per_segment_), NamespaceId{2}};
      const ByteSpan data = ByteSpan(patterns_).first(kCopyBlockCount * kBlockSize);
      check_status(
          (co_await stores_[0]->write(segment, to_span(runs), data, WriteClass::kBackground)).get_status());
      copied_bytes_ += data.size();
      co_await sleep_until(loop_, start + period);
    }
  }

  Task<> measure_writes() {
    std::map<std::string, double> deltas;
    for (const char* name : {"device_written_bytes", "device_read_bytes", "evacuated_bytes", "metadata_bytes",
                             "space_waits", "checkpoints"}) {
      deltas[std::string(name) + "_total"] = sum_metric(std::string(name) + "_total");
    }
    latencies_ = {};
    TaskScope copy(loop_);
    if (options_.copy_bytes_per_second > 0) copy.spawn(copy_blocks());
    const std::clock_t start_cpu = std::clock();
    const TimePoint start = loop_.get_time();
    const TimePoint deadline = start + Duration(static_cast<int64_t>(options_.seconds * 1e9));
    co_await (options_.rate > 0 ? run_open_loop(deadline)
                                : run_closed_loop(options_.queue_depth, UINT64_MAX, deadline));
    const auto count = static_cast<double>(latencies_.get_count());
    fmt::print("iops={:.0f} cpu_us_per_write={:.2f} ",
               count * 1e6 / to_microseconds(loop_.get_time() - start),
               static_cast<double>(std::clock() - start_cpu) * 1e6 / CLOCKS_PER_SEC / count);
    for (const auto& [name, fraction] :
         {std::pair{"p50", 0.5}, {"p99", 0.99}, {"p999", 0.999}, {"max", 1.0}}) {
      fmt::print("{}_us={:.1f} ", name, to_microseconds(latencies_.get_quantile(fraction)));
    }
    for (auto& [name, value] : deltas) value = sum_metric(name) - value;
    const double user_bytes =
        count * options_.write_block_count * kBlockSize + static_cast<double>(copied_bytes_);
    if (copied_bytes_ > 0) fmt::print("copied_mib={} ", copied_bytes_ >> 20);
    fmt::print(
        "write_amplification={:.2f} moved={:.2f} metadata={:.2f} read={:.2f} checkpoints={} space_waits={} ",
        deltas["device_written_bytes_total"] / user_bytes, deltas["evacuated_bytes_total"] / user_bytes,
        deltas["metadata_bytes_total"] / user_bytes, deltas["device_read_bytes_total"] / user_bytes,
        deltas["checkpoints_total"], deltas["space_waits_total"]);
  }

  Task<> verify_sample() {
    LatencyHistogram latencies;
    RunBuffer result;
    for (uint32_t count = 0; count < kVerifiedBlockCount; ++count) {
      const uint64_t index = random_.draw_below(block_count_) / kUnitBlockCount * kUnitBlockCount;
      const Location location = locate(index);
      const TimePoint start = loop_.get_time();
      check_status(
          co_await location.store.read({location.segment, location.block, 1}, ReadMode::kData, result));
      latencies.record(loop_.get_time() - start);
      const ByteSpan expected =
          ByteSpan(patterns_).subspan(versions_[index] % kPatternCount * kBlockSize, kBlockSize);
      if (!std::ranges::equal(result.data, expected) || result.runs[0].version.minor != versions_[index]) {
        check_status(make_error(ErrorCode::kDataLoss, "block {} differs from its last write", index));
      }
    }
    fmt::print("read_p50_us={:.1f} device_reads_per_read={:.2f}\n",
               to_microseconds(latencies.get_quantile(0.5)),
               sum_metric("device_reads_total") / kVerifiedBlockCount);
  }

  UringEnvironment& loop_;
  const Options options_;
  const uint32_t blocks_per_segment_;
  const uint64_t block_count_;
  Random random_{1};
  Buffer patterns_;
  std::vector<uint32_t> checksums_;
  std::vector<uint32_t> versions_;  // Kept only for the blocks that can be verified.
  uint32_t last_version_ = 0;
  uint64_t copied_bytes_ = 0;
  LatencyHistogram latencies_;
  std::vector<std::unique_ptr<Drive>> drives_;
  std::vector<std::unique_ptr<BlockStore>> stores_;
};

}  // namespace
}  // namespace twinblock

int main(int argument_count, char** arguments) {
  twinblock::Options options;
  CLI::App app("Measures the block store alone, on temporary files.");
  app.option_defaults()->always_capture_default();
  const CLI::AsSizeValue size_parser(false);
  app.add_option("--directory", options.directory)->check(CLI::ExistingDirectory);
  app.add_option("--drives", options.drive_count)->check(CLI::PositiveNumber);
  app.add_option("--drive-size", options.drive_size_bytes)->transform(size_parser);
  app.add_option("--fill", options.fill_fraction, "Fraction of the drive size")->check(CLI::Range(0.0, 0.95));
  app.add_option("--aging-passes", options.aging_pass_count,
                 "Random writes per block before the measurement");
  app.add_option("--segments", options.segment_count, "Per drive")->check(CLI::PositiveNumber);
  app.add_flag("--skewed", options.is_skewed);
  app.add_flag("--sequential", options.is_sequential);
  app.add_option("--write-blocks", options.write_block_count, "4 KiB blocks per write")
      ->check(CLI::IsMember({1, 2, 4, 8, 16, 32}));
  app.add_option("--queue-depth", options.queue_depth)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate, "Writes per second, open loop");
  app.add_option("--copy-rate", options.copy_bytes_per_second,
                 "Bytes per second of new data in the background")
      ->transform(size_parser);
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_option("--log-size", options.store.log_size_bytes)->transform(size_parser);
  app.add_option("--cache-size", options.store.cache_size_bytes)->transform(size_parser);
  CLI11_PARSE(app, argument_count, arguments);

  auto loop = twinblock::create_uring_environment();
  twinblock::check_status(loop.get_status());
  twinblock::StoreBenchmark benchmark(**loop, options);
  (*loop)->run(benchmark.run());
}
