#pragma once

#include "config/process_config.h"
#include "tools/cli/maintenance.h"

namespace twinblock {

// Call after the manager has forgotten `drive`. Does nothing unless this server has a key for it, and keeps
// the key if the drive may still have the only copy of a block.
// Returns whether it has destroyed a key.
Result<bool> destroy_key_of_removed_drive(AdminSession& session, const TargetConfig& config,
                                          const pb::DriveStatus& drive, const MaintenanceOptions& options);

}  // namespace twinblock
