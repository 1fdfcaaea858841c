// Write amplification, write latency, memory and restart time of one store on the modelled NVMe drive, with
// the memory limits in the proportions of a 4 TB drive. Time is virtual, and excludes the kernel. All data is
// zeros.
#include <CLI/CLI.hpp>
#include <cmath>

#include "base/checksum.h"
#include "heap_usage.h"
#include "store/metric_values.h"
#include "target/modelled_nvme_drive.h"
#include "target/recovery/range_digest.h"
#include "virtual_time.h"

namespace twinblock {
namespace {

constexpr double kFullDriveBytes = 4e12;
constexpr double kFullCacheBytes = 64 << 20;
constexpr uint32_t kLargeWriteBlockCount = 32;
constexpr uint32_t kSegmentCount = 128;

struct Options {
  uint64_t drive_size_bytes = uint64_t{8} << 30;
  uint64_t write_unit_bytes = kBlockSize;
  uint32_t fill_percent = 80;
  double aging_pass_count = 1;
  double measured_pass_count = 0.2;
  double writes_per_second = 10'000;
};

double to_seconds(Duration duration) { return duration / 1.0s; }

void check_status(const Status& status) {
  if (status.is_ok()) return;
  fmt::print(stderr, "{}\n", status);
  std::exit(1);
}

class ScaleBenchmark {
 public:
  ScaleBenchmark(VirtualTimeEnvironment& environment, const Options& options)
      : environment_(environment), options_(options) {
    auto medium = std::make_unique<UntimedMedium>(environment, options.drive_size_bytes);
    medium_ = medium.get();
    drive_ = create_modelled_nvme_drive(environment, std::move(medium));
  }

  Task<> run_phases() {
    check_status(co_await format_drive(environment_, *drive_, {"drive", "bench"}, store_options_, false));
    co_await reopen_store();
    const double pass_count = options_.measured_pass_count;
    co_await measure_phase("fill", run_closed_loop(8, 1, kLargeWriteBlockCount));
    co_await run_closed_loop(8, options_.aging_pass_count, 1);
    co_await measure_phase("open_loop", run_open_loop(pass_count));
    co_await measure_restarts();
    co_await measure_digest_scans();
    co_await measure_phase("depth_1", run_closed_loop(1, pass_count, 1));
    co_await measure_phase("depth_32", run_closed_loop(32, pass_count, 1));
    co_await measure_phase("depth_128", run_closed_loop(128, pass_count, 1));
    co_await measure_phase("sequential", run_closed_loop(8, 1, kLargeWriteBlockCount));
    co_await reopen_store();
    co_await verify_versions();
    store_.reset();
  }

 private:
  BlockRange locate_blocks(uint64_t index, uint32_t count) const {
    return {{GroupId{1}, static_cast<uint32_t>(index / segment_block_count_), NamespaceId{1}},
            static_cast<uint32_t>(index % segment_block_count_),
            count};
  }

  uint64_t count_writes(double pass_count) const {
    return std::llround(pass_count * static_cast<double>(versions_.size()));
  }

  Task<> reopen_store() {
    store_.reset();
    auto store = co_await open_block_store(environment_, *drive_, store_options_);
    check_status(store.get_status());
    store_ = std::move(*store);
  }

  // Single blocks are uniformly random, and larger writes are sequential.
  Task<> write_blocks(uint32_t count, TimePoint start) {
    const uint64_t index =
        count == 1 ? random_.draw_below(versions_.size())
                   : std::exchange(sequential_index_, (sequential_index_ + count) % versions_.size());
    const BlockRange range = locate_blocks(index, count);
    ++last_version_;
    RunList runs;
    for (uint32_t offset = 0; offset < count; ++offset) {
      runs.push_back({range.first_block + offset, 1, {1, last_version_}, checksum_, kRunUnsettled});
      versions_[index + offset] = last_version_;
    }
    check_status((co_await store_->write(range.segment, to_span(runs),
                                         ByteSpan(zeros_).first(size_t{count} * kBlockSize), {}))
                     .get_status());
    store_->settle(range.segment, to_span(runs));
    latencies_.record(environment_.get_time() - start);
  }

  Task<> write_until_done(uint32_t block_count, uint64_t& remaining_count) {
    while (remaining_count > 0) {
      --remaining_count;
      co_await write_blocks(block_count, environment_.get_time());
    }
  }

  Task<> run_closed_loop(uint32_t queue_depth, double pass_count, uint32_t block_count) {
    TaskScope tasks(environment_);
    uint64_t remaining_count = count_writes(pass_count) / block_count;
    for (uint32_t count = 0; count < queue_depth; ++count)
      tasks.spawn(write_until_done(block_count, remaining_count));
    co_await tasks.wait_for_all();
  }

  // Poisson arrivals, timed from the intended submission.
  Task<> run_open_loop(double pass_count) {
    TaskScope tasks(environment_);
    TimePoint next = environment_.get_time();
    for (uint64_t count = count_writes(pass_count); count > 0; --count) {
      next +=
          Duration(std::llround(-std::log1p(-random_.draw_fraction()) * 1e9 / options_.writes_per_second));
      if (environment_.get_time() < next) co_await sleep_until(environment_, next);
      tasks.spawn(write_blocks(1, next));
    }
    co_await tasks.wait_for_all();
  }

  Task<> measure_phase(std::string_view name, Task<> load) {
    const store::MetricValues before(*store_);
    const uint64_t commit_count = store_->get_statistics().commit_count;
    const uint64_t device_write_count = medium_->get_write_count();
    const Duration busy_time = environment_.get_busy_time();
    const TimePoint start = environment_.get_time();
    latencies_ = {};
    co_await load;
    const store::MetricValues after(*store_);
    const auto get_increase = [&](const std::string& metric) {
      return after.get(metric + "_total") - before.get(metric + "_total");
    };
    const auto count = static_cast<double>(latencies_.get_count());
    const double written_bytes = get_increase("written_bytes");
    fmt::print(
        "{}: iops={:.0f} writes_per_commit={:.2f} write_amplification={:.2f} moved={:.2f} metadata={:.2f} "
        "device_writes_per_write={:.2f} cpu_us={:.1f} p50_us={} p99_us={} p999_us={} max_us={} "
        "checkpoints={}\n",
        name, count / to_seconds(environment_.get_time() - start),
        count / static_cast<double>(store_->get_statistics().commit_count - commit_count),
        get_increase("device_written_bytes") / written_bytes, get_increase("evacuated_bytes") / written_bytes,
        get_increase("metadata_bytes") / written_bytes,
        static_cast<double>(medium_->get_write_count() - device_write_count) / count,
        to_seconds(environment_.get_busy_time() - busy_time) * 1e6 / count,
        latencies_.get_quantile(0.5) / 1us, latencies_.get_quantile(0.99) / 1us,
        latencies_.get_quantile(0.999) / 1us, latencies_.get_quantile(1) / 1us, get_increase("checkpoints"));
  }

  // The tails differ in length. The store's memory is what its destruction frees.
  Task<> measure_restarts() {
    double max_heap_bytes = 0;
    fmt::print("restart: seconds_and_cpu_seconds_projected_to_4_tb=");
    for (int index = 0; index < 5; ++index) {
      co_await run_open_loop(0.011 + index * 0.0013);
      const double heap_bytes = get_heap_bytes();
      store_.reset();
      max_heap_bytes = std::max(max_heap_bytes, heap_bytes - get_heap_bytes());
      const TimePoint start = environment_.get_time();
      const Duration busy_time = environment_.get_busy_time();
      co_await reopen_store();
      fmt::print("{:.1f},{:.1f} ", to_seconds(environment_.get_time() - start) * scale_,
                 to_seconds(environment_.get_busy_time() - busy_time) * scale_);
    }
    fmt::print("\nmemory: heap_mib={:.1f} stored_gib={:.1f}\n", max_heap_bytes / (1 << 20),
               static_cast<double>(versions_.size() * kBlockSize) / (1 << 30));
  }

  Task<> scan_digests(uint32_t& next_index) {
    const auto skip_pause = [](size_t /*run_count*/) -> Task<Status> { co_return Status(); };
    while (next_index < kSegmentCount) {
      const BlockRange range = locate_blocks(next_index++ * segment_block_count_, kMaxSegmentBlockCount);
      check_status(
          (co_await compute_digests(*store_, range, kMaxSegmentBlockCount / 16, skip_pause)).get_status());
    }
  }

  // In the merge after a restart, a replica scans once for itself and once for its mirror.
  Task<> measure_digest_scans() {
    const TimePoint start = environment_.get_time();
    const Duration busy_time = environment_.get_busy_time();
    for (int scan_index = 0; scan_index < 2; ++scan_index) {
      TaskScope tasks(environment_);
      uint32_t next_index = 0;
      for (int count = 0; count < 16; ++count) tasks.spawn(scan_digests(next_index));
      co_await tasks.wait_for_all();
    }
    fmt::print("digests: seconds_projected_to_4_tb={:.1f} cpu_seconds={:.1f}\n",
               to_seconds(environment_.get_time() - start) * scale_,
               to_seconds(environment_.get_busy_time() - busy_time) * scale_);
  }

  Task<> verify_versions() {
    RunBuffer result;
    for (uint64_t index = 0; index < versions_.size(); index += kLargeWriteBlockCount) {
      check_status(
          co_await store_->read(locate_blocks(index, kLargeWriteBlockCount), ReadMode::kMetadata, result));
      const auto get_version = [](const BlockRun& run) { return run.has_data() ? run.version.minor : 0; };
      if (!std::ranges::equal(result.runs, std::span(versions_).subspan(index, kLargeWriteBlockCount), {},
                              get_version))
        check_status(make_error(ErrorCode::kDataLoss,
                                "a version from block {} on differs from its last write", index));
    }
  }

  VirtualTimeEnvironment& environment_;
  const Options options_;
  const double scale_ = kFullDriveBytes / static_cast<double>(options_.drive_size_bytes);
  const StoreOptions store_options_{
      .cache_size_bytes = std::max<uint64_t>(std::llround(kFullCacheBytes / scale_), 256 << 10),
      .write_unit_bytes = options_.write_unit_bytes};
  const uint64_t segment_block_count_ = options_.drive_size_bytes / kBlockSize * options_.fill_percent / 100 /
                                        kSegmentCount / kLargeWriteBlockCount * kLargeWriteBlockCount;
  const std::vector<std::byte> zeros_{size_t{kLargeWriteBlockCount} * kBlockSize};
  const uint32_t checksum_ = compute_crc32c(ByteSpan(zeros_).first(kBlockSize));
  std::vector<uint32_t> versions_ = std::vector<uint32_t>(segment_block_count_ * kSegmentCount);
  uint32_t last_version_ = 0;
  uint64_t sequential_index_ = 0;
  Random random_{1};
  LatencyHistogram latencies_;
  UntimedMedium* medium_ = nullptr;
  std::unique_ptr<Drive> drive_;
  std::unique_ptr<BlockStore> store_;
};

}  // namespace
}  // namespace twinblock

int main(int argument_count, char** arguments) {
  twinblock::Options options;
  CLI::App app("Measures the block store on a modelled NVMe drive with the proportions of 4 TB.");
  app.option_defaults()->always_capture_default();
  app.add_option("--drive-size", options.drive_size_bytes)
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(uint64_t{1} << 30, uint64_t{1} << 38));
  app.add_option("--write-unit", options.write_unit_bytes)->check(CLI::IsMember({512, 4096}));
  app.add_option("--fill-percent", options.fill_percent, "Of the drive size")->check(CLI::Range(5, 92));
  app.add_option("--aging-passes", options.aging_pass_count,
                 "Random writes per block before the measurements")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--measured-passes", options.measured_pass_count, "Random writes per block in each phase")
      ->check(CLI::PositiveNumber);
  app.add_option("--rate", options.writes_per_second, "Writes per second of the open loop")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);

  twinblock::VirtualTimeEnvironment environment;
  twinblock::ScaleBenchmark benchmark(environment, options);
  environment.run_task(benchmark.run_phases());
}
