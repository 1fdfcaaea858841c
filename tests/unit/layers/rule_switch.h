// Lets a test prove that it needs a protocol rule. Its parameter says whether the rule is disabled, which
// only the simulation preset can do.
#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "base/simulation_hooks.h"

namespace twinblock {

#ifdef TWINBLOCK_SIMULATION
class DisabledRule final : private SimulationHooks {
 public:
  explicit DisabledRule(ProtocolRule rule) : rule_(rule) { simulation_hooks = this; }
  ~DisabledRule() override { simulation_hooks = nullptr; }

 private:
  bool is_rule_enabled(ProtocolRule rule) override { return rule != rule_; }
  void mark_coverage(std::string_view /*mark*/) override {}
  bool should_inject_fault(std::string_view /*fault_point*/) override { return false; }

  ProtocolRule rule_;
};

inline auto list_rule_states() { return testing::Bool(); }
#else
struct DisabledRule {
  explicit DisabledRule(ProtocolRule /*rule*/) { ADD_FAILURE() << "this build cannot disable a rule"; }
};

inline auto list_rule_states() { return testing::Values(false); }
#endif

class RuleSwitch : public testing::WithParamInterface<bool> {
 protected:
  void select_rule(ProtocolRule rule) {
    if (GetParam()) disabled_rule_.emplace(rule);
  }
  // The result must be the first with the rule, and the second without it.
  template <typename Value>
  static void expect_result(const Value& result, const std::type_identity_t<Value>& with_rule,
                            const std::type_identity_t<Value>& without_rule) {
    EXPECT_EQ(result, GetParam() ? without_rule : with_rule);
  }

 private:
  std::optional<DisabledRule> disabled_rule_;
};

}  // namespace twinblock
