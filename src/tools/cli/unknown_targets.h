#pragma once

#include "tools/cli/admin_session.h"

namespace twinblock {

// A manager that has lost its metadata and meets only blank targets looks like that of a new cluster. Fails
// if it has no volume, and the cluster directory has issued a credential to a target that it does not know.
Status check_no_unknown_target(AdminSession& session);

}  // namespace twinblock
