#include "tools/history/recorded_attachment.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/container/small_vector.hpp>

#include "base/simulation_hooks.h"
#include "io/task_errors.h"
#include "io/task_scope.h"
#include "tools/history/sector_pattern.h"

namespace twinblock::history {
namespace {

Outcome convert_status(const Status& status, bool is_fenced_status_final) {
  if (status.is_ok()) return Outcome::kOk;
  if (status.get_code() == ErrorCode::kFenced && is_fenced_status_final) return Outcome::kFenced;
  return status.get_code() == ErrorCode::kMiscompare ? Outcome::kMiscompare : Outcome::kFailed;
}

uint8_t compute_sector_mask(SectorRange range, uint64_t block_index) {
  const uint64_t block_start = block_index * kSectorCount;
  const uint64_t begin = std::max(range.first_sector, block_start) - block_start;
  const uint64_t end = std::min(range.first_sector + range.sector_count - block_start, kSectorCount);
  return static_cast<uint8_t>((1U << end) - (1U << begin));
}

void trace_operation(const Operation& operation) {
  if (!spdlog::should_log(spdlog::level::debug)) return;
  spdlog::debug("volume {} block {}: {}", operation.volume_id, operation.block_index,
                format_operation(operation));
}

// A hole in the block status counts as a read of zeros. Both requests start at once, to share one timeout.
Task<Status> read_sparsely(Environment& environment, Attachment& attachment, uint64_t offset_bytes,
                           Buffer& data) {
  Status read_status;
  TaskScope tasks(environment);
  tasks.spawn(store_first_error(attachment.read(offset_bytes, data), read_status));
  const Result<BlockStatus> status = co_await attachment.get_block_status({offset_bytes, data.size()});
  if (status.is_ok() && !status->data_ranges.empty()) {
    co_await tasks.wait_for_all();
    co_return read_status;
  }
  tasks.cancel_all();
  std::ranges::fill(data, std::byte{0});
  co_return status.get_status();
}

// The operations of one request. Cancelling the request counts as its failure.
class PendingRequest {
 public:
  explicit PendingRequest(Recording& recording) : recording_(recording) {}
  ~PendingRequest() {
    if (operations.front()->outcome == Outcome::kPending)
      record_outcome(Outcome::kFailed, recording_.recorder.get_time_ns());
  }

  void record_outcome(Outcome outcome, int64_t response_ns) {
    for (Operation* operation : operations) {
      operation->response_ns = response_ns;
      std::atomic_signal_fence(std::memory_order_release);
      operation->outcome = outcome;
      trace_operation(*operation);
      if (recording_.completion_observer) recording_.completion_observer(*operation);
    }
  }

  boost::container::small_vector<Operation*, 4> operations;

 private:
  Recording& recording_;
};

}  // namespace

AccessMode convert_mode(pb::AttachmentMode mode) {
  if (mode == pb::ATTACHMENT_MODE_EXCLUSIVE) return AccessMode::kExclusive;
  return mode == pb::ATTACHMENT_MODE_SHARED ? AccessMode::kShared : AccessMode::kReadOnly;
}

Task<Result<std::unique_ptr<RecordedAttachment>>> RecordedAttachment::attach(ClientNode& node,
                                                                             std::string node_name,
                                                                             AttachOptions options,
                                                                             Recording& recording) {
  const int64_t invoke_ns = recording.recorder.get_time_ns();
  Result<std::unique_ptr<Attachment>> attachment = co_await node.attach(options);
  if (!attachment.is_ok()) {
    ++recording.statistics.attach_error_counts[attachment.get_code()];
    recording.statistics.last_error = attachment.get_status();
    co_return attachment.get_status();
  }
  auto recorded = std::make_unique<RecordedAttachment>(std::move(*attachment), recording);
  recorded->is_fenced_status_final_ = true;
  ++recording.statistics.attach_count;
  recording.recorder.add_attach({recorded->get_volume_id(), to_integer(recorded->attachment_->get_id()),
                                 std::move(node_name), convert_mode(options.mode), invoke_ns,
                                 recording.recorder.get_time_ns()});
  co_return std::move(recorded);
}

Task<Status> RecordedAttachment::detach() {
  const int64_t invoke_ns = recording_.recorder.get_time_ns();
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await attachment_->detach());
  recording_.recorder.add_fence(
      {get_volume_id(), to_integer(attachment_->get_id()), {}, invoke_ns, recording_.recorder.get_time_ns()});
  co_return Status();
}

Buffer RecordedAttachment::make_content(SectorRange range, const BlockValue& write_ids) const {
  Buffer content(range.sector_count * kSectorSize);
  for (uint64_t index = 0; index < range.sector_count; ++index) {
    const uint64_t sector = range.first_sector + index;
    fill_sector({get_volume_id(), sector}, write_ids[sector % kSectorCount],
                MutableByteSpan(content).subspan(index * kSectorSize, kSectorSize));
  }
  return content;
}

Task<Status> RecordedAttachment::submit_request(const Operation& request, SectorRange range, Buffer& data) {
  const uint64_t offset_bytes = range.first_sector * kSectorSize;
  if (request.kind == OperationKind::kRead) {
    data.resize(range.sector_count * kSectorSize);
    std::ranges::fill(data, std::byte{0xa5});  // A sector that the read omits must not look valid.
    if (sparse_read_environment_ != nullptr && should_inject_fault("recorder_sparse_read"))
      co_return co_await read_sparsely(*sparse_read_environment_, *attachment_, offset_bytes, data);
    co_return co_await attachment_->read(offset_bytes, data);
  }
  if (request.kind == OperationKind::kDiscard) {
    co_return co_await attachment_->write_zeroes(offset_bytes, range.sector_count * kSectorSize);
  }
  BlockValue write_ids{};
  write_ids.fill(request.write_id);
  data = make_content(range, write_ids);
  if (request.kind == OperationKind::kWrite) co_return co_await attachment_->write(offset_bytes, data);
  const Buffer expected = make_content(range, request.value);
  co_return co_await attachment_->compare_and_write(offset_bytes, expected, data);
}

Task<Status> RecordedAttachment::execute_request(OperationKind kind, SectorRange range, BlockValue* value) {
  Recorder& recorder = recording_.recorder;
  Operation request{.volume_id = get_volume_id(),
                    .attachment_id = to_integer(attachment_->get_id()),
                    .invoke_ns = recorder.get_time_ns(),
                    .kind = kind};
  if (kind == OperationKind::kCompareAndWrite) request.value = *value;
  if (kind == OperationKind::kWrite || kind == OperationKind::kCompareAndWrite) {
    request.write_id = ++recording_.last_write_id;
  }
  const uint64_t first_block = range.first_sector / kSectorCount;
  const uint64_t end_sector = range.first_sector + range.sector_count;
  PendingRequest pending(recording_);
  auto& operations = pending.operations;
  for (request.block_index = first_block; request.block_index * kSectorCount < end_sector;
       ++request.block_index) {
    request.sector_mask = compute_sector_mask(range, request.block_index);
    operations.push_back(&recorder.add_operation(request));
  }
  trace_operation(*operations.front());

  Buffer data;
  const Status status = co_await submit_request(request, range, data);
  const int64_t response_ns = recorder.get_time_ns();

  if (kind == OperationKind::kRead && status.is_ok()) {
    for (uint64_t sector = range.first_sector; sector < end_sector; ++sector) {
      const uint64_t write_id =
          identify_sector({request.volume_id, sector},
                          ByteSpan(data).subspan((sector - range.first_sector) * kSectorSize, kSectorSize));
      operations[sector / kSectorCount - first_block]->value[sector % kSectorCount] = write_id;
      if (write_id == kCorruptValue) ++recording_.statistics.corrupt_sector_count;
    }
    if (value != nullptr) *value = operations.front()->value;
  }
  pending.record_outcome(convert_status(status, is_fenced_status_final_), response_ns);
  update_statistics(kind, status, Duration(response_ns - request.invoke_ns));
  co_return status;
}

void RecordedAttachment::update_statistics(OperationKind kind, const Status& status, Duration latency) {
  RecordingStatistics& statistics = recording_.statistics;
  statistics.latencies.record(latency);
  if (status.is_ok()) {
    ++(kind == OperationKind::kRead ? statistics.read_count : statistics.write_count);
  } else if (status.get_code() == ErrorCode::kMiscompare) {
    ++statistics.miscompare_count;
  } else {
    spdlog::debug("attachment {}: request failed: {}", to_integer(attachment_->get_id()), status);
    ++statistics.error_counts[status.get_code()];
    statistics.last_error = status;
  }
}

}  // namespace twinblock::history
