#include "manager/snapshots/cut_refusals.h"

#include "manager/volumes/volume_reconciler.h"
#include "protocol/layer_list.h"

namespace twinblock::manager {
namespace {

// The first overwrite of each block after a snapshot needs space.
constexpr uint64_t kMaxUsedPercentForSnapshot = 90;

Status check_layer_available(const Volume& volume) {
  const LayerList layers(volume.get_record().layers());
  if (layers.get_listed_layers().size() >= kMaxLayerCount) {
    return make_error(ErrorCode::kOutOfRange, "volume {} has reached the limit of {} layers",
                      volume.get_name(), kMaxLayerCount);
  }
  if (layers.is_layered() && layers.get_live_layer() >= get_max_layer(layers.get_segment_stride())) {
    return make_error(ErrorCode::kOutOfRange, "volume {} has used its last layer number, {}",
                      volume.get_name(), to_integer(layers.get_live_layer()));
  }
  return {};
}

Status check_snapshot_space(const Volume& volume) {
  for (const Group* group : volume.groups) {
    for (const ReplicaAssignment& assignment : group->assignments) {
      const Drive& drive = *assignment.drive;
      if (assignment.replica == nullptr ||
          drive.report.used_bytes() * 100 < drive.stored->capacity_bytes() * kMaxUsedPercentForSnapshot)
        continue;
      return make_error(
          ErrorCode::kNoSpace, "drive {} of target {}, which holds volume {}, is at least {}% full",
          drive.get_uuid(), drive.target->get_name(), volume.get_name(), kMaxUsedPercentForSnapshot);
    }
  }
  return {};
}

}  // namespace

Status check_node_supports_layers(const Volume& volume, const Node& node) {
  if (node.supports_layers) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "node {} runs a release that cannot use volume {} with snapshots; upgrade the node",
                    node.name, volume.get_name());
}

// Also the readers: an older node would keep reading the closed layer.
Status check_attached_nodes_support_layers(const Volume& volume) {
  for (const Attachment* attachment : volume.attachments) {
    if (attachment->node != nullptr)
      TWINBLOCK_RETURN_IF_ERROR(check_node_supports_layers(volume, *attachment->node));
  }
  return {};
}

Status check_cut_allowed(const ClusterState& state, const Volume& volume, const std::string& snapshot_name) {
  if (state.get_feature_level() < FeatureLevel::kLevel5)
    return {ErrorCode::kUnsupportedVersion, "snapshots need feature level 5; complete the upgrade first"};
  TWINBLOCK_RETURN_IF_ERROR(check_layer_available(volume));
  TWINBLOCK_RETURN_IF_ERROR(check_attached_nodes_support_layers(volume));
  if (snapshot_name.empty()) return {};
  const auto& snapshots = volume.get_record().snapshots();
  if (std::ranges::count(snapshots, snapshot_name, &pb::SnapshotRecord::name) > 0) {
    return make_error(ErrorCode::kAlreadyExists, "volume {} already has the snapshot {}", volume.get_name(),
                      snapshot_name);
  }
  if (snapshots.size() >= kMaxSnapshotCount) {
    return make_error(ErrorCode::kOutOfRange, "volume {} has reached the limit of {} snapshots",
                      volume.get_name(), kMaxSnapshotCount);
  }
  return check_snapshot_space(volume);
}

Status check_groups_serve(const Volume& volume) {
  TWINBLOCK_RETURN_IF_ERROR(check_not_deleted(volume));
  const auto group = std::ranges::find_if_not(volume.groups, &Group::is_serving);
  if (group == volume.groups.end()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "group {} of volume {} is not serving; see `twinblock cluster status`",
                    to_integer((*group)->get_id()), volume.get_name());
}

Status check_repaired(const Volume& volume) {
  for (const Group* group : volume.groups) {
    if (!group->unrepaired_volume_ids.contains(to_integer(volume.get_id()))) continue;
    return make_error(ErrorCode::kNoSpace, "a full drive of group {} prevents the repair of volume {}",
                      to_integer(group->get_id()), volume.get_name());
  }
  return {};
}

}  // namespace twinblock::manager
