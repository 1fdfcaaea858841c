#include "target/data/request_validation.h"
#include "base/version.h"
#include "protocol/range_lock.h"
#include "target/data/opcode_table.h"

namespace twinblock {
namespace {

Status validate_write(const DataRequest& request) {
  // Only a repair may carry a state that exists on another replica but that no writer creates.
  const bool is_repair = request.header.opcode == Opcode::kRepairWrite;
  const uint32_t allowed_flags = kRunZero | kRunUnsettled | (is_repair ? kRunLost | kRunUnwritten : 0);
  if (request.runs.empty()) return {ErrorCode::kInvalidArgument, "write has no runs"};
  for (const BlockRun& run : request.runs) {
    const uint32_t flags = run.flags;
    if ((flags & ~allowed_flags) != 0 ||
        (run.has_flag(kRunUnwritten) && (flags & (kRunZero | kRunLost)) != kRunZero))
      return make_error(ErrorCode::kInvalidArgument, "write has run flags {:#x}", flags);
  }
  return verify_run_data(to_span(request.runs), request.data);
}

}  // namespace

Status validate_request(const DataRequest& request) {
  const RequestHeader& header = request.header;
  const BlockRange& range = header.range;
  if (get_reply_version(header) == kOldestDataProtocolVersion)
    return make_error(ErrorCode::kUnsupportedVersion, "the client {}", kUnsupportedReleaseText);
  const bool is_agent_read = header.opcode == Opcode::kRead && header.attachment_id == AttachmentId{};
  if (header.opcode < Opcode::kProbe || header.opcode > kLastOpcode ||
      header.read_mode > (is_agent_read ? ReadMode::kLostPages : ReadMode::kUnsettled)) {
    return make_error(ErrorCode::kInvalidArgument, "unknown opcode {} or read_mode {}",
                      to_integer(header.opcode), to_integer(header.read_mode));
  }
  if (header.reserved_fields != ReservedRequestFields{.layer_id = to_integer(get_live_layer(header)),
                                                      .io_class = header.reserved_fields.io_class}) {
    return {ErrorCode::kUnsupportedVersion, "the request sets a reserved field; upgrade this target"};
  }
  if (has_block_range(header) &&
      (range.block_count == 0 || uint64_t{range.first_block} + range.block_count > kMaxSegmentBlockCount)) {
    return make_error(ErrorCode::kOutOfRange, "first_block={} block_count={} is not a range within a segment",
                      range.first_block, range.block_count);
  }
  if ((header.flags & (kRequestRangeLock | kRequestUnderRangeLock)) != 0 && has_block_range(header) &&
      !is_within_lock_unit(range)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "blocks [{}, {}) are not within one range lock of {} blocks", range.first_block,
                      range.get_end_block(), kRangeLockBlockCount);
  }
  const OpcodeEntry& entry = get_opcode_entry(header.opcode);
  const bool uses_lock = entry.lock_use == LockUse::kBlockLock;
  if (uses_lock && header.lock_id == LockId{}) return {ErrorCode::kInvalidArgument, "lock_id is 0"};
  if ((uses_lock || (header.flags & kRequestCountsAsGrant) != 0) && range.block_count != 1) {
    return make_error(ErrorCode::kInvalidArgument, "a lock covers 1 block, not {}", range.block_count);
  }
  if (header.opcode == Opcode::kDigest &&
      (get_digest_block_count(header) == 0 ||
       (range.block_count - 1) / get_digest_block_count(header) >= kMaxRunCount)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "digest_block_count={} must split the range into 1 to {} parts",
                      get_digest_block_count(header), kMaxRunCount);
  }
  if ((header.opcode == Opcode::kReserveSpace || header.opcode == Opcode::kReleaseSpace) &&
      (request.runs.size() != 1 || range.block_count > kMaxDataBlockCount)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a space reservation has 1 run and at most {} blocks, not {} runs and {} blocks",
                      kMaxDataBlockCount, request.runs.size(), range.block_count);
  }
  TWINBLOCK_RETURN_IF_ERROR(validate_runs(range, to_span(request.runs)));
  if (entry.payload_kind == PayloadKind::kRunsAndData) return validate_write(request);
  if (!request.data.empty() || (!request.runs.empty() && entry.payload_kind == PayloadKind::kNone)) {
    return make_error(ErrorCode::kInvalidArgument, "opcode {} takes no such payload",
                      to_integer(header.opcode));
  }
  return {};
}

}  // namespace twinblock
