#include "manager/groups/group_announcer.h"

namespace twinblock::manager {

void GroupAnnouncer::record_activation(const Group& group) {
  if (unannounced_group_ids_.empty())
    state_.environment.arm_timer(timer_, state_.environment.get_time() + kMaxDelay);
  unannounced_group_ids_.push_back(group.get_id());
}

void GroupAnnouncer::finish_round() {
  while (!proposed_group_ids_.empty() && !state_.groups.at(proposed_group_ids_.back()).pending)
    proposed_group_ids_.pop_back();
  // In a later round, so that the targets work on their activations while the nodes are being told.
  if (proposed_group_ids_.empty() && !unannounced_group_ids_.empty())
    state_.environment.arm_timer(timer_, state_.environment.get_time());
}

void GroupAnnouncer::announce_groups() {
  for (const GroupId id : std::exchange(unannounced_group_ids_, {}))
    outbox_.notify_subscribers(state_.groups.at(id), true);
}

}  // namespace twinblock::manager
