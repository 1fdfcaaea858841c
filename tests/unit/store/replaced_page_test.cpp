// A damaged map page is reported only if it makes a block suspect.
#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

// Overwrites the first of the two blocks of a page, or both, before the page is damaged.
int count_damage_reports(uint32_t overwritten_block_count) {
  StoreHarness harness(16 << 20);
  const auto force_checkpoint = [&](uint64_t version) {
    for (uint32_t block = 0; block < 1024; block += 64)
      harness.write({block + 64, 64, version}, {GroupId{2}, 0, NamespaceId{2}});
    harness.simulation.run_for(5s);
  };
  harness.write({0, 2, 10});
  force_checkpoint(20);
  harness.restart();
  harness.write({0, overwritten_block_count, 11});
  EXPECT_GE(corrupt_map_page(*harness.disk, 0), 1);
  int report_count = 0;
  harness.store->set_damage_callback([&](GroupId /*group_id*/) { ++report_count; });
  force_checkpoint(21);
  EXPECT_EQ(harness.store->get_statistics().checksum_failure_count, 1U);
  EXPECT_TRUE(harness.has_block(0, 11));
  return report_count;
}

TEST(ReplacedPage, DamageOfAPageThatTheLogHasReplacedIsNotReported) { EXPECT_EQ(count_damage_reports(2), 0); }

TEST(ReplacedPage, DamageOfAPageWithOneCurrentEntryIsReported) { EXPECT_EQ(count_damage_reports(1), 1); }

}  // namespace
}  // namespace twinblock
