#include "tools/history/workload.h"

#include "io/task_scope.h"

namespace twinblock::history {
namespace {

// Puts hot blocks in different stripe units, and some of them next to a stripe boundary.
constexpr uint64_t kHotBlockStride = kStripeUnitBlockCount - 1;
constexpr Duration kErrorBackoff = 20ms;

class RequestGenerator {
 public:
  RequestGenerator(RecordedAttachment& attachment, const WorkloadOptions& options, Random& random)
      : attachment_(attachment),
        options_(options),
        random_(random),
        block_count_(std::min(options.block_count, attachment.get_block_count())) {}

  Task<Status> execute_random_request() {
    const OperationMix& mix = options_.mix;
    uint64_t draw = random_.draw_below(mix.get_total_weight());
    const auto is_drawn = [&draw](uint32_t weight) { return std::exchange(draw, draw - weight) < weight; };
    if (is_drawn(mix.read) || attachment_.get_attachment().get_mode() == pb::ATTACHMENT_MODE_READ_ONLY) {
      return attachment_.execute_request(OperationKind::kRead, draw_range(is_rare(8)));
    }
    if (is_drawn(mix.write)) return attachment_.execute_request(OperationKind::kWrite, draw_range(false));
    if (is_drawn(mix.sector_write))
      return attachment_.execute_request(OperationKind::kWrite, draw_range(true));
    if (is_drawn(mix.discard)) return attachment_.execute_request(OperationKind::kDiscard, draw_range(false));
    if (is_drawn(mix.sector_discard))
      return attachment_.execute_request(OperationKind::kDiscard, draw_range(true));
    return execute_compare_and_write();
  }

 private:
  bool is_rare(uint64_t period) { return random_.draw_below(period) == 0; }

  uint64_t draw_block() {
    if (options_.hot_block_count > 0 && random_.draw_fraction() < options_.hot_fraction) {
      return random_.draw_below(options_.hot_block_count) * kHotBlockStride % block_count_;
    }
    return random_.draw_below(block_count_);
  }

  SectorRange trim_range(SectorRange range) {
    if (!options_.has_partial_blocks) return range;
    const uint64_t head_count = random_.draw_below(kSectorCount);
    const uint64_t remaining_count = range.sector_count - head_count;
    return {range.first_sector + head_count,
            remaining_count - random_.draw_below(std::min(remaining_count, kSectorCount))};
  }

  SectorRange draw_range(bool is_partial) {
    const uint64_t block = draw_block();
    const uint64_t count = is_rare(8) ? 1 + random_.draw_below(options_.max_request_block_count) : 1;
    const uint64_t first_block = block - std::min(block, random_.draw_below(count));
    const SectorRange range{first_block * kSectorCount,
                            std::min(count, block_count_ - first_block) * kSectorCount};
    return is_partial ? trim_range(range) : range;
  }

  Task<Status> execute_compare_and_write() {
    const SectorRange block{draw_block() * kSectorCount, kSectorCount};
    BlockValue value{};
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await attachment_.execute_request(OperationKind::kRead, block, &value));
    co_return co_await attachment_.execute_request(OperationKind::kCompareAndWrite,
                                                   is_rare(4) ? trim_range(block) : block, &value);
  }

  RecordedAttachment& attachment_;
  const WorkloadOptions& options_;
  Random& random_;
  uint64_t block_count_;
};

Task<> run_queue_slot(RecordedAttachment& attachment, const WorkloadOptions& options, StopSignal& stop) {
  Environment& environment = stop.get_environment();
  RequestGenerator generator(attachment, options, environment.get_random());
  const double interval_ns =
      options.requests_per_second > 0 ? 1e9 * options.queue_depth / options.requests_per_second : 0;
  TimePoint request_time = environment.get_time();
  while (!stop.is_requested() && !attachment.get_attachment().is_fenced()) {
    if (interval_ns > 0) {
      request_time +=
          Duration(static_cast<int64_t>(2 * interval_ns * environment.get_random().draw_fraction()));
      request_time = std::max(request_time, environment.get_time());
      co_await stop.wait_until(request_time);
      if (stop.is_requested()) break;
    }
    const Status status = co_await generator.execute_random_request();
    if (!status.is_ok() && status.get_code() != ErrorCode::kMiscompare &&
        status.get_code() != ErrorCode::kTimeout) {
      co_await stop.wait_until(environment.get_time() + kErrorBackoff);
    }
  }
}

}  // namespace

Task<> run_workload(RecordedAttachment& attachment, const WorkloadOptions& options, StopSignal& stop) {
  attachment.enable_sparse_reads(stop.get_environment());
  TaskScope slots(stop.get_environment());
  for (uint32_t index = 0; index < options.queue_depth; ++index)
    slots.spawn(run_queue_slot(attachment, options, stop));
  co_await slots.wait_for_all();
}

Task<Status> read_working_set(RecordedAttachment& attachment, const WorkloadOptions& options) {
  const uint64_t block_count = std::min(options.block_count, attachment.get_block_count());
  Status first_error;
  for (uint64_t block = 0; block < block_count; block += kStripeUnitBlockCount) {
    const uint64_t count = std::min<uint64_t>(kStripeUnitBlockCount, block_count - block);
    const Status status = co_await attachment.execute_request(OperationKind::kRead,
                                                              {block * kSectorCount, count * kSectorCount});
    if (first_error.is_ok()) first_error = status;
    if (status.get_code() == ErrorCode::kTimeout) break;
  }
  co_return first_error;
}

}  // namespace twinblock::history
