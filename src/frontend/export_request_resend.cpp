// The IO of a resend (F5). ResendDetector has the rules.
#include "base/simulation_hooks.h"
#include "frontend/export_request.h"
#include "io/task_errors.h"
#include "io/task_scope.h"

namespace twinblock {
namespace {

using Kind = WriteRecord::Kind;
using Operation = OperationGate::Operation;

constexpr size_t kRewriteBatchBlockCount = 256;
constexpr size_t kMaxMixedBlockCount = kMaxIoSizeBytes / kBlockSize + 1;

bool has_equal_sector(ByteSpan left, ByteSpan right) {
  for (size_t position = 0; position < left.size(); position += kSectorSize) {
    if (std::ranges::equal(left.subspan(position, kSectorSize), right.subspan(position, kSectorSize)))
      return true;
  }
  return false;
}

}  // namespace

// The parts of a resend's range that lack its data.
struct ExportRequest::Differences {
  struct Part {
    ByteRange range;
    Buffer current;  // Only for a mixed block, in which an overwrite may have left sectors of the original.
  };

  void add_block(const ByteRange& range, ByteSpan mixed_content) {
    if (!mixed_content.empty()) ++mixed_count;
    if (mixed_content.empty() && !parts.empty() && parts.back().current.empty() &&
        parts.back().range.get_end() == range.offset_bytes) {
      parts.back().range.size_bytes += range.size_bytes;
    } else {
      parts.push_back({range, Buffer(mixed_content)});
    }
  }

  const WriteTable::Entry& entry;  // Of the resend.
  std::vector<Part> parts;
  size_t mixed_count = 0;
};

struct ExportRequest::Comparison {
  ByteRange range;
  ByteSpan content;
  Buffer current;
  Status status;
};

Task<Status> ExportRequest::execute_resend(const Write& write, Operation& operation) {
  // Until a manager has resumed the attachment, the volume's state is unknown, and no write can succeed.
  if (export_.held_requests_.is_waiting_for_attachment()) {
    const Status status = co_await export_.state_query_.refresh_state(export_.environment_.get_time() +
                                                                      export_.gate_.get_request_timeout());
    if (!status.is_ok() && export_.held_requests_.is_waiting_for_attachment() && export_.get_status().is_ok())
      co_return status;
  }
  bool knows_attachments = false;
  if (const std::optional<Duration> timeout = detector_.get_attachment_query_timeout(write))
    knows_attachments = (co_await export_.refresh_volume_state(*timeout)).is_ok();
  TWINBLOCK_CO_RETURN_IF_ERROR(admit_write(write));
  const Result<Resend> resend = detector_.begin_resend(write, knows_attachments);
  if (!resend.is_ok()) co_return resend.get_status();
  // An overwrite may have left sectors of the original. A node that attaches while the resend is on its way
  // would read them, and so see the write take effect twice.
  Write limited_write = write;
  if (resend->has_visible_original && detector_.may_be_overwritten(*resend->entry))
    limited_write.max_attach_count = export_.attachment_->get_volume_state().attach_count();
  Status status;
  switch (resend->action) {
    case ResendAction::kApply:
      status = co_await apply_write(limited_write);
      break;
    case ResendAction::kCompareAndApply:
      status = co_await apply_shared_resend(limited_write, operation, *resend->entry);
      break;
    case ResendAction::kConfirmEqualContent:
      status = co_await confirm_equal_content(write, operation, nullptr);
      break;
    case ResendAction::kAbort:
      status = ErrorCode::kReservationConflict;
      break;
    case ResendAction::kRefuse:
      status = ErrorCode::kMiscompare;
  }
  co_return detector_.end_resend(write, *resend, operation, std::move(status));
}

Task<> ExportRequest::compare_block(const Write& write, Comparison& block) {
  const WriteOptions options{.guard = this,
                             .allocates_zeroes = write.allocates_zeroes,
                             .is_continuation = block.range.offset_bytes != write.range.offset_bytes};
  block.status = co_await export_.attachment_->compare_and_exchange(block.range.offset_bytes, block.content,
                                                                    block.content, block.current, options);
  if (block.status.is_ok() || block.status.get_code() == ErrorCode::kMiscompare)
    ++export_.compared_block_count_;
}

// Fails with kMiscompare unless `write` would change nothing.
Task<Status> ExportRequest::compare_content(const Write& write) {
  if (export_.has_write_conflict()) co_return ErrorCode::kReservationConflict;
  Buffer stored;
  for (uint64_t position = 0; position < write.range.size_bytes; position += stored.size()) {
    stored.resize(std::min(write.range.size_bytes - position, kZeroChunkBytes));
    TWINBLOCK_CO_RETURN_IF_ERROR(
        co_await export_.attachment_->read(write.range.offset_bytes + position, stored));
    export_.compared_block_count_ += stored.size() / kBlockSize;
    if (!std::ranges::equal(stored, write.get_content(position, stored.size())))
      co_return ErrorCode::kMiscompare;
  }
  co_return {};
}

// A read cannot acknowledge a write: it stops no failed write that is still in the network (T6), and needs no
// write access. An unconditional write could replace another node's data, so each block is a
// compare-and-write. A block with other data is added to `differences`, or fails the call if that is null.
Task<Status> ExportRequest::rewrite_equal_content(const Write& write, Differences* differences) {
  const ByteRange& range = write.range;
  for (uint64_t position = 0; position < range.size_bytes;) {
    TWINBLOCK_CO_RETURN_IF_ERROR(check_write(range));
    std::deque<Comparison> batch;
    TaskScope tasks(export_.environment_);
    while (batch.size() < kRewriteBatchBlockCount && position < range.size_bytes) {
      const uint64_t offset_bytes = range.offset_bytes + position;
      const size_t size_bytes = std::min(range.size_bytes - position, kBlockSize - offset_bytes % kBlockSize);
      const ByteSpan content = write.get_content(position, size_bytes);
      batch.push_back({{offset_bytes, size_bytes}, content, Buffer(differences == nullptr ? 0 : size_bytes)});
      tasks.spawn(compare_block(write, batch.back()));
      position += size_bytes;
    }
    co_await tasks.wait_for_all();
    for (const Comparison& block : batch) {
      if (block.status.is_ok()) continue;
      if (differences == nullptr || block.status.get_code() != ErrorCode::kMiscompare ||
          differences->mixed_count >= kMaxMixedBlockCount)
        co_return block.status;
      const bool is_mixed =
          detector_.may_be_overwritten(differences->entry) && has_equal_sector(block.current, block.content);
      differences->add_block(block.range, is_mixed ? ByteSpan(block.current) : ByteSpan());
    }
  }
  co_return {};
}

// A large comparison takes none: the others would wait for its whole timeout.
Task<Semaphore::Permit> ExportRequest::acquire_comparison_permit(const Write& write) const {
  if (write.range.size_bytes > kMaxIoSizeBytes) co_return {};
  co_return co_await export_.comparison_permits_.acquire(
      std::min((write.range.size_bytes + kBlockSize - 1) / kBlockSize, kRewriteBatchBlockCount));
}

// Gigabytes take seconds. No step changes data, so other IO continues beside such a range.
Task<Status> ExportRequest::confirm_equal_content(const Write& write, Operation& operation,
                                                  Differences* differences) {
  const bool is_large = write.range.size_bytes > kMaxIoSizeBytes;
  if (is_large) {
    operation.leave_gate();
    has_large_comparison_ = true;
  }
  const Semaphore::Permit permit = co_await acquire_comparison_permit(write);
  Status status;
  if (differences == nullptr) status = co_await compare_content(write);
  if (status.is_ok()) status = co_await rewrite_equal_content(write, differences);
  co_return status;
}

// For a shared export that has been the only attachment since the original. Another node may attach at any
// moment, read the original and overwrite it.
Task<Status> ExportRequest::apply_shared_resend(const Write& write, Operation& operation,
                                                const WriteTable::Entry& entry) {
  if (write.kind != Kind::kZeroes || write.allocates_zeroes)
    co_return co_await compare_and_apply_resend(write, operation, entry);
  for (uint64_t offset_bytes = write.range.offset_bytes; offset_bytes < write.range.get_end();) {
    const uint64_t rest_bytes = write.range.get_end() - offset_bytes;
    const bool is_partial = offset_bytes % kBlockSize != 0 || rest_bytes < kBlockSize;
    Write part = write;
    part.range = {offset_bytes, is_partial ? std::min(rest_bytes, kBlockSize - offset_bytes % kBlockSize)
                                           : rest_bytes - rest_bytes % kBlockSize};
    TWINBLOCK_CO_RETURN_IF_ERROR(check_write(part.range));
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await (is_partial ? compare_and_apply_resend(part, operation, entry)
                                                      : discard_blocks_if_alone(part, entry)));
    offset_bytes = part.range.get_end();
  }
  co_return {};
}

// The manager is asked after each chunk has its order, and before it is sent, so the writes of a node that
// attaches later order after it. Only a discard has few enough chunks for that, and holds no lock meanwhile.
Task<Status> ExportRequest::discard_blocks_if_alone(const Write& write, const WriteTable::Entry& entry) {
  struct QueryGuard final : WriteGuard {
    QueryGuard(ExportRequest& owner, const WriteTable::Entry& resend) : request(owner), entry(resend) {}

    bool is_approval_ready(uint64_t& ticket) override {
      VolumeStateQuery& query = request.export_.state_query_;
      if (ticket == 0) ticket = query.request_state();
      const std::optional<Status> status = query.get_status(ticket);
      if (status && !status->is_ok()) mark_coverage("f5_attachment_assumed");
      has_conflict |= status && (!status->is_ok() || request.detector_.has_conflict(entry));
      return status.has_value();
    }
    bool approve_transmission() override { return !has_conflict && request.approve_transmission(); }

    ExportRequest& request;
    const WriteTable::Entry& entry;
    bool has_conflict = false;
  } guard(*this, entry);
  const WriteOptions options{.guard = &guard, .max_attach_count = write.max_attach_count};
  const Status status =
      co_await export_.attachment_->write_zeroes(write.range.offset_bytes, write.range.size_bytes, options);
  co_return guard.has_conflict ? ErrorCode::kMiscompare : status;
}

// The blocks that have the data are only confirmed. In the others, the comparison has stopped the original
// (T6), so a node that attaches after it never sees it there. They are written once the manager states that
// none has attached before.
Task<Status> ExportRequest::compare_and_apply_resend(const Write& write, Operation& operation,
                                                     const WriteTable::Entry& entry) {
  Attachment& attachment = *export_.attachment_;
  Differences differences{entry};
  if (write.kind == Kind::kCompareAndWrite) {
    const Status status = co_await attachment.compare_and_write(write.range.offset_bytes, write.expected,
                                                                write.expected, {this});
    TWINBLOCK_CO_RETURN_IF_ERROR(status);
    differences.add_block(write.range, {});
  } else {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await confirm_equal_content(write, operation, &differences));
  }
  if (differences.parts.empty()) co_return {};
  const bool has_left_gate = !operation.is_in_gate();
  if (has_left_gate) operation.enter_gate();
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await operation.wait_for_start());
  if (!(co_await export_.refresh_volume_state(Export::kConfirmationTimeout)).is_ok()) {
    mark_coverage("f5_attachment_assumed");
    co_return ErrorCode::kMiscompare;
  }
  if (detector_.has_conflict(entry)) co_return ErrorCode::kMiscompare;
  const Status status = co_await write_differences(write, differences);
  // It has not replaced what other writes stored in the confirmed blocks meanwhile.
  if (has_left_gate) operation.leave_gate();
  co_return status;
}

Task<Status> ExportRequest::write_differences(const Write& write, const Differences& differences) {
  Status first_error;
  TaskScope tasks(export_.environment_);
  for (auto part = differences.parts.begin(); part != differences.parts.end() && first_error.is_ok();) {
    TWINBLOCK_CO_RETURN_IF_ERROR(check_write(write.range));
    for (size_t count = 0; count < kRewriteBatchBlockCount && part != differences.parts.end();
         ++count, ++part) {
      Write part_write = write;
      part_write.range = part->range;
      if (!part->current.empty()) {
        part_write.kind = Kind::kCompareAndWrite;
        part_write.expected = part->current;
      }
      if (part_write.kind != Kind::kZeroes) {
        part_write.data =
            write.get_content(part->range.offset_bytes - write.range.offset_bytes, part->range.size_bytes);
      }
      tasks.spawn(store_first_error(apply_write(part_write), first_error));
    }
    co_await tasks.wait_for_all();
  }
  co_return first_error;
}

}  // namespace twinblock
