// The etcd members of a local cluster. They have an authority of their own, because etcd would accept any
// certificate of the cluster's authority, a client node's included.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/address.h"
#include "config/local_cluster.h"

namespace twinblock {

constexpr const char* kEtcdAuthorityFileName = "etcd-authority.crt";
constexpr const char* kEtcdClientFileName = "etcd-client.pem";

// Each address is that of a member's client port; its peer port is the next. Returns the client endpoints.
Result<std::vector<std::string>> create_local_etcd(const std::filesystem::path& cluster_directory,
                                                   const std::vector<HostAndPort>& addresses);

// Starts those of `members` that are not running. While the others have a quorum, a member is replaced by a
// learner, because nothing shows whether its data directory was rolled back.
Status start_local_etcd(const std::vector<LocalProcess>& members);

// Starts the stopped members and completes an interrupted replacement, so that any one member can stop.
Status restore_local_etcd_voters(const std::filesystem::path& cluster_directory);

}  // namespace twinblock
