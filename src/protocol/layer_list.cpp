#include "protocol/layer_list.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "protocol/topology.pb.h"

namespace twinblock {

uint32_t choose_segment_stride(uint32_t segment_count) {
  constexpr uint32_t kGrowthFactor = 4;
  TWINBLOCK_CHECK(segment_count <= UINT32_MAX / kGrowthFactor);
  return std::max(segment_count * kGrowthFactor, kMinSegmentStride);
}

LayerNumber get_max_layer(uint32_t segment_stride) {
  TWINBLOCK_CHECK(segment_stride > 0);
  return LayerNumber{UINT32_MAX / segment_stride - 1};
}

Status validate_layer_list(const pb::LayerList& record) {
  const auto& numbers = record.layer_numbers();
  if (record.segment_stride() == 0 && numbers.empty() && record.prepared_layer() == 0) return {};
  if (record.segment_stride() == 0 || numbers.empty() || numbers[0] != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a layer list with segment_stride {} lacks a stride or layer 0",
                      record.segment_stride());
  }
  if (record.segment_stride() < kMinSegmentStride) {
    return make_error(ErrorCode::kInvalidArgument, "segment_stride {} is below {}", record.segment_stride(),
                      kMinSegmentStride);
  }
  const uint32_t live_layer = numbers[numbers.size() - 1];
  if (std::ranges::adjacent_find(numbers, std::greater_equal()) != numbers.end() ||
      (record.prepared_layer() != 0 && record.prepared_layer() <= live_layer))
    return make_error(ErrorCode::kInvalidArgument, "the numbers of a layer list do not ascend");
  const uint32_t highest_layer = std::max(live_layer, record.prepared_layer());
  if (LayerNumber{highest_layer} > get_max_layer(record.segment_stride())) {
    return make_error(ErrorCode::kOutOfRange, "layer {} has no segment indexes with segment_stride {}",
                      highest_layer, record.segment_stride());
  }
  return {};
}

LayerList::LayerList(const pb::LayerList& record) {
  if (record.segment_stride() == 0 || !validate_layer_list(record).is_ok()) return;
  segment_stride_ = record.segment_stride();
  if (record.prepared_layer() != 0) prepared_layer_ = LayerNumber{record.prepared_layer()};
  layers_.clear();
  for (const uint32_t number : record.layer_numbers()) layers_.push_back(LayerNumber{number});
}

pb::LayerList LayerList::encode() const {
  pb::LayerList record;
  if (!is_layered()) return record;
  record.set_segment_stride(segment_stride_);
  for (const LayerNumber layer : layers_) record.add_layer_numbers(to_integer(layer));
  record.set_prepared_layer(to_integer(prepared_layer_.value_or(LayerNumber{0})));
  return record;
}

boost::container::small_vector<LayerNumber, 2> LayerList::list_all_layers() const {
  auto layers = layers_;
  if (prepared_layer_) layers.push_back(*prepared_layer_);
  return layers;
}

bool LayerList::contains(LayerNumber layer) const {
  return layer == prepared_layer_ || std::ranges::binary_search(layers_, layer);
}

std::optional<LayerNumber> LayerList::find_lower_layer(LayerNumber layer) const {
  const auto position = std::ranges::lower_bound(layers_, layer);
  return position == layers_.begin() ? std::nullopt : std::optional(*std::prev(position));
}

uint32_t LayerList::compute_segment_index(uint32_t segment_index, LayerNumber layer) const {
  TWINBLOCK_CHECK(layer <= get_max_layer(segment_stride_));
  return to_integer(layer) * segment_stride_ + segment_index % segment_stride_;
}

void LayerList::switch_to_prepared_layer() {
  TWINBLOCK_CHECK(prepared_layer_.has_value());
  layers_.push_back(*std::exchange(prepared_layer_, std::nullopt));
}

bool LayerList::merge(const LayerList& other) {
  if (!other.is_layered() || other == *this) return false;
  // The list with the higher live layer has every layer up to that one that is not removed.
  const bool is_other_newer = other.get_live_layer() > get_live_layer();
  const LayerList& older = is_other_newer ? *this : other;
  LayerList merged = is_other_newer ? other : *this;
  merged.segment_stride_ = other.segment_stride_;
  const auto removed =
      std::ranges::remove_if(merged.layers_, [&](LayerNumber layer) { return older.is_removed(layer); });
  merged.layers_.erase(removed.begin(), removed.end());
  if (older.get_highest_layer() > merged.get_highest_layer()) merged.prepared_layer_ = older.prepared_layer_;
  return std::exchange(*this, merged) != merged;
}

}  // namespace twinblock
