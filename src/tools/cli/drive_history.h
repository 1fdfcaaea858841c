#pragma once

#include "io/drive.h"
#include "tools/cli/admin_session.h"

namespace twinblock {

// Fails if the drive has a volume or replica of another history, as after a loss of the metadata or a forced
// recovery. `is_listed` says whether the metadata lists the drive. Writes nothing.
Status check_drive_history(UringEnvironment& environment, Drive& drive, const std::string& drive_uuid,
                           AdminSession& session, const pb::ClusterStatus& status, bool is_listed);
// Fails if a drive whose content cannot be read may have volumes or epochs that the metadata lacks.
Status check_metadata_complete(AdminSession& session);

}  // namespace twinblock
