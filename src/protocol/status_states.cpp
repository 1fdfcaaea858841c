#include "protocol/status_states.h"

#include <algorithm>
#include <array>
#include <span>

#include "base/ids.h"

namespace twinblock {
namespace {

// In the order of the enumerators.
constexpr auto kHealthNames = std::to_array<std::string_view>({"ok", "degraded", "unavailable"});
constexpr auto kTargetStateNames = std::to_array<std::string_view>(
    {"up", "down", "stopping", "stopped", "draining", "drained", "quarantined"});
constexpr auto kDriveStateNames =
    std::to_array<std::string_view>({"up", "down", "stopped", "draining", "drained", "slow", "hung", "failed",
                                     "foreign", "duplicate", "moved"});

template <typename Enum>
std::optional<Enum> find_enumerator(std::span<const std::string_view> names, std::string_view name) {
  const auto entry = std::ranges::find(names, name);
  if (entry == names.end()) return std::nullopt;
  return static_cast<Enum>(entry - names.begin());
}

}  // namespace

std::string get_health_name(Health health) { return std::string(kHealthNames.at(to_integer(health))); }
std::string get_state_name(TargetState state) { return std::string(kTargetStateNames.at(to_integer(state))); }
std::string get_state_name(DriveState state) { return std::string(kDriveStateNames.at(to_integer(state))); }

std::optional<Health> parse_health(std::string_view name) {
  return find_enumerator<Health>(kHealthNames, name);
}

std::optional<TargetState> parse_target_state(std::string_view name) {
  return find_enumerator<TargetState>(kTargetStateNames, name);
}

std::optional<DriveState> parse_drive_state(std::string_view name) {
  return find_enumerator<DriveState>(kDriveStateNames, name);
}

}  // namespace twinblock
