#pragma once

#include "frontend/export_request.h"
#include "frontend/nbd/nbd_protocol.h"

namespace twinblock {

// Executes NBD_CMD_BLOCK_STATUS, and fills `output` with at least one nbd::Extent.
Task<Status> read_allocation_extents(ExportRequest& bound_request, nbd::Request request, Buffer& output);

}  // namespace twinblock
