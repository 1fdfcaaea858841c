#include "manager/commands/credential_revocation.h"

#include <fmt/ranges.h>

#include "manager/commands/metadata_commands.h"
#include "manager/status/target_status.h"
#include "protocol/revocation_reach.h"

namespace twinblock::manager {
namespace {

constexpr Duration kContactTimeout = 10s;

bool has_received_revision(const Drive& drive, uint64_t revision) {
  return drive.shard != nullptr && !drive.shard->is_unresponsive &&
         drive.shard->vote.stored_revision >= revision;
}

// C1: IO needs every replica of a group, so one that has received `revision` enforces it.
bool may_serve_without(const Drive& drive, uint64_t revision) {
  const auto& shards = drive.target->shards;
  const bool may_serve = drive.shard != nullptr
                             ? drive.shard->is_unresponsive || drive.is_reachable()
                             : shards.empty() || shards.size() < shards.begin()->second->shard_count;
  if (!may_serve || has_received_revision(drive, revision)) return false;
  return std::ranges::any_of(drive.groups, [&](const auto& entry) {
    const Group& group = *entry.second;
    return group.has_data() && group.find_assignment(drive.get_uuid())->replica != nullptr &&
           std::ranges::none_of(group.assignments, [&](const ReplicaAssignment& assignment) {
             return assignment.replica != nullptr && has_received_revision(*assignment.drive, revision);
           });
  });
}

std::string describe_incomplete_revocation(const ClusterState& state) {
  return "the credential is revoked, but stays valid on the targets that the metadata recovery missed; " +
         describe_unknown_target_remedy(state);
}

// Waits until each target has answered or is down in the status, and none that is up may serve IO without
// `revision`. Returns the names of the others at the timeout.
Task<std::set<std::string>> wait_for_receipt_or_silence(const LeaderComponents& leader, uint64_t revision) {
  const TimePoint start_time = leader.state.get_time();
  // Heartbeats continue briefly after a one-way cut, so only a vote proves the receipt.
  const auto may_serve = [&](const auto& entry) { return may_serve_without(*entry.second, revision); };
  // A target is down only once all its shards are silent, so each of them awaits the drives of the others.
  const auto is_undecided = [&](const Shard& shard) {
    return !shard.is_unresponsive &&
           (shard.last_contact_time < start_time || std::ranges::any_of(shard.target->drives, may_serve));
  };
  for (std::set<SessionId> asked_shards;;) {
    std::set<std::string> names;
    for (auto& [id, shard] : leader.state.shards) {
      // Each shard has its own connection, so each confirms for itself.
      if (shard.vote.stored_revision < revision && asked_shards.insert(id).second)
        leader.outbox.get_update(shard).mutable_vote_request();
      if (is_undecided(shard)) names.insert(shard.target->get_name());
    }
    if (names.empty() || leader.state.get_time() >= start_time + kContactTimeout) co_return names;
    co_await sleep_for(leader.state.environment, kTickInterval);
  }
}

Status check_revocation_reach(const LeaderComponents& leader) {
  if (may_have_unknown_targets(leader.state))
    return {ErrorCode::kUnavailable, describe_incomplete_revocation(leader.state)};
  const auto is_down = [&](const auto& entry) {
    return get_target_state(entry.second, leader.state.get_time()) == TargetState::kDown;
  };
  // A full status is too slow for every request.
  if (std::ranges::count_if(leader.state.targets, is_down) < 2) return {};
  leader.groups.reconcile_dirty_groups();
  return list_targets_without_revocation(leader.status.build_status()).get_status();
}

}  // namespace

Result<pb::AdminReply> revoke_credential(const LeaderComponents& leader, const PeerIdentity& peer,
                                         uint64_t serial) {
  if (serial == 0 || serial == peer.certificate_serial) {
    return Status(ErrorCode::kInvalidArgument,
                  "the serial number to revoke is 0, or that of the credential in use");
  }
  if (serial == leader.state.options.certificate_serial) {
    return make_error(
        ErrorCode::kBusy,
        "manager {} leads with serial {}; first stop it so that a standby takes over, or restart "
        "it with a new credential",
        leader.state.options.manager_name, serial);
  }
  if (!leader.state.revoked_serials->contains(serial)) {
    if (leader.state.revoked_serials->get_count() >= kMaxRevokedSerialCount)
      return make_error(ErrorCode::kNoSpace, "the limit of {} revoked credentials is reached",
                        kMaxRevokedSerialCount);
    leader.state.edit_revoked_serials().add_serial(serial);
    for (auto& [id, shard] : leader.state.shards) leader.outbox.send_revocations(shard);
    for (auto& [id, node] : leader.state.nodes) leader.outbox.send_delta(node);
  }
  pb::AdminReply reply;
  reply.set_message("the credential is revoked");
  if (may_have_unknown_targets(leader.state)) {
    reply.set_message(describe_incomplete_revocation(leader.state));
    reply.mutable_status()->add_problems()->set_description(reply.message());
  }
  return reply;
}

// The reply of an incomplete revocation gets a problem, or is an error if the sender would ignore that.
Task<Status> wait_for_revocation(const LeaderComponents& leader, const pb::AdminRequest& request,
                                 uint64_t revision, pb::AdminReply& reply) {
  const std::set<std::string> names = co_await wait_for_receipt_or_silence(leader, revision);
  if (!names.empty()) {
    reply.set_message(fmt::format("the revocation is stored, but may not have reached {}; repeat the command",
                                  fmt::join(names, ", ")));
    reply.mutable_status()->add_problems()->set_description(reply.message());
  }
  if (request.accepts_incomplete_revocation()) co_return Status();
  co_return names.empty() ? check_revocation_reach(leader) : Status(ErrorCode::kUnavailable, reply.message());
}

}  // namespace twinblock::manager
