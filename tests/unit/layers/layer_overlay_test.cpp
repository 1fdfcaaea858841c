#include "client/layers/layer_overlay.h"

#include <gtest/gtest.h>

#include <ranges>

#include "base/random.h"
#include "client/layers/layer_view.h"
#include "protocol/topology.pb.h"

namespace twinblock {
namespace {

constexpr BlockRange kOverlayRange{{}, 3, 12};
constexpr int kGap = -1;

// Returns the content of a layer, and stores in `values` the first byte of each block, or kGap.
RunBuffer generate_layer(Random& random, std::vector<int>& values) {
  RunBuffer content;
  for (uint32_t block = kOverlayRange.first_block; block < kOverlayRange.get_end_block();) {
    const uint64_t kind = random.draw_below(5);
    const uint32_t block_count =
        kind == 0 ? 1 : 1 + random.draw_below(std::min(3U, kOverlayRange.get_end_block() - block));
    const int value = kind == 0 ? 1 + static_cast<int>(random.draw_below(255)) : kind == 1 ? 0 : kGap;
    values.insert(values.end(), block_count, value);
    const uint32_t flags = kind == 0 ? 0 : kind == 2 ? kRunZero | kRunUnwritten : kRunZero;
    const Version version{kind == 3 ? 0 : 1 + random.draw_below(9), 0};
    if (kind != 4) content.runs.push_back({block, block_count, version, 0, flags});
    if (kind == 0) content.data.append(std::vector(kBlockSize, static_cast<std::byte>(value)));
    block += block_count;
  }
  return content;
}

TEST(LayerOverlayTest, TakesTheFirstEntryFromTheTopWhateverItsVersion) {
  Random random(1);
  for (int iteration = 0; iteration < 2000; ++iteration) {
    std::vector<int> expected_values;
    std::vector<int> lower_values;
    RunBuffer content = generate_layer(random, expected_values);
    const auto first_gap = std::ranges::find(expected_values, kGap);
    const auto gaps_end = std::ranges::find(expected_values | std::views::reverse, kGap).base();
    const BlockRange gaps = find_unwritten_range(kOverlayRange, content);
    ASSERT_EQ(gaps.block_count, std::max<ptrdiff_t>(gaps_end - first_gap, 0));
    if (gaps.block_count > 0)
      ASSERT_EQ(gaps.first_block - kOverlayRange.first_block, first_gap - expected_values.begin());

    overlay_layers(kOverlayRange, content, generate_layer(random, lower_values));
    std::ranges::transform(expected_values, lower_values, expected_values.begin(),
                           [](int upper, int lower) { return upper == kGap ? lower : upper; });
    std::vector<int> values;
    size_t data_offset = 0;
    for (const BlockRun& run : content.runs) {
      const int value = run.has_data() ? std::to_integer<int>(content.data.data()[data_offset]) : 0;
      values.insert(values.end(), run.block_count, is_unwritten(run) ? kGap : value);
      data_offset += run.has_data() ? kBlockSize : 0;
    }
    ASSERT_EQ(values, expected_values);
  }
}

TEST(LayerOverlayTest, SubtractsOverlappingRunsInAnyOrder) {
  Random random(1);
  const auto generate_runs = [&] {
    RunList runs;
    for (uint64_t count = random.draw_below(6); count > 0; --count)
      runs.push_back(
          {static_cast<uint32_t>(random.draw_below(50)), 1 + static_cast<uint32_t>(random.draw_below(12))});
    return runs;
  };
  const auto get_block_mask = [](const RunList& runs) {
    uint64_t mask = 0;
    for (const BlockRun& run : runs) mask |= ((uint64_t{1} << run.block_count) - 1) << run.first_block;
    return mask;
  };
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const RunList runs = generate_runs();
    const RunList masks = generate_runs();
    ASSERT_EQ(get_block_mask(subtract_runs(runs, masks)), get_block_mask(runs) & ~get_block_mask(masks));
  }
}

TEST(LayerViewTest, EveryThreadSeesAnAdoptedListAtItsNextStep) {
  pb::LayerList record;
  record.set_segment_stride(kMinSegmentStride);
  record.add_layer_numbers(0);
  record.set_prepared_layer(1);
  const LayerList prepared(record);
  LayerList switched = prepared;
  switched.switch_to_prepared_layer();

  SharedLayerList shared;
  LayerView node(&shared);
  LayerView queue(&shared);
  node.adopt_layers(prepared);
  EXPECT_EQ(queue.get_layers(), prepared);
  queue.adopt_layers(switched);
  node.adopt_layers(prepared);
  EXPECT_EQ(node.get_layers(), switched);
  EXPECT_EQ(LayerView(&shared).get_layers(), switched);
}

}  // namespace
}  // namespace twinblock
