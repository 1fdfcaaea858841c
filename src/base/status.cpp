#include "base/status.h"

#include <array>
#include <cerrno>
#include <system_error>

namespace twinblock {
namespace {

ErrorCode convert_error_number(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case EEXIST:
      return ErrorCode::kAlreadyExists;
    case EACCES:
    case EPERM:
      return ErrorCode::kPermissionDenied;
    case EBUSY:
    case EADDRINUSE:
    case EWOULDBLOCK:
      return ErrorCode::kBusy;
    case ENOSPC:
    case EDQUOT:
      return ErrorCode::kNoSpace;
    case ETIMEDOUT:
      return ErrorCode::kTimeout;
    case ECONNREFUSED:
    case ECONNRESET:
    case EPIPE:
    case EHOSTUNREACH:
    case ENETUNREACH:
      return ErrorCode::kUnavailable;
    default:
      return ErrorCode::kIoError;
  }
}

}  // namespace

std::string_view get_error_name(ErrorCode code) {
  static constexpr auto kNames = std::to_array<std::string_view>({"ok",
                                                                  "invalid argument",
                                                                  "out of range",
                                                                  "not found",
                                                                  "already exists",
                                                                  "permission denied",
                                                                  "busy",
                                                                  "no space",
                                                                  "timeout",
                                                                  "unavailable",
                                                                  "IO error",
                                                                  "data loss",
                                                                  "unsupported version",
                                                                  "fenced",
                                                                  "read-only",
                                                                  "miscompare",
                                                                  "reservation conflict",
                                                                  "not leader",
                                                                  "stale epoch",
                                                                  "not ready",
                                                                  "retry",
                                                                  "lock busy",
                                                                  "lock not held",
                                                                  "stale layer"});
  const auto index = static_cast<size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown error";
}

Status make_system_error(int error_number, std::string_view operation) {
  return make_error(convert_error_number(error_number), "{}: {}", operation,
                    std::generic_category().message(error_number));
}

}  // namespace twinblock
