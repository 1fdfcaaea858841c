// A store on a simulated disk, with blocking wrappers.
#pragma once

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "sim_environment/simulation.h"
#include "store/block_store.h"
#include "store/log_sector.h"
#include "store/metric_values.h"

namespace twinblock {

constexpr SegmentId kSegment{GroupId{1}, 0, NamespaceId{1}};

// RC_PARAMS="seed=N max_success=M" explores further.
inline void set_default_property_parameters() {
#ifdef TWINBLOCK_SANITIZED
  setenv("RC_PARAMS", "seed=1 max_success=5", 0);
#else
  setenv("RC_PARAMS", "seed=1 max_success=10", 0);
#endif
}

inline WriteClass draw_write_class(Random& random) {
  return std::array{WriteClass::kForeground, WriteClass::kRepair, WriteClass::kBackground}.at(
      random.draw_below(3));
}

// The content is a function of the block and the version.
inline Buffer make_block(uint32_t block, uint64_t version) {
  Buffer data(kBlockSize);
  std::ranges::fill(data, static_cast<std::byte>(version));
  for (size_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
    std::ranges::copy(get_object_bytes(std::array{uint64_t{block}, version, offset}), data.begin() + offset);
  }
  return data;
}

struct WriteRequest {
  WriteRequest() = default;
  WriteRequest(uint32_t first_block, uint32_t block_count, uint64_t version, uint8_t flags = 0) {
    add(first_block, block_count, version, flags);
  }
  void add(uint32_t first_block, uint32_t block_count, uint64_t version, uint8_t flags) {
    BlockRun run{first_block, block_count, {version, 0}, 0, flags, static_cast<uint32_t>(version % 100)};
    if (!run.has_data()) return runs.push_back(run);
    for (run.block_count = 1; run.first_block < first_block + block_count; ++run.first_block) {
      const Buffer block = make_block(run.first_block, version);
      run.checksum = compute_crc32c(block);
      runs.push_back(run);
      data.append(block);
    }
  }

  RunList runs;
  Buffer data;
};

// Each block ends with its own CRC32C, so all have the same one.
inline WriteRequest make_colliding_write(uint32_t block_count, uint64_t version) {
  WriteRequest request(0, block_count, version);
  for (uint32_t index = 0; index < block_count; ++index) {
    const auto block = MutableByteSpan(request.data).subspan(size_t{index} * kBlockSize, kBlockSize);
    const uint32_t checksum = compute_crc32c(block.first(kBlockSize - sizeof(uint32_t)));
    std::ranges::copy(get_object_bytes(checksum), block.last(sizeof(checksum)).begin());
    request.runs[index].checksum = compute_crc32c(block);
  }
  return request;
}

// Flips a bit wherever a sector of the disk starts with `prefix`, and returns how often.
inline int corrupt_sectors(sim::Disk& disk, ByteSpan prefix, size_t skipped_bytes = 0) {
  int count = 0;
  Buffer page(kBlockSize);
  for (const uint64_t offset : disk.list_written_pages()) {
    disk.read_bytes(offset, page);
    for (size_t start = skipped_bytes; start < kBlockSize; start += kSectorSize) {
      if (!std::ranges::equal(ByteSpan(page).subspan(start, prefix.size()), prefix)) continue;
      disk.flip_bit(offset + start);
      ++count;
    }
  }
  return count;
}

// Returns the offset of the first sector that has `content` after `skipped_bytes`.
inline uint64_t find_sector(const sim::Disk& disk, ByteSpan content, size_t skipped_bytes = 0) {
  Buffer bytes(content.size());
  for (const uint64_t page_offset : disk.list_written_pages()) {
    for (uint64_t offset = page_offset + skipped_bytes; offset < page_offset + kBlockSize;
         offset += kSectorSize) {
      disk.read_bytes(offset, bytes);
      if (std::ranges::equal(bytes, content)) return offset;
    }
  }
  ADD_FAILURE() << "the disk lacks the content";
  return 0;
}

inline int corrupt_block(sim::Disk& disk, uint32_t block, uint64_t version) {
  return corrupt_sectors(disk, ByteSpan(make_block(block, version)).first(24));
}

inline int corrupt_map_page(sim::Disk& disk, uint32_t first_block) {
  const BlockRun run = WriteRequest(first_block, 1, 10).runs[0];
  const store::MapEntry extent = store::MapEntry::from_run(run);
  return corrupt_sectors(disk, get_object_bytes(extent).subspan(8), 8);
}

// Opens a copy of `disk`. Returns how many slots have two references, or are free although they have one.
inline uint64_t count_invalid_slots(const sim::Disk& disk) {
  sim::Simulation simulation;
  sim::Process& process = simulation.add_process("verifier");
  const auto copy = std::make_shared<sim::Disk>(disk);
  copy->faults = {};
  copy->write_observer = {};
  const std::unique_ptr<Drive> drive = copy->open(process);
  const auto store =
      simulation.run_task(open_block_store(process, *drive, {.should_verify_references = true}));
  EXPECT_TRUE(store.is_ok()) << store.get_status().get_message();
  return store.is_ok() ? (*store)->get_statistics().invalid_slot_count : 0;
}

class StoreHarness {
 public:
  explicit StoreHarness(uint64_t size_bytes, StoreOptions store_options = {}, uint32_t alignment_bytes = 512,
                        uint64_t seed = 1)
      : simulation(seed),
        disk(simulation.create_disk("disk", size_bytes, alignment_bytes)),
        options(store_options) {
    format();
  }

  void format() {
    drive = disk->open(process);
    EXPECT_TRUE(
        simulation.run_task(format_drive(process, *drive, {"drive-1", "cluster-1"}, options, false)).is_ok());
    restart();
  }

  void stop() {
    store.reset();
    drive.reset();
  }
  Status open() {
    stop();
    drive = disk->open(process);
    auto opened = simulation.run_task(open_block_store(process, *drive, options));
    if (!opened.is_ok()) return opened.get_status();
    store = std::move(*opened);
    return {};
  }
  // After a power loss.
  void restart() {
    stop();
    disk->lose_power();
    const Status status = open();
    ASSERT_TRUE(status.is_ok()) << status.get_message();
  }

  Result<WriteOutcome> try_write(const WriteRequest& request, SegmentId segment = kSegment,
                                 WriteClass write_class = WriteClass::kForeground) {
    return simulation.run_task(store->write(segment, to_span(request.runs), request.data, write_class));
  }
  WriteOutcome write(const WriteRequest& request, SegmentId segment = kSegment) {
    const Result<WriteOutcome> result = try_write(request, segment);
    EXPECT_TRUE(result.is_ok()) << result.get_status().get_message();
    return *result;
  }
  // In one commit, but as one write per block, so that the blocks of a page are not joined.
  void write_blocks_separately(const WriteRequest& request) {
    const auto write_block = [](BlockStore& destination, BlockRun run, ByteSpan data) -> Task<> {
      EXPECT_TRUE((co_await destination.write(kSegment, {&run, 1}, data, {})).is_ok());
    };
    TaskScope tasks(process);
    for (size_t index = 0; index < request.runs.size(); ++index)
      tasks.spawn(write_block(*store, request.runs[index],
                              ByteSpan(request.data).subspan(index * kBlockSize, kBlockSize)));
    simulation.run_task(tasks.wait_for_all());
  }
  RunBuffer read(uint32_t first_block, uint32_t block_count = 1, ReadMode mode = ReadMode::kData,
                 SegmentId segment = kSegment) {
    RunBuffer result;
    EXPECT_TRUE(simulation.run_task(store->read({segment, first_block, block_count}, mode, result)).is_ok());
    return result;
  }
  bool has_block(uint32_t block, uint64_t version, SegmentId segment = kSegment) {
    const RunBuffer result = read(block, 1, ReadMode::kData, segment);
    return result.runs.size() == 1 && result.runs[0].version.major == version &&
           std::ranges::equal(result.data, make_block(block, version));
  }
  // The major versions that read_versions() returns, after a check of their data.
  std::vector<uint64_t> list_versions(uint32_t block) {
    const auto versions = simulation.run_task(store->read_versions({kSegment, block, 1}));
    std::vector<uint64_t> majors;
    for (const RunBuffer& version : *versions) {
      majors.push_back(version.runs.at(0).version.major);
      EXPECT_TRUE(version.runs[0].has_flag(kRunZero) ||
                  std::ranges::equal(version.data, make_block(block, majors.back())));
    }
    return majors;
  }
  double get_metric(const std::string& name) const { return store::MetricValues(*store).get(name); }

  // Leaves blocks 0 to 1,023 with version 10 in map pages, and the cache empty.
  void write_and_checkpoint() {
    for (uint32_t block = 0; block < 1024; block += 64) write({block, 64, 10});
    simulation.run_for(5s);
    restart();
  }

  // Scattered discards make a sparse file of 16 MiB evacuate each zone that has up to four live blocks.
  void evacuate_zones() {
    constexpr SegmentId kFiller{GroupId{9}, 0, NamespaceId{9}};
    constexpr uint32_t kBlockCount = 3200;
    const double evacuated_bytes = get_metric("evacuated_bytes_total");
    for (uint32_t block = 0; block < kBlockCount; block += 16) write({block, 16, 1}, kFiller);
    simulation.run_for(5s);
    WriteRequest discards(0, 256, 2, kRunZero);
    for (uint32_t block = 256; block < kBlockCount; block += 16)
      discards.add(block, block < kBlockCount / 2 ? 11 : 15, 2, kRunZero);
    write(discards, kFiller);
    simulation.run_for(5s);
    ASSERT_GT(get_metric("evacuated_bytes_total"), evacuated_bytes);
  }

  store::Superblock read_superblock() const {
    Buffer bytes(kBlockSize);
    disk->read_bytes(0, bytes);
    return *store::decode_superblock(bytes);
  }

  store::RecordHeader read_record_header(uint64_t offset_bytes) const {
    store::RecordHeader header;
    disk->read_bytes(offset_bytes, std::as_writable_bytes(std::span(&header, 1)));
    return header;
  }
  // The offsets of the log sectors that start with a header and have the entry of this write, ascending.
  std::vector<uint64_t> find_headers(uint32_t block, uint64_t version) const {
    return find_headers(WriteRequest(block, 1, version).runs[0]);
  }
  std::vector<uint64_t> find_headers(const BlockRun& run) const {
    const uint64_t salt = read_superblock().salt;
    const ByteSpan version_and_checksum = get_object_bytes(run).subspan(offsetof(BlockRun, version), 20);
    std::vector<uint64_t> offsets;
    Buffer sector(kSectorSize);
    for (const uint64_t page_offset : disk->list_written_pages()) {
      for (uint64_t offset = page_offset; offset < page_offset + kBlockSize; offset += kSectorSize) {
        disk->read_bytes(offset, sector);
        const uint64_t header_salt = read_record_header(offset).salt;
        if ((header_salt == salt || header_salt == store::get_copy_salt(salt)) &&
            !std::ranges::search(sector, version_and_checksum).empty())
          offsets.push_back(offset);
      }
    }
    TWINBLOCK_CHECK(!offsets.empty());
    return offsets;
  }
  uint64_t find_data(uint32_t block, uint64_t version) const {
    return find_sector(*disk, make_block(block, version));
  }

  sim::Simulation simulation;
  sim::Process& process = simulation.add_process("target");
  std::shared_ptr<sim::Disk> disk;
  StoreOptions options;
  std::unique_ptr<Drive> drive;
  std::unique_ptr<BlockStore> store;
};

}  // namespace twinblock
