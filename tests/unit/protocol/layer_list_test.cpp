#include "protocol/layer_list.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "protocol/volume_layout.h"

namespace twinblock {
namespace {

pb::LayerList make_layer_record(std::vector<uint32_t> numbers, uint32_t prepared_layer = 0,
                                uint32_t segment_stride = kMinSegmentStride) {
  pb::LayerList record;
  record.set_segment_stride(segment_stride);
  record.mutable_layer_numbers()->Assign(numbers.begin(), numbers.end());
  record.set_prepared_layer(prepared_layer);
  return record;
}

TEST(LayerListTest, RefusesAMalformedRecordAndCountsItAsEmpty) {
  const uint32_t max_layer = to_integer(get_max_layer(kMinSegmentStride));
  for (const pb::LayerList& record :
       {make_layer_record({}), make_layer_record({1}), make_layer_record({0}, 1, 0),
        make_layer_record({0}, 1, 8), make_layer_record({0, 2, 2}), make_layer_record({0, 2}, 2),
        make_layer_record({0}, max_layer + 1)}) {
    EXPECT_FALSE(validate_layer_list(record).is_ok()) << record.ShortDebugString();
    EXPECT_EQ(LayerList(record), LayerList());
  }
  EXPECT_TRUE(validate_layer_list({}).is_ok());
  const LayerList layers(make_layer_record({0}, max_layer));
  const SegmentId last =
      layers.move_to_layer(SegmentId{.index = kMinSegmentStride - 1}, LayerNumber{max_layer});
  EXPECT_EQ(layers.get_layer(last), LayerNumber{max_layer});
}

TEST(LayerListTest, StrideLeavesRoomForAFourfoldResize) {
  EXPECT_EQ(choose_segment_stride(8), 4096);
  EXPECT_EQ(choose_segment_stride(2000), 8000);
}

TEST(LayerListTest, MergeOfTwoListsOfOneHistoryIsTheLaterOneInEitherOrder) {
  Random random(1);
  std::vector<LayerList> history{LayerList()};
  std::vector<uint32_t> numbers{0};
  for (uint32_t prepared_layer = 0; history.size() < 200;) {
    if (numbers.size() > 2 && random.draw_below(3) == 0) {
      numbers.erase(numbers.begin() + 1 + static_cast<int>(random.draw_below(numbers.size() - 2)));
    } else if (prepared_layer == 0) {
      prepared_layer = numbers.back() + 1;
    } else {
      numbers.push_back(std::exchange(prepared_layer, 0));
    }
    history.emplace_back(make_layer_record(numbers, prepared_layer));
    ASSERT_EQ(LayerList(history.back().encode()), history.back());
  }
  for (size_t first = 0; first < history.size(); ++first) {
    for (size_t second = 0; second < history.size(); ++second) {
      LayerList merged = history[first];
      ASSERT_EQ(merged.merge(history[second]), second > first);
      ASSERT_EQ(merged, history[std::max(first, second)]);
    }
  }
}

TEST(LayerListTest, MergeCombinesASwitchWithARemovalThatItsSenderHasMissed) {
  LayerList layers(make_layer_record({0, 1, 2, 3}));
  EXPECT_TRUE(layers.merge(LayerList(make_layer_record({0, 2}, 3))));
  EXPECT_EQ(layers, LayerList(make_layer_record({0, 2, 3})));
}

TEST(LayerListTest, LayoutHasTheSegmentsOfTheListedAndThePreparedLayers) {
  pb::VolumeRecord volume;
  volume.set_volume_id(7);
  pb::VolumeExtent& extent = *volume.add_extents();
  extent.set_column_block_count(kMaxSegmentBlockCount + 64);
  extent.add_group_ids(1);
  extent.add_group_ids(2);
  *volume.mutable_layers() = make_layer_record({0, 2}, 3);
  const VolumeLayout layout(volume);
  std::vector<uint32_t> indexes;
  for (const BlockRange& range : layout.list_segments(GroupId{2})) {
    indexes.push_back(range.segment.index);
    EXPECT_EQ(layout.find_segment(range.segment), range);
    const bool is_first_row = range.block_count == kMaxSegmentBlockCount;
    EXPECT_EQ(layout.get_volume_block(range.segment, 5), (is_first_row ? 0 : 2 * kMaxSegmentBlockCount) + 37);
  }
  EXPECT_THAT(indexes, testing::ElementsAre(1, 3, 8193, 8195, 12289, 12291));
  EXPECT_EQ(layout.list_all_segments().size(), 12);
  for (const uint32_t index : {4097, 8192, 8197, 16385})
    EXPECT_FALSE(layout.find_segment({GroupId{2}, index, NamespaceId{7}})) << index;
}

}  // namespace
}  // namespace twinblock
