#include "manager/health/link_problems.h"

#include <fmt/format.h>

namespace twinblock::manager {

std::vector<pb::Problem> list_link_problems(const Target& target, TimePoint now) {
  std::vector<pb::Problem> problems;
  if (std::ranges::none_of(target.drives, [](const auto& entry) { return entry.second->is_reachable(); }))
    return problems;
  const auto add_problem = [&](std::string description) {
    pb::Problem& problem = problems.emplace_back();
    problem.set_description(std::move(description));
    problem.set_action("check the route, firewall and MTU between them, and the advertised address");
  };
  if (const auto& reports = target.unreachable_reports; !reports.empty()) {
    add_problem(fmt::format("{} nodes (first: {}) cannot reach target {}, and their IO waits for it",
                            reports.size(), reports.begin()->first, target.get_name()));
  }
  for (const auto& [peer_name, blocked_until] : target.blocked_peers_until) {
    if (now >= blocked_until) continue;
    add_problem(
        fmt::format("target {} could not reach target {} in the last 30 s; fences and repairs wait in "
                    "the groups that keep both",
                    target.get_name(), peer_name));
  }
  return problems;
}

const char* describe_eviction_cause(pb::EvictionCause cause) {
  switch (cause) {
    case pb::EVICTION_CAUSE_SLOW_SHARD:
      return "its target answers far more slowly than its peers";
    case pb::EVICTION_CAUSE_SLOW_FOR_NODES:
      return "most of its nodes measure it as far slower than its mirrors";
    case pb::EVICTION_CAUSE_UNREACHABLE:
      return "nodes or other targets could not reach its target";
    default:
      return "its commits or reads take far longer than those of its peers";
  }
}

}  // namespace twinblock::manager
