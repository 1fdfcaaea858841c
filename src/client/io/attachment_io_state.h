#pragma once

#include "client/io/io_context.h"
#include "client/io/io_timeout.h"
#include "client/mirror/written_block_cache.h"
#include "io/task_scope.h"

namespace twinblock {

class AttachmentLink;

// The state that the writers of one attachment share on one thread.
struct AttachmentIoState {
  // The pointers are null for a node without queues.
  AttachmentIoState(PauseClock& pause_clock, Duration timeout, AttachmentLink* attachment_link,
                    WrittenBlockCache* shared_blocks, SharedLayerList* shared_layers)
      : clock(pause_clock),
        io_timeout(get_expiry_delay(timeout)),
        link(attachment_link),
        written_blocks(shared_blocks != nullptr ? *shared_blocks : own_written_blocks),
        layer_view(shared_layers),
        background_tasks(pause_clock.get_environment()) {
    requester.layer_view = &layer_view;
  }

  PauseClock& clock;
  Duration io_timeout;
  Requester requester;
  bool is_exclusive = false;
  AttachmentLink* const link;
  WrittenBlockCache own_written_blocks;
  WrittenBlockCache& written_blocks;
  LayerView layer_view;
  TaskScope background_tasks;  // Token rounds and unlocks, which outlive a cancelled IO.
};

}  // namespace twinblock
