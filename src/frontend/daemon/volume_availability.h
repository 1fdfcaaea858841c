#pragma once

#include <functional>

#include "client/io/attachment.h"

namespace twinblock {

// Returns the first block of the volume in each of its groups.
std::vector<uint64_t> list_first_blocks(const pb::VolumeRecord& volume);
// Reads one block of each group of the volume. Fails with kUnavailable if that takes longer than the default
// IO timeout, or `should_cancel` returns true.
Task<Status> check_volume_available(Environment& environment, Attachment& attachment,
                                    std::function<bool()> should_cancel);

}  // namespace twinblock
