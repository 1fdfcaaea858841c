#include "manager/metadata/metadata_recovery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "manager/metadata/recovery_evidence.h"
#include "manager/volumes/volume_deletions.h"
#include "protocol/group_record.h"
#include "protocol/names.h"
#include "protocol/volume_id_set.h"

namespace twinblock::manager {
namespace {

// Drives do not store every id and version that was issued. Each recovery therefore moves all 64-bit counters
// to a later multiple of 2^40, and the 32-bit ones ahead by a margin.
constexpr int kGenerationShift = 40;
constexpr uint64_t kMinCounterMargin = uint64_t{1} << (kGenerationShift - 1);
constexpr uint32_t kMinEpochMargin = 1024;
// Random, so that two recoveries from the same drives are unlikely to issue the same epoch.
constexpr uint32_t kMaxExtraEpochMargin = 16384;
constexpr uint32_t kGroupIdMargin = 1 << 20;
constexpr Duration kInventoryTimeout = 10s;
constexpr size_t kMaxWaitingRequestCount = 16;

constexpr std::string_view kRefusal =
    "the manager's metadata is lost or older than the drives, so it refuses to lead";
constexpr std::string_view kRemedy = "start all targets and run `twinblock cluster recover-metadata`";

// The volume ids that each node reports.
using AttachedVolumes = std::map<SessionId, std::vector<uint64_t>>;

// A merge that was interrupted may not have supplied what these replicas lack.
void restore_unknown_tails(pb::StoredGroup& group) {
  for (const pb::Replica& replica : group.active().replicas()) {
    if (!replica.has_unknown_tail()) continue;
    pb::StoredAssignment& assignment = *group.add_assignments();
    assignment.set_drive_uuid(replica.drive_uuid());
    assignment.set_may_lack_last_commit(true);
  }
}

// Derives the group and volume records from the inventories of all shards.
class MetadataBuilder {
 public:
  MetadataBuilder(const ShardInventories& shards, const AttachedVolumes& attached_volumes,
                  const RecoveryEvidence& evidence, pb::StoredCluster cluster,
                  const std::set<std::string>& old_keys, Random& random)
      : cluster_(std::move(cluster)) {
    highest_number_ =
        std::max({cluster_.revision(), cluster_.last_volume_id(), cluster_.last_attachment_id()});
    for (const auto& [id, shard] : shards) add_groups(shard.registration);
    for (const auto& [id, shard] : shards) add_volumes(shard);
    for (const auto& [id, shard] : shards) {
      for (const pb::VolumeVersion& entry : shard.registration.volumes()) {
        if (!volumes_.contains(entry.volume_id())) undescribed_volume_ids_.insert(entry.volume_id());
      }
    }
    for (const auto& [id, volume_ids] : attached_volumes) {
      for (const uint64_t volume_id : volume_ids) {
        if (!volumes_.contains(volume_id)) undescribed_volume_ids_.insert(volume_id);
      }
    }
    add_deletions(shards);
    // Some drives may have missed a deletion.
    std::erase_if(undescribed_volume_ids_, [&](uint64_t id) { return deleted_ids_.contains(VolumeId{id}); });
    std::erase_if(volumes_, [&](const auto& entry) { return deleted_ids_.contains(VolumeId{entry.first}); });
    erase_skipped_volumes(shards, old_keys);
    const uint64_t base = (((highest_number_ + kMinCounterMargin) >> kGenerationShift) + 1)
                          << kGenerationShift;
    const uint32_t epoch_margin = kMinEpochMargin + random.draw_below(kMaxExtraEpochMargin);
    std::set<std::string> names;
    // The newest volume keeps a name that a deleted one, on a drive that missed the deletion, also has.
    for (auto entry = volumes_.rbegin(); entry != volumes_.rend(); ++entry)
      finish_volume(entry->second, base, names);
    bool awaits_missed_drives = false;
    for (auto& [id, group] : groups_) {
      group.set_last_epoch(group.last_epoch() + epoch_margin);
      // It is never used again, so that an absent drive which does have data in it still proves this stale.
      if (!referenced_group_ids_.contains(id) &&
          (group.active().epoch() == 0 || !evidence.is_proven(group.active())))
        group.set_is_missing(true);
      group.set_is_unproven(referenced_group_ids_.contains(id) && !evidence.is_proven(group.active()));
      if (group.is_unproven()) group.set_required_proof(evidence.get_required_proof(group.active()));
      awaits_missed_drives |= group.required_proof() == pb::REQUIRED_PROOF_MISSED_DRIVES;
      restore_unknown_tails(group);
      cluster_.set_last_group_id(std::max(cluster_.last_group_id(), id));
    }
    cluster_.set_last_group_id(cluster_.last_group_id() + kGroupIdMargin);
    cluster_.set_revision(base);
    cluster_.set_last_volume_id(base);
    cluster_.set_last_attachment_id(base);
    cluster_.set_recovery_base_id(base);
    cluster_.set_feature_level(to_integer(evidence.get_feature_level()));
    cluster_.set_history_id(evidence.get_history_id());
    cluster_.clear_missed_targets();
    if (awaits_missed_drives) *cluster_.mutable_missed_targets() = evidence.get_missed_targets();
    cluster_.set_has_unknown_drives(!evidence.are_all_writes_reported());
    cluster_.set_is_stale(false);
    cluster_.clear_awaited_targets();
  }

  // A newer epoch can have served only if a replica of the newest reported one knows it. So the records are
  // current if all their replicas have reported.
  std::set<std::string> list_missing_parts() const {
    std::set<std::string> parts;
    if (!undescribed_volume_ids_.empty())
      parts.insert(fmt::format("all that hold volume {}", *undescribed_volume_ids_.begin()));
    if (!incomplete_volume_name_.empty()) parts.insert("some that hold volume " + incomplete_volume_name_);
    for (const auto& [id, group] : groups_) {
      for (const pb::Replica& replica : group.active().replicas()) {
        if (!drive_uuids_.contains(replica.drive_uuid())) parts.insert(replica.target_name());
      }
    }
    for (const auto& [id, uuids] : installed_drive_uuids_) {
      if (groups_.at(id).active().epoch() == 0 && !std::ranges::includes(drive_uuids_, uuids)) {
        parts.insert(fmt::format("some of group {}", id));
      }
    }
    return parts;
  }

  // Erases the records with `old_keys` that are not written again.
  std::vector<Mutation> encode_records(std::set<std::string> old_keys) const {
    std::vector<Mutation> mutations;
    mutations.reserve(groups_.size() + volumes_.size());
    for (const auto& [id, group] : groups_) mutations.push_back(encode_group(group));
    for (const auto& [id, volume] : volumes_) mutations.push_back(encode_volume(volume.stored));
    for (auto& [key, value] : VolumeIdSet(deleted_ids_).take_changes())
      mutations.push_back({key, std::move(value)});
    for (const Mutation& mutation : mutations) old_keys.erase(mutation.key);
    for (const std::string& key : old_keys) mutations.push_back({key, std::nullopt});
    return mutations;
  }

  const pb::StoredCluster& get_cluster() const { return cluster_; }
  size_t get_volume_count() const { return volumes_.size(); }

 private:
  struct RecoveredVolume {
    pb::StoredVolume stored;
    bool are_attachments_current = false;
    std::set<std::string_view> drive_uuids;  // Of the shards that describe it.
  };

  // An earlier recovery may have restored a volume whose deletion only an absent drive had, so only the
  // copies from the newest generation count.
  void add_deletions(const ShardInventories& shards) {
    const auto get_generation = [](const ShardInventory& shard) {
      return shard.registration.highest_metadata_revision() >> kGenerationShift;
    };
    uint64_t newest_generation = 0;
    for (const auto& [id, shard] : shards)
      newest_generation = std::max(newest_generation, get_generation(shard));
    for (const auto& [id, shard] : shards) {
      if (get_generation(shard) != newest_generation) continue;
      deleted_ids_.add_ranges(shard.volumes->recorded_deletions());
      for (const uint64_t volume_id : shard.volumes->deleted_volume_ids())
        deleted_ids_.add_id(VolumeId{volume_id});
    }
    highest_number_ = std::max(highest_number_, to_integer(deleted_ids_.get_highest_id()));
  }

  // Leaves those volumes unknown that a copy has skipped, and keeps their ids for the next recovery.
  void erase_skipped_volumes(const ShardInventories& shards, const std::set<std::string>& old_keys) {
    for (const auto& [id, shard] : shards) {
      for (const uint64_t volume_id : shard.volumes->target_list().unknown_volume_ids())
        record_unknown_volume(cluster_, VolumeId{volume_id});
    }
    std::erase_if(volumes_, [&](const auto& entry) {
      const bool was_unknown = may_have_been_unknown(cluster_, VolumeId{entry.first}) ||
                               (entry.first <= cluster_.last_volume_id() &&
                                !old_keys.contains(fmt::format("{}{}", kVolumePrefix, entry.first)));
      return was_unknown && has_replica_without(entry.second);
    });
  }

  // A replica that was filled while the volume was unknown would return zeros for it.
  bool has_replica_without(const RecoveredVolume& volume) const {
    for (const pb::VolumeExtent& extent : volume.stored.state().volume().extents()) {
      for (const uint32_t group_id : extent.group_ids()) {
        if (!groups_.contains(group_id)) continue;
        for (const pb::Replica& replica : groups_.at(group_id).active().replicas()) {
          // A drive that was restored to before its join lacks the replica too, and will not serve.
          const auto installed = installed_epochs_.find({group_id, replica.drive_uuid()});
          if (is_in_sync(replica) && installed != installed_epochs_.end() &&
              installed->second >= replica.join_epoch() && !volume.drive_uuids.contains(replica.drive_uuid()))
            return true;
        }
      }
    }
    return false;
  }

  void add_groups(const pb::RegisterShard& registration) {
    highest_number_ = std::max(highest_number_, registration.highest_metadata_revision());
    for (const pb::DriveInventory& drive : registration.drives()) {
      if (!is_readable(drive)) continue;
      drive_uuids_.insert(drive.report().drive_uuid());
      for (const pb::ReplicaReport& replica : drive.replicas()) {
        pb::StoredGroup& group = add_group(replica.group_id());
        // A former replica knows a record that it has not installed.
        group.set_last_epoch(
            std::max({group.last_epoch(), replica.installed_epoch(), replica.active_record().epoch()}));
        // The volumes arrive with the activation.
        if (!has_lost_commits(drive)) {
          installed_epochs_[{replica.group_id(), drive.report().drive_uuid()}] =
              std::min(replica.installed_epoch(), replica.active_record().epoch());
        }
        installed_drive_uuids_[replica.group_id()].insert(replica.installed_drive_uuids().begin(),
                                                          replica.installed_drive_uuids().end());
        if (replica.active_record().epoch() > group.active().epoch())
          *group.mutable_active() = replica.active_record();
      }
    }
  }

  pb::StoredGroup& add_group(uint32_t id) {
    const auto [entry, is_new] = groups_.try_emplace(id);
    if (is_new) {
      entry->second.mutable_active()->set_group_id(id);
      entry->second.mutable_active()->set_copy_count(2);
    }
    return entry->second;
  }

  void add_volumes(const ShardInventory& shard) {
    std::set<uint32_t> served_groups;
    for (const pb::DriveInventory& drive : shard.registration.drives()) {
      for (const pb::ReplicaReport& replica : drive.replicas()) {
        const auto group = groups_.find(replica.group_id());
        if (group != groups_.end() && replica.is_serving() &&
            replica.installed_epoch() == group->second.active().epoch()) {
          served_groups.insert(replica.group_id());
        }
      }
    }
    for (const pb::VolumeState& state : shard.volumes->volume_inventory()) {
      highest_number_ = std::max(
          {highest_number_, state.volume().volume_id(), state.state_version(), state.last_attachment_id()});
      RecoveredVolume& volume = volumes_[state.volume().volume_id()];
      for (const pb::DriveInventory& drive : shard.registration.drives())
        volume.drive_uuids.insert(drive.report().drive_uuid());
      const uint64_t known_version = volume.stored.state().state_version();
      if (state.state_version() < known_version ||
          (state.state_version() == known_version && volume.are_attachments_current))
        continue;
      volume.are_attachments_current = false;
      *volume.stored.mutable_state() = state;
      // A serving replica has every revocation that was ever reported. Any other may list a fenced
      // attachment.
      for (const pb::VolumeExtent& extent : state.volume().extents()) {
        for (const uint32_t group_id : extent.group_ids())
          volume.are_attachments_current |= served_groups.contains(group_id);
      }
    }
  }

  void finish_volume(RecoveredVolume& volume, uint64_t base, std::set<std::string>& names) {
    pb::VolumeState& state = *volume.stored.mutable_state();
    if (!volume.are_attachments_current) state.clear_attachments();
    for (int index = 0; index < state.attachments_size(); ++index) volume.stored.add_attachment_keys();
    state.set_state_version(base);
    state.set_last_attachment_id(base);
    // A fence may have been running.
    volume.stored.set_fence_version(base);
    volume.stored.set_announced_version(base);
    pb::VolumeRecord& record = *state.mutable_volume();
    if (!names.insert(record.name()).second) {
      const std::string suffix = fmt::format(".{}", record.volume_id());
      record.set_name(record.name().substr(0, kMaxNameLength - suffix.size()) + suffix);
    }
    uint64_t offset_bytes = 0;
    for (const pb::VolumeExtent& extent : record.extents()) {
      for (const uint32_t group_id : extent.group_ids()) {
        pb::StoredGroup& group = add_group(group_id);
        referenced_group_ids_.insert(group_id);
        if (group.active().epoch() != 0) continue;
        group.mutable_active()->set_copy_count(record.copy_count());
        // An extent beyond the size belongs to an unfinished resize, and has no data.
        if (offset_bytes >= record.size_bytes()) continue;
        group.set_is_missing(true);
        incomplete_volume_name_ = record.name();
      }
      offset_bytes += get_extent_bytes(extent);
    }
  }

  pb::StoredCluster cluster_;
  uint64_t highest_number_ = 0;
  std::string incomplete_volume_name_;
  std::set<uint64_t> undescribed_volume_ids_;  // Known only to nodes and to former assignments.
  VolumeIdSet deleted_ids_;
  std::set<std::string> drive_uuids_;
  std::map<uint32_t, std::set<std::string>> installed_drive_uuids_;        // By group.
  std::map<std::pair<uint32_t, std::string>, uint32_t> installed_epochs_;  // By group and drive.
  std::set<uint32_t> referenced_group_ids_;
  std::map<uint32_t, pb::StoredGroup> groups_;
  std::map<uint64_t, RecoveredVolume> volumes_;
};

class MetadataRecovery final : public TermHandler {
 public:
  MetadataRecovery(const TermContext& context, const MetadataSnapshot& snapshot, pb::StoredCluster cluster)
      : context_(context),
        cluster_(std::move(cluster)),
        revoked_serials_(decode_revoked_serials(snapshot)),
        old_drive_uuids_(decode_drive_uuids(snapshot)) {
    cluster_.set_is_stale(true);
    for (const auto& [key, value] : snapshot) {
      if (key.starts_with(kGroupPrefix) || key.starts_with(kVolumePrefix) ||
          key.starts_with(VolumeIdSet::kKeyPrefix) || key == kRevisionKey)
        old_keys_.insert(key);
    }
  }

  Task<Status> run() override {
    spdlog::error("{}; {}", kRefusal, kRemedy);
    const TimePoint registration_deadline = context_.environment.get_time() + context_.startup_timeout;
    for (;;) {
      while (requests_.empty() && !has_unsaved_targets_) co_await events_.wait();
      if (std::exchange(has_unsaved_targets_, false)) {
        TWINBLOCK_CO_RETURN_IF_ERROR(co_await commit_cluster(context_.store, cluster_));
        continue;
      }
      co_await sleep_until(context_.environment, registration_deadline);
      const auto [peer, request, callback] = std::move(requests_.front());
      requests_.erase(requests_.begin());
      const Status inventory_status = co_await collect_inventories();
      if (!inventory_status.is_ok()) {
        callback(make_error_reply(inventory_status));
        continue;
      }
      const RecoveryEvidence evidence(shards_);
      const MetadataBuilder builder(shards_, attached_volumes_, evidence, cluster_, old_keys_,
                                    context_.environment.get_random());
      Status status = check_credentials(peer, evidence);
      if (status.is_ok()) status = evidence.check_single_history();
      if (status.is_ok() && !request.allow_missing_targets()) status = check_completeness(evidence, builder);
      if (!status.is_ok()) {
        callback(make_error_reply(status));
        continue;
      }
      // The cluster record, which ends the refusal, has a commit of its own after all the others.
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await context_.store.commit(encode_records(evidence, builder)));
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await commit_cluster(context_.store, builder.get_cluster()));
      mark_coverage("manager_metadata_recovered");
      pb::ControlMessage reply;
      reply.mutable_admin_reply()->set_message(fmt::format("recovered {} volumes from {} target shards",
                                                           builder.get_volume_count(), shards_.size()));
      callback(std::move(reply));
      co_return Status();
    }
  }

  bool is_leading() const override { return false; }
  bool is_revoked(const PeerIdentity& peer) const override {
    return revoked_serials_.contains(peer.certificate_serial);
  }

  Status handle_message(SessionId id, const PeerIdentity& peer, pb::ControlMessage& message,
                        ReplyCallback callback) override {
    if (message.has_register_shard()) {
      shards_[id] = {peer, context_.sessions.get_protocol_version(id),
                     std::move(*message.mutable_register_shard()), std::nullopt};
      if (shards_[id].registration.volumes_size() > 0 &&
          std::ranges::count(cluster_.awaited_targets(), peer.name) == 0) {
        cluster_.add_awaited_targets(peer.name);
        has_unsaved_targets_ = true;
        events_.notify_all();
      }
      if (is_collecting_) request_inventory(id);
    } else if (message.target_update_result().has_volume_inventory() && shards_.contains(id)) {
      shards_[id].volumes = std::move(*message.mutable_target_update_result());
      events_.notify_all();
    } else if (message.has_register_node()) {
      std::vector<uint64_t>& volume_ids = attached_volumes_[id] = {};
      for (const pb::HeldAttachment& held : message.register_node().attachments())
        volume_ids.push_back(held.volume_id());
    } else if (message.request_id() != 0) {
      callback(make_refusal());
    }
    return {};
  }

  void handle_admin_request(const PeerIdentity& peer, pb::AdminRequest request,
                            ReplyCallback callback) override {
    if (request.has_recover_metadata() && requests_.size() < kMaxWaitingRequestCount) {
      requests_.push_back({peer, request.recover_metadata(), std::move(callback)});
      events_.notify_all();
    } else {
      callback(request.has_get_status() ? make_status_reply() : make_refusal());
    }
  }

  void handle_close(SessionId id, bool /*is_closed_by_peer*/) override {
    shards_.erase(id);
    attached_volumes_.erase(id);
    events_.notify_all();
  }

  void collect_metrics(MetricsSink& /*sink*/) const override {}

 private:
  struct Request {
    PeerIdentity peer;
    pb::RecoverMetadata arguments;
    ReplyCallback callback;
  };

  // The lost metadata could not refuse these credentials when they connected.
  Status check_credentials(const PeerIdentity& administrator, const RecoveryEvidence& evidence) const {
    std::vector<PeerIdentity> peers{administrator,
                                    {.role = Role::kManager,
                                     .name = context_.options.manager_name,
                                     .certificate_serial = context_.options.certificate_serial}};
    for (const auto& [id, shard] : shards_) peers.push_back(shard.peer);
    for (const PeerIdentity& peer : peers) {
      if (!evidence.get_revoked_serials().contains(peer.certificate_serial)) continue;
      return make_error(
          ErrorCode::kPermissionDenied,
          "the drives record that credential {} has been revoked; repeat the recovery without it",
          format_principal(peer));
    }
    return {};
  }

  Status check_completeness(const RecoveryEvidence& evidence, const MetadataBuilder& builder) const {
    std::set<std::string> parts(cluster_.awaited_targets().begin(), cluster_.awaited_targets().end());
    for (const auto& [id, shard] : shards_) parts.erase(shard.peer.name);
    parts.merge(builder.list_missing_parts());
    for (const pb::ListedTarget& target : evidence.get_missed_targets()) parts.insert(target.name());
    if (parts.empty()) return {};
    return make_error(ErrorCode::kUnavailable,
                      "drives that may hold newer data have not reported ({}); start their targets, or pass "
                      "--allow-missing-targets if they are lost for good",
                      fmt::join(parts, ", "));
  }

  std::vector<Mutation> encode_records(const RecoveryEvidence& evidence,
                                       const MetadataBuilder& builder) const {
    std::set<uint64_t> serials = evidence.get_revoked_serials();
    serials.insert(revoked_serials_.begin(), revoked_serials_.end());
    pb::StoredNumbers revocations;
    revocations.mutable_values()->Add(serials.begin(), serials.end());
    std::vector<Mutation> mutations = builder.encode_records(old_keys_);
    for (const pb::StoredDrive& drive : evidence.list_original_drives(shards_)) {
      // An existing record has witnesses.
      if (!old_drive_uuids_.contains(drive.uuid())) mutations.push_back(encode_drive(drive));
    }
    mutations.push_back(encode_revoked_serials(revocations));
    mutations.push_back(encode_voters(evidence.make_voters()));
    return mutations;
  }

  static pb::ControlMessage make_refusal() {
    return make_error_reply(make_error(ErrorCode::kUnavailable, "{}; {}", kRefusal, kRemedy));
  }

  pb::ControlMessage make_status_reply() const {
    pb::ControlMessage reply;
    pb::ClusterStatus& status = *reply.mutable_admin_reply()->mutable_status();
    status.set_health("unavailable");
    pb::Problem& problem = *status.add_problems();
    problem.set_description(std::string(kRefusal));
    problem.set_action(std::string(kRemedy));
    std::map<std::string, pb::TargetStatus> targets;
    for (const auto& [id, shard] : shards_) {
      for (const pb::DriveInventory& inventory : shard.registration.drives()) {
        pb::DriveStatus& drive = *targets[shard.peer.name].add_drives();
        drive.set_uuid(inventory.report().drive_uuid());
        drive.set_path(inventory.report().path());
        drive.set_state(inventory.report().health() == pb::DRIVE_HEALTH_OK ? "up" : "failed");
      }
      targets[shard.peer.name].set_incarnation(shard.registration.incarnation());
    }
    for (auto& [name, target] : targets) {
      target.set_id(name);
      target.set_state("up");
      *status.add_targets() = std::move(target);
    }
    return reply;
  }

  void request_inventory(SessionId id) {
    pb::ControlMessage message;
    message.mutable_target_update()->set_is_volume_inventory_requested(true);
    context_.sessions.send(id, message);
  }

  Task<Status> collect_inventories() {
    const TimePoint deadline = context_.environment.get_time() + kInventoryTimeout;
    for (auto& [id, shard] : shards_) {
      shard.volumes.reset();
      request_inventory(id);
    }
    const auto find_pending_shard = [&] {
      return std::ranges::find_if(shards_, [](const auto& entry) { return !entry.second.volumes; });
    };
    is_collecting_ = true;
    while (find_pending_shard() != shards_.end() && context_.environment.get_time() < deadline) {
      co_await events_.wait(deadline);
    }
    is_collecting_ = false;
    if (shards_.empty())
      co_return Status(ErrorCode::kUnavailable, "no target is connected; start all targets first");
    if (const auto shard = find_pending_shard(); shard != shards_.end()) {
      co_return make_error(ErrorCode::kTimeout, "target {} has not listed its volumes",
                           shard->second.peer.name);
    }
    co_return Status();
  }

  TermContext context_;
  pb::StoredCluster cluster_;
  std::set<uint64_t> revoked_serials_;
  std::set<std::string> old_drive_uuids_;
  std::set<std::string> old_keys_;
  bool has_unsaved_targets_ = false;
  ShardInventories shards_;
  AttachedVolumes attached_volumes_;
  std::vector<Request> requests_;
  bool is_collecting_ = false;
  WaitQueue events_{context_.environment};
};

}  // namespace

std::unique_ptr<TermHandler> create_metadata_recovery(const TermContext& context,
                                                      const MetadataSnapshot& snapshot,
                                                      const pb::StoredCluster& cluster) {
  return std::make_unique<MetadataRecovery>(context, snapshot, cluster);
}

}  // namespace twinblock::manager
