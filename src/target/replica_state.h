// The two state machines of a Replica, and their legal transitions.
#pragma once

#include <cstdint>

namespace twinblock {

// Each state includes the properties of those before it.
enum class ServiceState : uint8_t {
  kAbsent,
  kFormer,         // The drive stores the replica.
  kInstalled,      // The installed epoch names this incarnation, and is the newest that the replica knows.
  kServingAgents,  // That epoch is active. A merge or salvage admits only recovery agents.
  kServingReads,   // An epoch with one replica admits clients, but no client's write.
  kServingWrites,
};

constexpr bool is_legal_transition(ServiceState from, ServiceState to) {
  if (to == ServiceState::kInstalled) return true;
  if (to > ServiceState::kInstalled) return from == ServiceState::kInstalled;
  return to == ServiceState::kFormer ? from <= ServiceState::kInstalled : from == ServiceState::kFormer;
}

// Damaged metadata makes blocks suspect. They stay so until they are copied or marked as lost.
enum class DamageState : uint8_t {
  kIntact,
  kUnhandled,        // No activation has yet shown that the manager treats the replica as restarted.
  kResynchronizing,  // By a copy, merge or salvage.
  kMerged,           // No other replica can supply the blocks that are still suspect.
};

constexpr bool is_legal_transition(DamageState from, DamageState to) {
  if (to == DamageState::kMerged) return from == DamageState::kResynchronizing;
  return to != DamageState::kResynchronizing || from != DamageState::kIntact;
}

}  // namespace twinblock
