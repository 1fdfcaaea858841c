#include "target/earlier_writers.h"

#include <algorithm>

namespace twinblock {

EarlierWriters::EarlierWriters(VolumeTable& volumes, GroupId group_id) : volumes_(volumes) {
  for (const VolumeId volume_id : volumes.get_volume_ids(group_id)) {
    const std::vector<AttachmentId>& ids = volumes.find_volume(volume_id)->attachment_ids;
    last_attachment_ids_[volume_id] = ids.empty() ? AttachmentId{} : ids.back();
  }
}

bool EarlierWriters::has_writer(VolumeId volume_id) const {
  const VolumeEntry* volume = volumes_.find_volume(volume_id);
  const auto last_id = last_attachment_ids_.find(volume_id);
  return volume != nullptr && std::ranges::any_of(volume->attachment_ids, [&](AttachmentId id) {
           return !volumes_.find_attachment(id)->is_read_only &&
                  (last_id == last_attachment_ids_.end() || id <= last_id->second);
         });
}

}  // namespace twinblock
