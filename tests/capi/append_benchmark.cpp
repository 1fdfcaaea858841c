// Appends to one ordered log, as examples/shared_log.c does, from one node and thread per writer. Then checks
// every record, and prints one line of JSON. It overwrites the volume.
//
//   append_benchmark VOLUME combining|exact|compare WRITER_COUNT SECONDS
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <barrier>
#include <charconv>
#include <chrono>
#include <thread>

#include "scenario_support.h"

namespace twinblock {
namespace {

using Clock = std::chrono::steady_clock;
using Sector = std::array<uint64_t, kSector / sizeof(uint64_t)>;

struct Options {
  std::string volume_name;
  std::string method;
  int writer_count = 0;
  double duration_seconds = 0;
};

struct WriterResult {
  std::vector<uint64_t> indexes;
  Clock::duration max_latency{};
  Clock::duration duration{};
};

// Returns 0 for invalid text.
template <typename Number>
Number parse_number(std::string_view text) {
  Number value = 0;
  return std::from_chars(text.begin(), text.end(), value).ptr == text.end() ? value : 0;
}

uint64_t reserve_index(Volume& volume, const std::string& method) {
  uint64_t index = 0;
  if (method != "compare") {
    throw_if_error(volume.fetch_and_add(0, 1, method == "combining" ? TWINBLOCK_IO_ALLOW_GAPS : 0, index));
    return index;
  }
  Sector current{};
  throw_if_error(volume.read(0, std::as_writable_bytes(std::span(current))));
  twinblock_status status = TWINBLOCK_MISCOMPARE;
  while (status == TWINBLOCK_MISCOMPARE) {
    const Sector next{current[0] + 1};
    status = volume.compare_and_exchange(0, std::as_writable_bytes(std::span(current)),
                                         std::as_bytes(std::span(next)));
  }
  throw_if_error(status);
  return current[0];
}

void run_writer(const Options& options, uint64_t writer_id, std::barrier<>& barrier,
                WriterResult& result) try {
  const std::string node_name = fmt::format("appender-{}", writer_id);
  Node node({.node_name = node_name.c_str()});
  Volume volume(node, options.volume_name, kShared);
  if (writer_id == 1) throw_if_error(volume.write_zeroes(0, volume.get_size_bytes()));
  barrier.arrive_and_wait();
  const Bytes empty(kSector);
  const Clock::time_point start_time = Clock::now();
  while (result.duration < std::chrono::duration<double>(options.duration_seconds)) {
    const uint64_t index = result.indexes.emplace_back(reserve_index(volume, options.method));
    const Sector record{writer_id, index};
    throw_if_error(volume.compare_and_write((1 + index) * kBlock, empty, std::as_bytes(std::span(record))));
    const Clock::duration previous_duration = std::exchange(result.duration, Clock::now() - start_time);
    result.max_latency = std::max(result.max_latency, result.duration - previous_duration);
  }
  barrier.arrive_and_wait();
  if (!std::ranges::is_sorted(result.indexes)) throw std::runtime_error("the counter has decreased");
  for (const uint64_t index : result.indexes) {
    const Sector expected{writer_id, index};
    if (!std::ranges::equal(read_bytes(volume, (1 + index) * kBlock, kSector),
                            std::as_bytes(std::span(expected))))
      throw std::runtime_error(fmt::format("record {} differs from what was written", index));
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "writer {}: {}\n", writer_id, error.what());
  std::_Exit(1);
}

void run_benchmark(const Options& options) {
  std::vector<WriterResult> results(options.writer_count);
  std::barrier barrier(options.writer_count);
  std::vector<std::jthread> writers;
  writers.reserve(results.size());
  for (WriterResult& result : results)
    writers.emplace_back(run_writer, std::cref(options), writers.size() + 1, std::ref(barrier),
                         std::ref(result));
  writers.clear();
  size_t total_count = 0;
  size_t min_count = SIZE_MAX;
  std::chrono::duration<double> duration{};
  std::chrono::duration<double, std::milli> max_latency{};
  for (const WriterResult& result : results) {
    total_count += result.indexes.size();
    min_count = std::min(min_count, result.indexes.size());
    duration = std::max<decltype(duration)>(duration, result.duration);
    max_latency = std::max<decltype(max_latency)>(max_latency, result.max_latency);
  }
  fmt::print(
      R"({{"append_count": {}, "appends_per_second": {:.0f}, "slowest_writer_ratio": {:.2f}, "max_latency_ms": {:.1f}}}{})",
      total_count, static_cast<double>(total_count) / duration.count(),
      static_cast<double>(min_count * results.size()) / static_cast<double>(total_count), max_latency.count(),
      '\n');
}

}  // namespace
}  // namespace twinblock

int main(int argc, char** argv) {
  twinblock::Options options;
  if (argc == 5)
    options = {argv[1], argv[2], twinblock::parse_number<int>(argv[3]),
               twinblock::parse_number<double>(argv[4])};
  if (options.writer_count <= 0 || !(options.duration_seconds > 0) ||
      (options.method != "combining" && options.method != "exact" && options.method != "compare")) {
    fmt::print(stderr, "usage: append_benchmark VOLUME combining|exact|compare WRITER_COUNT SECONDS\n");
    return 2;
  }
  twinblock::run_benchmark(options);
}
