// The file revoked-serials.txt, beside a credential. With it a process refuses a revoked manager from its
// start, before any leader has sent the list. The cluster directory's copy also serves a recovery of the
// metadata.
#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <vector>

#include "io/network.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {

// Empty if `directory` has no list.
std::set<uint64_t> list_recorded_revocations(const std::filesystem::path& directory);
// Durably adds those of `serials` that the list lacks. Several processes may do so at once.
Status record_revocations(const std::filesystem::path& directory, const std::set<uint64_t>& serials);

// Wraps `network`. It reads the lists of all `directories` now, and saves to the last one in the background.
// If that fails, it uses a list for `cluster_id` in the persistent directory.
std::unique_ptr<Network> add_revocation_list(UringEnvironment& environment, std::unique_ptr<Network> network,
                                             const std::vector<std::filesystem::path>& directories,
                                             const std::string& cluster_id);

}  // namespace twinblock
