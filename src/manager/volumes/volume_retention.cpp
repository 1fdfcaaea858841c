// Renames, and deletions that can be undone. Both change only the record of a volume: a retained one is still
// charged, rebuilt and recovered. Only the running time of leaders ends a retention, so no wrong date does.
#include <spdlog/spdlog.h>

#include "manager/volumes/volume_service.h"
#include "protocol/names.h"
#include "protocol/retention.h"

namespace twinblock::manager {
namespace {

constexpr size_t kMaxPurgeCount = 256;  // In one commit.

Status check_feature_level(const ClusterState& state) {
  if (state.get_feature_level() >= FeatureLevel::kLevel3) return {};
  return {ErrorCode::kUnsupportedVersion,
          "a rename or a retention needs feature level 3; upgrade all managers and targets"};
}

Status check_new_name(const ClusterState& state, const std::string& name) {
  TWINBLOCK_RETURN_IF_ERROR(validate_name("volume", name));
  if (!state.volumes_by_name.contains(name)) return {};
  return make_error(ErrorCode::kAlreadyExists, "volume {} already exists; choose another name", name);
}

Result<std::shared_ptr<Volume>> find_retained_volume(const ClusterState& state, const std::string& name,
                                                     uint64_t volume_id) {
  TWINBLOCK_RETURN_IF_ERROR(validate_name("volume", name));
  std::vector<uint64_t> ids;
  for (auto entry = state.retained_volumes.lower_bound(make_retained_name(name, 0));
       entry != state.retained_volumes.end() && get_name_before_deletion(entry->first) == name; ++entry) {
    const uint64_t id = to_integer(entry->second->get_id());
    if (volume_id == 0 || id == volume_id) ids.push_back(id);
  }
  if (ids.size() == 1) return state.volumes.at(VolumeId{ids.front()});
  if (ids.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "no deleted volume {}{} is retained; see `twinblock volume list --deleted`", name,
                      volume_id == 0 ? "" : fmt::format(" with id {}", volume_id));
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} deleted volumes have the name {}; select one by its id in `twinblock volume list --deleted`",
      ids.size(), name);
}

// A leader change repeats the time since the last update.
void store_elapsed_retention(ClusterState& state, Volume& volume) {
  const int64_t unstored_seconds = (state.get_time() - volume.retention_update_time) / 1s;
  if (unstored_seconds < std::clamp(volume.get_record().retention_seconds() / 16, 1U, 600U) ||
      volume.stored->elapsed_retention_seconds() >= volume.get_record().retention_seconds())
    return;
  state.edit_volume(volume).set_elapsed_retention_seconds(volume.stored->elapsed_retention_seconds() +
                                                          unstored_seconds);
  volume.retention_update_time += unstored_seconds * 1s;
}

}  // namespace

Task<Result<pb::AdminReply>> VolumeService::store_name(std::shared_ptr<Volume> volume, std::string name,
                                                       uint32_t retention_seconds) {
  state_.set_volume_name(*volume, name, retention_seconds);
  // M1. Metadata that is restored from before an undelete would otherwise purge the volume.
  volume->layout_revision = state_.request_majority();
  pb::AdminReply reply;
  *reply.mutable_volume()->mutable_volume() = volume->get_record();
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await reconciler_.wait_until_stored(volume, get_deadline()));
  co_return reply;
}

Task<Result<pb::AdminReply>> VolumeService::rename_volume(pb::RenameVolume request) {
  TWINBLOCK_CO_RETURN_IF_ERROR(check_feature_level(state_));
  const auto volume = find_volume(request.name(), request.volume_id());
  if (!volume.is_ok()) co_return volume.get_status();
  TWINBLOCK_CO_RETURN_IF_ERROR(check_new_name(state_, request.new_name()));
  // A daemon identifies its exports by name, also in a resume.
  if (!(*volume)->attachments.empty()) {
    co_return make_error(ErrorCode::kBusy, "volume {} is attached by node {}; detach it before the rename",
                         request.name(), (*volume)->get_state().attachments(0).node_name());
  }
  co_return co_await store_name(*volume, request.new_name(), 0);
}

Task<Result<pb::AdminReply>> VolumeService::retain_volume(pb::RetainVolume request) {
  TWINBLOCK_CO_RETURN_IF_ERROR(check_feature_level(state_));
  TWINBLOCK_CO_RETURN_IF_ERROR(validate_retention(request.retention_seconds()));
  const auto volume = find_volume(request.name(), request.volume_id());
  if (!volume.is_ok()) co_return volume.get_status();
  TWINBLOCK_CO_RETURN_IF_ERROR(check_deletion(**volume));
  const std::string name = make_retained_name(request.name(), to_integer((*volume)->get_id()));
  co_return co_await store_name(*volume, name, request.retention_seconds());
}

Task<Result<pb::AdminReply>> VolumeService::undelete_volume(pb::RenameVolume request) {
  const auto volume = find_retained_volume(state_, request.name(), request.volume_id());
  if (!volume.is_ok()) co_return volume.get_status();
  const std::string& name = request.new_name().empty() ? request.name() : request.new_name();
  TWINBLOCK_CO_RETURN_IF_ERROR(check_new_name(state_, name));
  co_return co_await store_name(*volume, name, 0);
}

Result<pb::AdminReply> VolumeService::purge_volume(const pb::VolumeName& request) {
  const auto volume = find_retained_volume(state_, request.name(), request.volume_id());
  if (!volume.is_ok()) return volume.get_status();
  erase_volume(**volume);
  return pb::AdminReply();
}

void VolumeService::purge_expired_volumes() {
  std::vector<std::shared_ptr<Volume>> expired_volumes;
  for (const auto& [name, volume] : state_.retained_volumes) {
    store_elapsed_retention(state_, *volume);
    // Until the volume serves, an absent drive may have the record of an undelete (M5).
    if (volume->get_remaining_retention(state_.get_time()) == 0s && state_.quorum.has_majority &&
        std::ranges::all_of(volume->groups, &Group::is_serving) && expired_volumes.size() < kMaxPurgeCount)
      expired_volumes.push_back(volume->shared_from_this());
  }
  for (const std::shared_ptr<Volume>& volume : expired_volumes) {
    spdlog::info("purging volume {}: its retention of {} s has ended", volume->get_name(),
                 volume->get_record().retention_seconds());
    erase_volume(*volume);
  }
}

}  // namespace twinblock::manager
