#pragma once

#include <string_view>

#include "base/status.h"

namespace twinblock {

constexpr size_t kMaxNameLength = 64;

// A name of a volume, node, target, manager or rack has 1 to 64 characters from A-Z, a-z, 0-9, '.', '_' and
// '-', and starts with a letter or digit. `kind` names the parameter in the error message.
Status validate_name(std::string_view kind, std::string_view name);

}  // namespace twinblock
