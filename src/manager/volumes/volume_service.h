// The administrative requests on volumes.
#pragma once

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
  Task<Result<pb::AdminReply>> update_volume(pb::UpdateVolume request);
  Result<pb::AdminReply> delete_volume(const std::string& name, uint64_t idempotency_key);
  Task<Result<pb::AdminReply>> fence_node(pb::FenceNode request, uint64_t idempotency_key);
  Task<Result<pb::AdminReply>> salvage_volume(std::string name);
  Result<pb::AdminReply> show_volume(const std::string& name);
  pb::AdminReply list_volumes() const;

 private:
  Status add_volume(const pb::CreateVolume& request, uint64_t idempotency_key);
  Status extend_volume(Volume& volume, uint64_t size_bytes);
  Task<Status> wait_for_new_groups(std::shared_ptr<Volume> volume);
  TimePoint get_deadline() const;

  ClusterState& state_;
  Placement& placement_;
  AttachmentRegistry& registry_;
  VolumeReconciler& reconciler_;
  Outbox& outbox_;
};

}  // namespace twinblock::manager
