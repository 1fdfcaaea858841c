#include "sim/drive_image.h"

#include "base/checksum.h"
#include "manager/metadata/history_id.h"
#include "sim_environment/stored_disk.h"
#include "store/disk_format.h"
#include "target/drive_records.h"
#include "target/recovery/version_namespaces.h"

namespace twinblock::sim {
namespace {

constexpr uint32_t kMaxVolumeBlockCount = 2048;  // Above that of any simulated volume.
// See tests/fixtures/drives/write_simulator_images.cpp.
constexpr SegmentId kImageSegment{GroupId{1'000'000}, 0, {}};
constexpr uint64_t kFirstOverwriteVersion = 100;  // Above those of the images.
constexpr uint64_t kMaxOverwriteChangeCount = 2000;

const Disk& get_release_image(const Scenario& scenario) {
  static std::map<std::pair<std::string, uint32_t>, std::shared_ptr<Disk>> images;
  std::shared_ptr<Disk>& image = images[{scenario.drive_release, scenario.alignment_bytes}];
  if (image == nullptr) {
    Simulation simulation;
    image =
        load_stored_disk(simulation, simulation.add_process("loader"), "simulator-" + scenario.drive_release,
                         fmt::format("sectors_{}", scenario.alignment_bytes));
  }
  return *image;
}

void write_identity(Disk& disk, const DriveIdentity& identity) {
  Buffer bytes(kBlockSize);
  for (size_t copy = 0; copy < store::Superblock::kCopyCount; ++copy) {
    disk.read_bytes(copy * kBlockSize, bytes);
    store::Superblock superblock = *store::decode_superblock(bytes);
    superblock.drive_uuid = superblock.cluster_id = {};
    std::ranges::copy(identity.drive_uuid, superblock.drive_uuid.begin());
    std::ranges::copy(identity.cluster_id, superblock.cluster_id.begin());
    disk.write_bytes(copy * kBlockSize, store::encode_superblock(superblock));
  }
}

Task<std::map<Version, BlockRun>> read_stored_versions(BlockStore& store, BlockRange block,
                                                       VersionKind kind) {
  std::map<Version, BlockRun> runs;
  RunBuffer content;
  for (uint8_t rank = 0; rank < kVersionRankCount; ++rank) {
    const Status status =
        co_await store.read(to_version_namespace(block, {kind, rank}), ReadMode::kData, content);
    if (!status.is_ok() || content.runs.empty()) break;
    if (is_intact(content.runs.front())) runs.emplace(content.runs.front().version, content.runs.front());
  }
  co_return runs;
}

// The store runs with every rule, no fault point and no coverage marks.
class Inspection {
 public:
  Inspection(const Disk& disk, Disk::PowerLoss power_loss) : disk_(copy_disk(disk)) {
    disk_->lose_power(power_loss);
  }
  ~Inspection() { simulation_hooks = previous_hooks_; }

  std::string read_uuid() {
    const Result<DriveIdentity> identity = simulation_.run_task(read_drive_identity(*drive_));
    return identity.is_ok() ? identity->drive_uuid : std::string();
  }

  DriveImage read_image(std::span<const BlockRange> blocks) {
    return simulation_.run_task(read_blocks(blocks));
  }

  const Disk& format_copy(const DriveIdentity& identity, const StoreOptions& options) {
    TWINBLOCK_CHECK(simulation_.run_task(format_drive(process_, *drive_, identity, options, false)).is_ok());
    return *disk_;
  }

  // Returns no data after an error.
  Buffer read_segment(const SegmentId& segment) {
    const auto store = simulation_.run_task(open_block_store(process_, *drive_, {}));
    Buffer data;
    RunBuffer content;
    for (uint32_t block = 0; store.is_ok(); block += kStripeUnitBlockCount) {
      if (!simulation_
               .run_task((*store)->read({segment, block, kStripeUnitBlockCount}, ReadMode::kData, content))
               .is_ok())
        return {};
      if (content.data.empty()) break;
      data.append(content.data);
    }
    return data;
  }

  // Overwrites random blocks of `data`, the content of kImageSegment, in it and on the disk. Returns the disk
  // after a power loss in the last write, whose previous content stays in `data` and new one is in
  // `last_data`.
  std::shared_ptr<Disk> overwrite_image_blocks(Random& random, Buffer& data, Buffer& last_data) {
    const auto store = simulation_.run_task(open_block_store(process_, *drive_, {}));
    if (!store.is_ok()) return nullptr;
    std::shared_ptr<Disk> crashed_disk;
    const uint64_t change_count = disk_->get_change_count() + 1 + random.draw_below(kMaxOverwriteChangeCount);
    disk_->write_observer = [&] {
      if (crashed_disk == nullptr && disk_->get_change_count() >= change_count) crashed_disk = disk_->clone();
    };
    for (uint64_t version = kFirstOverwriteVersion;; ++version) {
      const auto index = static_cast<uint32_t>(random.draw_below(data.size() / kBlockSize));
      const std::vector block(kBlockSize, static_cast<std::byte>(version));
      const BlockRun run{index, 1, {version, 0}, compute_crc32c(block)};
      if (!simulation_.run_task((*store)->write(kImageSegment, {&run, 1}, block, WriteClass::kRepair))
               .is_ok())
        break;
      if (crashed_disk != nullptr) {
        last_data = {};
        last_data.append(data);
      }
      std::ranges::copy(block, (crashed_disk != nullptr ? last_data : data).begin() + index * kBlockSize);
      if (crashed_disk != nullptr) break;
    }
    disk_->write_observer = nullptr;
    return crashed_disk;
  }

  bool has_unreadable_block(GroupId group_id) {
    const auto store = simulation_.run_task(open_block_store(process_, *drive_, {}));
    if (!store.is_ok()) return true;
    RunBuffer content;
    const auto is_unreadable = [](const BlockRun& run) {
      return (run.flags & (kRunDamaged | kRunLost | kRunTorn)) != 0;
    };
    return std::ranges::any_of((*store)->list_segments(group_id), [&](const SegmentId& segment) {
      const BlockRange range{segment, 0, kMaxVolumeBlockCount};
      return !simulation_.run_task((*store)->read(range, ReadMode::kData, content)).is_ok() ||
             std::ranges::any_of(content.runs, is_unreadable);
    });
  }

  uint64_t get_size_bytes() const { return drive_->get_size_bytes(); }

  uint64_t count_invalid_slots() {
    const auto store =
        simulation_.run_task(open_block_store(process_, *drive_, {.should_verify_references = true}));
    return store.is_ok() ? (*store)->get_statistics().invalid_slot_count : 0;
  }

  std::optional<uint64_t> find_last_read_offset(const BlockRange& block, ReadMode mode) {
    const auto store = simulation_.run_task(open_block_store(process_, *drive_, {}));
    if (!store.is_ok()) return std::nullopt;
    const uint64_t read_count = disk_->statistics.read_count;
    RunBuffer content;
    std::ignore = simulation_.run_task((*store)->read(block, mode, content));
    if (disk_->statistics.read_count == read_count) return std::nullopt;
    return disk_->statistics.last_read_offset_bytes;
  }

 private:
  Task<DriveImage> read_blocks(std::span<const BlockRange> blocks) {
    const std::set<uint64_t> unreadable_offsets = disk_->get_unreadable_offsets();
    const auto store = co_await open_block_store(process_, *drive_, {});
    if (!store.is_ok()) co_return DriveImage();
    // Opening rewrites the last record, which repairs an unreadable sector of zeros. A running target does
    // not.
    for (const uint64_t offset_bytes : unreadable_offsets) disk_->make_unreadable(offset_bytes);
    const StoreStatistics statistics = (*store)->get_statistics();
    const Result<DriveRecords> records = decode_records((*store)->get_records());
    if (!records.is_ok()) co_return DriveImage();
    DriveImage image{true,
                     statistics.commit_sequence,
                     records->highest_metadata_revision.number,
                     statistics.discarded_record_count,
                     manager::get_history_id(records->highest_metadata_revision.term_id),

                     statistics.has_found_watermark};
    for (const StoredReplica& replica : records->replicas) {
      const GroupId group_id{replica.report.group_id()};
      image.installed_epochs[group_id] = Epoch{replica.report.installed_epoch()};
      image.active_epochs[group_id] = Epoch{replica.report.active_record().epoch()};
      image.first_branch_ids[group_id] = get_first_branch_id(replica.report.active_record());
    }
    RunBuffer content;
    for (const BlockRange& block : blocks) {
      if (!(co_await (*store)->read(block, ReadMode::kData, content)).is_ok()) co_return DriveImage();
      const BlockRun run = content.runs.empty() ? BlockRun{.flags = kRunZero} : content.runs.front();
      if (!run.has_flag(kRunSuspect)) image.runs.emplace(block, run);
      if (run.has_data()) image.data_offsets.emplace(block, disk_->statistics.last_read_offset_bytes);
      if (run.has_flag(kRunTorn) && (co_await (*store)->read_previous_content(block, content)).is_ok() &&
          !content.runs.empty() && content.runs.front().has_flag(kRunSuspect))
        image.torn_suspect_blocks.insert(block);
      if (run.has_flag(kRunLost)) {
        DriveImage::LostBlock& lost_block = image.lost_blocks[block];
        lost_block.preserved_runs = co_await read_stored_versions(**store, block, VersionKind::kPreserved);
        lost_block.dropped_runs = co_await read_stored_versions(**store, block, VersionKind::kDropped);
      }
    }
    co_return image;
  }

  SimulationHooks* previous_hooks_ = std::exchange(simulation_hooks, nullptr);
  Simulation simulation_;
  Process& process_ = simulation_.add_process("inspection");
  std::shared_ptr<Disk> disk_;
  std::unique_ptr<Drive> drive_ = disk_->open(process_);
};

}  // namespace

std::optional<Version> DriveImage::find_version(const BlockRange& block) const {
  const auto entry = runs.find(block);
  return entry == runs.end() ? std::nullopt : std::optional(entry->second.version);
}

bool DriveImage::is_intact(const BlockRange& block) const {
  const auto entry = runs.find(block);
  return entry != runs.end() && (entry->second.flags & (kRunDamaged | kRunLost)) == 0;
}

uint64_t get_first_branch_id(const pb::GroupRecord& record) {
  const auto branch = std::ranges::find(record.branches(), 0U, &pb::GroupBranch::parent_epoch);
  return branch == record.branches().end() ? 0 : branch->branch_id();
}

DriveImage read_drive_image(const Disk& disk, std::span<const BlockRange> blocks,
                            Disk::PowerLoss power_loss) {
  return Inspection(disk, power_loss).read_image(blocks);
}

std::string read_drive_uuid(const Disk& disk, Disk::PowerLoss mode) {
  return Inspection(disk, mode).read_uuid();
}

uint64_t count_invalid_slots(const Disk& disk) {
  return Inspection(disk, Disk::PowerLoss::kKeepAll).count_invalid_slots();
}

bool has_unreadable_block(const Disk& disk, GroupId group_id) {
  return Inspection(disk, Disk::PowerLoss::kKeepAll).has_unreadable_block(group_id);
}

std::optional<uint64_t> find_map_page(const Disk& disk, const BlockRange& block) {
  return Inspection(disk, Disk::PowerLoss::kKeepAll).find_last_read_offset(block, ReadMode::kMetadata);
}

std::optional<uint64_t> find_block_data(const Disk& disk, const BlockRange& block) {
  return Inspection(disk, Disk::PowerLoss::kKeepAll).find_last_read_offset(block, ReadMode::kData);
}

void format_disk(Disk& disk, const DriveIdentity& identity, const Scenario& scenario) {
  Inspection inspection(disk, Disk::PowerLoss::kKeepAll);
  if (scenario.drive_release.empty() || inspection.get_size_bytes() != scenario.drive_size_bytes)
    return disk.restore(inspection.format_copy(identity, scenario.store));
  disk.restore(get_release_image(scenario));
  write_identity(disk, identity);
}

bool has_image_blocks(const Disk& disk, const Scenario& scenario) {
  const Buffer expected_data =
      Inspection(get_release_image(scenario), Disk::PowerLoss::kKeepAll).read_segment(kImageSegment);
  TWINBLOCK_CHECK(!expected_data.empty());
  return std::ranges::equal(Inspection(disk, Disk::PowerLoss::kKeepAll).read_segment(kImageSegment),
                            expected_data);
}

Status check_image_overwrites(const Disk& disk, std::span<const BlockRange> other_blocks, Random& random) {
  Buffer data = Inspection(disk, Disk::PowerLoss::kKeepAll).read_segment(kImageSegment);
  if (data.empty()) return {ErrorCode::kDataLoss, "the blocks are unreadable before the overwrites"};
  Buffer last_data;
  const std::shared_ptr<Disk> crashed_disk =
      Inspection(disk, Disk::PowerLoss::kKeepAll).overwrite_image_blocks(random, data, last_data);
  if (crashed_disk == nullptr || last_data.empty()) return {ErrorCode::kIoError, "an overwrite has failed"};
  crashed_disk->write_observer = nullptr;
  crashed_disk->lose_power();
  const Buffer result = Inspection(*crashed_disk, Disk::PowerLoss::kKeepAll).read_segment(kImageSegment);
  if (!std::ranges::equal(result, data) && !std::ranges::equal(result, last_data))
    return {ErrorCode::kDataLoss, "a block has neither its last acknowledged nor its pending content"};
  if (count_invalid_slots(*crashed_disk) > 0) return {ErrorCode::kDataLoss, "a slot is shared or free"};
  const DriveImage previous_image = read_drive_image(disk, other_blocks);
  const DriveImage image = read_drive_image(*crashed_disk, other_blocks);
  for (const BlockRange& block : other_blocks) {
    if (previous_image.is_intact(block) &&
        (!image.is_intact(block) || image.find_version(block) != previous_image.find_version(block)))
      return {ErrorCode::kDataLoss, "a block of a volume has changed"};
  }
  return {};
}

std::shared_ptr<Disk> copy_disk(const Disk& disk) {
  auto copy = std::make_shared<Disk>(disk);
  copy->faults = {};
  return copy;
}

}  // namespace twinblock::sim
