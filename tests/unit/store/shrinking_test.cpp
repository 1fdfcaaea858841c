#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

TEST(SparseFile, ContinuesToShrinkAfterARestart) {
  StoreHarness harness(1 << 30);
  for (uint32_t block = 0; block < 32768; block += 64) harness.write({block, 64, 1});
  harness.simulation.run_for(5s);
  const uint64_t full_bytes = harness.disk->get_allocated_bytes();
  ASSERT_TRUE(harness.simulation.run_task(harness.store->delete_segments(kSegment.group_id, {})).is_ok());
  for (const uint64_t percent : {90, 80}) {
    for (int step = 0; step < 5000 && harness.disk->get_allocated_bytes() > full_bytes * percent / 100;
         ++step)
      harness.simulation.run_for(1ms);
    harness.restart();
  }
  harness.simulation.run_for(5s);
  EXPECT_LT(harness.disk->get_allocated_bytes(), full_bytes / 4);
}

}  // namespace
}  // namespace twinblock
