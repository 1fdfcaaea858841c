#include <gtest/gtest.h>

#include <set>

#include "tools/bench/data_pattern.h"
#include "tools/bench/workload_plan.h"

namespace twinblock::bench {
namespace {

TEST(DataPatternTest, RejectsChangedMisplacedAndForeignSectors) {
  const DataPattern pattern(1);
  Buffer sector(kSectorSize);
  pattern.fill(sector, 8192, 7, 100);
  EXPECT_EQ(pattern.decode_period(sector, 8192), 7U);
  EXPECT_EQ(pattern.decode_period(sector, 4096), std::nullopt);
  EXPECT_EQ(DataPattern(2).decode_period(sector, 8192), std::nullopt);
  for (std::byte& byte : sector) {
    byte ^= std::byte{1};
    EXPECT_EQ(pattern.decode_period(sector, 8192), std::nullopt);
    byte ^= std::byte{1};
  }
  std::ranges::fill(sector, std::byte{});
  EXPECT_EQ(pattern.decode_period(sector, 0), std::nullopt);
}

TEST(DataPatternTest, RepeatsOnlyTheStampOfAWrite) {
  const DataPattern pattern(1);
  Buffer block(kBlockSize);
  std::set<uint64_t> words;
  for (uint64_t sequence = 0; sequence < 100; ++sequence) {
    pattern.fill(block, 0, 1, sequence);
    for (size_t offset = 0; offset < kBlockSize; offset += 8)
      words.insert(load_object<uint64_t>(ByteSpan(block).subspan(offset)));
  }
  EXPECT_EQ(words.size(), 100U * (512 - 7));
}

TEST(BlockHistoryTest, AllowsConcurrentAndFailedWritesButNoStaleOne) {
  BlockHistory history;
  const auto is_allowed = [&](uint32_t period) {
    return history.is_period_allowed(period, history.get_acknowledged_period());
  };
  const uint32_t first = history.start_write();
  EXPECT_EQ(history.start_write(), first);
  EXPECT_TRUE(is_allowed(0));
  history.finish_write(true);
  history.finish_write(true);
  EXPECT_FALSE(is_allowed(0));

  const uint32_t failed = history.start_write();
  history.finish_write(false);
  EXPECT_TRUE(is_allowed(first) && is_allowed(failed));
  EXPECT_FALSE(is_allowed(failed + 1));

  for (uint32_t count = 0; count < 1U << BlockHistory::kPeriodBits; ++count) {
    const uint32_t previous = history.get_acknowledged_period();
    const uint32_t period = history.start_write();
    history.finish_write(true);
    ASSERT_TRUE(is_allowed(period) && !is_allowed(previous));
  }
}

TEST(WorkloadPlanTest, SharesTheRequestedVolumesAndSpreadsTheLoad) {
  const auto plan = create_workload_plan({.node_count = 1200, .volume_count = 6000, .shared_percent = 2}, 1);
  ASSERT_TRUE(plan.is_ok());
  EXPECT_EQ(std::ranges::count_if(plan->volumes, &PlannedVolume::is_shared), 120);
  std::vector<double> node_weights(1200);
  for (const PlannedVolume& volume : plan->volumes) {
    EXPECT_EQ(std::set(volume.node_indexes.begin(), volume.node_indexes.end()).size(),
              volume.is_shared ? 64U : 1U);
    for (const uint32_t node : volume.node_indexes)
      node_weights[node] += volume.weight / static_cast<double>(volume.node_indexes.size());
  }
  EXPECT_LT(std::ranges::max(node_weights), 2 * std::ranges::min(node_weights));
}

TEST(WorkloadPlanTest, RefusesContradictoryOptions) {
  EXPECT_EQ(create_workload_plan({.volume_count = 3}, 1).get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(create_workload_plan({.block_size_bytes = 1000}, 1).get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(create_workload_plan({.volume_size_bytes = 4096, .block_size_bytes = 8192}, 1).get_code(),
            ErrorCode::kInvalidArgument);
  EXPECT_TRUE(create_workload_plan({.volume_count = 1, .shared_percent = 100}, 1).is_ok());
}

TEST(WorkingSetTest, SpreadsRunsOverTheWholeVolume) {
  const WorkingSet working_set(20 << 20, uint64_t{3} << 40, kBlockSize);
  EXPECT_EQ(working_set.get_block_count(), 5120);
  EXPECT_EQ(working_set.get_offset_bytes(2047), uint64_t{2047} * kBlockSize);
  EXPECT_EQ(working_set.get_offset_bytes(2048), uint64_t{1} << 40);
  EXPECT_EQ(working_set.get_offset_bytes(4097), (uint64_t{2} << 40) + kBlockSize);
  EXPECT_EQ(WorkingSet(20 << 20, 20 << 20, kBlockSize).get_offset_bytes(5119), uint64_t{5119} * kBlockSize);
}

TEST(WorkingSetTest, DataSizeMustFitTheVolumes) {
  const auto get_plan_code = [](uint64_t data_size_bytes) {
    return create_workload_plan(
               {.volume_count = 4, .volume_size_bytes = 1 << 20, .data_size_bytes = data_size_bytes}, 1)
        .get_code();
  };
  EXPECT_EQ(get_plan_code(4 << 20), ErrorCode::kOk);
  EXPECT_EQ(get_plan_code(5 << 20), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_plan_code(kBlockSize), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace twinblock::bench
