// S3: a replica that has switched to a layer refuses the senders that still use an older one.
//
// The nodes of a shared volume switch at different times, so one may write the old layer, or read only that,
// after another has had a write acknowledged in the new one. That write has reached every replica, and its
// admission has switched them. The switch is not stored. A replica that restarts or joins finds it in the
// segments that it has, and it has one as soon as any write of the new layer counts.
#pragma once

#include "protocol/data_message.h"
#include "protocol/layer_list.h"
#include "store/block_io.h"

namespace twinblock {

// The layers of one volume on one shard. Switching all its replicas at once only anticipates their probes
// (S8).
class LayerAdmission {
 public:
  // Its live layer is the prepared one of the volume's record once a replica has switched.
  const LayerList& get_layers() const { return layers_; }
  // Call with the list of each new record.
  void update_layers(const LayerList& recorded_layers);

  // For a request of an attachment, after its other checks, but before that of its range. `store` is that of
  // the addressed replica.
  Status admit_request(const RequestHeader& header, bool can_write, const BlockIo& store);

 private:
  bool stores_prepared_layer(const SegmentId& segment, const BlockIo& store) const;

  LayerList layers_;
};

}  // namespace twinblock
