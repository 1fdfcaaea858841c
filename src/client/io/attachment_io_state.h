#pragma once

#include "client/io/io_context.h"
#include "client/io/io_timeout.h"
#include "client/mirror/written_block_cache.h"
#include "io/task_scope.h"

namespace twinblock {

// The state that the writers of one attachment share.
struct AttachmentIoState {
  AttachmentIoState(PauseClock& pause_clock, Duration timeout)
      : clock(pause_clock),
        io_timeout(get_expiry_delay(timeout)),
        background_tasks(pause_clock.get_environment()) {}

  PauseClock& clock;
  Duration io_timeout;
  Requester requester;
  bool is_exclusive = false;
  WrittenBlockCache written_blocks;
  TaskScope background_tasks;  // Token rounds and unlocks, which outlive a cancelled IO.
};

}  // namespace twinblock
