#include "target/data/earlier_writers.h"

#include <algorithm>
#include <utility>

namespace twinblock {

void EarlierWriters::begin_epoch(uint32_t join_epoch) {
  const bool has_joined = std::exchange(join_epoch_, join_epoch) != join_epoch;
  std::map<VolumeId, Writers> previous_writers = std::exchange(writers_, {});
  for (const VolumeId volume_id : volumes_.get_volume_ids(group_id_)) {
    const std::vector<AttachmentId>& ids = volumes_.find_volume(volume_id)->attachment_ids;
    Writers& writers = writers_[volume_id];
    writers.last_id_at_join =
        has_joined && !ids.empty() ? ids.back() : previous_writers[volume_id].last_id_at_join;
    for (const AttachmentId id : ids) {
      const AttachmentEntry& attachment = *volumes_.find_attachment(id);
      if (!attachment.is_read_only && (id <= writers.last_id_at_join || attachment.was_used()))
        writers.attachment_ids.push_back(id);
    }
  }
}

bool EarlierWriters::has_writer(VolumeId volume_id) const {
  const auto writers = writers_.find(volume_id);
  return writers == writers_.end() ||
         std::ranges::any_of(writers->second.attachment_ids,
                             [&](AttachmentId id) { return volumes_.find_attachment(id) != nullptr; });
}

}  // namespace twinblock
