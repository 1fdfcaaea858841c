#pragma once

#include <string>

#include "base/status.h"

namespace twinblock {

// Runs a target until a signal stops it. With `is_check_only`, only validates the configuration.
Status run_target_process(const std::string& config_path, bool is_check_only);

}  // namespace twinblock
