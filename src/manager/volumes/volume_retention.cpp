// Renames, and deletions that can be undone. Both change only the record of a volume: a retained one is still
// charged, rebuilt and recovered. Only the time in which a leader accepts an undelete ends a retention, so
// neither a wrong date nor an outage does.
#include <spdlog/spdlog.h>

#include "manager/state/volume_names.h"
#include "manager/volumes/volume_service.h"
#include "protocol/names.h"
#include "protocol/retention.h"

namespace twinblock::manager {
namespace {

constexpr size_t kMaxPurgeCount = 256;  // In one commit.
constexpr int kMaxNamingKeyCount = 16;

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
  return make_retained_name_error(name, ids.size(), volume_id);
}

// A leader change repeats the time since the last update.
void store_elapsed_retention(ClusterState& state, Volume& volume) {
  const int64_t unstored_seconds = volume.unstored_retention_time / 1s;
  if (unstored_seconds < std::clamp(volume.get_record().retention_seconds() / 16, 1U, 600U) ||
      volume.stored->elapsed_retention_seconds() >= volume.get_record().retention_seconds())
    return;
  state.edit_volume(volume).set_elapsed_retention_seconds(volume.stored->elapsed_retention_seconds() +
                                                          unstored_seconds);
  volume.unstored_retention_time -= unstored_seconds * 1s;
}

// Returns the volume to which the command has given a name already, or null. The keys of a volume outlast the
// command log, so a late retry with a `requested_id` undoes no later undelete.
std::shared_ptr<Volume> find_renamed_volume(ClusterState& state, uint64_t requested_id,
                                            CommandExecution execution) {
  Volume* volume = state.find_volume(execution.is_resumed ? execution.record.object_version() : requested_id);
  if (volume == nullptr || !contains_key(volume->stored->naming_keys(), execution.record.idempotency_key()))
    return nullptr;
  return volume->shared_from_this();
}

// Logs the id of `volume` in the first execution. A resumed one changes no other volume.
Status bind_command_to_volume(CommandExecution execution, const Result<std::shared_ptr<Volume>>& volume) {
  const uint64_t id = volume.is_ok() ? to_integer((*volume)->get_id()) : 0;
  if (!execution.is_resumed) {
    execution.record.set_object_version(id);
  } else if (id == 0 || id != execution.record.object_version()) {
    return make_unknown_outcome_error("its volume may have changed since");
  }
  return volume.get_status();
}

}  // namespace

void VolumeService::store_name(Volume& volume, const std::string& name, uint32_t retention_seconds,
                               uint64_t idempotency_key) {
  state_.set_volume_name(volume, name, retention_seconds);
  store_key(*state_.edit_volume(volume).mutable_naming_keys(), idempotency_key, kMaxNamingKeyCount);
  // M1. Metadata that is restored from before an undelete would otherwise purge the volume.
  volume.layout_revision = state_.request_majority();
}

Task<Result<pb::AdminReply>> VolumeService::wait_for_stored_name(std::shared_ptr<Volume> volume) {
  pb::AdminReply reply;
  *reply.mutable_volume()->mutable_volume() = volume->get_record();
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await reconciler_.wait_until_stored(volume, get_deadline()));
  co_return reply;
}

Task<Result<pb::AdminReply>> VolumeService::rename_volume(pb::RenameVolume request,
                                                          CommandExecution execution) {
  if (auto volume = find_renamed_volume(state_, request.volume_id(), execution))
    co_return co_await wait_for_stored_name(std::move(volume));
  TWINBLOCK_CO_RETURN_IF_ERROR(check_feature_level(state_));
  const auto volume = find_volume(request.name(), request.volume_id());
  TWINBLOCK_CO_RETURN_IF_ERROR(bind_command_to_volume(execution, volume));
  TWINBLOCK_CO_RETURN_IF_ERROR(check_new_name(state_, request.new_name()));
  // A daemon identifies its exports by name, also in a resume.
  if (!(*volume)->attachments.empty()) {
    co_return make_error(ErrorCode::kBusy, "volume {} is attached by node {}; detach it before the rename",
                         request.name(), (*volume)->get_state().attachments(0).node_name());
  }
  store_name(**volume, request.new_name(), 0, execution.record.idempotency_key());
  co_return co_await wait_for_stored_name(*volume);
}

Task<Result<pb::AdminReply>> VolumeService::retain_volume(pb::RetainVolume request,
                                                          CommandExecution execution) {
  if (auto volume = find_renamed_volume(state_, request.volume_id(), execution)) {
    if (!volume->is_retained()) co_return make_unknown_outcome_error("the volume has been undeleted since");
    co_return co_await wait_for_stored_name(std::move(volume));
  }
  TWINBLOCK_CO_RETURN_IF_ERROR(check_feature_level(state_));
  TWINBLOCK_CO_RETURN_IF_ERROR(validate_retention(request.retention_seconds()));
  const auto volume = find_volume(request.name(), request.volume_id());
  TWINBLOCK_CO_RETURN_IF_ERROR(bind_command_to_volume(execution, volume));
  TWINBLOCK_CO_RETURN_IF_ERROR(check_deletion(**volume));
  store_name(**volume, make_retained_name(request.name(), to_integer((*volume)->get_id())),
             request.retention_seconds(), execution.record.idempotency_key());
  co_return co_await wait_for_stored_name(*volume);
}

Task<Result<pb::AdminReply>> VolumeService::undelete_volume(pb::RenameVolume request,
                                                            CommandExecution execution) {
  if (auto volume = find_renamed_volume(state_, request.volume_id(), execution)) {
    if (volume->is_retained()) co_return make_unknown_outcome_error("the volume has been deleted since");
    co_return co_await wait_for_stored_name(std::move(volume));
  }
  const auto volume = find_retained_volume(state_, request.name(), request.volume_id());
  TWINBLOCK_CO_RETURN_IF_ERROR(bind_command_to_volume(execution, volume));
  const std::string& name = request.new_name().empty() ? request.name() : request.new_name();
  TWINBLOCK_CO_RETURN_IF_ERROR(check_new_name(state_, name));
  store_name(**volume, name, 0, execution.record.idempotency_key());
  co_return co_await wait_for_stored_name(*volume);
}

Result<pb::AdminReply> VolumeService::purge_volume(const pb::VolumeName& request,
                                                   CommandExecution execution) {
  if (execution.is_resumed &&
      state_.deleted_volume_ids->contains(VolumeId{execution.record.object_version()}))
    return pb::AdminReply();
  const auto volume = find_retained_volume(state_, request.name(), request.volume_id());
  TWINBLOCK_RETURN_IF_ERROR(bind_command_to_volume(execution, volume));
  if ((*volume)->get_record().is_protected()) {
    return make_error(ErrorCode::kBusy,
                      "the deleted volume {} is protected; undelete it, and remove its protection first",
                      request.name());
  }
  erase_volume(**volume);
  return pb::AdminReply();
}

void VolumeService::rename_duplicate_volumes() {
  while (!state_.duplicate_name_ids.empty()) {
    Volume& volume = *state_.volumes.at(*state_.duplicate_name_ids.begin());
    const std::string name = generate_unique_name(volume.get_record(), [this](const std::string& text) {
      return state_.volumes_by_name.contains(text);
    });
    spdlog::warn("renaming volume {} to {}, because another volume has its name", volume.get_name(), name);
    state_.set_volume_name(volume, name, 0);
  }
}

void VolumeService::purge_expired_volumes(bool accepts_undelete) {
  const bool is_time_counted = std::exchange(was_undelete_accepted_, accepts_undelete) && accepts_undelete;
  const TimePoint now = state_.get_time();
  std::vector<std::shared_ptr<Volume>> expired_volumes;
  for (const auto& [name, volume] : state_.retained_volumes) {
    const Duration interval = now - std::exchange(volume->retention_update_time, now);
    if (!is_time_counted || volume->requires_manual_purge()) continue;
    volume->unstored_retention_time += interval;
    store_elapsed_retention(state_, *volume);
    // Until the volume serves, an absent drive may have the record of an undelete (M5).
    if (volume->get_remaining_retention() == 0s && std::ranges::all_of(volume->groups, &Group::is_serving) &&
        expired_volumes.size() < kMaxPurgeCount)
      expired_volumes.push_back(volume->shared_from_this());
  }
  for (const std::shared_ptr<Volume>& volume : expired_volumes) {
    spdlog::info("purging volume {}: its retention of {} s has ended", volume->get_name(),
                 volume->get_record().retention_seconds());
    erase_volume(*volume);
  }
}

}  // namespace twinblock::manager
