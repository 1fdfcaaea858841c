// What one attachment knows of the layers of its volume. It learns from the manager's records, from the
// release of a cut (S8) and from kStaleLayer (S5), in any order, so it merges lists and never goes back.
//
// On a node with queues, a thread publishes a list before it uses it, and each step starts from the published
// one (Q3). Otherwise a write could take a higher version than an earlier one, but in a lower layer, and S5
// would apply it both before and after that write.
#pragma once

#include <atomic>
#include <mutex>

#include "protocol/layer_list.h"

namespace twinblock {

// The list of all threads of one attachment.
class SharedLayerList {
 private:
  friend class LayerView;

  std::atomic<uint64_t> change_count_ = 0;
  std::mutex mutex_;
  LayerList layers_;
};

// The copy of one thread.
class LayerView {
 public:
  // `shared` is null for a node without queues.
  explicit LayerView(SharedLayerList* shared) : shared_(shared) {}

  // The next call of any method may change the result.
  const LayerList& get_layers() {
    if (shared_ != nullptr && shared_->change_count_ != change_count_) [[unlikely]]
      exchange_layers();
    return layers_;
  }
  LayerNumber get_live_layer() { return get_layers().get_live_layer(); }
  void adopt_layers(const LayerList& layers) {
    if (layers_.merge(layers) && shared_ != nullptr) exchange_layers();
  }

 private:
  void exchange_layers() {
    const std::lock_guard lock(shared_->mutex_);
    if (shared_->layers_.merge(layers_)) ++shared_->change_count_;
    layers_ = shared_->layers_;
    change_count_ = shared_->change_count_;
  }

  SharedLayerList* shared_;
  uint64_t change_count_ = 0;
  LayerList layers_;
};

}  // namespace twinblock
