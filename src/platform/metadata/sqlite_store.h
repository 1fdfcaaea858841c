#pragma once

#include <memory>
#include <string>

#include "io/metadata_store.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {

// The store of a cluster with one manager. Creates the database if it is missing. Fails with kBusy if another
// manager has it open, and with kUnsupportedVersion if a newer release wrote it.
Result<std::unique_ptr<MetadataStore>> open_sqlite_store(UringEnvironment& environment,
                                                         const std::string& path);

}  // namespace twinblock
