#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

TEST(SparseCopy, FullFileSystemDoesNotFailTheDrive) {
  StoreHarness harness(1 << 30);
  harness.write_and_checkpoint();
  harness.stop();
  const auto copy = harness.simulation.create_disk("copy", 1 << 30);
  const std::unique_ptr<Drive> drive = copy->open(harness.process);
  Buffer page(kBlockSize);
  for (const uint64_t offset_bytes : harness.disk->list_written_pages()) {
    harness.disk->read_bytes(offset_bytes, page);
    ASSERT_TRUE(harness.simulation.run_task(drive->write_durably(offset_bytes, page)).is_ok());
  }
  harness.disk = copy;
  harness.restart();
  harness.simulation.run_for(1s);
  copy->faults.is_full = true;
  for (uint32_t block = 0; block < 1024; ++block)
    ASSERT_NE(harness.try_write({block, 1, 11}).get_code(), ErrorCode::kIoError) << block;
  harness.simulation.run_for(5s);
  EXPECT_TRUE(harness.store->get_statistics().failure.is_ok());
}

}  // namespace
}  // namespace twinblock
