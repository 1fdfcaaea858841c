#include "sim/rule_check.h"

#include "sim/seed_execution.h"

namespace twinblock::sim {
namespace {

constexpr uint64_t kMaxSeedCount = 500'000;

struct Rule {
  const char* name;  // The argument of is_rule_enabled().
  const char* description;
  bool is_slow = false;  // Takes too many seeds for every CI run.
};

constexpr auto kRules = std::to_array<Rule>({
    {"epoch_check", "T1: the epoch check"},
    {"fence_check", "T1: the fence check"},
    {"reservation_check", "T1: the reservation check"},
    {"T2", "T2: version order"},
    {"sync", "T3: the sync before an acknowledgement"},
    {"t6", "T6: grant counts", true},
    {"token_probe", "C1: the token probe"},
    {"read_probe", "C1: the read probe"},
    {"repair_to_syncing", "C1: repair includes syncing replicas"},
    {"c2_keep_version", "C2: a retry keeps its version"},
    {"c3", "C3: repair stays in its epoch"},
    {"exclusive_local_lock", "The local lock of an exclusive attachment"},
    {"l2_exact_version", "L2: exact versions"},
    {"l3", "L3: a locked write needs its lock"},
    {"l4_continuity", "L4: the lock was held throughout"},
    {"t7", "T7: only a higher version supersedes"},
    {"l6_revocation", "L6: a probe revokes range locks"},
    {"l7", "L7: a write needs its range lock"},
    {"l8_keep_version", "L8: a received write keeps its version", true},
    {"e5", "E5: suspect blocks"},
    {"f1_repair", "F1: repair before the report"},
    {"f1_wait_before_attach", "F1: fence before a conflicting attach", true},
    {"r1", "R1: a copy keeps its version"},
    {"r3", "R3: background repair"},
    {"R4", "R4: checksums"},
});

bool check_rule(const Rule& rule, RunnerOptions options) {
  const uint64_t first_seed = options.first_seed;
  while (options.first_seed - first_seed < kMaxSeedCount) {
    options.seed_count = kMaxSeedCount - (options.first_seed - first_seed);
    const RunnerReport report = run_seeds(options, {.disabled_rules = {rule.name}});
    if (report.failures.empty()) break;
    for (const auto& [seed, check] : report.failures) {
      // A crash or a stall would not show that a check works.
      if (!check.starts_with('G') && check != "reservation") continue;
      if (run_seed(seed, {}).violation) continue;
      fmt::print("caught  {:<44} --disable-rule {:<22} --seed {:<7} {}\n", rule.description, rule.name, seed,
                 check);
      return true;
    }
    options.first_seed += report.seed_count;
  }
  fmt::print("MISSED  {:<44} --disable-rule {} in {} seeds\n", rule.description, rule.name, kMaxSeedCount);
  return false;
}

}  // namespace

bool check_rules(RunnerOptions options, bool includes_slow_rules) {
  options.prints_failures = false;
  bool are_all_caught = true;
  for (const Rule& rule : kRules) {
    if (includes_slow_rules || !rule.is_slow) are_all_caught &= check_rule(rule, options);
  }
  return are_all_caught;
}

}  // namespace twinblock::sim
