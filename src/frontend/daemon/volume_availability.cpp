#include "frontend/daemon/volume_availability.h"

#include <set>

#include "frontend/daemon/cancellable_task.h"
#include "io/task_errors.h"

namespace twinblock {
namespace {

// Any other error, such as that of a damaged block, is an answer of the group.
Task<Status> read_block(Attachment& attachment, uint64_t volume_block) {
  Buffer data(kBlockSize);
  const ErrorCode code = (co_await attachment.read(volume_block * kBlockSize, data)).get_code();
  co_return code == ErrorCode::kTimeout || code == ErrorCode::kFenced ? code : ErrorCode::kOk;
}

Task<Status> read_each_group(Environment& environment, Attachment& attachment) {
  Status first_error;
  TaskScope reads(environment);
  for (const uint64_t volume_block : list_first_blocks(attachment.get_volume_state().volume()))
    reads.spawn(store_first_error(read_block(attachment, volume_block), first_error));
  co_await reads.wait_for_all();
  co_return first_error;
}

}  // namespace

// The first stripe of an extent has a unit in each of its groups. A large volume has too many segments to
// list.
std::vector<uint64_t> list_first_blocks(const pb::VolumeRecord& volume) {
  std::vector<uint64_t> blocks;
  std::set<uint32_t> group_ids;
  uint64_t extent_block = 0;
  for (const pb::VolumeExtent& extent : volume.extents()) {
    for (int column = 0; column < extent.group_ids_size(); ++column) {
      if (group_ids.insert(extent.group_ids(column)).second)
        blocks.push_back(extent_block + column * uint64_t{kStripeUnitBlockCount});
    }
    extent_block += extent.column_block_count() * extent.group_ids_size();
  }
  return blocks;
}

Task<Status> check_volume_available(Environment& environment, Attachment& attachment,
                                    std::function<bool()> should_cancel) {
  const TimePoint deadline = environment.get_time() + kDefaultIoTimeout;
  const std::optional<Status> status =
      co_await run_cancellable_task(environment, read_each_group(environment, attachment), [&] {
        // A read that waits for the volume's limit shows no outage.
        return should_cancel() ||
               (environment.get_time() >= deadline && attachment.get_rate_limited_count() == 0);
      });
  if (status && status->get_code() != ErrorCode::kTimeout) co_return *status;
  co_return make_error(ErrorCode::kUnavailable,
                       "a group of volume {} is unavailable; see `twinblock cluster status`",
                       attachment.get_volume_state().volume().name());
}

}  // namespace twinblock
