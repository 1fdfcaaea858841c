// A deleted volume that is retained has a reserved name, so that its own is free and no request finds it.
#pragma once

#include "base/status.h"

namespace twinblock {

constexpr int64_t kMaxRetentionSeconds = int64_t{365} * 24 * 3600;

inline std::string make_retained_name(std::string_view name, uint64_t volume_id) {
  return fmt::format("{}~deleted-{}", name, volume_id);
}

inline std::string get_name_before_deletion(const std::string& retained_name) {
  return retained_name.substr(0, retained_name.find('~'));
}

// Precondition: `match_count`, the number of retained volumes with `name` and any nonzero `volume_id`, is
// not 1.
inline Status make_retained_name_error(const std::string& name, size_t match_count, uint64_t volume_id = 0) {
  if (match_count == 0) {
    return make_error(ErrorCode::kNotFound,
                      "no deleted volume {}{} is retained; see `twinblock volume list --deleted`", name,
                      volume_id == 0 ? "" : fmt::format(" with id {}", volume_id));
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} deleted volumes have the name {}; select one by its id in `twinblock volume list --deleted`",
      match_count, name);
}

inline Status validate_retention(int64_t retention_seconds) {
  if (retention_seconds >= 1 && retention_seconds <= kMaxRetentionSeconds) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the retention must be from 1 second to 365 days, not {} seconds", retention_seconds);
}

}  // namespace twinblock
