#include "manager/snapshots/cut_service.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "manager/snapshots/cut_refusals.h"
#include "protocol/hold_times.h"
#include "protocol/names.h"
#include "protocol/uuid.h"
#include "protocol/volume_layout.h"

namespace twinblock::manager {
namespace {

// Bounds the size of a commit, and so the time for which a failover can wait behind a cut.
constexpr size_t kMaxConcurrentVolumeCount = 256;
// Each invalid cut leaves a layer.
constexpr int kMaxInvalidCutCount = 4;
constexpr Duration kCutPollInterval = 100ms;
// A group does not serve during each epoch change, and a rebuild has many.
constexpr Duration kEpochChangeTimeout = 5s;
constexpr Duration kMinCompletionDelay = 250ms;
constexpr Duration kMaxCompletionDelay = 8s;

bool has_prepared_layer(const Volume& volume) {
  return !volume.is_deleted && volume.get_record().layers().prepared_layer() != 0;
}

Status check_all_groups_serve(const VolumeList& volumes) {
  for (const auto& volume : volumes) TWINBLOCK_RETURN_IF_ERROR(check_groups_serve(*volume));
  return {};
}

Status check_ready_for_hold(const ClusterState& state, const VolumeList& volumes) {
  TWINBLOCK_RETURN_IF_ERROR(check_all_groups_serve(volumes));
  for (const auto& volume : volumes) TWINBLOCK_RETURN_IF_ERROR(check_writer_nodes(state, *volume));
  return {};
}

// Tells whether a volume has had a fence, and whether it has had an epoch change.
struct ChangeMarker {
  uint64_t completed_fence_version = 0;
  uint64_t epoch_sum = 0;
};

ChangeMarker get_change_marker(const Volume& volume) {
  ChangeMarker marker{volume.completed_fence_version};
  for (const Group* group : volume.groups) marker.epoch_sum += group->get_active().epoch();
  return marker;
}

// S9: no write of the new layers may precede one of the old layers. `markers` are from before the
// preparation.
Status validate_cut(const VolumeList& volumes, const HoldResult& hold,
                    std::span<const ChangeMarker> markers) {
  TWINBLOCK_RETURN_IF_ERROR(hold.status);
  if (hold.adopted_volumes.size() < volumes.size())
    return {ErrorCode::kUnavailable, "a writer has not reported its new layer"};
  if (!is_rule_enabled(ProtocolRule::kS9FirstRelease)) return {};
  // A salvage marks blocks of the prepared layer as lost. That switches its replica (S3), and then the
  // writers.
  if (hold.has_early_adopter) return {ErrorCode::kUnavailable, "a writer has used its new layer too early"};
  for (size_t index = 0; index < volumes.size(); ++index) {
    const ChangeMarker marker = get_change_marker(*volumes[index]);
    if (marker.completed_fence_version == markers[index].completed_fence_version ||
        marker.epoch_sum == markers[index].epoch_sum)
      continue;
    return make_error(ErrorCode::kUnavailable,
                      "a writer of volume {} may have used its new layer, and has left",
                      volumes[index]->get_name());
  }
  return {};
}

Task<> run_volume_steps(const VolumeList& volumes, size_t& next_index,
                        const std::function<Task<Status>(std::shared_ptr<Volume>)>& step, Status& first_error,
                        WaitQueue& completions) {
  while (first_error.is_ok() && next_index < volumes.size()) {
    Status status = co_await step(volumes[next_index++]);
    if (first_error.is_ok()) first_error = std::move(status);
  }
  completions.notify_one();
}

}  // namespace

CutService::CutService(ClusterState& state, VolumeReconciler& reconciler, Outbox& outbox,
                       SessionTable& sessions)
    : state_(state),
      reconciler_(reconciler),
      outbox_(outbox),
      holds_(state, sessions),
      completion_permits_(state.environment, kMaxConcurrentVolumeCount) {
  VolumeList volumes;
  for (const auto& [id, volume] : state.volumes) {
    if (has_prepared_layer(*volume)) volumes.push_back(volume);
  }
  std::ranges::sort(volumes, {}, &Volume::get_id);
  for (const auto& volume : volumes) {
    claims_.try_emplace(volume->get_id());
    tasks_.spawn(complete_prepared_layer(volume));
  }
}

Result<VolumeList> CutService::find_volumes(const std::vector<std::string>& names) {
  if (names.empty()) return Status(ErrorCode::kInvalidArgument, "a cut needs at least one volume");
  VolumeList volumes;
  boost::unordered_flat_set<VolumeId> ids;
  for (const std::string& name : names) {
    auto volume = state_.find_volume_by_name(name);
    if (!volume.is_ok()) return volume.get_status();
    if (ids.insert((*volume)->get_id()).second) volumes.push_back(std::move(*volume));
  }
  return volumes;
}

Status CutService::check_unclaimed(const VolumeList& volumes) const {
  for (const auto& volume : volumes) {
    const auto claim = claims_.find(volume->get_id());
    if (claim == claims_.end()) continue;
    TWINBLOCK_RETURN_IF_ERROR(check_ready_for_hold(state_, {volume}));
    const std::string cause = claim->second.is_ok() ? "" : fmt::format(": {}", claim->second.get_message());
    return make_error(ErrorCode::kBusy, "an earlier cut of volume {} is still running{}", volume->get_name(),
                      cause);
  }
  return {};
}

Task<Status> CutService::wait_until_ok(std::function<Status()> check, TimePoint deadline) {
  for (;;) {
    Status status = check();
    if (status.is_ok() || status.get_code() == ErrorCode::kNotFound ||
        status.get_code() == ErrorCode::kUnsupportedVersion || environment_.get_time() >= deadline)
      co_return status;
    co_await sleep_for(environment_, kCutPollInterval);
  }
}

Task<Status> CutService::run_for_each_volume(const VolumeList& volumes, VolumeStep step) {
  size_t next_index = 0;
  Status first_error;
  WaitQueue completions(environment_);
  TaskScope workers(environment_);
  for (size_t count = 0; count < kMaxConcurrentVolumeCount && next_index < volumes.size(); ++count)
    workers.spawn(run_volume_steps(volumes, next_index, step, first_error, completions));
  while (first_error.is_ok() && !workers.is_empty()) co_await completions.wait();
  co_return first_error;
}

Task<Result<CutResult>> CutService::run_cut(CutRequest request) {
  const TimePoint deadline = environment_.get_time() + request.timeout;
  if (!request.snapshot_name.empty())
    TWINBLOCK_CO_RETURN_IF_ERROR(validate_name("snapshot", request.snapshot_name));
  const Result<VolumeList> volumes = find_volumes(request.volume_names);
  if (!volumes.is_ok()) co_return volumes.get_status();
  for (CutResult result;; ++result.invalid_cut_count) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await wait_until_ok([&] { return check_unclaimed(*volumes); }, deadline));
    for (const auto& volume : *volumes) claims_.try_emplace(volume->get_id());
    const Result<HoldResult> cut = co_await run_one_cut(*volumes, request, deadline);
    for (const auto& volume : *volumes) end_claim(volume);
    if (!cut.is_ok()) co_return cut.get_status();
    result.pause = cut->pause;
    if (cut->status.is_ok()) co_return result;
    spdlog::info("a cut is invalid: {}", cut->status);
    if (result.invalid_cut_count + 1 == kMaxInvalidCutCount) co_return cut->status;
  }
}

Task<Result<HoldResult>> CutService::run_one_cut(const VolumeList& volumes, const CutRequest& request,
                                                 TimePoint deadline) {
  for (const auto& volume : volumes)
    TWINBLOCK_CO_RETURN_IF_ERROR(check_cut_allowed(state_, *volume, request.snapshot_name));
  TWINBLOCK_CO_RETURN_IF_ERROR(
      co_await wait_until_ok([&] { return check_all_groups_serve(volumes); },
                             std::min(deadline, environment_.get_time() + kEpochChangeTimeout)));
  // A prepared layer is never withdrawn, so a writer that is already silent must not cost one.
  TWINBLOCK_CO_RETURN_IF_ERROR(
      co_await wait_until_ok([&] { return check_ready_for_hold(state_, volumes); }, deadline));
  std::vector<ChangeMarker> markers;
  markers.reserve(volumes.size());
  for (const auto& volume : volumes) markers.push_back(get_change_marker(*volume));
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await run_for_each_volume(
      volumes, [&](std::shared_ptr<Volume> volume) { return prepare_layer(std::move(volume), deadline); }));

  Result<HoldResult> hold = co_await release_writers(volumes, deadline);
  if (!hold.is_ok()) co_return hold;
  hold->status =
      is_rule_enabled(ProtocolRule::kS9Validate) ? validate_cut(volumes, *hold, markers) : Status();
  if (!hold->status.is_ok()) co_return hold;

  pb::SnapshotRecord snapshot;
  snapshot.set_name(request.snapshot_name);
  const auto uuid = generate_uuid(environment_.get_random());
  snapshot.set_uuid(uuid.begin(), uuid.size());
  snapshot.set_creation_time_ms(request.creation_time_ms);
  snapshot.set_member_count(volumes.size());
  boost::unordered_flat_map<VolumeId, std::pair<LayerNumber, uint64_t>> layers_and_sizes;
  for (const auto& volume : volumes) {
    const pb::VolumeRecord& record = volume->get_record();
    layers_and_sizes[volume->get_id()] = {LayerList(record.layers()).get_live_layer(), record.size_bytes()};
  }
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await run_for_each_volume(volumes, [&](std::shared_ptr<Volume> volume) {
    return publish_and_fence(std::move(volume), deadline);
  }));
  if (request.snapshot_name.empty()) co_return hold;

  for (const auto& volume : volumes) TWINBLOCK_CO_RETURN_IF_ERROR(check_repaired(*volume));
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await run_for_each_volume(volumes, [&](std::shared_ptr<Volume> volume) {
    const auto [closed_layer, size_bytes] = layers_and_sizes.at(volume->get_id());
    snapshot.set_layer_number(to_integer(closed_layer));
    snapshot.set_size_bytes(size_bytes);
    return add_snapshot(std::move(volume), snapshot, deadline);
  }));
  co_return hold;
}

Task<Status> CutService::prepare_layer(std::shared_ptr<Volume> volume, TimePoint deadline) {
  // The volume may have changed since the check of the whole set.
  TWINBLOCK_CO_RETURN_IF_ERROR(check_not_deleted(*volume));
  TWINBLOCK_CO_RETURN_IF_ERROR(check_attached_nodes_support_layers(*volume));
  TWINBLOCK_CHECK(!has_prepared_layer(*volume));
  const VolumeLayout layout(volume->get_record());
  pb::LayerList& layers = *state_.edit_volume(*volume).mutable_state()->mutable_volume()->mutable_layers();
  if (!layout.get_layers().is_layered()) {
    layers.set_segment_stride(choose_segment_stride(layout.get_segment_count()));
    layers.add_layer_numbers(0);
  }
  layers.set_prepared_layer(to_integer(layout.get_layers().get_live_layer()) + 1);
  TWINBLOCK_CHECK(validate_layer_list(layers).is_ok());
  state_.publish_record(*volume);
  outbox_.notify_subscribers(*volume);
  co_return co_await wait_for_prepared_layer(std::move(volume), deadline);
}

// S6: a restarted replica, or a leader on recovered metadata, must know each layer that may hold a write.
Task<Status> CutService::wait_for_prepared_layer(std::shared_ptr<Volume> volume, TimePoint deadline) {
  if (!is_rule_enabled(ProtocolRule::kS6WaitStored)) co_return Status();
  co_return co_await reconciler_.wait_until_stored_everywhere(std::move(volume), deadline);
}

Task<HoldResult> CutService::try_release(const VolumeList& volumes, Duration& drain_timeout) {
  HoldResult result = co_await holds_.run_attempt(volumes, drain_timeout);
  if (result.status.get_code() == ErrorCode::kTimeout)
    drain_timeout = std::min(2 * drain_timeout, kMaxDrainTimeout);
  // S9: the fence of a layer that a writer has not adopted would fail that writer's next shared write.
  if (result.is_released && !is_rule_enabled(ProtocolRule::kS9AwaitReports)) result.adopted_volumes = volumes;
  for (const auto& volume : result.adopted_volumes) {
    if (has_prepared_layer(*volume)) due_ids_.insert(volume->get_id());
  }
  co_return result;
}

Task<Result<HoldResult>> CutService::release_writers(const VolumeList& volumes, TimePoint deadline) {
  for (Duration drain_timeout = kMinDrainTimeout;;) {
    TWINBLOCK_CO_RETURN_IF_ERROR(
        co_await wait_until_ok([&] { return check_ready_for_hold(state_, volumes); }, deadline));
    // The waiting writes and attaches get at least as much time as the attempt may have taken from them.
    const Duration retry_delay = drain_timeout;
    HoldResult result = co_await try_release(volumes, drain_timeout);
    // S9: after one release, the layers of different writers no longer end at one instant.
    if (result.is_released && (result.status.is_ok() || is_rule_enabled(ProtocolRule::kS9FirstRelease)))
      co_return result;
    if (environment_.get_time() + retry_delay >= deadline) co_return result.status;
    co_await sleep_for(environment_, retry_delay);
  }
}

bool CutService::admit_writer(Volume& volume) {
  if (volume.is_in_hold_attempt && is_rule_enabled(ProtocolRule::kS7AttachWaits)) return false;
  publish_due_layer(volume);
  return true;
}

void CutService::publish_due_layer(Volume& volume) {
  if (due_ids_.erase(volume.get_id()) == 0 || volume.is_deleted) return;
  TWINBLOCK_CHECK(has_prepared_layer(volume));
  pb::LayerList& layers = *state_.edit_volume(volume).mutable_state()->mutable_volume()->mutable_layers();
  layers.add_layer_numbers(layers.prepared_layer());
  layers.clear_prepared_layer();
  state_.publish_record(volume);
  // S9: the fence stops the failed writes that are still on their way, and makes the closed layer's copies
  // equal.
  if (is_rule_enabled(ProtocolRule::kS9Fence)) reconciler_.start_fence(volume);
  outbox_.notify_subscribers(volume);
}

Task<Status> CutService::publish_and_fence(std::shared_ptr<Volume> volume, TimePoint deadline) {
  publish_due_layer(*volume);
  co_return co_await reconciler_.wait_for_fence(std::move(volume), deadline);
}

Task<Status> CutService::add_snapshot(std::shared_ptr<Volume> volume, pb::SnapshotRecord snapshot,
                                      TimePoint deadline) {
  TWINBLOCK_CO_RETURN_IF_ERROR(check_not_deleted(*volume));
  *state_.edit_volume(*volume).mutable_state()->mutable_volume()->add_snapshots() = std::move(snapshot);
  state_.publish_record(*volume);
  co_return co_await reconciler_.wait_until_stored(std::move(volume), deadline);
}

void CutService::end_claim(const std::shared_ptr<Volume>& volume) {
  if (has_prepared_layer(*volume)) return tasks_.spawn(complete_prepared_layer(volume));
  claims_.erase(volume->get_id());
  due_ids_.erase(volume->get_id());
}

// Takes over the volume's claim. A volume whose writer does not answer delays no other.
Task<> CutService::complete_prepared_layer(std::shared_ptr<Volume> volume) {
  const VolumeList volumes{volume};
  Duration drain_timeout = kMinDrainTimeout;
  for (Duration delay = kMinCompletionDelay; has_prepared_layer(*volume);) {
    co_await sleep_for(environment_, delay);
    const auto is_due = [&] { return due_ids_.contains(volume->get_id()); };
    if (!is_due() && !check_ready_for_hold(state_, volumes).is_ok()) continue;
    const Semaphore::Permit permit = co_await completion_permits_.acquire();
    if (!is_due() && has_prepared_layer(*volume) &&
        (co_await wait_for_prepared_layer(volume, environment_.get_time() + kMaxDrainTimeout)).is_ok()) {
      HoldResult result = co_await try_release(volumes, drain_timeout);
      claims_.at(volume->get_id()) = std::move(result.status);
    }
    // The wait only bounds the number of running fences.
    if (is_due())
      std::ignore = co_await publish_and_fence(volume, environment_.get_time() + kMaxDrainTimeout);
    delay = std::min(2 * delay, kMaxCompletionDelay);
  }
  end_claim(volume);
}

Task<Result<HoldResult>> CutService::hold_writes(std::vector<std::string> volume_names,
                                                 Duration drain_timeout) {
  const Result<VolumeList> volumes = find_volumes(volume_names);
  if (!volumes.is_ok()) co_return volumes.get_status();
  TWINBLOCK_CO_RETURN_IF_ERROR(check_unclaimed(*volumes));
  for (const auto& volume : *volumes) claims_.try_emplace(volume->get_id());
  HoldResult result = co_await try_release(*volumes, drain_timeout);
  for (const auto& volume : *volumes) end_claim(volume);
  co_return result;
}

}  // namespace twinblock::manager
