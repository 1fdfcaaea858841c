#include "manager/metadata/feature_upgrade.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/quoted_text.h"
#include "manager/metadata/history_id.h"
#include "protocol/control_channel.h"

namespace twinblock::manager {
namespace {

// The leader has no connection to the standbys, but every target has one to each manager.
std::set<std::string> list_outdated_processes(const ClusterState& state) {
  std::set<std::string> names;
  for (const auto& [name, target] : state.targets) {
    if (target.shards.empty()) names.insert("target " + name);
    for (const auto& [index, shard] : target.shards) {
      // Release 1.0.0 omits the field.
      if (shard->is_silent || !shard->heartbeat.has_outdated_managers()) names.insert("target " + name);
      for (const std::string& address : shard->heartbeat.outdated_managers().addresses())
        names.insert(fmt::format("the manager at {}", quote_text(address)));
    }
  }
  return names;
}

bool is_upgrading(const ClusterState& state) {
  return state.get_feature_level() < kHighestFeatureLevel && !state.targets.empty();
}

void set_highest_feature_level(ClusterState& state) {
  spdlog::info("the feature level is now {}", to_integer(kHighestFeatureLevel));
  state.edit_cluster().set_feature_level(to_integer(kHighestFeatureLevel));
  if (state.cluster->history_id() == 0)
    state.edit_cluster().set_history_id(generate_history_id(state.environment.get_random()));
  state.quorum.confirmed_revision = state.cluster->revision();
  state.request_majority();
}

}  // namespace

void initialize_feature_level(ClusterState& state, const Shard& first_shard) {
  if (is_upgrading(state) && first_shard.protocol_version == kMaxControlProtocolVersion)
    set_highest_feature_level(state);
}

void raise_feature_level(ClusterState& state) {
  if (is_upgrading(state) && list_outdated_processes(state).empty()) set_highest_feature_level(state);
}

std::optional<pb::Problem> find_upgrade_problem(const ClusterState& state) {
  if (!is_upgrading(state)) return std::nullopt;
  const std::set<std::string> names = list_outdated_processes(state);
  pb::Problem problem;
  problem.set_cause(pb::PROBLEM_CAUSE_UPGRADE_INCOMPLETE);
  problem.set_description(
      "the cluster is at feature level 1, with the guarantees of release 1.0.0: a restored drive, a damaged "
      "last commit or old metadata can return old data, and block data may be unencrypted");
  problem.set_action(names.empty() ? "wait: the level is about to rise"
                                   : fmt::format("upgrade and start, or remove, {}", fmt::join(names, ", ")));
  return problem;
}

}  // namespace twinblock::manager
