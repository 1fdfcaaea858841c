// What a Replica tells the manager, in registrations, update results and heartbeats.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "target/replica.h"
#include "target/target_drive.h"

namespace twinblock {

pb::ReplicaReport Replica::make_report() const {
  pb::ReplicaReport report;
  report.set_group_id(to_integer(group_id_));
  report.set_installed_epoch(to_integer(installed_epoch_));
  if (active_record_.epoch() != 0) *report.mutable_active_record() = active_record_;
  if (installed_epoch_ > Epoch{active_record_.epoch()}) {
    report.mutable_installed_drive_uuids()->Add(installed_drive_uuids_.begin(), installed_drive_uuids_.end());
    report.set_install_incarnation(install_incarnation_);
  }
  report.set_finished_copy_epoch(finished_copy_epoch_);
  report.set_is_serving(is_serving());
  report.set_has_unreadable_blocks(!unreadable_blocks_.is_empty());
  return report;
}

std::string Replica::get_reported_drive_uuid() const {
  return has_shared_target_ ? drive_.get_store().get_identity().drive_uuid : "";
}

void Replica::set_group_epoch(pb::GroupEpoch& confirmation, Epoch epoch) const {
  confirmation.set_group_id(to_integer(group_id_));
  confirmation.set_epoch(to_integer(epoch));
  confirmation.set_drive_uuid(get_reported_drive_uuid());
}

pb::ReceivedVersions& Replica::report_received_versions(Epoch epoch) {
  pb::ReceivedVersions& report = *shard_.reporter->get_pending_result().add_received_versions();
  set_group_epoch(*report.mutable_replica(), epoch);
  *report.mutable_versions() = drive_.get_store().get_received_versions(group_id_).encode();
  return report;
}

void Replica::report_fenced_versions(VolumeId volume_id) {
  pb::ReceivedVersions& report = report_received_versions(installed_epoch_);
  report.set_fenced_volume_id(to_integer(volume_id));
  const Epoch epoch{service_->context.group.kept_versions().last_report_epoch()};
  unlisted_versions_.add_to_report(volume_id, epoch, report);
}

void Replica::report_mirrored_writes(std::optional<VolumeId> volume_id) {
  pb::ReplicaWrites writes;
  for (const pb::VersionedRange& entry : mirrored_writes_.get_ranges()) {
    if (!volume_id || VolumeId{entry.volume_id()} == *volume_id) *writes.add_ranges() = entry;
  }
  if (writes.ranges().empty()) return;
  set_group_epoch(*writes.mutable_replica(), installed_epoch_);
  *shard_.reporter->get_pending_result().add_mirrored_writes() = std::move(writes);
}

Task<> Replica::report_completion(std::vector<pb::LostRange> lost_ranges) {
  // R7: a mirror with an unknown tail can replace the suspect blocks only after the merge, in a rejoin.
  const bool awaits_mirror = std::ranges::any_of(
      list_other_in_sync_replicas(service_->context),
      [&](int index) { return !can_replace_suspect_blocks(service_->context.group.replicas(index)); });
  if (damage_state_ == DamageState::kResynchronizing && !awaits_mirror) transition_to(DamageState::kMerged);
  // R8: the manager takes the blocks that are listed beside the completion for lost.
  co_await unreadable_blocks_.erase_readable_blocks(drive_.get_store());
  // R7: no copied block may be in the last commit, because the content before it can be stale.
  if (!co_await store_record()) co_return;
  spdlog::debug("group {} epoch {}: copy complete", to_integer(group_id_), to_integer(installed_epoch_));
  pb::CopyComplete& completion = service_->completion.emplace();
  start_reporting();
  completion.set_group_id(to_integer(group_id_));
  completion.set_epoch(to_integer(installed_epoch_));
  completion.set_disproved_source_mask(service_->context.disproved_source_mask);
  completion.set_rolled_back_source_mask(service_->context.rolled_back_source_mask);
  for (const VolumeId volume_id : service_->context.disproved_volume_ids)
    completion.add_disproved_volume_ids(to_integer(volume_id));
  for (const std::string& uuid : service_->context.damaged_source_uuids)
    completion.add_damaged_source_uuids(uuid);
  completion.set_has_unique_content(has_unique_content_ && !is_own_replica_in_sync(service_->context));
  for (pb::LostRange& range : lost_ranges) *completion.add_lost_ranges() = std::move(range);
  shard_.reporter->request_heartbeat();
}

void Replica::report_repair(uint64_t repair_id, bool is_complete, bool is_out_of_space) {
  pb::RepairResult& result = *shard_.reporter->get_pending_result().add_repairs();
  result.set_repair_id(repair_id);
  result.set_is_complete(is_complete);
  result.set_is_out_of_space(is_out_of_space);
}

bool Replica::has_refused_writes() const {
  return is_serving() && !service_->repair.get_refused_write_holders().empty() &&
         shard_.feature_level >= FeatureLevel::kLevel4 && !should_inject_fault("target_keeps_refused_writes");
}

void Replica::add_to_heartbeat(pb::ShardHeartbeat& heartbeat,
                               std::map<AttachmentId, TimePoint>& grant_times) {
  if (!unreadable_blocks_.is_empty()) {
    pb::UnreadableBlocks& report = *heartbeat.add_unreadable_blocks() =
        unreadable_blocks_.make_report(shard_.volumes, drive_.get_store());
    report.set_group_id(to_integer(group_id_));
    report.set_drive_uuid(drive_.get_store().get_identity().drive_uuid);
  }
  if (!is_member() ||
      (admits_clients() && jobs_.find_copy() == nullptr && !service_->completion &&
       !service_->acceptance_result && !service_->is_rejoin_requested && !has_refused_writes() &&
       locks_.get_lock_count() == 0 && !locks_.is_token_counter_low())) {
    if (unreadable_blocks_.is_empty()) unlink();
    return;
  }
  // Before the activation it is unknown whether the installed epoch handles the damage. A failed drive
  // also leaves a join unfinished, but its map is intact when it opens again.
  const bool is_damaged = damage_state_ == DamageState::kUnhandled && !drive_.is_failed() &&
                          Epoch{active_record_.epoch()} == installed_epoch_ &&
                          transition_lock_.get_available_count() > 0;
  const bool is_rejoin_requested = is_serving() && service_->is_rejoin_requested;
  const bool needs_epoch = is_damaged || is_rejoin_requested || locks_.is_token_counter_low();
  if (needs_epoch || has_refused_writes()) {
    pb::EpochRequest& request = *heartbeat.add_epoch_requests();
    request.set_group_id(to_integer(group_id_));
    request.set_epoch(to_integer(installed_epoch_));
    request.set_drive_uuid(get_reported_drive_uuid());
    request.set_is_damaged(is_damaged);
    request.set_is_rejoin_requested(is_rejoin_requested);
    if (!needs_epoch) {
      const std::vector<std::string>& drive_uuids = service_->repair.get_refused_write_holders();
      request.mutable_refused_write_holder_uuids()->Add(drive_uuids.begin(), drive_uuids.end());
    }
  }
  if (!is_serving()) return;
  locks_.collect_grant_times(grant_times);
  for (const auto& [attachment_id, is_disconnected] : locks_.list_stalled_holders()) {
    pb::StalledLockHolder& holder = *heartbeat.add_stalled_lock_holders();
    holder.set_attachment_id(to_integer(attachment_id));
    holder.set_group_id(to_integer(group_id_));
    holder.set_epoch(to_integer(installed_epoch_));
    holder.set_is_disconnected(is_disconnected);
  }
  if (const ReplicaCopy* copy = jobs_.find_copy(); copy != nullptr || !admits_clients()) {
    pb::CopyProgress& progress = *heartbeat.add_copies();
    if (copy != nullptr) progress = copy->get_progress();
    progress.set_group_id(to_integer(group_id_));
    if (service_->context.has_unprovable_block) progress.set_unprovable_epoch(to_integer(installed_epoch_));
    if (service_->context.is_out_of_space) progress.set_out_of_space_epoch(to_integer(installed_epoch_));
  }
  if (service_->completion) *heartbeat.add_completed_copies() = *service_->completion;
  if (service_->acceptance_result) *heartbeat.add_acceptance_results() = *service_->acceptance_result;
}

}  // namespace twinblock
