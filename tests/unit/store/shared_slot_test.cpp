// Release 1.2.0 could give one slot to two blocks, and then free it while one of them remained.
#include "store/map/page_reader.h"
#include "unit/store/overwrite_load.h"
#include "unit/store/stored_images.h"

namespace twinblock {
namespace {

using BlockList = std::vector<uint32_t>;

// The parameter is an image of tests/fixtures/drives/write_shared_slot_images.cpp.
class SharedSlotTest : public testing::TestWithParam<std::string>, public StoreHarness {
 public:
  SharedSlotTest() : StoreHarness(store::kMinDriveSize, {.cache_size_bytes = 16 << 10}) {
    load_image(*this, "shared-slots", GetParam());
    restart();
    for (const BlockRange& block : store->list_damaged_blocks({}, SIZE_MAX))
      marked_blocks.push_back(block.first_block);
    load.emplace(*this, 2800);
    damaged_blocks = load->list_damaged_blocks(*this);
  }

  // As the target does with the copy of a mirror.
  void repair_block(uint32_t block) {
    ASSERT_EQ(*try_write({block, 1, load->versions[block]}, kSegment, WriteClass::kRepair),
              WriteOutcome::kApplied);
  }

  std::optional<OverwriteLoad> load;
  BlockList marked_blocks;
  BlockList damaged_blocks;
};

INSTANTIATE_TEST_SUITE_P(Images, SharedSlotTest, testing::Values("after_crash", "after_overwrites"));

TEST_P(SharedSlotTest, OpeningDestroysNothingAndMarksDestroyedBlocks) {
  EXPECT_EQ(std::to_string(damaged_blocks.size()), store->get_records().at("damaged_count"));
  EXPECT_GT(store->get_statistics().invalid_slot_count, 0U);
  EXPECT_FALSE(marked_blocks.empty());
  EXPECT_TRUE(std::ranges::includes(damaged_blocks, marked_blocks));
}

TEST_P(SharedSlotTest, RepairsOverwritesAndPowerLossesDestroyNoFurtherBlock) {
  for (int round = 0; round < 6; ++round) {
    for (const uint32_t block : std::span(damaged_blocks).first((damaged_blocks.size() + 1) / 2))
      repair_block(block);
    damaged_blocks.erase(damaged_blocks.begin(), damaged_blocks.begin() + std::ssize(damaged_blocks) -
                                                     std::ssize(damaged_blocks) / 2);
    // The lower blocks stay in their slots, while the others reuse all free ones.
    load->overwrite_blocks(*this, 800, 2400);
    if (round % 2 == 1) restart();
    const BlockList previous_blocks = std::exchange(damaged_blocks, load->list_damaged_blocks(*this));
    ASSERT_TRUE(std::ranges::includes(previous_blocks, damaged_blocks)) << "round " << round;
  }
}

TEST_P(SharedSlotTest, RepairedDriveRegainsItsSpaceAndNeedsNoFurtherScan) {
  for (const uint32_t block : damaged_blocks) repair_block(block);
  load->overwrite_blocks(*this, 400);
  simulation.run_for(5s);
  EXPECT_EQ(count_invalid_slots(*disk), 0U);
  restart();
  EXPECT_EQ(get_metric("device_reads_total"), 0);
  EXPECT_EQ(load->list_damaged_blocks(*this), BlockList());

  const uint32_t capacity = store->get_statistics().capacity_bytes / kBlockSize;
  for (uint32_t block = 2800; block < capacity; ++block)
    ASSERT_TRUE(try_write({block, 1, 10}).is_ok()) << block;
}

class MissingReferenceTest : public testing::Test, public StoreHarness {
 public:
  // With so few zones, a checkpoint has one page.
  MissingReferenceTest() : StoreHarness(4 << 20) {}

  void write_and_merge(const WriteRequest& request) {
    write(request);
    write({100, 200, 10});
    simulation.run_for(5s);
  }

  // Makes the checkpoint one of release 1.2.0, in which the zone of `offset_bytes` has no slot in use.
  void clear_used_slots(uint64_t offset_bytes) {
    stop();
    const store::Superblock superblock = read_superblock();
    Buffer page(kBlockSize);
    disk->read_bytes(store::get_offset_bytes(superblock.checkpoint_sector), page);
    const auto find_end = [&](ByteSpan bytes) {
      const auto match = std::ranges::search(page, bytes);
      TWINBLOCK_CHECK(!match.empty());
      return match.end();
    };
    std::fill_n(find_end(to_bytes(store::kVerifiedReferencesKey)), sizeof(uint64_t), std::byte{});
    const store::CheckpointZone zone{.zone =
                                         superblock.geometry.get_zone(store::get_sector_at(offset_bytes))};
    std::fill_n(find_end(get_object_bytes(zone).first(offsetof(store::CheckpointZone, used_slots))),
                sizeof(zone.used_slots), std::byte{});
    const uint32_t checksum = store::compute_checkpoint_checksum(
        page, store::get_initial_checkpoint_checksum(superblock.salt, superblock.generation));
    std::ranges::copy(get_object_bytes(checksum), page.begin());
    for (const store::Sector sector : {superblock.checkpoint_sector, superblock.checkpoint_copy_sector})
      disk->write_bytes(store::get_offset_bytes(sector), page);
  }

  // Earlier releases pad the extents of a map page with zeros.
  void erase_hashes(const BlockRun& first_run) {
    const store::MapEntry extent = store::MapEntry::from_run(first_run);
    const uint64_t page_offset_bytes = find_sector(*disk, get_object_bytes(extent).subspan(8), 8) - 8;
    Buffer page(kBlockSize);
    disk->read_bytes(page_offset_bytes, page);
    size_t size_bytes = 0;
    while (load_object<store::MapEntry>(ByteSpan(page).subspan(size_bytes)).version == extent.version)
      size_bytes += sizeof(extent);
    std::fill(page.begin() + size_bytes, page.end(), std::byte{});
    disk->write_bytes(page_offset_bytes, page);
  }
};

TEST_F(MissingReferenceTest, BlocksOfAZoneThatCountsAsFreeStayIntact) {
  write_and_merge({0, 100, 10});
  clear_used_slots(find_data(50, 10));
  restart();
  EXPECT_EQ(store->get_statistics().invalid_slot_count, read_superblock().geometry.get_slots_per_zone());
  EXPECT_TRUE(store->list_damaged_blocks({}, 1).empty());
  OverwriteLoad load(*this, 300);
  load.overwrite_blocks(*this, 2000, 100);
  EXPECT_EQ(load.list_damaged_blocks(*this), BlockList());
  EXPECT_EQ(count_invalid_slots(*disk), 0U);
}

TEST_F(MissingReferenceTest, BlocksOfAZoneThatTheLogHasTakenStayIntact) {
  write_and_merge({0, 100, 10});
  const uint64_t offset_bytes = find_data(50, 10);
  clear_used_slots(offset_bytes);
  store::Superblock superblock = read_superblock();
  superblock.log_start.next_zone = superblock.geometry.get_zone(store::get_sector_at(offset_bytes));
  // Erases the empty record of the tail, which names another zone.
  const uint64_t tail_offset_bytes = store::get_record_offset(superblock.geometry, superblock.log_start);
  Buffer stamps;
  store::LogSectorCodec(superblock).encode_stamps(tail_offset_bytes, kBlockSize, stamps);
  disk->write_bytes(tail_offset_bytes, stamps);
  for (const uint64_t copy : {0, 1})
    disk->write_bytes(copy * kBlockSize, store::encode_superblock(superblock));
  restart();
  OverwriteLoad load(*this, 300);
  load.overwrite_blocks(*this, 2000, 100);
  EXPECT_EQ(load.list_damaged_blocks(*this), BlockList());
  EXPECT_EQ(count_invalid_slots(*disk), 0U);
}

TEST_F(MissingReferenceTest, BlockWithoutAHashIsNotMistakenForOneWithTheSameChecksum) {
  const WriteRequest request = make_colliding_write(40, 10);
  write_and_merge(request);
  const uint64_t offset_bytes = find_sector(*disk, ByteSpan(request.data).first(kBlockSize));
  clear_used_slots(offset_bytes);
  erase_hashes(request.runs[0]);
  disk->write_bytes(offset_bytes, make_colliding_write(1, 99).data);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart();
    simulation.run_for(5s);
    EXPECT_TRUE(read(0).runs.at(0).has_flag(kRunDamaged));
  }
  EXPECT_EQ(*try_write(request, kSegment, WriteClass::kRepair), WriteOutcome::kPartlySuperseded);
  EXPECT_TRUE(std::ranges::equal(read(0, 40).data, request.data));
}

TEST_F(MissingReferenceTest, MapPageDoesNotStandInForAnotherInItsSlot) {
  const store::Geometry geometry = read_superblock().geometry;
  stop();
  drive = disk->open(process);
  store::StoreDrive store_drive(process, *drive, [] { return 0; }, [] {});
  store::PageReader pages(store_drive, geometry, 1 << 20, [](const BlockRange& /*range*/) {});
  std::array<store::Leaf, 2> leaves{};
  for (const uint32_t index : {0, 1}) {
    const store::HashedEntry extent{
        store::MapEntry::from_run(WriteRequest(0, 8, 1 + index, kRunZero).runs[0])};
    leaves[index] = {{.sector = 4096, .end_block = 8, .extent_count = 1}};
    disk->write_bytes(store::get_offset_bytes(leaves[index].get_sector()),
                      store::encode_map_page({&extent, 1}, leaves[index]));
  }
  simulation.run_task(pages.load_pages(kSegment, {leaves[1]}));
  EXPECT_TRUE(pages.find_page(leaves[0]).empty());
  simulation.run_task(pages.load_pages(kSegment, {leaves[0]}));
  EXPECT_TRUE(pages.is_damaged(leaves[0]));
  EXPECT_FALSE(pages.is_damaged(leaves[1]));
  EXPECT_EQ(pages.find_page(leaves[1]).front().version.major, 2U);
}

}  // namespace
}  // namespace twinblock
