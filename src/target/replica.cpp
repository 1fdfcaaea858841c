#include "target/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "protocol/group_record.h"
#include "target/recovery/salvage.h"
#include "target/target_drive.h"

namespace twinblock {
namespace {

std::vector<int> list_other_in_sync_replicas(const ReplicaContext& context) {
  std::vector<int> indexes;
  for (int index = 0; index < context.group.replicas_size(); ++index) {
    if (index != context.replica_index && is_in_sync(context.group.replicas(index))) indexes.push_back(index);
  }
  return indexes;
}

bool is_own_replica_in_sync(const ReplicaContext& context) {
  return is_in_sync(context.group.replicas(context.replica_index));
}

void set_group_epoch(pb::GroupEpoch& confirmation, GroupId group_id, Epoch epoch) {
  confirmation.set_group_id(to_integer(group_id));
  confirmation.set_epoch(to_integer(epoch));
}

}  // namespace

Replica::Replica(ShardContext& shard, TargetDrive& drive, GroupId group_id)
    : drive_(drive),
      locks_(shard.environment),
      shard_(shard),
      group_id_(group_id),
      service_cleanup_([this] { end_service(); }),
      transition_lock_(shard.environment, 1),
      tasks_(shard.environment) {}

void Replica::restore(const StoredReplica& stored) {
  is_stored_ = true;
  installed_epoch_ = Epoch{stored.report.installed_epoch()};
  active_record_ = stored.report.active_record();
  const auto& drive_uuids = stored.report.installed_drive_uuids();
  installed_drive_uuids_.assign(drive_uuids.begin(), drive_uuids.end());
  has_damage_ = is_damage_unhandled_ = stored.has_damage;
}

pb::ReplicaReport Replica::make_report() const {
  pb::ReplicaReport report;
  report.set_group_id(to_integer(group_id_));
  report.set_installed_epoch(to_integer(installed_epoch_));
  if (active_record_.epoch() != 0) {
    *report.mutable_active_record() = active_record_;
  } else {
    report.mutable_installed_drive_uuids()->Add(installed_drive_uuids_.begin(), installed_drive_uuids_.end());
  }
  report.set_is_serving(is_serving_);
  return report;
}

Task<bool> Replica::store_record() {
  return drive_.commit_change([this] {
    std::optional<std::string> value;
    // The record of a replica that is being deleted stays until its data is gone.
    if (is_stored_ || !drive_.get_store().list_segments(group_id_).empty())
      value = encode_replica({make_report(), has_damage_}, shard_.metadata_revision);
    return drive_.get_store().put_record(make_replica_key(group_id_), std::move(value));
  });
}

void Replica::end_service() {
  is_serving_ = false;
  service_cleanup_.unlink();
  service_.reset();
}

void Replica::suspend() {
  start_reporting();
  is_serving_ = false;
  shard_.environment.schedule(service_cleanup_);
}

void Replica::begin_epoch(Epoch epoch) {
  end_service();
  locks_.begin_epoch(epoch);
  for (const auto& [repair_id, request] : std::exchange(pending_repairs_, {}))
    report_repair(repair_id, false);
}

void Replica::install(const pb::GroupRecord& record) {
  const Epoch epoch{record.epoch()};
  if (epoch > installed_epoch_) {
    begin_epoch(epoch);
    installed_epoch_ = epoch;
    installed_drive_uuids_.clear();
    for (const pb::Replica& member : record.replicas()) installed_drive_uuids_.push_back(member.drive_uuid());
    is_member_ = is_stored_ = true;
    start_reporting();
  }
  tasks_.spawn(complete_install(epoch, record.phase() == pb::GROUP_PHASE_SERVING && !is_writable(record)));
}

Task<> Replica::complete_install(Epoch epoch, bool will_serve_alone) {
  const Semaphore::Permit permit = co_await transition_lock_.acquire();
  if (!is_current(epoch) || !co_await store_record()) co_return;
  if (!drive_.check_result(co_await drive_.get_store().drain())) co_return;
  if (will_serve_alone) {
    pb::UnmirroredWrites writes = co_await list_unmirrored_writes(drive_.get_store(), group_id_);
    writes.set_epoch(to_integer(epoch));
    *shard_.reporter->get_pending_result().add_unmirrored_writes() = std::move(writes);
  }
  set_group_epoch(*shard_.reporter->get_pending_result().add_installs(), group_id_, epoch);
}

void Replica::note_active_record(const pb::GroupRecord& record) {
  if (record.epoch() > active_record_.epoch()) active_record_ = record;
}

void Replica::activate(const pb::GroupRecord& record) {
  if (Epoch{record.epoch()} > installed_epoch_) install(record);
  note_active_record(record);
  tasks_.spawn(complete_activation(record));
}

Task<> Replica::complete_activation(pb::GroupRecord record) {
  const Epoch epoch{record.epoch()};
  const Semaphore::Permit permit = co_await transition_lock_.acquire();
  if (!is_current(epoch)) co_return;
  if (!is_serving_) {
    end_service();
    BlockStore& store = drive_.get_store();
    const auto replica =
        std::ranges::find(record.replicas(), store.get_identity().drive_uuid, &pb::Replica::drive_uuid);
    const int replica_index = static_cast<int>(replica - record.replicas().begin());
    ReplicaContext context{shard_.agent, store, drive_.get_budget(), std::move(record), replica_index};
    context.copy_observer = std::bind_front(&Replica::record_versions, this);
    if (!co_await prepare_service(context) || !is_current(epoch) || drive_.is_failed()) co_return;
    if (is_damage_unhandled_) {
      shard_.reporter->request_heartbeat();
    } else {
      start_service(std::move(context));
    }
  }
  set_group_epoch(*shard_.reporter->get_pending_result().add_activations(), group_id_, epoch);
}

Task<bool> Replica::prepare_service(ReplicaContext& context) {
  const pb::GroupPhase phase = context.group.phase();
  const uint32_t join_epoch = context.group.replicas(context.replica_index).join_epoch();
  for (const VolumeId volume_id : shard_.volumes.get_volume_ids(group_id_)) {
    drive_.store_descriptor(shard_.volumes.find_volume(volume_id)->descriptor);
  }
  if (is_own_replica_in_sync(context) || phase == pb::GROUP_PHASE_SALVAGING) {
    copy_.reset();
    // A former replica has not held its locks throughout (L4).
    if (phase == pb::GROUP_PHASE_SALVAGING) locks_.release_all();
    const bool is_only_copy = list_other_in_sync_replicas(context).empty();
    if (has_damage_ && (is_only_copy || phase != pb::GROUP_PHASE_SERVING)) co_await scan_metadata();
    // Another in_sync replica may have what the damage destroyed, so only a merge may declare it lost.
    const bool has_no_other_source = is_merged_since_damage_ || is_only_copy;
    is_damage_unhandled_ = has_damage_ && phase == pb::GROUP_PHASE_SERVING && !has_no_other_source;
    if (has_damage_ && phase == pb::GROUP_PHASE_SERVING && has_no_other_source) {
      const Status status = co_await mark_suspect_blocks_lost(context);
      if (!drive_.check_result(status)) is_damage_unhandled_ = true;
      has_damage_ = is_damage_unhandled_;
    }
  } else if (join_epoch != applied_join_epoch_ && phase == pb::GROUP_PHASE_SERVING) {
    mark_coverage("replica_joined");
    copy_.reset();
    is_damage_unhandled_ = false;
    if (is_rule_enabled(ProtocolRule::kRejoinDropsLocks)) locks_.release_all();
    if (is_rule_enabled(ProtocolRule::kE5) &&
        !co_await drive_.commit_change([&] { return context.store.mark_unsettled_suspect(group_id_); })) {
      is_damage_unhandled_ = true;
    } else {
      applied_join_epoch_ = join_epoch;
    }
  }
  co_return co_await store_record();
}

void Replica::start_service(ReplicaContext context) {
  const pb::GroupRecord& record = context.group;
  spdlog::debug("group {} serves epoch {} as {} in {}", record.group_id(), record.epoch(),
                is_own_replica_in_sync(context) ? "in_sync" : "syncing", pb::GroupPhase_Name(record.phase()));
  shard_.agent.copy_client->update_group(record);
  shard_.agent.repair_client->update_group(record);
  is_serving_ = true;
  admits_clients_ = record.phase() == pb::GROUP_PHASE_SERVING;
  admits_authors_ = is_writable(record);
  is_lock_owner_ = find_lock_owner(record) == context.replica_index;
  service_cleanup_.unlink();
  service_ = std::make_unique<Service>(std::move(context), [this] {
    service_->is_rejoin_requested = true;
    start_reporting();
  });

  const pb::GroupPhase phase = service_->context.group.phase();
  if (phase == pb::GROUP_PHASE_MERGING && is_own_replica_in_sync(service_->context))
    service_->tasks.spawn(run_merge());
  if (phase == pb::GROUP_PHASE_SALVAGING && service_->context.replica_index == 0) {
    service_->tasks.spawn(run_salvage());
  }
  start_permitted_copy();
  for (const auto& [repair_id, request] : std::map(pending_repairs_))
    service_->repair_tasks.spawn(run_repair(request));
}

void Replica::retire() {
  if (!is_member_) return;
  is_member_ = false;
  begin_epoch(installed_epoch_);
}

void Replica::delete_data(const pb::ReplicaDeletion& deletion) {
  const bool has_data = is_stored_ && Epoch{deletion.epoch()} >= installed_epoch_;
  if (has_data) {
    retire();
    is_stored_ = false;
  }
  tasks_.spawn(complete_deletion(deletion, has_data));
}

Task<> Replica::complete_deletion(pb::ReplicaDeletion deletion, bool has_data) {
  const Semaphore::Permit permit = co_await transition_lock_.acquire();
  if (has_data) {
    spdlog::debug("group {}: deleting the replica on drive {}", deletion.group_id(), drive_.get_path());
    locks_.release_all();
    copy_.reset();
    applied_join_epoch_ = 0;
    BlockStore& store = drive_.get_store();
    if (!co_await drive_.commit_change([&] { return store.delete_segments(group_id_, std::nullopt); }))
      co_return;
    has_damage_ = is_damage_unhandled_ = false;
    if (!co_await store_record() || !co_await drive_.erase_unused_descriptors()) co_return;
  }
  *shard_.reporter->get_pending_result().add_replica_deletions() = deletion;
}

void Replica::report_damage() {
  mark_coverage("metadata_damage");
  if (!is_damage_unhandled_) {
    spdlog::error("group {} has damaged metadata on drive {}", to_integer(group_id_), drive_.get_path());
  }
  suspend();
  is_damage_unhandled_ = true;
  is_merged_since_damage_ = false;
  if (!std::exchange(has_damage_, true) && is_stored_) tasks_.spawn(record_damage());
  shard_.reporter->request_heartbeat();
}

Task<> Replica::record_damage() {
  if (co_await store_record()) co_await scan_metadata();
}

Task<> Replica::scan_metadata() {
  BlockStore& store = drive_.get_store();
  for (const SegmentId& segment : store.list_segments(group_id_)) {
    for (BlockRange range{segment, 0, kMaxSegmentBlockCount}; range.block_count > 0;) {
      RunBuffer metadata;
      if (!drive_.check_result(co_await store.read(range, ReadMode::kMetadata, metadata))) co_return;
      remove_prefix(range, metadata.covered_block_count);
      co_await sleep_for(shard_.environment, 0s);
    }
  }
}

void Replica::inspect_runs(const SegmentId& segment, RunSpan runs) {
  uint32_t flags = 0;
  for (const BlockRun& run : runs) flags |= run.flags;
  if ((flags & (kRunSuspect | kRunDamaged)) == 0 || !is_serving_ || !admits_clients_) return;
  if ((flags & kRunSuspect) != 0 && is_own_replica_in_sync(service_->context)) {
    report_damage();
  } else if ((flags & kRunDamaged) != 0) {
    service_->repair.restore_damaged_runs(segment, runs);
  }
}

void Replica::record_versions(const SegmentId& segment, RunSpan runs) {
  for (const BlockRun& run : runs) {
    const std::optional<AttachmentId> holder = find_range_lock_holder(run.version);
    // A former replica may have accepted the write under a lock of an epoch that had already ended.
    if (!holder || active_record_.phase() == pb::GROUP_PHASE_SALVAGING) continue;
    const AttachmentEntry* attachment = shard_.volumes.find_attachment(*holder);
    if (attachment != nullptr && attachment->volume_id == segment.volume_id)
      locks_.get_range_locks().record_version(*holder, run.version.major);
  }
}

void Replica::permit_copy(const pb::CopyPermission& permission) {
  if (!is_current(Epoch{permission.epoch()})) return;
  copy_permission_ = permission;
  if (is_serving_) start_permitted_copy();
}

void Replica::start_permitted_copy() {
  ReplicaContext& context = service_->context;
  if (copy_permission_.epoch() != context.group.epoch() || !admits_clients_ ||
      is_own_replica_in_sync(context))
    return;
  context.copy_priority = copy_permission_.priority();
  if (!std::exchange(service_->is_copying, true)) service_->tasks.spawn(run_copy());
}

Task<> Replica::run_copy() {
  ReplicaContext& context = service_->context;
  const std::vector<int> source_indexes = list_other_in_sync_replicas(context);
  if (source_indexes.empty()) co_return;
  if (copy_ == nullptr) {
    copy_ = std::make_unique<ReplicaCopy>(shard_.volumes.list_segments(group_id_));
  } else {
    mark_coverage("copy_resumed");
  }
  start_reporting();
  co_await copy_->run(context, source_indexes);
  if (is_serving_ && std::exchange(has_damage_, false)) co_await store_record();
  report_completion({});
}

Task<> Replica::run_merge() {
  ReplicaContext& context = service_->context;
  for (int source_index = 0; source_index < context.group.replicas_size(); ++source_index) {
    if (source_index == context.replica_index || !is_rule_enabled(ProtocolRule::kE4Merge)) continue;
    mark_coverage("replicas_merged");
    copy_ = std::make_unique<ReplicaCopy>(shard_.volumes.list_segments(group_id_));
    co_await copy_->run(context, std::vector<int>(1, source_index));
  }
  is_merged_since_damage_ = is_serving_;
  report_completion({});
}

Task<> Replica::run_salvage() {
  std::vector<pb::LostRange> lost_ranges = co_await salvage_group(service_->context);
  is_merged_since_damage_ = is_serving_;
  report_completion(std::move(lost_ranges));
}

void Replica::report_completion(std::vector<pb::LostRange> lost_ranges) {
  spdlog::debug("group {} epoch {}: copy complete", to_integer(group_id_), to_integer(installed_epoch_));
  pb::CopyComplete& completion = service_->completion.emplace();
  start_reporting();
  completion.set_group_id(to_integer(group_id_));
  completion.set_epoch(to_integer(installed_epoch_));
  for (pb::LostRange& range : lost_ranges) *completion.add_lost_ranges() = std::move(range);
  shard_.reporter->request_heartbeat();
}

void Replica::request_repair(const pb::RepairRequest& request) {
  if (!is_current(Epoch{request.epoch()})) return report_repair(request.repair_id(), false);
  const bool is_new = pending_repairs_.emplace(request.repair_id(), request).second;
  if (is_new && is_serving_) service_->repair_tasks.spawn(run_repair(request));
}

void Replica::forget_repairs() {
  pending_repairs_.clear();
  if (service_ != nullptr) service_->repair_tasks.cancel_all();
}

Task<> Replica::run_repair(pb::RepairRequest request) {
  const Status status = co_await service_->repair.repair_volume(VolumeId{request.volume_id()});
  if (!is_serving_) co_return;
  pending_repairs_.erase(request.repair_id());
  report_repair(request.repair_id(), true, !status.is_ok());
}

void Replica::report_repair(uint64_t repair_id, bool is_complete, bool is_out_of_space) {
  pb::RepairResult& result = *shard_.reporter->get_pending_result().add_repairs();
  result.set_repair_id(repair_id);
  result.set_is_complete(is_complete);
  result.set_is_out_of_space(is_out_of_space);
}

void Replica::add_to_heartbeat(pb::ShardHeartbeat& heartbeat,
                               std::map<AttachmentId, TimePoint>& grant_times) {
  if (!is_member_ ||
      (is_serving_ && copy_ == nullptr && !service_->completion && !service_->is_rejoin_requested &&
       locks_.get_lock_count() == 0 && !locks_.is_token_counter_low())) {
    return unlink();
  }
  // Before the activation it is unknown whether the installed epoch handles the damage.
  const bool is_damaged = is_damage_unhandled_ && Epoch{active_record_.epoch()} == installed_epoch_ &&
                          transition_lock_.get_available_count() > 0;
  const bool is_rejoin_requested = is_serving_ && service_->is_rejoin_requested;
  if (is_damaged || is_rejoin_requested || locks_.is_token_counter_low()) {
    pb::EpochRequest& request = *heartbeat.add_epoch_requests();
    request.set_group_id(to_integer(group_id_));
    request.set_epoch(to_integer(installed_epoch_));
    request.set_is_damaged(is_damaged);
    request.set_is_rejoin_requested(is_rejoin_requested);
  }
  if (!is_serving_) return;
  locks_.collect_grant_times(grant_times);
  if (copy_ != nullptr) {
    *heartbeat.add_copies() = copy_->get_progress();
    heartbeat.mutable_copies()->rbegin()->set_group_id(to_integer(group_id_));
  }
  if (service_->completion) *heartbeat.add_completed_copies() = *service_->completion;
}

}  // namespace twinblock
