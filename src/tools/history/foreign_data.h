#pragma once

#include "client/control/client_node.h"

namespace twinblock::history {

struct VolumeInspection {
  uint64_t volume_id = 0;
  AttachmentId attachment_id{};  // For AttachOptions::inspecting_attachment_id.
};

// Fails with kAlreadyExists if the volume has data that no recorder wrote. It reads every block that has
// data.
Task<Status> check_data_blocks(Attachment& attachment, bool accepts_unreadable_blocks);

// The same through a read-only attachment, which fences nobody.
Task<Result<VolumeInspection>> check_no_foreign_data(ClientNode& node, std::string volume_name,
                                                     bool accepts_unreadable_blocks);

}  // namespace twinblock::history
