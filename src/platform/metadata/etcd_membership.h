// Replaces an etcd member. The new one joins as a learner, which does not vote, and etcd promotes it only
// once it has caught up.
#pragma once

#include <optional>
#include <string>

#include "platform/metadata/etcd_client.h"

namespace twinblock {

// Whether the members that `client` reaches can answer a linearizable read within `timeout`.
Status wait_for_etcd_quorum(EtcdClient& client, Duration timeout);

// Fails if the voting member `name` answers at one of the endpoints, because its removal could end the
// quorum, or if `peer_url` belongs to another member.
Status check_etcd_replacement(const EtcdConfig& config, const std::string& name, const std::string& peer_url);

// Removes the member that has `name` or `peer_url`, and any learner that has never started. Then adds a
// learner with `peer_url`. Returns the value of --initial-cluster with which to start it, on an empty data
// directory. Can be repeated.
Result<std::string> add_etcd_learner(EtcdClient& client, const std::string& name,
                                     const std::string& peer_url);

// Returns the peer URL of the learner, if there is one.
Result<std::optional<std::string>> find_etcd_learner(EtcdClient& client, Duration timeout);

// Waits until the member with `peer_url` has caught up, and promotes it unless it already votes.
Status promote_etcd_learner(EtcdClient& client, const std::string& peer_url, Duration timeout);

}  // namespace twinblock
