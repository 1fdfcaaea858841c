#include "manager/commands/command_table.h"

#include "manager/commands/credential_revocation.h"
#include "manager/commands/metadata_commands.h"
#include "manager/health/diverged_replicas.h"
#include "manager/health/target_checks.h"
#include "manager/status/node_problems.h"
#include "manager/volumes/attachment_evidence.h"
#include "manager/volumes/node_service.h"
#include "manager/volumes/volume_deletions.h"

namespace twinblock::manager {
namespace {

using Request = pb::AdminRequest;
using ReplyTask = Task<Result<pb::AdminReply>>;

// Below kRequestTimeout, so that the sender learns the cause.
constexpr Duration kAttachmentEvidenceTimeout = 20s;

enum class Access : uint8_t {
  kChange,  // Needs an administrator, is audited, and waits for proof of leadership.
  kQuery,   // Managers may send it too.
};

// See command_log.h.
enum class Deduplication : uint8_t {
  kNone,
  kLogged,     // The outcome of an interrupted execution is unknown.
  kResumable,  // The handler repeats no effect of an interrupted execution that could undo anything.
};

struct Call {
  const LeaderComponents& leader;
  const PeerIdentity& peer;
  const Request& request;
  const CommandExecution* execution = nullptr;  // Set for the `execute` of a logged command.
};

// The steps run in this order. A resend repeats all but `execute`.
struct Command {
  Request::CommandCase command = Request::COMMAND_NOT_SET;
  Access access = Access::kChange;
  Deduplication deduplication = Deduplication::kLogged;
  Status (*check)(Call) = nullptr;
  bool needs_group_health = true;  // Off where a burst of commands would reconcile the groups once for each.
  Task<Status> (*prepare)(Call) = nullptr;
  ReplyTask (*execute)(Call) = nullptr;
  Task<Status> (*finish)(Call, pb::AdminReply&) =
      nullptr;  // Such as the votes of M1, if `execute` waits for no fence or epoch.
};

Status require_nothing(Call /*call*/) { return {}; }

Status check_quorum(Call call, bool needs_majority) {
  if (const auto problem = find_lost_metadata_problem(call.leader.state))
    return make_error(ErrorCode::kUnavailable, "{}; {}", problem->description(), problem->action());
  return needs_majority ? call.leader.quorum.check_majority() : call.leader.quorum.check_verification();
}

Status require_verification(Call call) { return check_quorum(call, false); }
Status require_majority(Call call) { return check_quorum(call, true); }

Status require_drives(Call call) {
  if (!call.leader.state.drives.empty() || find_lost_metadata_problem(call.leader.state))
    return require_verification(call);
  return {ErrorCode::kUnavailable,
          "no drive has registered, so the metadata may be lost and IO may continue; connect the targets"};
}

Status check_volume_update(Call call) {
  const pb::UpdateVolume& update = call.request.update_volume();
  return check_quorum(call, update.has_size_bytes() || update.has_allowed_nodes());
}

Status check_target_change(Call call) {
  const pb::TargetAction action = call.request.change_target().action();
  return check_quorum(call, action == pb::TARGET_ACTION_REMOVE || action == pb::TARGET_ACTION_ERASE);
}

Status check_salvage_quorum(Call call) {
  return check_quorum(call, call.leader.state.voters->names_size() > 2);
}

// For the commands that an attachment forbids.
Task<Status> wait_for_attachment_evidence(Call call, const std::string& volume_name) {
  ClusterState& state = call.leader.state;
  const auto volume = state.find_volume_by_name(volume_name);
  if (!volume.is_ok()) co_return Status();
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await wait_for_complete_attachment_list(
      state, *volume, state.environment.get_time() + kAttachmentEvidenceTimeout));
  // The execution resolves the name again.
  const auto current_volume = state.find_volume_by_name(volume_name);
  if (!current_volume.is_ok() || *current_volume == *volume) co_return Status();
  co_return make_unknown_outcome_error(fmt::format("another volume has the name {} now", volume_name));
}

Task<Status> prepare_volume_update(Call call) {
  const pb::UpdateVolume& update = call.request.update_volume();
  if (update.allowed_nodes().node_names().empty()) co_return Status();
  co_return co_await wait_for_attachment_evidence(call, update.name());
}

// A provisioner may not delete, so it may not end a protection from deletion either.
ReplyTask update_volume(Call call) {
  pb::UpdateVolume update = call.request.update_volume();
  if (call.peer.role == Role::kProvisioner && update.has_is_protected() && !update.is_protected()) {
    const auto volume = call.leader.state.find_volume_by_name(update.name());
    if (volume.is_ok() && (*volume)->get_record().is_protected()) {
      co_return make_error(ErrorCode::kPermissionDenied,
                           "permission denied: credential {} may not remove the protection of volume {}",
                           format_principal(call.peer), update.name());
    }
    update.clear_is_protected();  // An administrator can protect the volume during a resize.
  }
  co_return co_await call.leader.volumes.update_volume(std::move(update), call.request.idempotency_key());
}

ReplyTask get_status(Call call) {
  pb::AdminReply reply;
  if (call.request.is_health_query()) {
    *reply.mutable_status() = call.leader.status.build_health_summary();
  } else {
    *reply.mutable_status() = call.leader.status.build_status(call.request.get_status());
    call.leader.maintenance.add_restart_states(*reply.mutable_status());
    reply.mutable_status()->set_target_set_id(build_target_set(call.leader.state).compute_id());
    reply.mutable_status()->set_command_sequence(call.leader.state.commands.get_committed_sequence());
  }
  co_return reply;
}

ReplyTask show_credential_use(Call call) {
  pb::AdminReply reply;
  reply.set_message(
      call.leader.sessions.find_credential_user(call.request.show_credential_use().certificate_serial()));
  co_return reply;
}

DriveList list_drives(ClusterState& state) {
  DriveList drives;
  for (auto& [uuid, drive] : state.drives) drives.push_back(&drive);
  return drives;
}

ReplyTask stop_cluster(Call call) {
  TWINBLOCK_CO_RETURN_IF_ERROR(bind_command_to_drives(*call.execution, list_drives(call.leader.state)));
  co_return co_await call.leader.witnesses.stop_cluster();
}

TimePoint get_vote_deadline(Call call) { return call.leader.state.environment.get_time() + kRequestTimeout; }

// The first majority releases the record of the deletion, and the second has stored it.
Task<Status> wait_for_stored_deletion(Call call, pb::AdminReply& /*reply*/) {
  const TimePoint deadline = get_vote_deadline(call);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await call.leader.quorum.wait_for_majority(deadline));
  co_return co_await call.leader.quorum.wait_for_majority(deadline);
}

Task<Status> finish_target_change(Call call, pb::AdminReply& /*reply*/) {
  RevisionQuorum& quorum = call.leader.quorum;
  const pb::TargetAction action = call.request.change_target().action();
  const bool is_stop = action == pb::TARGET_ACTION_PREPARE_STOP;
  if (is_stop) quorum.count_votes();
  if (action == pb::TARGET_ACTION_REMOVE || (is_stop && quorum.is_stopping_voter_leaving()))
    co_return co_await quorum.wait_for_majority(get_vote_deadline(call));
  co_return Status();
}

Task<Status> finish_revocation(Call call, pb::AdminReply& reply) {
  const uint64_t next_revision = call.leader.state.cluster->revision() + 1;
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await call.leader.quorum.wait_for_majority(get_vote_deadline(call)));
  co_return co_await wait_for_revocation(call.leader, call.request, next_revision, reply);
}

Task<Status> check_all_targets_known(Call call, std::string_view effect) {
  if (!may_have_unknown_targets(call.leader.state)) co_return Status();
  co_return make_error(
      ErrorCode::kUnavailable,
      "the known volumes are {}, but the targets that the metadata recovery missed may serve others; {}",
      effect, describe_unknown_target_remedy(call.leader.state));
}

constexpr Command kCommands[] = {
    {.command = Request::kGetStatus,
     .access = Access::kQuery,
     .deduplication = Deduplication::kNone,
     .check = require_nothing,
     .execute = get_status},
    {.command = Request::kShowCredentialUse,
     .access = Access::kQuery,
     .deduplication = Deduplication::kNone,
     .check = require_nothing,
     .execute = show_credential_use},
    {.command = Request::kCheckDriveContent,
     .access = Access::kQuery,
     .deduplication = Deduplication::kNone,
     .check = require_verification,
     .execute = [](Call call) -> ReplyTask {
       TWINBLOCK_CO_RETURN_IF_ERROR(
           check_drive_content(call.leader.state, call.request.check_drive_content()));
       co_return pb::AdminReply();
     }},
    {.command = Request::kListVolumes,
     .access = Access::kQuery,
     .deduplication = Deduplication::kNone,
     .check = require_verification,
     .execute = [](Call call) -> ReplyTask {
       co_return call.leader.status.list_volumes(call.request.list_volumes());
     }},
    {.command = Request::kListNodes,
     .access = Access::kQuery,
     .deduplication = Deduplication::kNone,
     .check = require_verification,
     .execute = [](Call call) -> ReplyTask {
       co_return call.leader.status.get_inventory().list_nodes(call.request.list_nodes());
     }},
    {.command = Request::kListBusiest,
     .access = Access::kQuery,
     .deduplication = Deduplication::kNone,
     .check = require_verification,
     .execute = [](Call call) -> ReplyTask {
       co_return call.leader.status.get_inventory().list_busiest(call.request.list_busiest());
     }},
    {.command = Request::kListSlowRequests,
     .access = Access::kQuery,
     .deduplication = Deduplication::kNone,
     .check = require_verification,
     .execute = [](Call call) -> ReplyTask {
       co_return call.leader.status.get_inventory().list_slow_requests(call.request.list_slow_requests());
     }},
    {.command = Request::kShowVolume,
     .access = Access::kQuery,
     .deduplication = Deduplication::kNone,
     .check = require_verification,
     .execute = [](Call call) -> ReplyTask {
       co_return call.leader.volumes.show_volume(call.request.show_volume().name());
     }},

    {.command = Request::kCreateVolume,
     .deduplication = Deduplication::kResumable,
     .check = require_majority,
     .needs_group_health = false,
     .execute = [](Call call) -> ReplyTask {
       return call.leader.volumes.create_volume(call.request.create_volume(), call.request.idempotency_key());
     }},
    {.command = Request::kUpdateVolume,
     .deduplication = Deduplication::kResumable,
     .check = check_volume_update,
     .prepare = prepare_volume_update,
     .execute = update_volume},
    {.command = Request::kDeleteVolume,
     .deduplication = Deduplication::kResumable,
     .check = require_majority,
     .prepare =
         [](Call call) { return wait_for_attachment_evidence(call, call.request.delete_volume().name()); },
     .execute = [](Call call) -> ReplyTask {
       co_return call.leader.volumes.delete_volume(call.request.delete_volume(), *call.execution);
     },
     .finish = wait_for_stored_deletion},
    {.command = Request::kRenameVolume,
     .deduplication = Deduplication::kResumable,
     .check = require_majority,
     .prepare =
         [](Call call) { return wait_for_attachment_evidence(call, call.request.rename_volume().name()); },
     .execute =
         [](Call call) {
           return call.leader.volumes.rename_volume(call.request.rename_volume(), *call.execution);
         }},
    {.command = Request::kRetainVolume,
     .deduplication = Deduplication::kResumable,
     .check = require_majority,
     .prepare =
         [](Call call) { return wait_for_attachment_evidence(call, call.request.retain_volume().name()); },
     .execute =
         [](Call call) {
           return call.leader.volumes.retain_volume(call.request.retain_volume(), *call.execution);
         }},
    {.command = Request::kUndeleteVolume,
     .deduplication = Deduplication::kResumable,
     .check = require_majority,
     .execute =
         [](Call call) {
           return call.leader.volumes.undelete_volume(call.request.undelete_volume(), *call.execution);
         }},
    {.command = Request::kPurgeVolume,
     .deduplication = Deduplication::kResumable,
     .check = require_majority,
     .execute = [](Call call) -> ReplyTask {
       co_return call.leader.volumes.purge_volume(call.request.purge_volume(), *call.execution);
     },
     .finish = wait_for_stored_deletion},
    {.command = Request::kDeleteUnknownVolumes,
     .deduplication = Deduplication::kResumable,
     .check = require_majority,
     .execute = [](Call call) -> ReplyTask {
       co_return delete_unknown_volumes(call.leader.state, call.leader.outbox,
                                        call.request.delete_unknown_volumes());
     },
     .finish = wait_for_stored_deletion},
    {.command = Request::kDeleteDivergedReplicas,
     .check = require_majority,
     .execute = [](Call call) -> ReplyTask {
       return delete_diverged_replicas(call.leader.state, call.leader.outbox,
                                       call.request.delete_diverged_replicas().accept_data_loss());
     }},
    {.command = Request::kFenceNode,
     .deduplication = Deduplication::kResumable,
     .check = require_verification,
     .execute = [](Call call) -> ReplyTask {
       return call.leader.volumes.fence_node(call.request.fence_node(), *call.execution);
     }},
    {.command = Request::kFenceWholeNode,
     .deduplication = Deduplication::kResumable,
     .check = require_drives,
     .execute = [](Call call) -> ReplyTask {
       return call.leader.volumes.fence_whole_node(call.request.fence_whole_node().name(), *call.execution);
     },
     .finish = [](Call call, pb::AdminReply&) { return check_all_targets_known(call, "fenced"); }},
    {.command = Request::kSalvageVolume,
     .deduplication = Deduplication::kResumable,
     .check = check_salvage_quorum,
     .execute = [](Call call) -> ReplyTask {
       return call.leader.volumes.salvage_volume(call.request.salvage_volume(), *call.execution);
     }},

    {.command = Request::kChangeTarget,
     .deduplication = Deduplication::kResumable,
     .check = check_target_change,
     .execute = [](Call call) -> ReplyTask {
       if (call.request.change_target().action() == pb::TARGET_ACTION_TEST)
         return test_target(call.leader.state, call.leader.outbox, call.request.change_target());
       return call.leader.maintenance.change_target(call.request.change_target(), *call.execution);
     },
     .finish = finish_target_change},
    // Only its authorization and its entry in the audit log matter.
    {.command = Request::kRecordErasure,
     .deduplication = Deduplication::kResumable,
     .check = require_verification,
     .needs_group_health = false,
     .execute = [](Call /*call*/) -> ReplyTask { co_return pb::AdminReply(); }},
    {.command = Request::kRebalance,
     .deduplication = Deduplication::kResumable,
     .check = require_verification,
     .execute = [](Call call) -> ReplyTask { co_return call.leader.maintenance.start_rebalance(); }},
    {.command = Request::kPlanRebalance,
     .access = Access::kQuery,
     .deduplication = Deduplication::kNone,
     .check = require_verification,
     .execute = [](Call call) -> ReplyTask { co_return call.leader.maintenance.plan_rebalance(); }},
    {.command = Request::kCancelRebalance,
     .check = require_verification,
     .execute = [](Call call) -> ReplyTask { co_return call.leader.maintenance.cancel_rebalance(); }},
    {.command = Request::kStopCluster,
     .deduplication = Deduplication::kResumable,
     .check = require_drives,
     .execute = stop_cluster,
     .finish = [](Call call, pb::AdminReply&) { return check_all_targets_known(call, "stopped"); }},
    {.command = Request::kRevokeCredential,
     .deduplication = Deduplication::kResumable,
     .check = require_drives,
     .execute = [](Call call) -> ReplyTask {
       co_return revoke_credential(call.leader, call.peer,
                                   call.request.revoke_credential().certificate_serial());
     },
     .finish = finish_revocation},

    {.command = Request::kBootstrapCluster,
     .deduplication = Deduplication::kResumable,
     .check = require_nothing,
     .execute = [](Call call) -> ReplyTask { co_return bootstrap_cluster(call.leader, *call.execution); },
     .finish = [](Call call,
                  pb::AdminReply&) { return call.leader.quorum.wait_for_majority(get_vote_deadline(call)); }},
    {.command = Request::kConfirmDrives,
     .check = require_nothing,
     .execute = [](Call call) -> ReplyTask {
       co_return confirm_drives(call.leader, call.request.confirm_drives());
     }},
    {.command = Request::kConfirmMetadata,
     .check = require_nothing,
     .execute = [](Call call) -> ReplyTask {
       co_return confirm_metadata(call.leader, call.request.confirm_metadata());
     }},
    // A metadata recovery outlasts the log, so the cluster record has its key.
    {.command = Request::kRecoverMetadata,
     .deduplication = Deduplication::kNone,
     .check = require_nothing,
     .execute = [](Call call) -> ReplyTask { return recover_if_unverified(call.leader, call.request); }},
};

constexpr Command kUnknownCommand{.check = require_verification, .execute = [](Call) -> ReplyTask {
                                    co_return Status(ErrorCode::kInvalidArgument,
                                                     "the administrative command is unknown to this manager");
                                  }};

const Command& get_command(const Request& request) {
  const auto* command = std::ranges::find(kCommands, request.command_case(), &Command::command);
  return command == std::end(kCommands) ? kUnknownCommand : *command;
}

ReplyTask execute_logged_command(const Command& command, Call call, CommandExecution execution) {
  if (!execution.is_resumed && call.request.expected_target_set_id() != 0)
    TWINBLOCK_CO_RETURN_IF_ERROR(build_target_set(call.leader.state).check_request(call.request));
  call.execution = &execution;
  co_return co_await command.execute(call);
}

}  // namespace

bool is_query(const Request& request) { return get_command(request).access == Access::kQuery; }

ReplyTask run_command(const LeaderComponents& leader, const PeerIdentity& peer, const Request& request) {
  const Command& command = get_command(request);
  const Call call{leader, peer, request};
  // The quorum and the health of the groups must reflect every event so far.
  leader.quorum.refresh_majority();
  TWINBLOCK_CO_RETURN_IF_ERROR(command.check(call));
  if (command.needs_group_health) leader.groups.reconcile_dirty_groups();
  if (command.prepare != nullptr) TWINBLOCK_CO_RETURN_IF_ERROR(co_await command.prepare(call));
  // The vote carries the idempotency key to the drives, in the round of the command's first effect.
  if (request.may_be_resend() && command.access == Access::kChange) leader.state.request_majority();
  const CommandLog::Executor executor = [&](CommandExecution execution) {
    return execute_logged_command(command, call, execution);
  };
  const bool is_resumable = command.deduplication == Deduplication::kResumable;
  auto execution =
      command.deduplication == Deduplication::kNone
          ? command.execute(call)
          : leader.state.commands.execute_once(format_principal(peer), request, is_resumable, executor);
  auto reply = co_await execution;
  if (!reply.is_ok()) co_return reply;
  leader.volumes.expand_volume_summary(*reply);
  leader.status.add_used_bytes(*reply);
  if (command.finish != nullptr) TWINBLOCK_CO_RETURN_IF_ERROR(co_await command.finish(call, *reply));
  co_return reply;
}

}  // namespace twinblock::manager
