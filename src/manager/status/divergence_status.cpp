#include "manager/status/divergence_status.h"

#include <fmt/format.h>

#include "base/quoted_text.h"

namespace twinblock::manager {
namespace {

void add_diverged_shards(const ClusterState& state, ProblemList& problems) {
  if (state.diverged_shards.empty()) return;
  ProblemScope scope{.key = "shards"};
  NameSet drives;
  std::set<uint32_t> group_ids;
  for (const auto& [id, shard] : state.diverged_shards) {
    scope.targets.insert(shard.target_name);
    group_ids.insert(shard.group_ids.begin(), shard.group_ids.end());
    for (const std::string& path : shard.drive_paths)
      drives.insert(fmt::format("{} {}", shard.target_name, quote_text(path)));
  }
  for (const uint32_t id : group_ids) scope.groups.push_back(&state.groups.at(GroupId{id}));
  problems.add_problem(
      pb::PROBLEM_CAUSE_DRIVE_DIVERGED,
      fmt::format(
          "{} groups have continued without drives that a forced recovery or restored metadata lacked "
          "({}), so the shards of those drives are not used",
          group_ids.size(), fmt::join(drives, ", ")),
      "stop their targets, and take out or format those drives; to keep their data instead, stop the targets "
      "that now hold these groups, and run `twinblock cluster recover-metadata --allow-missing-targets`",
      std::move(scope));
}

void add_unknown_branches(const ClusterState& state, ProblemList& problems) {
  GroupList groups;
  for (const auto& [id, group] : state.groups) {
    if (group.stored->has_unknown_branch && !group.volumes.empty()) groups.push_back(&group);
  }
  if (groups.empty()) return;
  problems.add_problem(
      pb::PROBLEM_CAUSE_DRIVE_DIVERGED,
      fmt::format("{} groups may have later writes on diverged drives, so their volumes cannot be attached",
                  groups.size()),
      "run `twinblock cluster recover-metadata` with those drives, which names both sides, or give up those "
      "writes with `twinblock cluster confirm-metadata`",
      {.key = "groups", .groups = groups});
}

}  // namespace

void add_divergence_problems(const ClusterState& state, ProblemList& problems) {
  add_diverged_shards(state, problems);
  add_unknown_branches(state, problems);
}

}  // namespace twinblock::manager
