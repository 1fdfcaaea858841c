#include "frontend/nvme_tcp/io_commands.h"

#include <vector>

namespace twinblock::nvme {
namespace {

StatusCode to_status_code(const Status& status) {
  switch (status.get_code()) {
    case ErrorCode::kOk:
      return kSuccess;
    case ErrorCode::kInvalidArgument:
      return kInvalidField;
    case ErrorCode::kOutOfRange:
      return kLbaOutOfRange;
    case ErrorCode::kNoSpace:
      return kCapacityExceeded;
    case ErrorCode::kReadOnly:
      return kNamespaceWriteProtected;
    case ErrorCode::kReservationConflict:
      return kReservationConflict;
    case ErrorCode::kMiscompare:
      return kCompareFailure;
    case ErrorCode::kDataLoss:
      return kUnrecoveredReadError;
    case ErrorCode::kFenced:
      return kNamespaceNotReady;
    default:
      return kInternalError;
  }
}

// Saturates, so that a huge sector number is out of range instead of wrapping around.
uint64_t to_bytes_saturated(const ExportRequest& request, uint64_t sector_count) {
  const uint64_t sector_size_bytes = request.get_export().get_sector_size_bytes();
  return std::min(sector_count, UINT64_MAX / sector_size_bytes) * sector_size_bytes;
}
uint64_t get_offset_bytes(const ExportRequest& request, const Command& command) {
  return to_bytes_saturated(request, command.get_first_sector());
}
uint64_t get_size_bytes(const ExportRequest& request, const Command& command) {
  return to_bytes_saturated(request, command.get_sector_count());
}

Task<CommandResult> execute_compare(ExportRequest& request, Command command, Buffer expected) {
  Buffer stored(expected.size());
  const Status status = co_await request.read(get_offset_bytes(request, command), stored);
  if (!status.is_ok()) co_return to_status_code(status);
  co_return std::ranges::equal(stored, expected) ? kSuccess : kCompareFailure;
}

// Returns the ranges to deallocate, or nothing if `data` is too short.
std::optional<std::vector<ByteRange>> parse_deallocated_ranges(const ExportRequest& request,
                                                               const Command& command, ByteSpan data) {
  const size_t range_count = (command.dword10 & 0xff) + 1;
  if (data.size() < range_count * sizeof(DatasetRange)) return std::nullopt;
  std::vector<ByteRange> ranges;
  if ((command.dword11 & kDatasetDeallocate) == 0) return ranges;  // The other attributes are hints.
  for (size_t index = 0; index < range_count; ++index) {
    const auto range = load_object<DatasetRange>(data.subspan(index * sizeof(DatasetRange)));
    ranges.push_back(
        {to_bytes_saturated(request, range.first_sector), to_bytes_saturated(request, range.sector_count)});
  }
  return ranges;
}

Task<CommandResult> execute_dataset_management(ExportRequest& request, Command command, ByteSpan data) {
  const std::optional<std::vector<ByteRange>> ranges = parse_deallocated_ranges(request, command, data);
  if (!ranges) co_return kInvalidSglLength;
  for (const ByteRange& range : *ranges) {
    const Status status = request.get_export().check_range(range.offset_bytes, range.size_bytes);
    if (!status.is_ok()) co_return to_status_code(status);
  }
  co_return to_status_code(co_await request.write_zeroes(*ranges));
}

pb::ReservationAction find_reservation_action(const Command& command) {
  static constexpr std::array kRegisterActions{
      pb::RESERVATION_ACTION_REGISTER, pb::RESERVATION_ACTION_UNREGISTER, pb::RESERVATION_ACTION_REPLACE};
  static constexpr std::array kAcquireActions{pb::RESERVATION_ACTION_ACQUIRE, pb::RESERVATION_ACTION_PREEMPT,
                                              pb::RESERVATION_ACTION_PREEMPT_AND_ABORT};
  static constexpr std::array kReleaseActions{pb::RESERVATION_ACTION_RELEASE, pb::RESERVATION_ACTION_CLEAR};
  std::span<const pb::ReservationAction> actions = kReleaseActions;
  if (command.opcode == kReservationRegister) actions = kRegisterActions;
  if (command.opcode == kReservationAcquire) actions = kAcquireActions;
  const size_t index = command.dword10 & 7;
  return index < actions.size() ? actions[index] : pb::RESERVATION_ACTION_REPORT;
}

// Reservations always persist, so the CPTPL field of a Register command has no effect.
Task<CommandResult> execute_reservation_change(IoContext context, Command command, ByteSpan data) {
  const bool is_register = command.opcode == kReservationRegister;
  const bool has_other_key = command.opcode != kReservationRelease;
  const bool ignores_current_key = (command.dword10 & 8) != 0;
  const int type = is_register ? 0 : static_cast<int>(command.dword10 >> 8 & 0xff);
  const pb::ReservationAction action = find_reservation_action(command);
  if (data.size() < (has_other_key ? 2 : 1) * sizeof(uint64_t)) co_return kInvalidSglLength;
  if (action == pb::RESERVATION_ACTION_REPORT || !pb::ReservationType_IsValid(type) ||
      (ignores_current_key && !is_register)) {
    co_return kInvalidField;
  }
  pb::ReservationRequest request;
  request.set_action(action);
  request.set_type(static_cast<pb::ReservationType>(type));
  request.set_current_key(load_object<uint64_t>(data));
  if (has_other_key) request.set_other_key(load_object<uint64_t>(data.subspan(sizeof(uint64_t))));
  request.set_ignore_current_key(ignores_current_key);
  request.set_host_id(std::string(context.host_id));
  co_return to_status_code((co_await context.request.change_reservation(std::move(request))).get_status());
}

Task<CommandResult> execute_reservation_report(IoContext context, Command command) {
  constexpr size_t kEntrySizeBytes = 64;  // Also the size of the header.
  // Fabrics hosts have 128-bit identifiers, which only the extended structure can hold.
  if ((command.dword11 & 1) == 0) co_return kHostIdentifierInconsistent;
  const Result<pb::Reservation> reservation = co_await context.request.get_export().change_reservation({});
  if (!reservation.is_ok()) co_return to_status_code(reservation.get_status());

  StructureBuilder report((1 + reservation->registrants_size()) * kEntrySizeBytes);
  report.set<uint32_t>(0, reservation->generation());
  report.set<uint8_t>(4, reservation->type());
  report.set<uint16_t>(5, reservation->registrants_size());
  report.set<uint8_t>(9, 1);  // PTPLS
  size_t offset = 0;
  for (const pb::Registrant& registrant : reservation->registrants()) {
    offset += kEntrySizeBytes;
    const std::string_view host_id = registrant.host_id();
    report.set<uint16_t>(offset, host_id == context.host_id ? context.controller_id : kDynamicControllerId);
    report.set<uint8_t>(offset + 2, registrant.is_holder() ? 1 : 0);
    report.set<uint64_t>(offset + 8, registrant.key());
    report.set_bytes(offset + 16, to_bytes(host_id.substr(0, sizeof(HostId))));
  }
  co_return report.take_bytes();
}

StatusCode check_transfer(const ExportRequest& request, const Command& command) {
  if (command.namespace_id != kNamespaceId) return kInvalidNamespace;
  if (get_size_bytes(request, command) > kMaxTransferBytes) return kInvalidField;
  return get_size_bytes(request, command) == command.sgl_size_bytes ? kSuccess : kInvalidSglLength;
}

}  // namespace

bool is_data_modifying(const Command& command) {
  return command.opcode == kWrite || command.opcode == kWriteZeroes || command.opcode == kDatasetManagement;
}

void record_held_command(ExportRequest& request, const Command& command, ByteSpan data) {
  // The first command of a pair has its range, and the second may not have arrived.
  if (command.opcode == kCompare && command.get_fusion() == kFusedFirst) {
    return request.record_held_write(WriteRecord::Kind::kCompareAndWrite,
                                     {get_offset_bytes(request, command), get_size_bytes(request, command)});
  }
  if (!is_data_modifying(command) || command.get_fusion() != kNotFused) return;
  if (command.opcode == kDatasetManagement && data.size() < command.sgl_size_bytes)
    return request.record_unparsed_write(WriteRecord::Kind::kZeroes);
  std::vector<ByteRange> ranges{{get_offset_bytes(request, command), get_size_bytes(request, command)}};
  if (command.opcode == kDatasetManagement)
    ranges = parse_deallocated_ranges(request, command, data).value_or(std::vector<ByteRange>());
  for (const ByteRange& range : ranges) {
    request.record_held_write(
        command.opcode == kWrite ? WriteRecord::Kind::kData : WriteRecord::Kind::kZeroes, range);
  }
}

Task<CommandResult> execute_io_command(IoContext context, Command command, ByteSpan data) {
  ExportRequest& request = context.request;
  Export& exported = request.get_export();
  if (command.opcode == kRead || command.opcode == kWrite || command.opcode == kCompare) {
    if (const StatusCode status = check_transfer(request, command); status != kSuccess) co_return status;
  } else if (command.namespace_id != kNamespaceId &&
             (command.opcode != kFlush || command.namespace_id != kAllNamespaces)) {
    co_return kInvalidNamespace;
  }
  switch (command.opcode) {
    case kRead: {
      CommandResult result{Buffer(command.sgl_size_bytes)};
      result.status = to_status_code(co_await request.read(get_offset_bytes(request, command), result.data));
      co_return result;
    }
    case kWrite:
      co_return to_status_code(co_await request.write(get_offset_bytes(request, command), data));
    case kFlush:
      if (exported.has_write_conflict()) co_return kReservationConflict;
      co_return to_status_code(co_await exported.flush());
    case kWriteZeroes:
      co_return to_status_code(co_await request.write_zeroes(get_offset_bytes(request, command),
                                                             get_size_bytes(request, command)));
    case kCompare:
      co_return co_await execute_compare(request, command, Buffer(data));
    case kDatasetManagement:
      co_return co_await execute_dataset_management(request, command, data);
    case kReservationRegister:
    case kReservationAcquire:
    case kReservationRelease:
      co_return co_await execute_reservation_change(context, command, data);
    case kReservationReport:
      co_return co_await execute_reservation_report(context, command);
    default:
      co_return kInvalidOpcode;
  }
}

Task<FusedStatuses> execute_compare_and_write(ExportRequest& request, Command compare, ByteSpan expected,
                                              Command write, ByteSpan data) {
  if (compare.opcode != kCompare || write.opcode != kWrite ||
      compare.get_first_sector() != write.get_first_sector() ||
      compare.get_sector_count() != write.get_sector_count()) {
    co_return {kInvalidField, kInvalidField};
  }
  if (const StatusCode status = check_transfer(request, compare); status != kSuccess)
    co_return {status, kFusedCommandFailed};
  if (const StatusCode status = check_transfer(request, write); status != kSuccess)
    co_return {kFusedCommandFailed, status};
  const uint64_t offset_bytes = get_offset_bytes(request, write);
  if (offset_bytes % kBlockSize + data.size() > kBlockSize)
    co_return {kAtomicWriteUnitExceeded, kAtomicWriteUnitExceeded};
  const StatusCode status = to_status_code(co_await request.compare_and_write(offset_bytes, expected, data));
  // kFusedCommandFailed states that nothing was written, which is unknown after most errors.
  const bool has_compare_failed = status == kCompareFailure || status == kLbaOutOfRange;
  co_return {status, has_compare_failed ? kFusedCommandFailed : status};
}

}  // namespace twinblock::nvme
