// S4 and S5: the layer of one write of a shared attachment.
//
// Such a write races with the switch to a prepared layer. A replica that joins the group does not know of the
// switch, and would store a write that the others refuse. A repair would then spread it below a partial write
// that has already taken its base from that layer. So below a prepared layer, a write is sent only in an
// epoch in which every replica has accepted a round for its layer.
#pragma once

#include "client/mirror/mirror_group.h"

namespace twinblock {

// One round trip to every replica. It carries the live layer of `context`, if that has one.
Task<Status> probe_all_replicas(const EpochContext& context, SegmentId segment);
// S5: the result of a write that was sent, and that cannot continue in the live layer.
Status make_closed_layer_error();

class WriteLayer {
 public:
  // Starts in the live layer. `range` is in layer 0.
  WriteLayer(LayerView& view, const BlockRange& range) : view_(view), range_(range) { move_to_live_layer(); }

  LayerNumber get_number() const { return number_; }
  const BlockRange& get_range() const { return range_; }
  bool is_below_prepared_layer() const { return view_.get_layers().get_highest_layer() > number_; }

  // Every replica of `epoch` has accepted a token, lock or probe round for this layer.
  void record_round(Epoch epoch) { confirmed_epoch_ = epoch; }
  // Precedes each transmission if is_below_prepared_layer(). Fails with kStaleLayer if the layer is closed.
  Task<Status> confirm_layer(const EpochContext& context);

  // Whether a transmission may have taken effect, or still may.
  bool is_sent() const { return is_sent_; }
  void set_sent(bool is_sent) { is_sent_ = is_sent; }
  // After kStaleLayer. Succeeds if the write may start again, which it then does in the live layer.
  Status restart_write();

 private:
  void move_to_live_layer();

  LayerView& view_;
  BlockRange range_;
  LayerNumber number_{};
  Epoch confirmed_epoch_{};
  bool is_sent_ = false;
};

}  // namespace twinblock
