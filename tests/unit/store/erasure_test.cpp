#include "store/erasure.h"

#include <gmock/gmock.h>

#include "base/zero_bytes.h"
#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

bool has_data_beyond_header(const sim::Disk& disk) {
  Buffer page(kBlockSize);
  return std::ranges::any_of(disk.list_written_pages(), [&](uint64_t offset_bytes) {
    disk.read_bytes(offset_bytes, page);
    return offset_bytes >= kErasureHeaderBytes && !is_all_zero(page);
  });
}

class ErasureTest : public testing::Test, public StoreHarness {
 protected:
  ErasureTest() : StoreHarness(80 << 20) {
    write({0, 64, 1});
    store.reset();
    disk->write_bytes((80 << 20) - 6, to_bytes("secret"));
  }

  Status erase(ErasureMarker marker = {{"drive-1", "cluster-1"}}) {
    return simulation.run_task(erase_content(process, *drive, marker, nullptr));
  }
  std::optional<ErasureMarker> read_marker() { return simulation.run_task(read_erasure_marker(*drive)); }
};

// The simulated disk ignores half of all discards.
TEST_F(ErasureTest, PowerLossLeavesAnIntactStoreOrAnErasureThatCanContinue) {
  std::vector<std::shared_ptr<sim::Disk>> images;
  disk->write_observer = [&] { images.push_back(disk->clone()); };
  ASSERT_TRUE(erase().is_ok());
  disk->write_observer = {};
  images.push_back(disk);
  for (size_t index = 0; index < 4 * images.size(); ++index) {
    stop();
    disk = images[index / 4]->clone();
    disk->lose_power(static_cast<sim::Disk::PowerLoss>(index % 4));
    if (open().is_ok()) {
      EXPECT_EQ(index / 4, 0) << "the store opens after the first write";
      EXPECT_EQ(read_marker(), std::nullopt);
      continue;
    }
    const std::optional<ErasureMarker> marker = read_marker();
    ASSERT_TRUE(marker);
    EXPECT_EQ(marker->identity.drive_uuid, "drive-1");
    ASSERT_TRUE(erase(*marker).is_ok());
    disk->lose_power(sim::Disk::PowerLoss::kLoseAll);
    EXPECT_FALSE(has_data_beyond_header(*disk));
    EXPECT_TRUE(read_marker()->is_complete(*drive));
  }
}

TEST_F(ErasureTest, FailsIfTheDataIsStillReadable) {
  disk->is_preallocated = true;
  disk->faults.misread_offset_bytes = 40 << 20;
  disk->faults.misread_count = 2;
  EXPECT_THAT(erase().get_message(), testing::HasSubstr("still has data at offset 41943040"));
  EXPECT_EQ(read_marker()->erased_bytes, 32 << 20);
}

TEST_F(ErasureTest, OverwritesAgainIfADiscardedRangeIsNotZero) {
  disk->is_preallocated = true;
  disk->faults.misread_offset_bytes = 40 << 20;
  disk->faults.misread_count = 1;
  disk->make_unreadable(1 << 20);
  EXPECT_TRUE(erase().is_ok());
  EXPECT_FALSE(has_data_beyond_header(*disk));
}

TEST_F(ErasureTest, FailedWriteIsReportedAndTheRestIsErased) {
  const uint64_t write_count = disk->statistics.write_count;
  disk->write_observer = [&] {
    if (disk->statistics.write_count == write_count + 1) disk->faults.failing_write_count = 1;
  };
  EXPECT_THAT(erase().get_message(), testing::HasSubstr("Input/output error"));
  EXPECT_EQ(read_marker().value_or(ErasureMarker{.erased_bytes = 0}).erased_bytes, kErasureHeaderBytes);
  std::array<std::byte, 6> last_bytes{};
  disk->read_bytes((80 << 20) - last_bytes.size(), last_bytes);
  EXPECT_TRUE(is_all_zero(last_bytes));
}

TEST_F(ErasureTest, StopsIfEveryWriteFails) {
  disk->is_preallocated = true;
  const uint64_t write_count = disk->statistics.write_count;
  disk->write_observer = [&] { disk->faults.failing_write_count = 1; };
  EXPECT_FALSE(erase().is_ok());
  EXPECT_LT(disk->statistics.write_count - write_count, 80);
}

TEST_F(ErasureTest, ReadsAMarkerOfVersion1) {
  Buffer sector(kSectorSize);
  std::ranges::fill(sector, std::byte{});
  const auto set_field = [&](size_t offset_bytes, ByteSpan bytes) {
    std::ranges::copy(bytes, sector.begin() + offset_bytes);
  };
  set_field(0, to_bytes("twinblock erase"));
  set_field(16, get_object_bytes(uint32_t{1}));
  set_field(24, get_object_bytes(uint64_t{32} << 20));
  set_field(32, to_bytes("drive-7"));
  set_field(152, to_bytes("cluster-7"));
  set_field(20, get_object_bytes(compute_crc32c(ByteSpan(sector).first(272))));
  disk->write_bytes(0, sector);
  EXPECT_EQ(read_marker(), std::nullopt) << "the other superblock may be in use";
  disk->write_bytes(kBlockSize, sector);
  const std::optional<ErasureMarker> marker = read_marker();
  ASSERT_TRUE(marker);
  EXPECT_EQ(marker->identity.drive_uuid, "drive-7");
  EXPECT_EQ(marker->identity.cluster_id, "cluster-7");
  EXPECT_EQ(marker->erased_bytes, 32 << 20);
}

}  // namespace
}  // namespace twinblock
