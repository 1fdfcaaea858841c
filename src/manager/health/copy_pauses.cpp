#include "manager/health/copy_pauses.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"

namespace twinblock::manager {
namespace {

constexpr uint64_t kMinCopyBytesPerSecond = 500'000;
// The reported rates and latencies show the start or the end of a pause after this time.
constexpr Duration kPauseReportDelay = 2s;
constexpr uint32_t kWindowsBeforePause = 4;
// A pause ends after this time without a delay. Otherwise it lasts long enough for an eviction.
constexpr Duration kDelayFreeTime = 2 * kLatencyWindow;
constexpr Duration kMaxPauseTime = 8s;
// Doubles with each pause, so that a long copy on a full link loses about 3% of its rate.
constexpr Duration kMinPauseInterval = 15s;
constexpr uint32_t kMaxPauseIntervalExponent = 3;
constexpr Duration kPauseHistoryLifetime = 60s;

// The shards that can fetch copy data to or from `target`.
std::map<SessionId, Shard*> list_copying_shards(const Target& target) {
  std::map<SessionId, Shard*> shards;
  for (const auto& [uuid, drive] : target.drives) {
    if (drive->shard != nullptr) shards[drive->shard->id] = drive->shard;
    for (const auto& [id, group] : drive->groups) {
      if (!group->find_assignment(uuid)->is_running()) continue;
      for (const ReplicaAssignment& mirror : group->assignments) {
        if (mirror.is_running() &&
            (!is_in_sync(*mirror.replica) || group->get_active().phase() != pb::GROUP_PHASE_SERVING))
          shards[mirror.drive->shard->id] = mirror.drive->shard;
      }
    }
  }
  return shards;
}

bool has_copy_traffic(const Target& target) {
  uint64_t bytes_per_second = 0;
  for (const auto& [id, shard] : list_copying_shards(target))
    bytes_per_second += shard->copied_bytes_per_second;
  return bytes_per_second >= kMinCopyBytesPerSecond;
}

}  // namespace

bool CopyPauses::attribute_delay(const Target& target) {
  const TimePoint now = state_.get_time();
  Observation& observation = observations_[target.get_name()];
  if (!std::exchange(observation.has_delay, true)) observation.has_copy_traffic = has_copy_traffic(target);
  return observation.has_copy_traffic ||
         (observation.pause_count > 0 && now - observation.pause_change_time < kPauseReportDelay);
}

void CopyPauses::update_pause(const std::string& target_name, Observation& observation) const {
  const TimePoint now = state_.get_time();
  if (std::exchange(observation.has_delay, false)) {
    observation.last_delay_time = now;
    observation.copy_window_count += observation.has_copy_traffic ? 1 : 0;
  }
  const Duration elapsed_time = now - observation.pause_change_time;
  if (observation.is_pausing) {
    if (now - observation.last_delay_time < kDelayFreeTime && elapsed_time < kMaxPauseTime) return;
    observation.copy_window_count = 0;
  } else {
    if (observation.copy_window_count < kWindowsBeforePause || observation.last_delay_time != now) return;
    if (observation.pause_count > 0 &&
        elapsed_time <
            kMinPauseInterval * (1 << std::min(observation.pause_count - 1, kMaxPauseIntervalExponent)))
      return;
    ++observation.pause_count;
    mark_coverage("manager_copy_pause");
    spdlog::info("pausing the copies of target {}, to test whether they cause its latency", target_name);
  }
  observation.is_pausing = !observation.is_pausing;
  observation.pause_change_time = now;
}

void CopyPauses::close_window() {
  for (auto& [name, observation] : observations_) update_pause(name, observation);
  std::erase_if(observations_, [&](const auto& entry) {
    return state_.get_time() - entry.second.last_delay_time > kPauseHistoryLifetime ||
           !state_.targets.contains(entry.first);
  });
  for (const auto& [name, observation] : observations_) {
    if (!observation.is_pausing) continue;
    for (const auto& [id, shard] : list_copying_shards(state_.targets.at(name)))
      outbox_.get_update(*shard).mutable_probe_request()->set_pauses_copies(true);
  }
}

}  // namespace twinblock::manager
