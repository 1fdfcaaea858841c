#include <array>

#include "capi/handles.h"

namespace twinblock {
namespace {

// Indexed by twinblock_status.
constexpr std::array kErrorCodes = {ErrorCode::kOk,
                                    ErrorCode::kInvalidArgument,
                                    ErrorCode::kOutOfRange,
                                    ErrorCode::kNotFound,
                                    ErrorCode::kPermissionDenied,
                                    ErrorCode::kBusy,
                                    ErrorCode::kNoSpace,
                                    ErrorCode::kTimeout,
                                    ErrorCode::kUnavailable,
                                    ErrorCode::kIoError,
                                    ErrorCode::kDataLoss,
                                    ErrorCode::kUnsupportedVersion,
                                    ErrorCode::kFenced,
                                    ErrorCode::kReadOnly,
                                    ErrorCode::kMiscompare,
                                    ErrorCode::kReservationConflict,
                                    ErrorCode::kAlreadyExists};
static_assert(kErrorCodes.size() == TWINBLOCK_ALREADY_EXISTS + 1);

// Has no destructor, because exit handlers and other destructors may still call the library.
thread_local std::array<char, 2048> last_error{};

}  // namespace

twinblock_status report_status(const Status& status) {
  if (status.is_ok()) return TWINBLOCK_OK;
  last_error[status.get_message().copy(last_error.data(), last_error.size() - 1)] = '\0';
  const auto* const code = std::ranges::find(kErrorCodes, status.get_code());
  return code == kErrorCodes.end() ? TWINBLOCK_IO_ERROR
                                   : static_cast<twinblock_status>(code - kErrorCodes.begin());
}

twinblock_status report_null_argument(std::string_view parameter_names) {
  return report_status(make_error(ErrorCode::kInvalidArgument, "{} must not be NULL", parameter_names));
}

}  // namespace twinblock

const char* twinblock_get_status_name(twinblock_status status) {
  const auto index = static_cast<size_t>(twinblock::load_enumerator(status));
  if (index >= twinblock::kErrorCodes.size()) return "unknown status";
  // The names are string literals. NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage)
  return twinblock::get_error_name(twinblock::kErrorCodes[index]).data();
}

const char* twinblock_get_last_error() { return twinblock::last_error.data(); }
