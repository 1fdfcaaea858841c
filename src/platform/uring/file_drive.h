#pragma once

#include <memory>
#include <string>

#include "io/drive.h"
#include "platform/uring/loop_context.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {

Result<std::unique_ptr<Drive>> open_file_drive(LoopContext& context, const std::string& path,
                                               DriveOpenOptions options);

}  // namespace twinblock
