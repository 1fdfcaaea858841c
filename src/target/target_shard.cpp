#include "target/target_shard.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/simulation_hooks.h"
#include "io/task_scope.h"
#include "target/data/data_server.h"
#include "target/manager_session.h"
#include "target/replica.h"
#include "target/target_drive.h"
#include "target/target_stop.h"

namespace twinblock {
namespace {

// After this long the shard registers without the drives that are still recovering, and again with each of
// them.
constexpr Duration kDriveOpenTimeout = 60s;
constexpr Duration kDriveReleasePollInterval = 100ms;
constexpr size_t kMaxDriveCount = 1024;  // Released drives included.

std::vector<std::unique_ptr<TargetDrive>> wrap_drives(ShardContext& shard,
                                                      std::vector<std::unique_ptr<Drive>> drives) {
  std::vector<std::unique_ptr<TargetDrive>> target_drives;
  target_drives.reserve(drives.size());
  for (auto& drive : drives) {
    target_drives.push_back(std::make_unique<TargetDrive>(shard, std::move(drive), target_drives.size()));
  }
  return target_drives;
}

class Shard final : public TargetShard {
 public:
  Shard(Environment& environment, ClusterNetworks networks, std::vector<std::unique_ptr<Drive>> drives,
        TargetShardOptions options)
      : networks_(networks),
        context_{.environment = environment,
                 .options = std::move(options),
                 .agent = {environment, context_.volumes, create_mirror_client(environment, networks.data),
                           create_mirror_client(environment, networks.data)}},
        drives_(wrap_drives(context_, std::move(drives))),
        server_(context_, drives_),
        session_(context_, drives_, server_, networks.data),
        open_completions_(environment),
        tasks_(environment) {
    context_.reporter = &session_;
    for (const auto& drive : drives_) newest_drives_[drive->get_path()] = drive.get();
  }

  Status start() {
    TWINBLOCK_RETURN_IF_ERROR(server_.listen(networks_.data));
    tasks_.spawn(open_drives());
    return {};
  }

  bool is_registered() const override { return session_.is_registered(); }

  Status reload_drives(const std::vector<std::string>& paths, const DriveOpener& open_path) override {
    if (!is_started_) return {ErrorCode::kBusy, "the target is still opening its drives; reload it later"};
    if (session_.is_sealed()) return {ErrorCode::kBusy, "the target is sealed; restart it"};
    if (drives_.size() + paths.size() > kMaxDriveCount)
      return make_error(ErrorCode::kOutOfRange, "the shard has opened {} drives; restart the target",
                        drives_.size());
    listed_paths_ = {paths.begin(), paths.end()};
    const auto previous_missing_drives = std::exchange(context_.options.missing_drives, {});
    for (const std::string& path : paths) {
      if (auto drive = open_path(path); drive.is_ok()) {
        add_drive(std::move(*drive), DriveAdmission::kNewlyFormatted);
      } else if (!newest_drives_.contains(path)) {
        context_.options.missing_drives.emplace_back(path, drive.get_status().get_message());
      }
    }
    if (context_.options.missing_drives != previous_missing_drives) session_.send_registration();
    if (!std::exchange(is_releasing_, true)) tasks_.spawn(release_unlisted_drives());
    return {};
  }

  bool retry_missing_drive(const std::string& path, const DriveOpener& open_path) override {
    auto& missing_drives = context_.options.missing_drives;
    const auto has_path = [&](const auto& entry) { return entry.first == path; };
    if (std::ranges::none_of(missing_drives, has_path) || session_.is_sealed()) return false;
    if (!is_started_) return true;
    auto drive = open_path(path);
    if (!drive.is_ok()) return true;
    std::erase_if(missing_drives, has_path);
    add_drive(std::move(*drive), DriveAdmission::kFirstOpening);
    return false;
  }

  Task<Status> prepare_stop() override {
    if (session_.is_sealed()) co_return Status();
    co_return co_await request_planned_stop(context_.environment, networks_.control, context_.options);
  }

  Task<Status> seal() override { return session_.seal(); }

  Task<> release_leases() override {
    TaskScope releases(context_.environment);
    for (const auto& drive : drives_) releases.spawn(drive->release_lease());
    co_await releases.wait_for_all();
  }

  void collect_metrics(MetricsSink& sink) const override {
    const MetricsSink::Labels labels{{"shard", std::to_string(context_.options.shard_index)}};
    server_.collect_metrics(sink, labels);
    double serving_count = 0;
    double lock_count = 0;
    for (const auto& drive : drives_) {
      drive->collect_metrics(sink);
      for (const auto& [group_id, replica] : drive->get_replicas()) {
        serving_count += replica->is_serving() ? 1 : 0;
        lock_count += static_cast<double>(replica->get_locks().get_lock_count());
      }
    }
    sink.add_gauge("twinblock_target_registered", "1 while a leading manager is connected.", labels,
                   is_registered() ? 1 : 0);
    sink.add_gauge("twinblock_target_serving_replicas", "Replicas that serve their epoch.", labels,
                   serving_count);
    sink.add_gauge("twinblock_target_block_locks", "Held block locks.", labels, lock_count);
    const auto add_counter = [&](std::string_view name, std::string_view help, uint64_t value) {
      sink.add_counter(name, help, labels, static_cast<double>(value));
    };
    const RecoveryCounters& counters = context_.agent.counters;
    add_counter("twinblock_target_recovery_received_bytes_total", "Copy traffic received, metadata included.",
                counters.received_bytes);
    add_counter("twinblock_target_recovery_copied_bytes_total", "Block data that copies stored.",
                counters.copied_bytes);
    add_counter("twinblock_target_scrubbed_bytes_total", "Block data that the scrub verified.",
                counters.scrubbed_bytes);
    add_counter("twinblock_target_repaired_blocks_total", "Unsettled or damaged blocks that were repaired.",
                counters.repaired_block_count);
    add_counter("twinblock_target_unreadable_blocks_total", "Times that a damaged block had no intact copy.",
                counters.unreadable_block_count);
  }

 private:
  void add_drive(std::unique_ptr<Drive> medium, DriveAdmission admission) {
    std::set<std::string> used_uuids;
    for (const auto& drive : drives_) {
      if (drive->is_open()) used_uuids.insert(drive->get_uuid());
    }
    TargetDrive& drive =
        *drives_.emplace_back(std::make_unique<TargetDrive>(context_, std::move(medium), drives_.size()));
    drive.require_unused(std::move(used_uuids), admission);
    newest_drives_[drive.get_path()] = &drive;
    server_.add_drives();
    session_.add_drives();
    tasks_.spawn(open_added_drive(drive));
  }

  Task<> open_added_drive(TargetDrive& drive) {
    co_await drive.open([this] { session_.send_registration(); });
    register_late_drive(drive);
    if (drive.is_awaiting_move()) tasks_.spawn(open_moved_drive(drive));
  }

  Task<> open_moved_drive(TargetDrive& drive) {
    co_await drive.wait_for_accepted_move();
    co_await drive.open([this] { session_.send_registration(); });
    register_late_drive(drive);
  }

  void register_late_drive(TargetDrive& drive) {
    refuse_cloned_drives(&drive);
    if (drive.is_open()) drive.start();
    session_.send_registration();
  }

  bool is_listed(const TargetDrive& drive) const {
    const auto newest = newest_drives_.find(drive.get_path());
    return listed_paths_.contains(drive.get_path()) && newest != newest_drives_.end() &&
           newest->second == &drive;
  }

  // The registration also makes the leader request a new vote, which the remaining drives store (M1).
  Task<> release_unlisted_drives() {
    const auto is_member = [](const auto& entry) { return entry.second->is_member(); };
    while (std::exchange(is_releasing_, false)) {
      for (size_t index = 0; index < drives_.size();) {  // A reload can add drives during the wait.
        TargetDrive* drive = drives_[index++].get();
        if (drive->is_released() || is_listed(*drive)) continue;
        if (drive->is_opening() ||
            (!drive->is_failed() && std::ranges::any_of(drive->get_replicas(), is_member))) {
          is_releasing_ = true;
        } else if (!session_.is_sealed()) {
          co_await drive->release_lease();
          if (drive->is_released()) continue;  // By the task of a later reload.
          drive->release();
          std::erase_if(newest_drives_, [&](const auto& entry) { return entry.second == drive; });
          server_.resume_connections();
          session_.send_registration();
        }
      }
      if (is_releasing_) co_await sleep_for(context_.environment, kDriveReleasePollInterval);
    }
  }

  Task<> open_drive(TargetDrive& drive) {
    bool is_awaited = true;
    const std::function<void()> end_wait = [&] {
      if (std::exchange(is_awaited, false)) --opening_drive_count_;
      open_completions_.notify_all();
    };
    // A drive without space could install no epoch, so the other drives do not wait for it.
    co_await drive.open(end_wait);
    end_wait();
    if (drive.is_awaiting_move()) tasks_.spawn(open_moved_drive(drive));
    if (!is_started_ || !drive.is_open()) co_return;
    mark_coverage("drive_opened_late");
    register_late_drive(drive);
  }

  Task<> open_drives() {
    opening_drive_count_ = drives_.size();
    for (const auto& drive : drives_) tasks_.spawn(open_drive(*drive));
    const TimePoint deadline = context_.environment.get_time() + kDriveOpenTimeout;
    for (bool is_in_time = true; is_in_time && opening_drive_count_ > 0;) {
      is_in_time = co_await open_completions_.wait(deadline);
    }
    is_started_ = true;
    refuse_cloned_drives(nullptr);
    for (const auto& drive : drives_) {
      if (drive->is_open()) drive->start();
    }
    session_.connect(networks_.control);
  }

  // Of the drives with one UUID, keeps the one that is in use, or else that with the latest commit. The
  // manager finds the clones that are on different shards.
  void refuse_cloned_drives(const TargetDrive* late_drive) {
    std::map<std::string, TargetDrive*> originals;
    for (const auto& drive : drives_) {
      if (!drive->is_open()) continue;
      TargetDrive* clone = drive.get();
      const auto [entry, is_first] = originals.emplace(clone->get_store().get_identity().drive_uuid, clone);
      if (is_first) continue;
      const bool is_newer =
          clone->make_report().commit_sequence() > entry->second->make_report().commit_sequence();
      if (late_drive != nullptr ? clone != late_drive : is_newer) std::swap(clone, entry->second);
      clone->refuse(
          make_error(ErrorCode::kAlreadyExists, "the drive is a clone of {}", entry->second->get_path()));
    }
  }

  ClusterNetworks networks_;
  ShardContext context_;
  std::vector<std::unique_ptr<TargetDrive>> drives_;
  DataServer server_;
  ManagerSession session_;
  size_t opening_drive_count_ = 0;
  bool is_started_ = false;
  bool is_releasing_ = false;
  std::set<std::string> listed_paths_;                       // Of the last reload.
  std::map<std::string, const TargetDrive*> newest_drives_;  // By path. None is released.
  WaitQueue open_completions_;
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<TargetShard>> start_target_shard(Environment& environment, ClusterNetworks networks,
                                                        std::vector<std::unique_ptr<Drive>> drives,
                                                        TargetShardOptions options) {
  auto shard = std::make_unique<Shard>(environment, networks, std::move(drives), std::move(options));
  TWINBLOCK_RETURN_IF_ERROR(shard->start());
  return shard;
}

}  // namespace twinblock
