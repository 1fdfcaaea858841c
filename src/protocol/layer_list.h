// S1: the layers of a volume. A layer is a range of segment indexes: segment i of layer n has the index
// n * stride + i. The highest listed layer is live and takes the writes, and the others are closed. A
// prepared layer is the next live one. Layer numbers only rise, and a removed layer never returns.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>

#include "base/ids.h"
#include "base/status.h"

namespace twinblock {

namespace pb {
class LayerList;
}

constexpr size_t kMaxLayerCount = 64;
constexpr uint32_t kMinSegmentStride = 4096;
// S3: the live layer in the requests of a snapshot's reader. No layer is newer, so none is refused as stale.
constexpr LayerNumber kNoLiveLayer{UINT32_MAX};

// The stride that the first cut gives a volume with `segment_count` segments.
uint32_t choose_segment_stride(uint32_t segment_count);
// The highest layer whose segment indexes fit in 32 bits. Precondition: segment_stride > 0.
LayerNumber get_max_layer(uint32_t segment_stride);
// Accepts the empty record, which stands for a volume before its first cut.
Status validate_layer_list(const pb::LayerList& record);

class LayerList {
 public:
  // Only layer 0, which has all segment indexes.
  LayerList() = default;
  // A record that validate_layer_list() refuses counts as empty.
  explicit LayerList(const pb::LayerList& record);
  // Without the compaction and the time of the last cut.
  pb::LayerList encode() const;

  // Whether the volume has had a prepared layer.
  bool is_layered() const { return segment_stride_ != 0; }
  uint32_t get_segment_stride() const { return segment_stride_; }
  // The closed layers and the live one, ascending.
  std::span<const LayerNumber> get_listed_layers() const { return {layers_.data(), layers_.size()}; }
  LayerNumber get_live_layer() const { return layers_.back(); }
  std::optional<LayerNumber> get_prepared_layer() const { return prepared_layer_; }
  LayerNumber get_highest_layer() const { return prepared_layer_.value_or(get_live_layer()); }
  // The listed layers and the prepared one, ascending.
  boost::container::small_vector<LayerNumber, 2> list_all_layers() const;
  // Whether `layer` is listed or prepared.
  bool contains(LayerNumber layer) const;
  // Whether `layer` is unlisted and below the live layer. A higher one may be prepared in a newer list.
  bool is_removed(LayerNumber layer) const { return layer < get_live_layer() && !contains(layer); }
  // The highest listed layer below `layer`.
  std::optional<LayerNumber> find_lower_layer(LayerNumber layer) const;

  LayerNumber get_layer(const SegmentId& segment) const {
    return LayerNumber{is_layered() ? segment.index / segment_stride_ : 0};
  }
  // These two return the same blocks in `layer`. Precondition: it is 0, or is_layered().
  SegmentId move_to_layer(SegmentId segment, LayerNumber layer) const {
    if (is_layered() || layer != LayerNumber{0}) [[unlikely]]
      segment.index = compute_segment_index(segment.index, layer);
    return segment;
  }
  BlockRange move_to_layer(BlockRange range, LayerNumber layer) const {
    range.segment = move_to_layer(range.segment, layer);
    return range;
  }

  // Makes the prepared layer live. Precondition: there is one.
  void switch_to_prepared_layer();
  // Adds what `other`, an older or newer list of the same volume, knows: its live and prepared layers if they
  // are higher, and its removals. Returns whether this list has changed.
  bool merge(const LayerList& other);

  bool operator==(const LayerList&) const = default;

 private:
  uint32_t compute_segment_index(uint32_t segment_index, LayerNumber layer) const;

  uint32_t segment_stride_ = 0;
  std::optional<LayerNumber> prepared_layer_;
  boost::container::small_vector<LayerNumber, 2> layers_{LayerNumber{0}};
};

}  // namespace twinblock
