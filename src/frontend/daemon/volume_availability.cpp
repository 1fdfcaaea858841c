#include "frontend/daemon/volume_availability.h"

#include "frontend/daemon/cancellable_task.h"
#include "io/task_errors.h"
#include "protocol/volume_layout.h"

namespace twinblock {
namespace {

// Any other error, such as that of a damaged block, is an answer of the group.
Task<Status> read_block(Attachment& attachment, uint64_t volume_block) {
  Buffer data(kBlockSize);
  const ErrorCode code = (co_await attachment.read(volume_block * kBlockSize, data)).get_code();
  co_return code == ErrorCode::kTimeout || code == ErrorCode::kFenced ? code : ErrorCode::kOk;
}

Task<Status> read_each_group(Environment& environment, Attachment& attachment) {
  const VolumeLayout layout(attachment.get_volume_state().volume());
  Status first_error;
  TaskScope reads(environment);
  for (const GroupId group_id : layout.get_group_ids()) {
    const uint64_t volume_block = layout.get_volume_block(layout.list_segments(group_id).front().segment, 0);
    reads.spawn(store_first_error(read_block(attachment, volume_block), first_error));
  }
  co_await reads.wait_for_all();
  co_return first_error;
}

}  // namespace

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
