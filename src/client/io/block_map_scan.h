#pragma once

#include "client/control/attachment_control.h"
#include "client/io/block_status.h"

namespace twinblock {

// Sends one metadata read for each segment of a prefix of `range`, which must be within the volume.
Task<Result<BlockStatus>> scan_block_maps(AttachmentControl& control, const IoContext& io, ByteRange range);

}  // namespace twinblock
