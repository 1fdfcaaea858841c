// R12: `volume salvage --accept-unproven-blocks` gives each lost block its highest preserved version, lists
// it, and changes no other block. That may be old data, so it follows the final reads and stays out of the
// history. R8 may repair an unreadable block meanwhile. Such a block is not listed, so it must have its
// current version, and its read is part of the history.
#include "base/checksum.h"
#include "protocol/group_record.h"
#include "protocol/volume_layout.h"
#include "sim/damage_log.h"
#include "sim/extension.h"
#include "tools/history/sector_pattern.h"

namespace twinblock::sim {
namespace {

// Empty for an unreadable block.
using BlockContent = std::vector<std::byte>;

class AcceptedBlocks final : public Extension {
 public:
  explicit AcceptedBlocks(const RunComponents& components) : run_(components) {}

  void finish_run() override {
    if (!context_.counters.contains("total.lost_blocks") || !draw_boolean(context_.random, 0.8)) return;
    context_.has_final_fault = true;
    for (ClientMachine& client : run_.clients) client.crash();
    Process& process = simulation_.add_process("accepting-client", Role::kClient);
    const auto node = create_client_node(process, process.get_networks(),
                                         {process.get_name(), list_manager_addresses(context_.scenario)});
    for (const auto& [name, volume] : run_.cluster.volumes) {
      const auto attachment = simulation_.run_task(history::RecordedAttachment::attach(
          *node, process.get_name(), {.volume_name = name, .preempt = true}, context_.recording));
      if (!attachment.is_ok()) continue;
      const Status status = accept_blocks(**attachment, volume);
      // A full drive refuses the accepted data, and the repairs that reads need.
      if (!status.is_ok() && !context_.scenario.has_small_drives)
        context_.report_violation("healing", fmt::format("cannot accept the blocks of {}: {}", name, status));
    }
  }

 private:
  Result<BlockContent> read_block(Attachment& attachment, uint64_t block_index) {
    BlockContent content(kBlockSize);
    const Status status = simulation_.run_task(attachment.read(block_index * kBlockSize, content));
    if (status.get_code() == ErrorCode::kDataLoss) return BlockContent();
    if (!status.is_ok()) return status;
    return content;
  }

  std::vector<const DriveImage*> list_in_sync_images(GroupId group_id) {
    std::vector<const DriveImage*> images;
    const pb::StoredGroup group = run_.damage.get_stored_group(group_id);
    for (const pb::Replica& replica : group.active().replicas()) {
      const DriveImage* image = is_in_sync(replica) ? run_.damage.find_image(replica.drive_uuid()) : nullptr;
      if (image != nullptr) images.push_back(image);
    }
    return images;
  }

  // An intact copy, on any drive, of the highest version of the in_sync replicas. A lost block has none.
  std::optional<BlockRun> find_repair_source(const BlockRange& block) {
    std::optional<Version> current_version;
    for (const DriveImage* image : list_in_sync_images(block.segment.group_id)) {
      if (image->lost_blocks.contains(block)) return std::nullopt;
      current_version = std::max(current_version, image->find_version(block));
    }
    for (const TargetNode& target : run_.cluster.targets) {
      for (const std::shared_ptr<Disk>& disk : target.disks) {
        const DriveImage& image = run_.damage.get_image(*disk);
        if (image.is_intact(block) && image.find_version(block) == current_version)
          return image.runs.at(block);
      }
    }
    return std::nullopt;
  }

  std::optional<BlockRun> find_highest_preserved_run(const BlockRange& block) {
    std::map<Version, BlockRun> runs;
    std::map<Version, BlockRun> dropped_runs;
    for (const DriveImage* image : list_in_sync_images(block.segment.group_id)) {
      if (!image->lost_blocks.contains(block)) continue;
      DriveImage::LostBlock lost_block = image->lost_blocks.at(block);
      runs.merge(lost_block.preserved_runs);
      dropped_runs.merge(lost_block.dropped_runs);
    }
    // A former replica preserves its own version before it learns of the fence.
    for (const auto& [version, run] : dropped_runs) runs.erase(version);
    return runs.empty() ? std::nullopt : std::optional(runs.rbegin()->second);
  }

  static bool is_content_of_run(const BlockContent& content, const BlockRun& run) {
    return run.has_data() ? !content.empty() && compute_crc32c(content) == run.checksum
                          : content == BlockContent(kBlockSize);
  }

  static bool has_foreign_sector(const BlockContent& content, uint64_t volume_id, uint64_t block_index) {
    for (size_t index = 0; index * kSectorSize < content.size(); ++index) {
      if (history::identify_sector({volume_id, block_index * history::kSectorCount + index},
                                   ByteSpan(content).subspan(index * kSectorSize, kSectorSize)) ==
          history::kCorruptValue)
        return true;
    }
    return false;
  }

  Status accept_blocks(history::RecordedAttachment& recorded_attachment, const pb::VolumeRecord& volume) {
    Attachment& attachment = recorded_attachment.get_attachment();
    const uint64_t block_count =
        std::min(context_.scenario.workload.block_count, volume.size_bytes() / kBlockSize);
    const VolumeLayout layout(volume);
    std::vector<BlockContent> previous_contents;
    for (uint64_t index = 0; index < block_count; ++index) {
      Result<BlockContent> content = read_block(attachment, index);
      if (!content.is_ok()) return content.get_status();
      previous_contents.push_back(std::move(*content));
    }
    std::vector<std::optional<BlockRun>> expected_runs(block_count);
    std::vector<std::optional<BlockRun>> repair_sources(block_count);
    for (uint64_t index = 0; index < block_count; ++index) {
      expected_runs[index] = find_highest_preserved_run(layout.locate_blocks(index, 1));
      repair_sources[index] = find_repair_source(layout.locate_blocks(index, 1));
    }

    pb::AdminRequest request;
    request.mutable_salvage_volume()->set_name(volume.name());
    request.mutable_salvage_volume()->set_accept_unproven_blocks(true);
    const Result<pb::AdminReply> reply = run_.cluster.run_admin(request, 120s);
    spdlog::info("OPERATOR {}: {}", request.ShortDebugString(), reply.get_status());
    if (!reply.is_ok()) return reply.get_status();
    context_.count_operator_action("accept_unproven_blocks");

    for (uint64_t index = 0; index < block_count; ++index) {
      const Result<BlockContent> content = read_block(attachment, index);
      if (!content.is_ok()) return content.get_status();
      const auto expect_true = [&](bool condition, std::string_view description) {
        if (!condition)
          context_.report_violation("R12", fmt::format("after the acceptance, block {} of {} {}", index,
                                                       volume.name(), description));
      };
      const bool was_readable = !previous_contents[index].empty();
      const bool is_listed = std::ranges::any_of(reply->accepted_ranges(), [&](const pb::LostRange& range) {
        return range.volume_id() == volume.volume_id() && range.offset_bytes() <= index * kBlockSize &&
               index * kBlockSize < range.offset_bytes() + range.size_bytes();
      });
      expect_true(!was_readable || *content == previous_contents[index],
                  "has changed, although it was readable");
      expect_true(!has_foreign_sector(*content, volume.volume_id(), index), "has data that no write gave it");
      const bool has_become_readable = !was_readable && !content->empty();
      expect_true(!is_listed || has_become_readable, "is listed, but was not accepted");
      if (has_become_readable && !is_listed) {
        context_.count_event("check.R12_repaired");
        const std::optional<BlockRun>& source = repair_sources[index];
        expect_true(source && is_content_of_run(*content, *source),
                    "is neither listed nor repaired with its current version");
        TWINBLOCK_RETURN_IF_ERROR(simulation_.run_task(recorded_attachment.execute_request(
            history::OperationKind::kRead, {index * history::kSectorCount, history::kSectorCount})));
      }
      if (const std::optional<BlockRun>& run = expected_runs[index]; run && !was_readable) {
        context_.count_event("check.R12_accepted");
        expect_true(is_content_of_run(*content, *run), "lacks its highest preserved version");
      }
    }
    return {};
  }

  RunComponents run_;
  RunContext& context_ = run_.context;
  Simulation& simulation_ = context_.simulation;
};

const ExtensionRegistration kRegistration({.name = "accepted_blocks",
                                           .create = create_extension<AcceptedBlocks>});

}  // namespace
}  // namespace twinblock::sim
