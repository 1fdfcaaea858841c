#include "manager/status/node_problems.h"

#include "base/quoted_text.h"
#include "protocol/control_channel.h"

namespace twinblock::manager {
namespace {

const char* get_io_remedy(ErrorCode code) {
  switch (code) {
    case ErrorCode::kNoSpace:
      return "discard or delete data, free space under sparse drives, or add drives and run `twinblock "
             "cluster "
             "rebalance`";
    case ErrorCode::kFenced:
      return "the attachments were fenced: detach them, and attach again where the node should have access";
    case ErrorCode::kDataLoss:
      return "list the blocks with `twinblock volume verify`, and overwrite them or restore them from a "
             "backup";
    default:
      return "resolve the other problems of these volumes, and check the log and the network of these nodes";
  }
}

// One problem for each error code.
void add_io_failures(const ClusterState& state, const Observations& observations, ProblemList& problems) {
  struct Failures {
    ProblemScope scope;
    uint64_t error_count = 0;
    const ObservedIoFailure* latest = nullptr;
  };
  std::map<ErrorCode, Failures> failures_by_code;
  for (const auto& [key, failure] : observations.io_failures) {
    const auto volume = state.volumes.find(key.first);
    // A reservation conflict is what the application has asked for.
    if (volume == state.volumes.end() || failure.error_code == ErrorCode::kReservationConflict) continue;
    Failures& failures = failures_by_code[failure.error_code];
    failures.scope.nodes.insert(key.second);
    failures.scope.volumes.push_back(volume->second.get());
    failures.error_count += failure.error_count;
    if (failures.latest == nullptr || failure.time > failures.latest->time) failures.latest = &failure;
  }
  for (auto& [code, failures] : failures_by_code) {
    const bool is_full = code == ErrorCode::kNoSpace;
    failures.scope.key = std::to_string(to_integer(code));
    problems.add_problem(is_full ? pb::PROBLEM_CAUSE_WRITES_OUT_OF_SPACE : pb::PROBLEM_CAUSE_IO_ERRORS,
                         fmt::format("{} {} on {}, the last {} s ago: {}", failures.error_count,
                                     is_full ? "writes failed with no space" : "IO requests failed",
                                     format_names("node", failures.scope.nodes),
                                     (state.get_time() - failures.latest->time) / 1s,
                                     quote_text(failures.latest->error_message)),
                         fmt::format("{}; this is listed until {} s after the last failure",
                                     get_io_remedy(code), kIoFailureLifetime / 1s),
                         failures.scope);
  }
}

void add_down_nodes(const ClusterState& state, const Observations& observations, ProblemList& problems) {
  ProblemScope scope;
  for (const auto& [id, attachment] : state.attachments) {
    if (!observations.is_node_down(attachment)) continue;
    scope.nodes.insert(attachment.volume->get_attachment_record(attachment).node_name());
    scope.volumes.push_back(attachment.volume);
  }
  if (scope.nodes.empty()) return;
  const bool is_single = scope.nodes.size() == 1;
  problems.add_problem(
      pb::PROBLEM_CAUSE_NODE_DOWN,
      fmt::format("{} {} down or cut off from the manager, with {} attachments still held",
                  format_names("node", scope.nodes), is_single ? "is" : "are", scope.volumes.size()),
      fmt::format(
          "restart the node's daemon or application, or release its volumes with `twinblock node fence {}`",
          is_single ? *scope.nodes.begin() : "NODE"),
      scope);
}

void add_revoked_nodes(const Observations& observations, ProblemList& problems) {
  NameSet names;
  std::set<std::string_view> role_names;
  for (const auto& [key, refusal] : observations.revoked_peers) {
    if (!is_node_role(key.first)) continue;
    names.insert(key.second);
    role_names.insert(get_role_name(key.first));
  }
  if (names.empty()) return;
  problems.add_problem(
      pb::PROBLEM_CAUSE_CREDENTIAL_REVOKED,
      fmt::format("the manager refuses the revoked credential of {}", format_names("node", names)),
      fmt::format("stop the node, or restart it with a new one from `twinblock credential issue {}`",
                  role_names.size() == 1 ? *role_names.begin() : "ROLE"),
      {.nodes = names});
}

}  // namespace

std::optional<pb::Problem> find_lost_metadata_problem(const ClusterState& state) {
  if (!state.volumes.empty() || !state.deleted_volume_ids->is_empty() ||
      state.cluster->recovery_base_id() != 0)
    return std::nullopt;
  for (const auto& [id, node] : state.nodes) {
    if (node.unknown_attachments.empty()) continue;
    return make_problem(pb::PROBLEM_CAUSE_METADATA_UNUSABLE,
                        fmt::format("node {} uses a volume that the metadata lacks", node.name),
                        "start all targets and run `twinblock cluster recover-metadata`, or stop that node "
                        "if the cluster is new");
  }
  return std::nullopt;
}

void add_node_problems(const ClusterState& state, const Observations& observations, ProblemList& problems) {
  add_io_failures(state, observations, problems);
  add_revoked_nodes(observations, problems);
  add_down_nodes(state, observations, problems);
}

}  // namespace twinblock::manager
