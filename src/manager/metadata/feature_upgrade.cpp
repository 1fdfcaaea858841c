#include "manager/metadata/feature_upgrade.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/quoted_text.h"

namespace twinblock::manager {
namespace {

bool is_outdated(const Shard& shard) { return shard.supported_feature_level < kHighestFeatureLevel; }

// The leader has no connection to the standbys, but every target has one to each manager.
std::set<std::string> list_outdated_processes(const ClusterState& state) {
  std::set<std::string> names;
  for (const auto& [name, target] : state.targets) {
    if (target.shards.empty()) names.insert("target " + name);
    for (const auto& [index, shard] : target.shards) {
      // outdated_managers is absent until the first heartbeat.
      if (is_outdated(*shard) || shard->is_unresponsive || !shard->heartbeat.has_outdated_managers())
        names.insert("target " + name);
      for (const std::string& address : shard->heartbeat.outdated_managers().addresses())
        names.insert(fmt::format("the manager at {}", quote_text(address)));
    }
  }
  return names;
}

bool is_upgrading(const ClusterState& state) {
  return state.get_feature_level() < kHighestFeatureLevel && state.cluster->revision() != 0 &&
         !state.targets.empty();
}

std::string_view get_oldest_release(FeatureLevel level) {
  return level < FeatureLevel::kLevel3 ? "1.1.0" : level < FeatureLevel::kLevel4 ? "1.2.0" : "1.3.0";
}

void set_highest_feature_level(ClusterState& state) {
  spdlog::info("the feature level is now {}", to_integer(kHighestFeatureLevel));
  state.edit_cluster().set_feature_level(to_integer(kHighestFeatureLevel));
}

}  // namespace

void initialize_feature_level(ClusterState& state) {
  if (state.get_feature_level() < kHighestFeatureLevel &&
      std::ranges::none_of(state.shards, [](const auto& entry) { return is_outdated(entry.second); }))
    set_highest_feature_level(state);
}

void raise_feature_level(ClusterState& state) {
  if (!is_upgrading(state) || !list_outdated_processes(state).empty()) return;
  set_highest_feature_level(state);
  // The votes store the level on the drives, from which a metadata recovery takes it.
  state.request_majority();
}

std::optional<pb::Problem> find_upgrade_problem(const ClusterState& state) {
  if (!is_upgrading(state)) return std::nullopt;
  const std::set<std::string> names = list_outdated_processes(state);
  pb::Problem problem;
  problem.set_cause(pb::PROBLEM_CAUSE_UPGRADE_INCOMPLETE);
  const FeatureLevel level = state.get_feature_level();
  problem.set_description(
      fmt::format("the cluster is at feature level {}, so only the guarantees of release {} hold",
                  to_integer(level), get_oldest_release(level)));
  problem.set_action(names.empty() ? "wait: the level is about to rise"
                                   : fmt::format("upgrade and start, or remove, {}", fmt::join(names, ", ")));
  return problem;
}

}  // namespace twinblock::manager
