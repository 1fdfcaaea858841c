// The writable attachments that a replica knows when it activates an epoch. Only they can have a token of an
// earlier epoch (E1), so without them no write can arrive below a version of this epoch.
#pragma once

#include <map>

#include "target/volume_table.h"

namespace twinblock {

class EarlierWriters {
 public:
  EarlierWriters(VolumeTable& volumes, GroupId group_id);

  // Whether one of them is still attached to the volume.
  bool has_writer(VolumeId volume_id) const;

 private:
  VolumeTable& volumes_;
  std::map<VolumeId, AttachmentId> last_attachment_ids_;
};

}  // namespace twinblock
