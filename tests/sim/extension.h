// Lets a source file add faults, a workload and checks to every run, without a change to another file:
//
//   const ExtensionRegistration kRegistration({
//       .name = "lost_reply",
//       .create = create_extension<LostReplies>,
//       .faults = {{"lost_reply", call_method<&LostReplies::drop_reply>, 2}},
//   });
#pragma once

#include "sim/client_machine.h"

namespace twinblock::sim {

class DamageLog;
class FaultInjector;
class LossOracle;

// All of these outlive the extensions.
struct RunComponents {
  RunContext& context;
  Cluster& cluster;
  std::deque<ClientMachine>& clients;
  FaultInjector& injector;
  LossOracle& oracle;
  DamageLog& damage;
};

// One instance per run, constructed before the cluster has started. The methods are called in this order,
// outside all processes, so they may run the simulation. A violation skips all but check_history().
class Extension {
 public:
  virtual ~Extension() = default;

  // The servers have started, and no virtual time has passed.
  virtual void start_cluster() {}
  // The volumes of the scenario exist, and no fault has been injected.
  virtual void start_workload() {}
  // All faults have ended, but the cluster may still need time or an operator.
  virtual void stop_workload() {}
  // Whether the operator must replace each failed drive before check_healthy_cluster().
  virtual bool needs_all_drives() const { return false; }
  // The cluster has healed. The final reads, which preempt attachments, follow.
  virtual void check_healthy_cluster() {}
  // The final reads are done, so the cluster need not heal from what this does.
  virtual void finish_run() {}
  virtual void check_history() {}
};

struct ExtensionFault {
  const char* name;  // A value of --faults.
  void (*inject)(Extension&);
  uint32_t weight = 1;           // The built-in faults have 1 to 5.
  int min_scenario_version = 1;  // In earlier ones, only --faults selects it.
};

struct ExtensionType {
  std::string_view name;
  std::unique_ptr<Extension> (*create)(const RunComponents&);
  std::vector<ExtensionFault> faults;
};

// Ordered by name, so that a seed does not depend on the link order.
inline std::map<std::string_view, ExtensionType>& get_extension_types() {
  static std::map<std::string_view, ExtensionType> types;
  return types;
}

struct ExtensionRegistration {
  explicit ExtensionRegistration(const ExtensionType& type) {
    TWINBLOCK_CHECK(get_extension_types().emplace(type.name, type).second);
  }
};

template <typename Derived>
std::unique_ptr<Extension> create_extension(const RunComponents& components) {
  return std::make_unique<Derived>(components);
}

template <auto Method>
void call_method(Extension& extension) {
  [&]<typename Derived>(void (Derived::*method)()) { (static_cast<Derived&>(extension).*method)(); }(Method);
}

}  // namespace twinblock::sim
