// R7: the last commit is corrupt on every replica after a power loss, and an operator accepts the torn block.
// That undoes an acknowledged write, so the volume has no history check.
#include "protocol/volume_layout.h"
#include "sim/drive_image.h"
#include "sim/extension.h"

namespace twinblock::sim {
namespace {

constexpr const char* kTornVolumeName = "torn";
using Block = std::vector<std::byte>;

class TornCommit final : public Extension {
 public:
  explicit TornCommit(const RunComponents& components)
      : context_(components.context), cluster_(components.cluster), clients_(components.clients) {}

  void request_check() { is_requested_ = true; }

  void finish_run() override {
    // The command would also accept the torn blocks of the other volumes.
    if (!is_requested_ || context_.scenario.damage_scope != DamageScope::kNone) return;
    for (ClientMachine& client : clients_) client.crash();
    pb::AdminRequest request;
    request.mutable_create_volume()->set_name(kTornVolumeName);
    request.mutable_create_volume()->set_size_bytes(128 << 10);
    const Result<pb::AdminReply> reply = cluster_.run_admin(request);
    if (!reply.is_ok() || !tear_block(VolumeLayout(reply->volume().volume()).locate_blocks(0, 1))) return;
    if (!attach_volume(pb::ATTACHMENT_MODE_READ_ONLY) || check_block(new_block_, "before")) return;
    request.mutable_confirm_drives()->set_accept_torn_blocks(true);
    if (!cluster_.run_admin(request).is_ok()) return;
    simulation_.run_for(2s);
    if (check_block(old_block_, "after")) context_.count_event("check.accepted_torn_block");
  }

 private:
  bool attach_volume(pb::AttachmentMode mode) {
    Process& process = simulation_.add_process("torn-client", Role::kClient);
    node_ = create_client_node(process, process.get_networks(),
                               {process.get_name(), list_manager_addresses(context_.scenario)});
    auto attachment = simulation_.run_task(node_->attach({.volume_name = kTornVolumeName, .mode = mode}));
    if (attachment.is_ok()) attachment_ = std::move(*attachment);
    return attachment.is_ok();
  }

  bool tear_block(const BlockRange& block) {
    if (!attach_volume(pb::ATTACHMENT_MODE_EXCLUSIVE)) return false;
    for (const Block* data : {&old_block_, &new_block_}) {
      if (!simulation_.run_task(attachment_->write(0, *data)).is_ok()) return false;
    }
    spdlog::info("FAULT all targets lose power, and the last write is corrupted on each");
    for (TargetNode& target : cluster_.targets) {
      target.lose_power();
      for (const std::shared_ptr<Disk>& disk : target.disks) {
        const DriveImage image = read_drive_image(*disk, {&block, 1});
        if (!image.is_intact(block) || !image.runs.at(block).has_data()) continue;
        const std::optional<uint64_t> offset_bytes = find_block_data(*disk, block);
        if (!offset_bytes) continue;
        // The inspection's last read can also be that of a map page.
        std::byte first_byte{};
        disk->read_bytes(*offset_bytes, {&first_byte, 1});
        if (first_byte == new_block_.front()) disk->flip_bit(*offset_bytes);
      }
    }
    attachment_.reset();
    node_.reset();
    for (TargetNode& target : cluster_.targets) target.start();
    return true;
  }

  // Returns whether the block is readable.
  bool check_block(const Block& expected_block, const char* order) {
    Block block(kBlockSize);
    if (!simulation_.run_task(attachment_->read(0, block)).is_ok()) return false;
    if (block != expected_block) {
      context_.report_violation("G2",
                                fmt::format("a torn block has wrong data {} --accept-torn-blocks", order));
    }
    return true;
  }

  RunContext& context_;
  Simulation& simulation_ = context_.simulation;
  Cluster& cluster_;
  std::deque<ClientMachine>& clients_;
  const Block old_block_ = Block(kBlockSize, std::byte{1});
  const Block new_block_ = Block(kBlockSize, std::byte{2});
  bool is_requested_ = false;
  std::unique_ptr<ClientNode> node_;
  std::unique_ptr<Attachment> attachment_;
};

const ExtensionRegistration kRegistration({
    .name = "torn_commit",
    .create = create_extension<TornCommit>,
    .faults = {{"torn_commit", call_method<&TornCommit::request_check>}},
});

}  // namespace
}  // namespace twinblock::sim
