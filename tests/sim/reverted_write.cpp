// F8: a full drive gets space again while the zeros that revert a refused write are in the network.
#include "sim/extension.h"

namespace twinblock::sim {
namespace {

constexpr uint64_t kDriveSizeBytes = 8 << 20;
constexpr uint64_t kRevertedVolumeSizeBytes = 2 << 20;
constexpr const char* kRevertedVolumeName = "reverted";
constexpr Duration kStallDuration = 400ms;

class RevertedWrite final : public Extension {
 public:
  explicit RevertedWrite(const RunComponents& components)
      : context_(components.context), cluster_(components.cluster) {}

  void request_check() { is_requested_ = true; }

  void check_healthy_cluster() override {
    // The repair reserve of a larger drive takes too long to fill.
    if (!is_requested_ || context_.scenario.drive_size_bytes != kDriveSizeBytes) return;
    pb::AdminRequest request;
    request.mutable_create_volume()->set_name(kRevertedVolumeName);
    request.mutable_create_volume()->set_size_bytes(kRevertedVolumeSizeBytes);
    const Result<pb::AdminReply> reply = cluster_.run_admin(request);
    if (!reply.is_ok()) return;
    TargetNode& target =
        *std::ranges::find(cluster_.targets, reply->groups(0).replicas(0).target_name(), &Node::get_name);
    run_check(target);
    set_file_system_full(target, false);
    request.mutable_delete_volume()->set_name(kRevertedVolumeName);
    std::ignore = cluster_.run_admin(request);
  }

 private:
  static void set_file_system_full(TargetNode& target, bool is_full) {
    for (const std::shared_ptr<Disk>& disk : target.disks) disk->faults.is_full = is_full;
  }

  void run_check(TargetNode& target) {
    Process& process = simulation_.add_process("reverted-writer", Role::kClient);
    const auto node = create_client_node(process, process.get_networks(),
                                         {process.get_name(), list_manager_addresses(context_.scenario)});
    auto writer = simulation_.run_task(node->attach({.volume_name = kRevertedVolumeName}));
    auto reader = simulation_.run_task(
        node->attach({.volume_name = kRevertedVolumeName, .mode = pb::ATTACHMENT_MODE_READ_ONLY}));
    if (!writer.is_ok() || !reader.is_ok()) return;

    spdlog::info("FAULT the file system of {} is full during a large write", target.get_name());
    set_file_system_full(target, true);
    std::vector content(kRevertedVolumeSizeBytes, std::byte{1});
    std::ignore = simulation_.run_task((*writer)->write(0, content));
    std::ignore = simulation_.run_task((*reader)->read(0, content));
    const uint64_t refused_offset_bytes = std::ranges::find(content, std::byte{0}) - content.begin();

    const int64_t start_ns = context_.get_time_ns();
    TaskScope requests(process);
    requests.spawn(detach_volume(**writer));
    const auto is_reverting = [&] {
      return context_.has_marked_since(target.get_process(), "fenced_write_reverted", start_ns);
    };
    if (refused_offset_bytes < kRevertedVolumeSizeBytes && simulation_.run_until(is_reverting, 5s)) {
      for (const TargetNode& mirror : cluster_.targets) {
        if (&mirror != &target)
          simulation_.get_fabric().stall_connections(target.get_process(), mirror.get_process(),
                                                     kStallDuration);
      }
      set_file_system_full(target, false);
      for (int count = 0; count < 16; ++count) {
        requests.spawn(check_block(**reader, refused_offset_bytes));
        simulation_.run_for(kStallDuration / 8);
      }
    }
    if (!simulation_.run_until([&] { return requests.is_empty(); }, 120s))
      return context_.report_violation("healing", "a read or detach beside a full drive does not return");
    simulation_.run_task(detach_volume(**reader));
  }

  static Task<> detach_volume(Attachment& attachment) { std::ignore = co_await attachment.detach(); }

  Task<> check_block(Attachment& reader, uint64_t offset_bytes) {
    const bool must_return_write = has_returned_write_;
    std::vector<std::byte> block(kBlockSize);
    if (!(co_await reader.read(offset_bytes, block)).is_ok()) co_return;
    context_.count_event("check.F8");
    if (block.front() != std::byte{0}) {
      has_returned_write_ = true;
    } else if (must_return_write) {
      context_.report_violation(
          "G2", fmt::format("the write at offset_bytes={} was reverted after a read had returned it",
                            offset_bytes));
    }
  }

  RunContext& context_;
  Simulation& simulation_ = context_.simulation;
  Cluster& cluster_;
  bool is_requested_ = false;
  bool has_returned_write_ = false;
};

const ExtensionRegistration kRegistration({
    .name = "reverted_write",
    .create = create_extension<RevertedWrite>,
    .faults = {{"reverted_write", call_method<&RevertedWrite::request_check>}},
});

}  // namespace
}  // namespace twinblock::sim
