#pragma once

#include "sim/seed_runner.h"

namespace twinblock::sim {

// Proves that the checks can fail. For each protocol rule, it searches for a seed that violates a guarantee
// with the rule disabled and passes with it enabled, and prints one line. Returns whether it found all of
// them. An empty `selected_rules` selects all.
bool check_rules(RunnerOptions options, bool includes_slow_rules,
                 const std::set<ProtocolRule>& selected_rules);

}  // namespace twinblock::sim
