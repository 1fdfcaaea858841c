// In the healed cluster, the copy of a drain fills the link of its destination, which delays a node's writes.
// The manager then pauses the copy. It must resume and complete, and the volume must keep its data.
#include "protocol/group_record.h"
#include "protocol/volume_layout.h"
#include "sim/damage_log.h"
#include "sim/extension.h"

namespace twinblock::sim {
namespace {

class PausedCopy final : public Extension {
 public:
  explicit PausedCopy(const RunComponents& components)
      : context_(components.context), cluster_(components.cluster), damage_(components.damage) {}

  void request_check() { is_requested_ = true; }

  void check_healthy_cluster() override {
    // Earlier damage can make any step fail. The drain needs a target outside each group.
    const Scenario& scenario = context_.scenario;
    if (!is_requested_ || damage_.has_damage() || scenario.drive_size_bytes < 4 * kVolumeSizeBytes ||
        std::ranges::any_of(
            scenario.volumes,
            [&](const VolumeScenario& volume) { return volume.copy_count >= scenario.target_count; }))
      return;
    if (const Status status = run_check(); !status.is_ok())
      context_.report_violation("healing", fmt::format("a copy over a full link: {}", status));
  }

 private:
  static constexpr const char* kVolumeName = "copied";
  static constexpr uint64_t kVolumeSizeBytes = 16 << 20;
  static constexpr uint64_t kRequestSizeBytes = 128 << 10;
  static constexpr uint64_t kLinkBytesPerSecond = 2 << 20;
  static constexpr Duration kWriteInterval = 50ms;
  static constexpr Duration kCopyTimeout = 120s;

  static std::vector<std::byte> make_request_data(uint64_t offset_bytes) {
    return {kRequestSizeBytes, static_cast<std::byte>(1 + offset_bytes / kRequestSizeBytes)};
  }

  static Task<Status> fill_volume(Attachment& attachment) {
    for (uint64_t offset_bytes = 0; offset_bytes < kVolumeSizeBytes; offset_bytes += kRequestSizeBytes) {
      const std::vector<std::byte> data = make_request_data(offset_bytes);
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await attachment.write(offset_bytes, data));
    }
    co_return Status();
  }

  static Task<Status> verify_volume(Attachment& attachment) {
    std::vector<std::byte> data(kRequestSizeBytes);
    for (uint64_t offset_bytes = 0; offset_bytes < kVolumeSizeBytes; offset_bytes += kRequestSizeBytes) {
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await attachment.read(offset_bytes, data));
      if (data != make_request_data(offset_bytes))
        co_return make_error(ErrorCode::kDataLoss, "the read at offset {} returns wrong data", offset_bytes);
    }
    co_return Status();
  }

  Status change_target(const std::string& target_name, pb::TargetAction action) {
    pb::AdminRequest request;
    request.mutable_change_target()->set_target_name(target_name);
    request.mutable_change_target()->set_action(action);
    return cluster_.run_admin(request).get_status();
  }

  Result<pb::GroupRecord> get_first_group() {
    const Result<pb::AdminReply> reply = cluster_.show_volume(kVolumeName);
    if (!reply.is_ok()) return reply.get_status();
    const GroupId group_id = VolumeLayout(reply->volume().volume()).locate_blocks(0, 1).segment.group_id;
    const auto group = std::ranges::find(reply->groups(), to_integer(group_id), &pb::GroupRecord::group_id);
    TWINBLOCK_CHECK(group != reply->groups().end());
    return *group;
  }

  static bool has_replica_on(const pb::GroupRecord& group, const std::string& target_name) {
    return std::ranges::count(group.replicas(), target_name, &pb::Replica::target_name) > 0;
  }

  // Limits the links of the targets outside `group`, and removes the limits if `bytes_per_second` is 0.
  void limit_destination_links(const pb::GroupRecord& group, uint64_t bytes_per_second) {
    for (const TargetNode& target : cluster_.targets) {
      if (!has_replica_on(group, target.get_name()))
        simulation_.get_fabric().impair_link(target.get_process(), {.bytes_per_second = bytes_per_second});
    }
  }

  // Rewrites the first block meanwhile, because the manager probes only the targets that a node reports.
  Status wait_for_move(Attachment& attachment, const std::string& source_name) {
    const std::vector<std::byte> data = make_request_data(0);
    const Duration end_time = context_.get_elapsed_time() + kCopyTimeout;
    while (context_.get_elapsed_time() < end_time) {
      TWINBLOCK_RETURN_IF_ERROR(simulation_.run_task(attachment.write(0, std::span(data).first(kBlockSize))));
      simulation_.run_for(kWriteInterval);
      const Result<pb::GroupRecord> group = get_first_group();
      if (group.is_ok() && !has_replica_on(*group, source_name) &&
          std::ranges::all_of(group->replicas(), is_in_sync))
        return {};
    }
    return make_error(ErrorCode::kTimeout, "the move from {} is incomplete after {} s", source_name,
                      to_seconds(kCopyTimeout));
  }

  Status move_replica(Attachment& attachment) {
    const Result<pb::GroupRecord> group = get_first_group();
    if (!group.is_ok()) return group.get_status();
    const std::string& source_name = group->replicas(0).target_name();
    spdlog::info("FAULT {} drains over links of {} bytes/s", source_name, kLinkBytesPerSecond);
    limit_destination_links(*group, kLinkBytesPerSecond);
    TWINBLOCK_RETURN_IF_ERROR(change_target(source_name, pb::TARGET_ACTION_DRAIN));
    TWINBLOCK_RETURN_IF_ERROR(wait_for_move(attachment, source_name));
    limit_destination_links(*group, 0);
    return change_target(source_name, pb::TARGET_ACTION_RESUME);
  }

  Status run_check() {
    TWINBLOCK_RETURN_IF_ERROR(cluster_.wait_for_whole_pool());
    TWINBLOCK_RETURN_IF_ERROR(cluster_.create_volume(kVolumeName, kVolumeSizeBytes).get_status());
    Process& process = simulation_.add_process("copy-client", Role::kClient);
    const auto node = create_client_node(process, process.get_networks(),
                                         {process.get_name(), list_manager_addresses(context_.scenario)});
    const auto attachment = simulation_.run_task(
        node->attach({.volume_name = kVolumeName, .mode = pb::ATTACHMENT_MODE_EXCLUSIVE}));
    if (!attachment.is_ok()) return attachment.get_status();
    TWINBLOCK_RETURN_IF_ERROR(simulation_.run_task(fill_volume(**attachment)));
    TWINBLOCK_RETURN_IF_ERROR(move_replica(**attachment));
    TWINBLOCK_RETURN_IF_ERROR(simulation_.run_task(verify_volume(**attachment)));
    context_.count_event("check.copy_over_full_link");
    TWINBLOCK_RETURN_IF_ERROR(simulation_.run_task((*attachment)->detach()));
    pb::AdminRequest request;
    request.mutable_delete_volume()->set_name(kVolumeName);
    TWINBLOCK_RETURN_IF_ERROR(cluster_.run_admin(request).get_status());
    TWINBLOCK_RETURN_IF_ERROR(cluster_.wait_for_whole_pool());
    return cluster_.wait_for_status(is_healthy, kCopyTimeout);
  }

  RunContext& context_;
  Simulation& simulation_ = context_.simulation;
  Cluster& cluster_;
  DamageLog& damage_;
  bool is_requested_ = false;
};

// No scenario version selects the fault, so it runs only if --faults names it.
const ExtensionRegistration kRegistration({
    .name = "paused_copy",
    .create = create_extension<PausedCopy>,
    .faults = {{"paused_copy", call_method<&PausedCopy::request_check>, 1, std::numeric_limits<int>::max()}},
});

}  // namespace
}  // namespace twinblock::sim
