// M6: a forced recovery continues a group from a former replica, while the replicas with its later writes are
// absent. When those return, they have diverged, and must not be served, overwritten or deleted.
//
// The operator's statements are false here, so the fault follows the final reads and uses its own volume.
// Each write fills the test block with the next generation number.
#include "base/checksum.h"
#include "protocol/volume_layout.h"
#include "sim/divergence_oracle.h"
#include "sim/extension.h"

namespace twinblock::sim {
namespace {

constexpr const char* kForkedVolumeName = "forked";
constexpr const char* kAddedTargetName = "target-forked";  // The second history needs a mirror.
constexpr uint64_t kForkedVolumeSizeBytes = 128 << 10;
constexpr Duration kForkCommandTimeout = 10s;
constexpr int kMaxAttemptCount = 12;

class ForkedGroup final : public Extension {
 public:
  explicit ForkedGroup(const RunComponents& components)
      : context_(components.context),
        cluster_(components.cluster),
        clients_(components.clients),
        damage_(components.damage) {}

  void request_fork() { is_requested_ = true; }

  void finish_run() override {
    // Earlier damage can make any step fail, and leaves no exact expectation.
    if (!is_requested_ || cluster_.targets.size() < 3 || context_.scenario.has_small_drives ||
        damage_.has_damage() || std::exchange(context_.has_final_fault, true))
      return;
    for (ClientMachine& client : clients_) client.crash();
    process_ = &simulation_.add_process("forked-client", Role::kClient);
    Status status = write_first_history();
    if (status.is_ok()) status = write_second_history();
    if (!status.is_ok())
      return context_.report_violation("healing", fmt::format("cannot fork a group: {}", status));

    spdlog::info("FAULT the targets of the first history return");
    context_.count_event("check.M6_fork");
    // A drive with a group that the metadata lacks stops the manager, which leaves little to check.
    const bool starts_all_targets = draw_boolean(random_, 0.3);
    for (TargetNode* target : diverged_.targets) {
      if (starts_all_targets || !has_unknown_group(*target)) target->start();
    }
    for (uint64_t count = 1 + random_.draw_below(5); count > 0 && !context_.violation; --count) {
      simulation_.run_for(draw_duration(random_, 10ms, 8s));
      check_histories();
      inject_fault();
    }
    simulation_.run_for(3s);
    check_histories();
    if (context_.violation || is_volume_deleted_) return;
    if (!needs_recovery() && draw_boolean(random_, 0.3)) return delete_diverged_replicas();
    for (TargetNode* target : diverged_.targets) target->start();
    simulation_.run_for(5s);
    set_aside_history(!needs_recovery() || draw_boolean(random_));
  }

 private:
  struct GroupHistory {
    std::vector<TargetNode*> targets;
    uint8_t acknowledged_generation = 0;
    uint8_t last_generation = 0;                          // A failed write may take effect.
    std::vector<std::pair<const Disk*, Version>> copies;  // Of the test block, when the history diverged.
  };

  Status run_command(const pb::AdminRequest& request) {
    const Status status = cluster_.run_admin(request, kForkCommandTimeout).get_status();
    spdlog::info("OPERATOR {}: {}", request.ShortDebugString(), status);
    return status;
  }

  // Each call uses a new node, so that no client is a witness of the other history.
  Status access_block(bool is_write, MutableByteSpan content) {
    const auto node = create_client_node(*process_, process_->get_networks(),
                                         {process_->get_name(), list_manager_addresses(context_.scenario)});
    const auto attachment =
        simulation_.run_task(node->attach({.volume_name = kForkedVolumeName, .preempt = true}));
    may_be_attached_ |= !attachment.is_ok();
    if (!attachment.is_ok()) return attachment.get_status();
    const Status status =
        simulation_.run_task(is_write ? (*attachment)->write(0, content) : (*attachment)->read(0, content));
    may_be_attached_ |= !simulation_.run_task((*attachment)->detach()).is_ok();
    return status;
  }

  Status write_generation() {
    served_.last_generation = ++generation_count_;
    std::vector content(kBlockSize, std::byte{generation_count_});
    const Status status = access_block(true, content);
    spdlog::info("the write of generation {}: {}", generation_count_, status);
    if (status.is_ok()) served_.acknowledged_generation = generation_count_;
    return status;
  }

  Status check_served_generation() {
    std::vector<std::byte> content(kBlockSize);
    TWINBLOCK_RETURN_IF_ERROR(access_block(false, content));
    const auto generation = std::to_integer<uint8_t>(content.front());
    if (generation < served_.acknowledged_generation || generation > served_.last_generation) {
      context_.report_violation(
          "G2",
          fmt::format("a forked group returns generation {}, but its served history has acknowledged {}",
                      generation, served_.acknowledged_generation));
    }
    return {};
  }

  bool needs_recovery() {
    return is_metadata_erased_ || cluster_.wait_for_status(requests_metadata_recovery, 0s).is_ok();
  }

  bool has_unknown_group(const TargetNode& target) const {
    return std::ranges::any_of(target.disks, [this](const std::shared_ptr<Disk>& disk) {
      return std::ranges::any_of(damage_.get_image(*disk).installed_epochs, [this](const auto& entry) {
        return damage_.get_stored_group(entry.first).active().epoch() == 0;
      });
    });
  }

  bool has_copy(const std::pair<const Disk*, Version>& copy) const {
    const DriveImage image = read_drive_image(*copy.first, {&block_, 1});
    return image.is_intact(block_) && image.find_version(block_) == copy.second;
  }

  void check_histories() {
    if (!is_volume_deleted_ && !is_metadata_erased_) std::ignore = check_served_generation();
    for (const auto& copy : diverged_.copies) {
      if (has_copy(copy)) continue;
      context_.report_violation("M6",
                                fmt::format("the diverged replica of group {} on {} has lost its block",
                                            to_integer(block_.segment.group_id), copy.first->get_path()));
    }
  }

  // The served history becomes the diverged one, whose copies of the last write must then stay.
  void swap_histories() {
    const std::vector content(kBlockSize, std::byte{served_.acknowledged_generation});
    served_.copies.clear();
    for (const pb::Replica& replica : served_group_.active().replicas()) {
      for (const auto& [target, disk] : damage_.find_disks(replica.drive_uuid())) {
        const DriveImage image = read_drive_image(*disk, {&block_, 1}, Disk::PowerLoss::kLoseAll);
        if (image.is_intact(block_) && image.runs.at(block_).checksum == compute_crc32c(content))
          served_.copies.emplace_back(disk, image.runs.at(block_).version);
      }
    }
    std::swap(served_, diverged_);
  }

  void record_striped_volumes() {
    for (const pb::VolumeState& state : cluster_.list_stored_volumes()) {
      if (VolumeLayout(state.volume()).get_group_ids().size() > 1)
        striped_volume_names_.insert(state.volume().name());
    }
  }

  // A mixture needs two groups in one volume.
  bool names_only_striped_volumes(const Status& status) {
    record_striped_volumes();
    const std::set<std::string> names = list_mixed_volume_names(status);
    return !names.empty() && std::ranges::includes(striped_volume_names_, names);
  }

  void erase_metadata() {
    spdlog::info("FAULT the metadata is lost");
    if (!is_metadata_erased_) served_group_ = damage_.get_stored_group(block_.segment.group_id);
    record_striped_volumes();
    is_metadata_erased_ = true;
    for (Node& manager : cluster_.managers) manager.crash();
    damage_.replace_metadata({});
    for (Node& manager : cluster_.managers) manager.start();
  }

  // Retries `action`, and supplies the statements for which the test volume waits.
  Status retry_with_statements(const std::function<Status()>& action, bool may_salvage) {
    Status status;
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      simulation_.run_for(attempt == 0 ? 2s : 10s);
      pb::AdminRequest request;
      request.mutable_confirm_drives();
      if (attempt > 0) std::ignore = run_command(request);
      request.mutable_confirm_metadata()->set_accept_unproven_groups(!may_salvage);
      request.mutable_confirm_metadata()->set_accept_data_loss(!may_salvage);
      std::ignore = run_command(request);
      if (may_salvage) {
        pb::SalvageVolume& salvage = *request.mutable_salvage_volume();
        salvage.set_name(kForkedVolumeName);
        salvage.set_accept_total_loss(true);
        const pb::StoredGroup group = damage_.get_stored_group(block_.segment.group_id);
        for (const pb::StoredAssignment& assignment : group.assignments())
          salvage.add_assumed_lost(assignment.drive_uuid());
        std::ignore = run_command(request);
      }
      status = action();
      if (status.is_ok()) break;
    }
    return status;
  }

  // Leaves one former replica, on the only target of `diverged_`.
  Status write_first_history() {
    const Result<pb::AdminReply> reply = cluster_.create_volume(kForkedVolumeName, kForkedVolumeSizeBytes);
    if (!reply.is_ok()) return reply.get_status();
    TWINBLOCK_RETURN_IF_ERROR(write_generation());
    block_ = VolumeLayout(reply->volume().volume()).locate_blocks(0, 1);
    const pb::StoredGroup group = damage_.get_stored_group(block_.segment.group_id);
    for (TargetNode& target : cluster_.targets)
      (target.get_name() == group.active().replicas(0).target_name() ? diverged_ : served_)
          .targets.push_back(&target);
    spdlog::info("FAULT {} crashes, and misses the next write", diverged_.targets.front()->get_name());
    diverged_.targets.front()->crash();
    simulation_.run_for(draw_duration(random_, 10ms, 5s));
    return write_generation();
  }

  Status write_second_history() {
    spdlog::info("FAULT all other targets stop");
    for (TargetNode* target : served_.targets) draw_boolean(random_) ? target->crash() : target->lose_power();
    erase_metadata();
    swap_histories();
    first_records_ = damage_.get_active_records();
    served_.targets.push_back(&cluster_.targets.emplace_back(context_, kAddedTargetName));
    for (TargetNode* target : served_.targets) target->start();
    pb::AdminRequest request;
    request.mutable_recover_metadata()->set_allow_missing_targets(true);
    TWINBLOCK_RETURN_IF_ERROR(cluster_.wait_for_status(requests_metadata_recovery, 30s));
    simulation_.run_for(2s);
    TWINBLOCK_RETURN_IF_ERROR(run_command(request));
    is_metadata_erased_ = false;
    return retry_with_statements([this] { return write_generation(); }, draw_boolean(random_));
  }

  void inject_fault() {
    TargetNode& target = choose_element(random_, cluster_.targets);
    pb::AdminRequest request;
    switch (random_.draw_below(8)) {
      case 0:
        spdlog::info("FAULT all managers restart");
        for (Node& manager : cluster_.managers) manager.crash();
        for (Node& manager : cluster_.managers) manager.start();
        return;
      case 1:
      case 2:
        if (!target.is_running()) return;
        spdlog::info("FAULT {} restarts", target.get_name());
        target.crash();
        simulation_.run_for(draw_duration(random_, 10ms, 5s));
        return target.start();
      case 3:
        if (!is_volume_deleted_ && !is_metadata_erased_) std::ignore = write_generation();
        return;
      case 4:
        erase_metadata();
        for (TargetNode& other : cluster_.targets) other.start();
        simulation_.run_for(8s);
        request.mutable_recover_metadata()->set_allow_missing_targets(draw_boolean(random_));
        if (!run_command(request).is_ok()) return;
        is_metadata_erased_ = false;
        if (!is_volume_deleted_)
          context_.report_violation("M6", "a metadata recovery has chosen between two histories");
        diverged_.copies.clear();  // Only that history has the volume, so it may serve again.
        return;
      case 5:
        request.mutable_rebalance();
        break;
      case 6:
        request.mutable_update_volume()->set_name(kForkedVolumeName);
        request.mutable_update_volume()->set_copy_count(3);
        break;
      default:
        request.mutable_delete_volume()->set_name(kForkedVolumeName);
        is_volume_deleted_ |= !is_metadata_erased_;
    }
    std::ignore = run_command(request);
  }

  // A detach fails while no manager leads. A fence then fails too, and the targets must restart.
  void end_attachments() {
    pb::AdminRequest request;
    request.mutable_fence_node()->set_volume_name(kForkedVolumeName);
    request.mutable_fence_node()->set_node_name(process_->get_name());
    const Status status = run_command(request);
    if (status.is_ok()) return;
    if (!needs_recovery())
      return context_.report_violation(
          "healing", fmt::format("a fence fails although no recovery is pending: {}", status));
    for (TargetNode* target : diverged_.targets) {
      target->crash();
      target->start();
    }
    simulation_.run_for(5s);
  }

  // The operator chooses either history, and the other one stays on its drives.
  void set_aside_history(bool chooses_first_history) {
    if (!is_metadata_erased_) served_group_ = damage_.get_stored_group(block_.segment.group_id);
    pb::AdminRequest request;
    pb::RecoverMetadata& recovery = *request.mutable_recover_metadata();
    // A target with replicas of both histories would need a choice for each drive and group.
    if (std::ranges::any_of(diverged_.targets, std::bind_front(&ForkedGroup::is_in_second_history, this)))
      return;
    if (chooses_first_history) swap_histories();
    const auto has_replica = [this](const std::shared_ptr<Disk>& disk) {
      return !damage_.get_image(*disk).installed_epochs.empty();
    };
    for (const TargetNode* target : diverged_.targets) {
      if (std::ranges::any_of(target->disks, has_replica)) recovery.add_set_aside(target->get_name());
    }
    Status status = run_command(request);
    if (may_be_attached_ && status.get_message().find("detach or fence") != std::string::npos) {
      end_attachments();
      status = run_command(request);
    }
    if (names_only_striped_volumes(status)) {
      recovery.set_accept_mixed_volumes(true);
      status = run_command(request);
    }
    if (status.is_ok()) status = retry_with_statements([this] { return check_served_generation(); }, false);
    if (!status.is_ok())
      return context_.report_violation("healing",
                                       fmt::format("the chosen history does not serve: {}", status));
    is_metadata_erased_ = false;
    std::ignore = write_generation();
    simulation_.run_for(5s);
    check_histories();
    context_.count_event("check.M6_set_aside");
  }

  bool is_in_second_history(const TargetNode* target) const {
    for (const auto& [group_id, records] : damage_.get_active_records()) {
      for (const auto& [epoch, record] : records) {
        const bool precedes_fork =
            first_records_.contains(group_id) && first_records_.at(group_id).contains(epoch);
        if (!precedes_fork &&
            std::ranges::count(record.replicas(), target->get_name(), &pb::Replica::target_name) > 0)
          return true;
      }
    }
    return false;
  }

  void delete_diverged_replicas() {
    pb::AdminRequest request;
    request.mutable_delete_diverged_replicas();
    for (const TargetNode* target : diverged_.targets) {
      if (!target->is_running())
        std::erase_if(diverged_.copies, [&](const auto& copy) { return has_disk(*target, copy.first); });
    }
    const auto has_any_copy = [this] {
      return std::ranges::any_of(diverged_.copies, std::bind_front(&ForkedGroup::has_copy, this));
    };
    for (int attempt = 0; attempt < kMaxAttemptCount && has_any_copy(); ++attempt) {
      if (check_deletion_refusal(context_, damage_, run_command(request)))
        request.mutable_delete_diverged_replicas()->set_accept_data_loss(true);
      simulation_.run_for(2s);
    }
    const Status status =
        has_any_copy() ? Status(ErrorCode::kBusy, "a diverged replica remains") : check_served_generation();
    if (!status.is_ok())
      context_.report_violation("healing",
                                fmt::format("after the deletion of diverged replicas: {}", status));
    context_.count_event("check.M6_deletion");
  }

  RunContext& context_;
  Simulation& simulation_ = context_.simulation;
  Random& random_ = context_.random;
  Cluster& cluster_;
  std::deque<ClientMachine>& clients_;
  DamageLog& damage_;
  bool is_requested_ = false;
  Process* process_ = nullptr;
  BlockRange block_;
  GroupHistory served_;
  GroupHistory diverged_;
  pb::StoredGroup served_group_;  // Before the last loss of the metadata.
  ActiveRecords first_records_;   // Of the first history.
  std::set<std::string> striped_volume_names_;
  uint8_t generation_count_ = 0;
  bool may_be_attached_ = false;  // An attach or detach has failed.
  bool is_metadata_erased_ = false;
  bool is_volume_deleted_ = false;
};

const ExtensionRegistration kRegistration({
    .name = "forked_group",
    .create = create_extension<ForkedGroup>,
    .faults = {{"forked_group", call_method<&ForkedGroup::request_fork>}},
});

}  // namespace
}  // namespace twinblock::sim
