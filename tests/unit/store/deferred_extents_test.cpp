// A checkpoint saves the extents of scattered writes in its stream, instead of rewriting a map page for each.
#include <gmock/gmock.h>

#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

using testing::ElementsAre;

class DeferredExtentsTest : public testing::Test, public StoreHarness {
 protected:
  DeferredExtentsTest() : StoreHarness(256 << 20, {.log_size_bytes = 1 << 20}) {
    disk->is_preallocated = true;
    for (uint32_t block = 0; block < kBlockCount; block += 64) write({block, 64, 10});
    simulation.run_for(5s);
  }

  // Overwrites the last block until a checkpoint has covered all earlier writes.
  void write_until_checkpoint() {
    const double checkpoint_count = get_metric("checkpoints_total") + 2;
    while (get_metric("checkpoints_total") < checkpoint_count) write({kBlockCount - 1, 1, ++filler_version_});
  }
  void overwrite_each_page(uint64_t version, uint8_t flags = 0) {
    for (uint32_t block = 0; block < kBlockCount; block += kStride) write({block, 1, version, flags});
    write_until_checkpoint();
  }
  std::vector<bool> list_unsettled_flags(uint32_t block) {
    const auto versions = simulation.run_task(store->read_versions({kSegment, block, 1}));
    std::vector<bool> flags;
    for (const RunBuffer& version : *versions) flags.push_back(version.runs[0].has_flag(kRunUnsettled));
    return flags;
  }
  uint64_t count_used_blocks() const { return store->get_statistics().used_bytes / kBlockSize; }

  static constexpr uint32_t kBlockCount = 8192;
  static constexpr uint32_t kStride = 60;

 private:
  uint64_t filler_version_ = 1000;
};

TEST_F(DeferredExtentsTest, ScatteredWritesRewriteNoPageAndSurviveARestart) {
  const double initial_bytes = get_metric("metadata_bytes_total");
  overwrite_each_page(11);
  EXPECT_LT(get_metric("metadata_bytes_total") - initial_bytes,
            kBlockCount / store::kEntriesPerPage * kBlockSize);
  restart();
  for (uint32_t block = 0; block < kBlockCount - 1; ++block)
    ASSERT_TRUE(has_block(block, block % kStride == 0 ? 11 : 10)) << block;
  EXPECT_EQ(write({kStride, 1, 11}), WriteOutcome::kSuperseded);
}

TEST_F(DeferredExtentsTest, IdleStoreMergesThemAfterARestart) {
  overwrite_each_page(11);
  restart();
  EXPECT_GT(count_used_blocks(), kBlockCount + kBlockCount / kStride);
  simulation.run_for(5s);
  EXPECT_EQ(count_used_blocks(), kBlockCount);
}

TEST_F(DeferredExtentsTest, DiscardReplacesThem) {
  overwrite_each_page(11);
  write({0, kBlockCount / 2, 12, kRunZero});
  write_until_checkpoint();
  restart();
  EXPECT_TRUE(read(kStride).runs.at(0).has_flag(kRunZero));
  EXPECT_TRUE(has_block(100 * kStride, 11));
  EXPECT_LT(count_used_blocks(), kBlockCount * 0.55);
}

TEST_F(DeferredExtentsTest, SettledOneIsTheLastVersionUnderAnUnsettledWrite) {
  overwrite_each_page(11);
  write({0, 1, 12, kRunUnsettled});
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(list_versions(0), ElementsAre(12, 11));
    EXPECT_THAT(list_unsettled_flags(0), ElementsAre(true, false));
    write_until_checkpoint();
    restart();
  }
}

TEST_F(DeferredExtentsTest, UnsettledOneKeepsTheVersionOfItsPage) {
  for (const uint64_t version : {11, 12}) overwrite_each_page(version, kRunUnsettled);
  for (int count = 0; count < 2; ++count) {
    restart();
    EXPECT_THAT(list_versions(0), ElementsAre(12, 11, 10));
    EXPECT_THAT(list_unsettled_flags(0), ElementsAre(true, true, false));
    write({1, 1, 13, kRunZero});  // Selects the segment for a merge.
    write_until_checkpoint();
  }
}

TEST_F(DeferredExtentsTest, TheyStayReadableOverADamagedPage) {
  overwrite_each_page(11);
  ASSERT_GT(corrupt_map_page(*disk, 0), 0);
  restart();
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(read(1).runs.at(0).has_flag(kRunSuspect));
    EXPECT_TRUE(has_block(kStride, 11));
    write_until_checkpoint();
  }
}

}  // namespace
}  // namespace twinblock
