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

// Deletes 256 MiB, and returns the times of the discards that free `freed_bytes`. A discard takes half of
// `latency`, with jitter.
std::vector<TimePoint> record_discard_times(Duration latency, uint64_t freed_bytes) {
  StoreHarness harness(1 << 30);
  for (uint32_t block = 0; block < 65536; block += 64) harness.write({block, 64, 1});
  harness.simulation.run_for(5s);
  uint64_t size_bytes = harness.disk->get_allocated_bytes();
  const uint64_t final_bytes = size_bytes - freed_bytes;
  harness.disk->faults.latency = latency;
  EXPECT_TRUE(harness.simulation.run_task(harness.store->delete_segments(kSegment.group_id, {})).is_ok());
  std::vector<TimePoint> times;
  const auto has_shrunk = [&] { return harness.disk->get_allocated_bytes() < size_bytes; };
  while (size_bytes > final_bytes && harness.simulation.run_until(has_shrunk, 60s)) {
    times.push_back(harness.process.get_time());
    size_bytes = harness.disk->get_allocated_bytes();
  }
  EXPECT_LE(size_bytes, final_bytes);
  return times;
}

TEST(SparseFile, DiscardsAreMergedAndPaced) {
  const std::vector<TimePoint> times = record_discard_times(20ms, 200 << 20);
  ASSERT_GT(times.size(), 1);
  EXPECT_LT(times.size(), 32);
  EXPECT_GT((times.back() - times.front()) / std::ssize(times), 40ms);
}

TEST(SparseFile, SlowDiscardsCoverOneZoneEach) { EXPECT_EQ(record_discard_times(1s, 8 << 20).size(), 8); }

}  // namespace
}  // namespace twinblock
