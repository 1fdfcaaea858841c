#pragma once

#include <string>
#include <vector>

#include "platform/uring/uring_environment.h"
#include "store/block_store.h"

namespace twinblock {

std::string normalize_path(const std::string& path);
// Follows symbolic links.
bool is_same_drive(const std::string& left_path, const std::string& right_path);

// Whether a drive keeps its identity once its erasure has started.
enum class ErasedDrive : uint8_t { kIgnore, kIdentify };

// Takes no claim, and fails with kTimeout after a few seconds if the drive is hung.
Result<DriveIdentity> probe_drive_identity(const std::string& path,
                                           ErasedDrive erased_drive = ErasedDrive::kIgnore);

// Fails with kBusy if one of `listed_paths` is another device node or file that leads to the medium of
// `drive`. The lock of a target covers only the path that it has opened.
Task<Status> check_no_listed_alias(UringEnvironment& environment, Drive& drive,
                                   std::vector<std::string> listed_paths);

}  // namespace twinblock
