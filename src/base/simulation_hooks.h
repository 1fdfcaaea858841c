#pragma once

#include <cstdint>
#include <string_view>

namespace twinblock {

enum class ProtocolRule : uint8_t {
#define TWINBLOCK_PROTOCOL_RULE(enumerator, name) enumerator,
#include "base/protocol_rules.inc"
#undef TWINBLOCK_PROTOCOL_RULE
};

#ifdef TWINBLOCK_SIMULATION

class SimulationHooks {
 public:
  virtual ~SimulationHooks() = default;
  virtual bool is_rule_enabled(ProtocolRule rule) = 0;
  virtual void mark_coverage(std::string_view mark) = 0;
  virtual bool should_inject_fault(std::string_view fault_point) = 0;
};

inline thread_local SimulationHooks* simulation_hooks = nullptr;

// The simulator disables one protocol rule at a time to prove that its checks can fail.
inline bool is_rule_enabled(ProtocolRule rule) {
  return simulation_hooks == nullptr || simulation_hooks->is_rule_enabled(rule);
}
// Records that a rare branch ran.
inline void mark_coverage(std::string_view mark) {
  if (simulation_hooks != nullptr) simulation_hooks->mark_coverage(mark);
}
// Selects a legal but rare path, as the seed decides.
inline bool should_inject_fault(std::string_view fault_point) {
  return simulation_hooks != nullptr && simulation_hooks->should_inject_fault(fault_point);
}

#else

consteval bool is_rule_enabled(ProtocolRule /*rule*/) { return true; }
constexpr void mark_coverage(std::string_view /*mark*/) {}
consteval bool should_inject_fault(std::string_view /*fault_point*/) { return false; }

#endif

}  // namespace twinblock
