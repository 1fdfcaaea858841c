#include "manager/commands/metadata_commands.h"

#include <fmt/ranges.h>

#include "manager/groups/unrecorded_epochs.h"
#include "manager/health/diverged_replicas.h"
#include "manager/status/node_problems.h"
#include "manager/volumes/node_service.h"
#include "manager/volumes/volume_deletions.h"

namespace twinblock::manager {
namespace {

// Time for a target to connect and prove the metadata stale.
constexpr Duration kStalenessDetectionTime = 3s;

}  // namespace

TargetSet build_target_set(const ClusterState& state) {
  TargetSet target_set;
  for (const auto& [id, shard] : state.shards) {
    if (!shard.is_unresponsive)
      target_set.add_shard(shard.target->get_name(), shard.index, shard.incarnation);
  }
  return target_set;
}

bool may_have_unknown_targets(const ClusterState& state) {
  return state.cluster->may_lack_volumes() || has_diverged_replicas(state);
}

std::string describe_unknown_target_remedy(const ClusterState& state) {
  if (has_diverged_replicas(state))
    return "first resolve the diverged replicas that `twinblock cluster status` lists";
  return "bring them back and repeat the recovery, or run `twinblock cluster confirm-metadata` if they have "
         "returned or are lost permanently";
}

Result<pb::AdminReply> bootstrap_cluster(const LeaderComponents& leader, CommandExecution execution) {
  if (const auto problem = find_lost_metadata_problem(leader.state))
    return make_error(ErrorCode::kBusy, "{}; {}", problem->description(), problem->action());
  if (!execution.is_resumed || leader.state.cluster->revision() == 0)
    TWINBLOCK_RETURN_IF_ERROR(leader.quorum.bootstrap_cluster());
  pb::AdminReply reply;
  reply.set_message(fmt::format("the cluster is created with {} targets", leader.state.voters->names_size()));
  return reply;
}

Result<pb::AdminReply> confirm_drives(const LeaderComponents& leader, const pb::ConfirmDrives& request) {
  const bool was_metadata_verified = leader.state.quorum.is_metadata_verified;
  leader.quorum.confirm_drives();
  confirm_proposal_members(leader.state);
  TWINBLOCK_RETURN_IF_ERROR(leader.quorum.check_verification());
  leader.groups.reconcile_dirty_groups();
  pb::AdminReply reply = leader.witnesses.confirm_drives(request);
  if (!was_metadata_verified)
    reply.set_message("the running targets have proved the metadata current; " + reply.message());
  return reply;
}

Result<pb::AdminReply> confirm_metadata(const LeaderComponents& leader, const pb::ConfirmMetadata& request) {
  if (request.accept_unproven_groups() && !request.accept_data_loss())
    TWINBLOCK_RETURN_IF_ERROR(check_claimed_epochs(leader.state));
  const auto former_voters = leader.quorum.confirm_metadata();
  if (!former_voters.is_ok()) return former_voters.get_status();
  rule_out_missed_volumes(leader.state);
  pb::AdminReply reply;
  reply.set_message(fmt::format("the metadata is confirmed, with the recorded epochs of {} waiting groups",
                                confirm_recorded_epochs(leader.state, request.accept_unproven_groups())));
  if (const int group_count = give_up_diverged_replicas(leader.state); group_count > 0)
    *reply.mutable_message() +=
        fmt::format("; {} groups continue without their diverged replicas", group_count);
  if (!former_voters->empty()) {
    *reply.mutable_message() +=
        fmt::format("; {} no longer count towards the majority", fmt::join(*former_voters, ", "));
  }
  return reply;
}

// If a target proves the metadata stale meanwhile, the term ends and the request reaches MetadataRecovery.
Task<Result<pb::AdminReply>> recover_if_unverified(const LeaderComponents& leader,
                                                   const pb::AdminRequest& request) {
  if (auto reply = find_recovery_result(*leader.state.cluster, request)) co_return std::move(*reply);
  TWINBLOCK_CO_RETURN_IF_ERROR(build_target_set(leader.state).check_request(request));
  co_await sleep_until(leader.state.environment, leader.start_time + kStalenessDetectionTime);
  if (has_unknown_volumes(leader.state) || has_diverged_replicas(leader.state) ||
      ((!leader.state.quorum.is_metadata_verified || find_lost_metadata_problem(leader.state)) &&
       request.recover_metadata().allow_missing_targets() && !leader.state.shards.empty())) {
    leader.sessions.request_metadata_recovery();
    co_await sleep_for(leader.state.environment, kRequestTimeout);
  }
  TWINBLOCK_CO_RETURN_IF_ERROR(leader.quorum.check_verification());
  if (!request.recover_metadata().set_aside().empty())
    co_return Status(ErrorCode::kNotFound,
                     "--set-aside changes nothing, because no connected target has a diverged replica");
  pb::AdminReply reply;
  reply.set_message(
      fmt::format("the metadata is current, with {} volumes: none of the {} connected target shards "
                  "knows anything newer",
                  leader.state.volumes.size(), leader.state.shards.size()));
  co_return reply;
}

}  // namespace twinblock::manager
