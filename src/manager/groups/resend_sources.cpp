#include "manager/groups/resend_sources.h"

#include "base/simulation_hooks.h"
#include "manager/groups/fence_history.h"
#include "manager/groups/node_witnesses.h"
#include "protocol/drive_checksum.h"

namespace twinblock::manager {
namespace {

// The first query follows the resends of a failover.
constexpr Duration kMinPollDelay = 250ms;
constexpr Duration kPollInterval = 4s;
constexpr Duration kResendSourceTimeout = 60s;

// All groups poll at the same times, so that a node gets one message for them.
TimePoint get_next_poll_time(TimePoint now) {
  return TimePoint(((now + kMinPollDelay).time_since_epoch() / kPollInterval + 1) * kPollInterval);
}

std::vector<const Attachment*> list_writers(const Group& group) {
  std::vector<const Attachment*> writers;
  for (const auto& [id, volume] : group.volumes) {
    std::ranges::copy_if(volume->attachments, std::back_inserter(writers), [](const Attachment* attachment) {
      return attachment->mode != pb::ATTACHMENT_MODE_READ_ONLY;
    });
  }
  return writers;
}

// It has joined in the active epoch, which this leader has installed on it but has replaced before its
// activation.
bool has_never_served(const Group& group, const pb::Replica& replica) {
  const AssignmentProgress& progress = group.find_assignment(replica.drive_uuid())->progress;
  const Epoch epoch = group.get_active_epoch();
  return Epoch{replica.join_epoch()} == epoch && progress.install_sent == epoch &&
         progress.activation_sent != epoch;
}

std::set<std::string> list_absent_resend_sources(ClusterState& state, const Group& group) {
  const pb::ResendSources& sources = group.stored->resend_sources;
  std::set<std::string> names;
  if (sources.drive_uuids().empty()) return names;
  // A merge takes no write from before a restart of all replicas.
  const uint32_t first_unfenced_epoch = get_fence_history(group).first_unfenced_epoch();
  if (first_unfenced_epoch == 0 || first_unfenced_epoch > sources.last_epoch()) return names;
  for (const std::string& uuid : sources.drive_uuids()) {
    const Drive* drive = state.find_drive(uuid);
    if (drive != nullptr && drive->availability < Availability::kQuarantined)
      names.insert(drive->target->get_name());
  }
  return names;
}

}  // namespace

void update_resend_sources(ClusterState& state, Group& group, const pb::GroupRecord& next) {
  // A merge has read the list's replicas, or an operator has given them up.
  if (group.get_active().phase() != pb::GROUP_PHASE_SERVING && next.phase() == pb::GROUP_PHASE_SERVING)
    return state.edit_group(group).resend_sources.Clear();
  for (const pb::Replica& replica : next.replicas()) {
    if (!replica.is_former()) erase_resend_source(state, group, replica.drive_uuid());
  }
  if (!group.acknowledges_writes() || list_writers(group).empty()) return;
  for (const pb::Replica& replica : group.get_active().replicas()) {
    if (find_replica(next, replica.drive_uuid()) != nullptr || has_never_served(group, replica)) continue;
    pb::ResendSources& sources = state.edit_group(group).resend_sources;
    sources.add_drive_uuids(replica.drive_uuid());
    sources.set_last_epoch(group.get_active().epoch());
  }
}

void erase_resend_source(ClusterState& state, Group& group, const std::string& drive_uuid) {
  if (std::ranges::count(group.stored->resend_sources.drive_uuids(), drive_uuid) == 0) return;
  auto& uuids = *state.edit_group(group).resend_sources.mutable_drive_uuids();
  uuids.erase(std::ranges::find(uuids, drive_uuid));
}

std::set<std::string> poll_absent_resend_sources(ClusterState& state, Group& group) {
  std::set<std::string> names = list_absent_resend_sources(state, group);
  const auto is_absent_member = [](const ReplicaAssignment& assignment) {
    return assignment.replica != nullptr && is_in_sync(*assignment.replica) &&
           !assignment.drive->is_reachable();
  };
  if (names.empty() || group.is_serving() || std::ranges::any_of(group.assignments, is_absent_member)) {
    group.resend_source_deadline.reset();
    return names;
  }
  if (!group.resend_source_deadline) {
    group.resend_source_deadline = state.get_time() + kResendSourceTimeout;
    state.wake_group_at(group, *group.resend_source_deadline);
  }
  if (state.get_time() >= *group.resend_source_deadline) names.clear();
  return names;
}

bool WriterPolls::query_writers(const Group& group, const Poll& poll) {
  bool have_all_finished = true;
  std::set<Node*> queried_nodes;
  for (const Attachment* writer : list_writers(group)) {
    Node* node = writer->node;
    if (node != nullptr && poll.finished_nodes.contains(node->id)) continue;
    have_all_finished = false;
    if (node != nullptr && !node->is_unresponsive && queried_nodes.insert(node).second)
      query_commits(outbox_, *node, group);
  }
  return have_all_finished;
}

void WriterPolls::poll_writers(Group& group) {
  const pb::ResendSources& sources = group.stored->resend_sources;
  if (sources.drive_uuids().empty() || !group.is_serving()) {
    polls_.erase(group.get_id());
    return;
  }
  const TimePoint now = state_.get_time();
  Poll& poll = polls_[group.get_id()];
  if (poll.last_epoch != sources.last_epoch()) {
    poll = {sources.last_epoch(), get_next_poll_time(now)};
    state_.wake_group_at(group, poll.next_time);
  }
  if (now < poll.next_time) return;
  const auto has_reported_commits = [&](const ReplicaAssignment& member) {
    const auto observed = poll.observed_commits.find(member.drive->get_uuid());
    return member.replica == nullptr || observed == poll.observed_commits.end() ||
           observed->second.incarnation() != member.replica->incarnation() ||
           observed->second.commit_sequence() <= member.drive->stored->commit_sequence();
  };
  if (!query_writers(group, poll) || !std::ranges::all_of(group.assignments, has_reported_commits)) {
    poll.next_time = get_next_poll_time(now);
    return state_.wake_group_at(group, poll.next_time);
  }
  mark_coverage("manager_resends_ended");
  for (const ReplicaAssignment& member : group.assignments) {
    if (member.replica != nullptr) state_.save_commit_sequence(*member.drive);
  }
  state_.edit_group(group).resend_sources.Clear();
  polls_.erase(group.get_id());
}

void WriterPolls::handle_report(const Node& node, const pb::NodeReport& report) {
  for (const pb::ObservedCommit& commit : report.observed_commits()) {
    const auto entry = polls_.find(GroupId{commit.group_id()});
    // A node of an earlier release does not say which writes it has, but it has had time to resend them.
    if (entry == polls_.end() ||
        (commit.has_oldest_write_epoch() && commit.oldest_write_epoch() <= entry->second.last_epoch))
      continue;
    Poll& poll = entry->second;
    poll.finished_nodes.insert(node.id);
    for (const pb::Replica& replica : state_.groups.at(entry->first).get_active().replicas()) {
      if (replica.incarnation() != commit.incarnation() ||
          compute_drive_checksum(replica.drive_uuid()) != commit.drive_checksum())
        continue;
      pb::ObservedCommit& highest = poll.observed_commits[replica.drive_uuid()];
      if (highest.incarnation() != commit.incarnation() ||
          highest.commit_sequence() < commit.commit_sequence())
        highest = commit;
    }
  }
}

}  // namespace twinblock::manager
