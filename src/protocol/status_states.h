// The states that the cluster status carries as strings.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace twinblock {

enum class Health : uint8_t { kOk, kDegraded, kUnavailable };
enum class TargetState : uint8_t { kUp, kDown, kStopping, kStopped, kDraining, kDrained, kQuarantined };
enum class DriveState : uint8_t {
  kUp,
  kDown,
  kStopped,
  kDraining,
  kDrained,
  kSlow,
  kHung,
  kFailed,
  kForeign,
  kDuplicate,
  kMoved,
};

std::string get_health_name(Health health);
std::string get_state_name(TargetState state);
std::string get_state_name(DriveState state);

// These are empty for an unknown name, which a later release may send.
std::optional<Health> parse_health(std::string_view name);
std::optional<TargetState> parse_target_state(std::string_view name);
std::optional<DriveState> parse_drive_state(std::string_view name);

}  // namespace twinblock
