#include "manager/groups/shard_announcer.h"

#include "base/simulation_hooks.h"
#include "manager/volumes/lock_revocation.h"
#include "protocol/group_record.h"

namespace twinblock::manager {
namespace {

// The handshakes of fewer nodes take a shard about 10 ms, for which no epoch waits.
constexpr size_t kMinAnnouncedNodeCount = 8;
constexpr Duration kAnnouncementTimeout = 10s;

bool has_serving_replica(const Shard& shard) {
  return std::ranges::any_of(shard.drives, [&](const Drive* drive) {
    return std::ranges::any_of(drive->groups, [&](const auto& entry) {
      return entry.second->has_data() && has_running_replica(*entry.second, shard);
    });
  });
}

bool is_empty_destination(const Shard& shard) {
  return std::ranges::any_of(shard.drives, &Drive::is_placeable) &&
         std::ranges::all_of(shard.drives, [](const Drive* drive) {
           return std::ranges::none_of(drive->groups,
                                       [](const auto& entry) { return entry.second->has_data(); });
         });
}

// Whether the active epoch serves writes, and `record` keeps all of its replicas.
bool can_epoch_wait(const Group& group, const pb::GroupRecord& record) {
  return group.has_data() && group.is_serving() && !group.needs_epoch() && is_writable(group.get_active()) &&
         std::ranges::all_of(group.assignments, [&](const ReplicaAssignment& assignment) {
           return assignment.replica == nullptr ||
                  (assignment.is_running() && find_replica(record, assignment.drive->get_uuid()) != nullptr);
         });
}

}  // namespace

ShardAnnouncer::ShardAnnouncer(ClusterState& state, Outbox& outbox)
    : state_(state),
      outbox_(outbox),
      min_node_count_(should_inject_fault("manager_announces_to_few_nodes") ? 1 : kMinAnnouncedNodeCount) {}

ShardAnnouncer::Announcement& ShardAnnouncer::announce_shard(const Shard& shard) {
  const auto [entry, is_new] = announcements_.try_emplace(shard.id);
  Announcement& announcement = entry->second;
  if (is_new) announcement.deadline = state_.get_time() + kAnnouncementTimeout;
  for (auto next = state_.nodes.upper_bound(announcement.last_node_id); next != state_.nodes.end(); ++next) {
    Node& node = next->second;
    announcement.last_node_id = node.id;
    if (!node.answers_shard_announcements) continue;
    pb::Replica& announced = *node.requests.add_announced_shards();
    announced.set_target_name(shard.target->get_name());
    announced.set_address(shard.address);
    outbox_.send_delta(node);
    if (is_new && !node.is_unresponsive) announcement.awaited_node_ids.insert(node.id);
  }
  return announcement;
}

bool ShardAnnouncer::is_complete(const Announcement& announcement) const {
  return announcement.awaited_node_ids.size() < min_node_count_ || state_.get_time() >= announcement.deadline;
}

bool ShardAnnouncer::should_delay_epoch(Group& group, const pb::GroupRecord& record) {
  if (state_.nodes.size() < min_node_count_ || !can_epoch_wait(group, record)) return false;
  bool should_delay = false;
  for (const pb::Replica& replica : record.replicas()) {
    const Shard* shard = state_.find_drive(replica.drive_uuid())->shard;
    if (shard == nullptr || has_running_replica(group, *shard) ||
        (!announcements_.contains(shard->id) && has_serving_replica(*shard)))
      continue;
    Announcement& announcement = announce_shard(*shard);
    if (is_complete(announcement)) continue;
    mark_coverage("manager_awaits_connections");
    announcement.waiting_group_ids.insert(group.get_id());
    state_.wake_group_at(group, announcement.deadline);
    should_delay = true;
  }
  return should_delay;
}

bool ShardAnnouncer::is_waiting(const Group& group) const {
  return std::ranges::any_of(announcements_, [&](const auto& entry) {
    return entry.second.waiting_group_ids.contains(group.get_id()) && !is_complete(entry.second);
  });
}

void ShardAnnouncer::handle_report(const Node& node, const pb::NodeReport& report) {
  for (const pb::Replica& dialed : report.dialed_shards()) {
    const auto target = state_.targets.find(dialed.target_name());
    if (target == state_.targets.end()) continue;
    for (const auto& [index, shard] : target->second.shards) {
      const auto entry = announcements_.find(shard->id);
      if (entry == announcements_.end() || shard->address != dialed.address()) continue;
      entry->second.awaited_node_ids.erase(node.id);
      if (!is_complete(entry->second)) continue;
      for (const GroupId id : std::exchange(entry->second.waiting_group_ids, {}))
        state_.wake_group(state_.groups.at(id));
    }
  }
}

void ShardAnnouncer::announce_empty_shards() {
  // A shard that loses its replicas or its contact later is announced again.
  std::erase_if(announcements_, [&](const auto& entry) {
    const auto shard = state_.shards.find(entry.first);
    return shard == state_.shards.end() || shard->second.is_unresponsive ||
           (is_complete(entry.second) && has_serving_replica(shard->second));
  });
  if (state_.nodes.size() < min_node_count_) return;
  for (const auto& [id, shard] : state_.shards) {
    if (!shard.is_unresponsive && is_empty_destination(shard)) announce_shard(shard);
  }
}

}  // namespace twinblock::manager
