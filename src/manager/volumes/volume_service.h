// The administrative requests on volumes.
#pragma once

#include "manager/command_log.h"
#include "manager/groups/placement.h"
#include "manager/state/cluster_state.h"
#include "manager/volumes/attachment_registry.h"
#include "manager/volumes/volume_reconciler.h"

namespace twinblock::manager {

class VolumeService {
 public:
  VolumeService(ClusterState& state, Placement& placement, AttachmentRegistry& registry,
                VolumeReconciler& reconciler, Outbox& outbox)
      : state_(state), placement_(placement), registry_(registry), reconciler_(reconciler), outbox_(outbox) {}

  Task<Result<pb::AdminReply>> create_volume(pb::CreateVolume request, uint64_t idempotency_key);
  Task<Result<pb::AdminReply>> update_volume(pb::UpdateVolume request, uint64_t idempotency_key);
  Result<pb::AdminReply> delete_volume(const pb::VolumeName& request, CommandExecution execution);
  Task<Result<pb::AdminReply>> fence_node(pb::FenceNode request, CommandExecution execution);
  Task<Result<pb::AdminReply>> fence_whole_node(std::string node_name, CommandExecution execution);
  Task<Result<pb::AdminReply>> salvage_volume(pb::SalvageVolume request, CommandExecution execution);
  // These are in volume_retention.cpp.
  Task<Result<pb::AdminReply>> rename_volume(pb::RenameVolume request, CommandExecution execution);
  Task<Result<pb::AdminReply>> retain_volume(pb::RetainVolume request, CommandExecution execution);
  Task<Result<pb::AdminReply>> undelete_volume(pb::RenameVolume request, CommandExecution execution);
  Result<pb::AdminReply> purge_volume(const pb::VolumeName& request, CommandExecution execution);
  // Call about once a second. The time between two calls counts only if `accepts_undelete` in both.
  void purge_expired_volumes(bool accepts_undelete);
  // Precondition: the metadata is verified.
  void rename_duplicate_volumes();

  // Replaces the summary in a reply from the command log with the current state, if the volume still exists.
  void expand_volume_summary(pb::AdminReply& reply) const;
  Result<pb::AdminReply> show_volume(const std::string& name);

 private:
  // An `expected_id` of 0 matches any volume.
  Result<std::shared_ptr<Volume>> find_volume(const std::string& name, uint64_t expected_id) const;
  Status revoke_node(Volume& volume, const std::string& node_name, CommandExecution execution);
  Status add_volume(const pb::CreateVolume& request, uint64_t idempotency_key);
  Task<Status> apply_update(std::shared_ptr<Volume> volume, pb::UpdateVolume request,
                            uint64_t idempotency_key);
  Status check_update(const Volume& volume, const pb::UpdateVolume& request);
  Status extend_volume(Volume& volume, uint64_t size_bytes);
  Status extend_with_copy_count(Volume& volume, uint64_t size_bytes, uint32_t copy_count);
  Task<Status> wait_for_new_groups(std::shared_ptr<Volume> volume);
  static Status check_deletion(const Volume& volume);
  void erase_volume(Volume& volume);
  Result<std::shared_ptr<Volume>> find_volume_by_retained_name(const std::string& name,
                                                               uint64_t expected_id) const;
  void store_name(Volume& volume, const std::string& name, uint32_t retention_seconds,
                  uint64_t idempotency_key);
  Task<Result<pb::AdminReply>> wait_for_stored_name(std::shared_ptr<Volume> volume);
  TimePoint get_deadline() const;

  ClusterState& state_;
  Placement& placement_;
  AttachmentRegistry& registry_;
  VolumeReconciler& reconciler_;
  Outbox& outbox_;
  bool was_undelete_accepted_ = false;
};

}  // namespace twinblock::manager
