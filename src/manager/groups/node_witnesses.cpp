#include "manager/groups/node_witnesses.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "manager/health/drive_witnesses.h"
#include "manager/volumes/attachment_registry.h"
#include "protocol/drive_checksum.h"

namespace twinblock::manager {

void query_commits(Outbox& outbox, Node& node, const Group& group) {
  for (const pb::Replica& replica : group.get_active().replicas()) {
    pb::ObservedCommit& commit = *node.requests.add_commit_queries();
    commit.set_group_id(to_integer(group.get_id()));
    commit.set_incarnation(replica.incarnation());
    commit.set_drive_checksum(compute_drive_checksum(replica.drive_uuid()));
  }
  outbox.send_delta(node);
}

void NodeWitnesses::handle_registration(const Node& node, const pb::RegisterNode& registration) {
  for (const pb::HeldAttachment& held : registration.attachments()) {
    const Volume* volume = state_.find_volume(held.volume_id());
    if (volume == nullptr || node.attachments.contains(AttachmentId{held.attachment_id()}) ||
        !is_node_allowed(*volume, node))
      continue;
    std::set<SessionId>& ids = unlisted_holders_[volume->get_id()];
    std::erase_if(ids, [this](SessionId id) { return !state_.nodes.contains(id); });
    ids.insert(node.id);
  }
}

std::vector<Node*> NodeWitnesses::list_holders(const Volume& volume) const {
  std::vector<Node*> nodes;
  for (const Attachment* attachment : volume.attachments) {
    if (attachment->node != nullptr) nodes.push_back(attachment->node);
  }
  const auto holders = unlisted_holders_.find(volume.get_id());
  if (holders == unlisted_holders_.end()) return nodes;
  for (const SessionId id : holders->second) {
    if (const auto node = state_.nodes.find(id); node != state_.nodes.end()) nodes.push_back(&node->second);
  }
  return nodes;
}

void NodeWitnesses::start_query(const Group& group, Query& query) {
  query.deadline = state_.get_time() + kNodeSilenceThreshold;
  for (const auto& [id, volume] : group.volumes) {
    for (Node* node : list_holders(*volume)) {
      if (node->is_unresponsive || !query.awaited_nodes.insert(node->id).second) continue;
      query_commits(outbox_, *node, group);
    }
  }
}

bool NodeWitnesses::poll_nodes(const Group& group, const pb::GroupRecord& next) {
  if (next.phase() != pb::GROUP_PHASE_MERGING || !group.acknowledges_writes() ||
      !std::ranges::all_of(next.replicas(), &pb::Replica::is_unproven))
    return true;
  Query& query = queries_[group.get_id()];
  if (query.epoch != next.epoch()) start_query(group, query = {.epoch = next.epoch()});
  if (query.awaited_nodes.empty() || state_.get_time() >= query.deadline) {
    queries_.erase(group.get_id());
    return true;
  }
  state_.wake_group_at(group, query.deadline);
  return false;
}

void NodeWitnesses::handle_report(const Node& node, const pb::NodeReport& report) {
  std::set<GroupId> answered_ids;
  for (const pb::ObservedCommit& commit : report.observed_commits()) {
    const auto query = queries_.find(GroupId{commit.group_id()});
    if (query == queries_.end()) continue;
    if (query->second.awaited_nodes.erase(node.id) > 0) answered_ids.insert(query->first);
    if (!answered_ids.contains(query->first)) continue;
    Group& group = state_.groups.at(query->first);
    state_.wake_group(group);
    for (ReplicaAssignment& member : group.assignments) {
      const pb::CommitWitness& known = member.stored->node_witness();
      if (member.replica == nullptr || member.replica->incarnation() != commit.incarnation() ||
          commit.commit_sequence() <= get_retained_sequence(member.drive->history, commit.incarnation()) ||
          (known.incarnation() == commit.incarnation() &&
           commit.commit_sequence() <= known.commit_sequence()))
        continue;
      mark_coverage("manager_node_witness");
      spdlog::warn("group {} on target {} lacks commit {}, which node {} has seen", commit.group_id(),
                   member.replica->target_name(), commit.commit_sequence(), node.name);
      pb::CommitWitness& witness = *state_.edit_assignment(group, member).mutable_node_witness();
      witness.set_incarnation(commit.incarnation());
      witness.set_commit_sequence(commit.commit_sequence());
    }
  }
}

}  // namespace twinblock::manager
