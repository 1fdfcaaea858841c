// Fills a healed cluster unevenly, and so far that the loss of a target cannot be rebuilt (R6).
#include <sstream>

#include "sim/extension.h"

namespace twinblock::sim {
namespace {

constexpr uint64_t kMaxDriveBytes = 8 << 20;
constexpr uint64_t kVolumesPerDrive = 16;

class FullPool final : public Extension {
 public:
  explicit FullPool(const RunComponents& components)
      : context_(components.context), cluster_(components.cluster) {}

  void request_check() { is_requested_ = true; }

  bool needs_all_drives() const override {
    const Scenario& scenario = context_.scenario;
    // Larger pools take too long to fill, and a cluster of two targets has nowhere to rebuild.
    return is_requested_ && scenario.target_count == 3 && scenario.drives_per_target == 1 &&
           scenario.drive_size_bytes == kMaxDriveBytes;
  }

  void check_healthy_cluster() override {
    if (!needs_all_drives()) return;
    Process& process = simulation_.add_process("filler", Role::kClient);
    const auto node = create_client_node(process, process.get_networks(),
                                         {process.get_name(), list_manager_addresses(context_.scenario)});
    if (const Status status = run_check(*node); !status.is_ok())
      context_.report_violation("space", fmt::format("{}: {}", step_, status));
    attachments_.clear();
    context_.count_event("check.full_pool");
  }

 private:
  Status run_check(ClientNode& node) {
    step_ = "waiting until every drive and every pair of targets is usable";
    simulation_.run_for(5s);  // A report from the last fault can still evict a drive.
    TWINBLOCK_RETURN_IF_ERROR(cluster_.wait_for_whole_pool());
    step_ = "deleting unknown volumes";
    TWINBLOCK_RETURN_IF_ERROR(delete_unknown_volumes());
    step_ = "filling the pool";
    TargetNode& fault_target = choose_element(context_.random, cluster_.targets);
    TWINBLOCK_RETURN_IF_ERROR(create_volumes(fault_target.get_name()));
    TWINBLOCK_RETURN_IF_ERROR(fill_pool(node));

    step_ = "overwriting during the blocked rebuild";
    fault_target.crash();
    simulation_.run_for(15s);
    for (const auto& attachment : attachments_)
      TWINBLOCK_RETURN_IF_ERROR(simulation_.run_task(overwrite_last_block(*attachment)));

    step_ = "recovering with the returned target";
    fault_target.start();
    TWINBLOCK_RETURN_IF_ERROR(cluster_.wait_for_status(is_healthy, 120s));
    for (const auto& attachment : attachments_) {
      TWINBLOCK_RETURN_IF_ERROR(simulation_.run_task(check_content(*attachment)));
      TWINBLOCK_RETURN_IF_ERROR(simulation_.run_task(attachment->detach()));
    }
    for (const std::string& name : volume_names_) {
      pb::AdminRequest request;
      request.mutable_delete_volume()->set_name(name);
      TWINBLOCK_RETURN_IF_ERROR(cluster_.run_admin(request).get_status());
    }
    return wait_for_moves();
  }

  // A target with an unknown volume keeps its former replicas, so a move frees no space on it.
  Status delete_unknown_volumes() {
    TWINBLOCK_RETURN_IF_ERROR(wait_for_moves());
    const auto problem =
        std::ranges::find(status_.problems(), pb::PROBLEM_CAUSE_UNKNOWN_VOLUMES, &pb::Problem::cause);
    if (problem == status_.problems().end()) return {};
    std::istringstream volume_ids(problem->action().substr(problem->action().find_first_of("0123456789")));
    pb::AdminRequest request;
    for (uint64_t id = 0; volume_ids >> id;) request.mutable_delete_unknown_volumes()->add_volume_ids(id);
    return cluster_.run_admin(request).get_status();
  }

  Status wait_for_moves() {
    simulation_.run_for(700ms);  // For a heartbeat and the manager's reaction to it.
    return cluster_.wait_for_status(
        [this](const pb::ClusterStatus& status) {
          status_ = status;
          return is_healthy(status) && status.rebuild().group_count() == 0;
        },
        120s);
  }

  // The volumes on `first_target_name` come first, and together overflow its drive.
  Status create_volumes(const std::string& first_target_name) {
    TWINBLOCK_RETURN_IF_ERROR(wait_for_moves());
    const uint64_t drive_bytes = status_.capacity_bytes() / context_.scenario.target_count;
    content_.assign(drive_bytes / kVolumesPerDrive / kBlockSize * kBlockSize, std::byte{1});
    for (size_t index = 0; index < 2 * kVolumesPerDrive; ++index) {
      pb::AdminRequest request;
      request.mutable_create_volume()->set_name(fmt::format("filler-{}", index));
      request.mutable_create_volume()->set_size_bytes(content_.size());
      const Result<pb::AdminReply> reply = cluster_.run_admin(request);
      if (!reply.is_ok()) return reply.get_status();
      const bool is_first =
          std::ranges::count(reply->groups(0).replicas(), first_target_name, &pb::Replica::target_name) > 0;
      volume_names_.insert(is_first ? volume_names_.begin() : volume_names_.end(),
                           request.create_volume().name());
    }
    return {};
  }

  Status fill_pool(ClientNode& node) {
    for (const std::string& name : volume_names_) {
      if (4 * status_.used_bytes() >= 3 * status_.capacity_bytes()) break;
      auto attachment = simulation_.run_task(node.attach({.volume_name = name}));
      if (!attachment.is_ok()) return attachment.get_status();
      attachments_.push_back(std::move(*attachment));
      TWINBLOCK_RETURN_IF_ERROR(simulation_.run_task(attachments_.back()->write(0, content_)));
      TWINBLOCK_RETURN_IF_ERROR(wait_for_moves());
    }
    return {};
  }

  Task<Status> overwrite_last_block(Attachment& attachment) {
    const MutableByteSpan block = std::span(content_).last(kBlockSize);
    std::ranges::fill(block, std::byte{2});
    co_return co_await attachment.write(content_.size() - kBlockSize, block);
  }

  Task<Status> check_content(Attachment& attachment) {
    std::vector<std::byte> data(content_.size());
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await attachment.read(0, data));
    co_return data == content_ ? Status() : Status(ErrorCode::kDataLoss, "the volume has wrong data");
  }

  RunContext& context_;
  Simulation& simulation_ = context_.simulation;
  Cluster& cluster_;
  bool is_requested_ = false;
  const char* step_ = "";
  pb::ClusterStatus status_;
  std::vector<std::string> volume_names_;
  std::vector<std::byte> content_;  // Of every filled volume.
  std::vector<std::unique_ptr<Attachment>> attachments_;
};

const ExtensionRegistration kRegistration({
    .name = "full_pool",
    .create = create_extension<FullPool>,
    .faults = {{"full_pool", call_method<&FullPool::request_check>}},
});

}  // namespace
}  // namespace twinblock::sim
