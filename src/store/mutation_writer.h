// The one path on which an open store appends to its log and applies the change to its map.
#pragma once

#include "store/mutation.h"
#include "store/space_manager.h"

namespace twinblock::store {

class MutationWriter {
 public:
  MutationWriter(StoreState& state, SpaceManager& space) : state_(state), space_(space) {}

  // Compares no versions. Precondition of both: the space manager has admitted the mutations.
  void append_batch(std::span<Mutation> batch);
  void append_mutation(Mutation mutation) { append_batch({&mutation, 1}); }
  // Causes no commit. Returns false if the settle has changed the map, and the log has no space for it.
  bool try_append_settle(const Mutation& settle);

 private:
  void roll_back_hidden_torn_blocks(const Mutation& write);

  StoreState& state_;
  SpaceManager& space_;
};

}  // namespace twinblock::store
