// The writable attachments that may have a token from before the epoch that a replica serves. Without them,
// no write can arrive below a version of that epoch.
//
// An activation brings all attachments with it (E1). A token needs an answer from every replica (C1), so an
// attachment that is newer than the replica's join has none until this shard has admitted one of its
// requests.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "target/volume_table.h"

namespace twinblock {

class EarlierWriters {
 public:
  EarlierWriters(VolumeTable& volumes, GroupId group_id) : volumes_(volumes), group_id_(group_id) {}

  // Call before the replica admits the first request of an epoch.
  void begin_epoch(uint32_t join_epoch);
  // Whether one of them is still attached to the volume.
  bool has_writer(VolumeId volume_id) const;

 private:
  struct Writers {
    AttachmentId last_id_at_join{};
    std::vector<AttachmentId> attachment_ids;
  };

  VolumeTable& volumes_;
  const GroupId group_id_;
  std::optional<uint32_t> join_epoch_;
  std::map<VolumeId, Writers> writers_;
};

}  // namespace twinblock
