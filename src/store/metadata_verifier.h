// Finds damage in the metadata that the store also has in memory, and would otherwise read only after a
// restart. A checkpoint then rewrites it.
#pragma once

#include "store/space_manager.h"

namespace twinblock::store {

class MetadataVerifier {
 public:
  MetadataVerifier(StoreState& state, SpaceManager& space, Drive& drive)
      : state_(state), space_(space), drive_(drive) {}

  // Those that are cached and start in `range`.
  Task<> verify_map_pages(BlockRange range);
  // See BlockStore.
  Task<> verify_recovery_metadata(ReadPacer pace_read);
  Task<Status> restore_lost_pages(GroupId group_id);

 private:
  Task<bool> are_superblocks_intact(uint64_t generation);
  Task<bool> is_checkpoint_intact(const Superblock& superblock, const ReadPacer& pace_read);

  StoreState& state_;
  SpaceManager& space_;
  Drive& drive_;
};

}  // namespace twinblock::store
