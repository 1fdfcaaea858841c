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

inline Status validate_retention(int64_t retention_seconds) {
  if (retention_seconds >= 1 && retention_seconds <= kMaxRetentionSeconds) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the retention must be from 1 second to 365 days, not {} seconds", retention_seconds);
}

}  // namespace twinblock
