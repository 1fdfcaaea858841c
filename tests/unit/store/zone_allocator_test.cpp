#include "store/zone_allocator.h"

#include <gtest/gtest.h>

#include "sim_environment/simulation.h"

namespace twinblock::store {
namespace {

class ZoneAllocatorTest : public testing::Test {
 public:
  sim::Simulation simulation;
  sim::Process& process = simulation.add_process("target");
  const std::shared_ptr<sim::Disk> disk = simulation.create_disk("disk", 16 << 20);
  const std::unique_ptr<Drive> device = disk->open(process);
  StoreDrive drive{process, *device, [] { return 0; }, [] {}};
  ZoneAllocator zones{process, drive, {kMinZoneSize, 256, 20, kSectorSize}};
};

TEST_F(ZoneAllocatorTest, TailZoneIsNotConvertedBeforeItsCheckpointIsDurable) {
  // The tail starts in zone 1, whose data blocks all precede the checkpoint.
  ASSERT_TRUE(zones.restore_zone({.zone = 1, .is_log_zone = 1, .used_slots = {0b110}}));
  for (const uint32_t zone : {1, 2, 3}) ASSERT_TRUE(zones.restore_tail_zone(zone));
  zones.finish_restore();

  zones.truncate_tail();
  EXPECT_FALSE(zones.try_convert_to_slots(1));
  zones.release_freed_space(1);
  EXPECT_TRUE(zones.try_convert_to_slots(1));
}

TEST_F(ZoneAllocatorTest, LogZoneWithAReplayedBlockIsNotConvertedBeforeItsMerge) {
  ASSERT_TRUE(zones.restore_zone({.zone = 1, .is_log_zone = 1, .used_slots = {0b110}}));
  ASSERT_TRUE(zones.restore_written_block(get_sector_at(kMinZoneSize)));
  zones.finish_restore();

  zones.truncate_tail();
  EXPECT_FALSE(zones.try_convert_to_slots(1));
  zones.add_log_reference(get_sector_at(kMinZoneSize));
  zones.release_freed_space(1);
  EXPECT_TRUE(zones.try_convert_to_slots(1));
  EXPECT_EQ(zones.get_hole_count(), kMinZoneSize / kBlockSize - 3);
}

}  // namespace
}  // namespace twinblock::store
