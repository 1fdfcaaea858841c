#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace twinblock {

// The values are part of the data and control protocols: append only.
enum class ErrorCode : uint8_t {
  kOk = 0,
  kInvalidArgument,
  kOutOfRange,
  kNotFound,
  kAlreadyExists,
  kPermissionDenied,
  kBusy,  // A conflicting attachment or operation exists.
  kNoSpace,
  kTimeout,
  kUnavailable,  // The peer is unreachable, or the connection was lost.
  kIoError,
  kDataLoss,  // Checksum mismatch, or a block that no replica can supply.
  kUnsupportedVersion,
  kFenced,
  kReadOnly,
  kMiscompare,
  kReservationConflict,
  kNotLeader,
  // The remaining codes steer the data protocol and never reach an application.
  kStaleEpoch,   // The target has a newer epoch, or no longer holds the replica.
  kNotReady,     // The target has not yet received the epoch or the attachment.
  kRetry,        // T6: the grant count is stale.
  kLockBusy,     // L1: a try-lock failed.
  kLockNotHeld,  // L3
  kStaleLayer,   // S3: the replica has a newer live layer, or the addressed layer is removed.
};

std::string_view get_error_name(ErrorCode code);

class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(ErrorCode code) : code_(code) {}
  Status(ErrorCode code, std::string message)
      : code_(code), message_(std::make_shared<const std::string>(std::move(message))) {}

  bool is_ok() const { return code_ == ErrorCode::kOk; }
  ErrorCode get_code() const { return code_; }
  // Returns the name of the code if the status has no message.
  std::string_view get_message() const { return message_ ? *message_ : get_error_name(code_); }

 private:
  ErrorCode code_ = ErrorCode::kOk;
  std::shared_ptr<const std::string> message_;
};

template <typename... Arguments>
Status make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Maps a positive errno value to a status with the message "<operation>: <description>".
Status make_system_error(int error_number, std::string_view operation);

// A value or an error.
template <typename Value>
class [[nodiscard]] Result {
 public:
  template <typename Source = Value>
    requires(std::is_convertible_v<Source, Value> && !std::is_convertible_v<Source, Status>)
  Result(Source&& value) : value_(std::in_place, std::forward<Source>(value)) {}
  Result(Status status) : status_(std::move(status)) { TWINBLOCK_CHECK(!status_.is_ok()); }
  Result(ErrorCode code) : Result(Status(code)) {}

  bool is_ok() const { return status_.is_ok(); }
  ErrorCode get_code() const { return status_.get_code(); }
  const Status& get_status() const { return status_; }

  // Precondition of the accessors: is_ok().
  Value& operator*() {
    TWINBLOCK_CHECK(value_.has_value());
    return *value_;
  }
  const Value& operator*() const {
    TWINBLOCK_CHECK(value_.has_value());
    return *value_;
  }
  Value* operator->() { return &**this; }
  const Value* operator->() const { return &**this; }

 private:
  Status status_;
  std::optional<Value> value_;
};

}  // namespace twinblock

template <>
struct fmt::formatter<twinblock::Status> : fmt::formatter<std::string_view> {
  auto format(const twinblock::Status& status, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(status.get_message(), context);
  }
};

#define TWINBLOCK_RETURN_IF_ERROR(expression)                                   \
  do {                                                                          \
    if (::twinblock::Status error = (expression); !error.is_ok()) return error; \
  } while (false)

#define TWINBLOCK_CO_RETURN_IF_ERROR(expression)                                   \
  do {                                                                             \
    if (::twinblock::Status error = (expression); !error.is_ok()) co_return error; \
  } while (false)
