// Writes take the holes of a log zone as soon as a checkpoint has turned it into a slot zone. After a crash,
// the durable checkpoint still lists it as a log zone.
#include "unit/store/overwrite_load.h"
#include "unit/store/stored_images.h"

namespace twinblock {
namespace {

TEST(ZoneConversionTest, PowerLossInTheFirstCheckpointsOfAnUpgradeLosesNoBlock) {
  StoreHarness harness(store::kMinDriveSize, {.cache_size_bytes = 16 << 10});
  load_image(harness, "1.1.0", "aligned_log_zones");
  ASSERT_TRUE(harness.open().is_ok());
  // Slow reads prolong the checkpoints.
  harness.disk->faults.extra_read_latency = 5ms;
  OverwriteLoad load(harness, 2800);
  std::vector<std::pair<std::shared_ptr<sim::Disk>, OverwriteLoad>> images;
  harness.disk->write_observer = [&] { images.emplace_back(harness.disk->clone(), load); };
  load.overwrite_blocks(harness, 1600);
  harness.disk->write_observer = {};
  ASSERT_GE(harness.get_metric("checkpoints_total"), 3);

  for (size_t index = 0; index < images.size() && !HasFailure(); index += 16) {
    SCOPED_TRACE(index);
    auto& [disk, image_load] = images[index];
    harness.stop();
    harness.disk = disk;
    harness.restart();
    image_load.overwrite_blocks(harness, 400);
    harness.simulation.run_for(5s);
    EXPECT_EQ(count_invalid_slots(*harness.disk), 0U);
    EXPECT_EQ(image_load.list_damaged_blocks(harness), std::vector<uint32_t>());
  }
}

}  // namespace
}  // namespace twinblock
