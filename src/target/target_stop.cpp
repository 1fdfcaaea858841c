#include "target/target_stop.h"

#include <spdlog/spdlog.h>

#include "protocol/manager_connection.h"

namespace twinblock {
namespace {

constexpr Duration kLeaderPollInterval = 10ms;
constexpr Duration kLeaderTimeout = 1s;
constexpr Duration kPlannedStopTimeout = 10s;
constexpr Duration kPlannedStopRetryInterval = 200ms;

}  // namespace

// A service manager kills a process that ignores SIGTERM, so a target with a last copy can only delay its
// exit. It serves meanwhile, which lets a mirror that has just restarted finish its copy.
Task<Status> request_planned_stop(Environment& environment, Network& control_network,
                                  const TargetShardOptions& options) {
  ManagerConnection manager(environment, control_network, options.manager_addresses, nullptr);
  for (const TimePoint deadline = environment.get_time() + kLeaderTimeout; !manager.is_connected();) {
    if (environment.get_time() > deadline)
      co_return Status(ErrorCode::kUnavailable, "no leading manager is reachable");
    co_await sleep_for(environment, kLeaderPollInterval);
  }
  pb::AdminRequest request;
  request.mutable_change_target()->set_target_name(options.target_name);
  request.mutable_change_target()->set_action(pb::TARGET_ACTION_PREPARE_STOP);
  request.mutable_change_target()->set_incarnation(options.incarnation);
  const TimePoint deadline = environment.get_time() + kPlannedStopTimeout;
  Status status = (co_await manager.call_admin(request, deadline)).get_status();
  if (status.get_code() == ErrorCode::kBusy)
    spdlog::warn("delaying the stop by up to {} s; SIGINT stops at once: {}", kPlannedStopTimeout / 1s,
                 status);
  while (status.get_code() == ErrorCode::kBusy && environment.get_time() + kLeaderTimeout < deadline) {
    co_await sleep_for(environment, kPlannedStopRetryInterval);
    status = (co_await manager.call_admin(request, deadline)).get_status();
  }
  co_return status;
}

void ShardSeal::start() {
  if (std::exchange(is_started_, true)) return;
  for (const auto& drive : drives_) {
    if (!drive->is_open() || drive->is_failed()) continue;
    unconfirmed_uuids_.insert(drive->get_store().get_identity().drive_uuid);
    tasks_.spawn(drive->seal());
  }
}

// The counters stay, because the seals can be lost with the metadata.
void ShardSeal::handle_update(const pb::TargetUpdate& update) {
  if (update.is_seal_requested()) start();
  for (const std::string& uuid : update.sealed_drive_uuids()) {
    if (unconfirmed_uuids_.erase(uuid) > 0) confirmations_.notify_all();
  }
}

Task<Status> ShardSeal::wait_for_manager(TimePoint deadline) {
  TWINBLOCK_CHECK(is_started_);
  while (!unconfirmed_uuids_.empty()) {
    if (co_await confirmations_.wait(deadline)) continue;
    co_return make_error(ErrorCode::kTimeout, "no manager has stored the seals of {} drives",
                         unconfirmed_uuids_.size());
  }
  co_return Status();
}

}  // namespace twinblock
