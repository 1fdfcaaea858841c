// Decides which configured endpoints belong to the manager's etcd cluster: that of their majority.
//
// A member that is restored alone answers at its old address as a cluster of its own. `etcdctl snapshot
// restore` gives it another cluster id. `etcd --force-new-cluster` keeps the id, but drops the other members
// from its list.
#pragma once

#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"

namespace twinblock {

struct EtcdMemberIdentity {
  uint64_t cluster_id = 0;
  uint64_t member_id = 0;
  std::set<uint64_t> listed_member_ids;  // Its own too.
};

// Thread-safe. An endpoint that stops answering keeps its last identity.
class EtcdEndpoints {
 public:
  explicit EtcdEndpoints(std::vector<std::string> urls) : urls_(std::move(urls)), identities_(urls_.size()) {}

  const std::string& get_url(size_t index) const { return urls_.at(index); }
  void set_identity(size_t index, EtcdMemberIdentity identity);
  // Whether the endpoint is known, and had this cluster id.
  bool has_cluster_id(size_t index, uint64_t cluster_id) const;
  // Fails with kUnavailable unless the endpoint's cluster has most of the endpoints, or half of them and all
  // that are known.
  Status check_majority(size_t index) const;
  // The errors of check_majority() for the endpoints that conflict with another known one.
  std::vector<std::string> list_foreign_members() const;

 private:
  struct Comparison {
    size_t member_count = 0;
    std::optional<size_t> conflicting_index;
  };

  // Precondition of both: mutex_ is held.
  Comparison compare_identities(const EtcdMemberIdentity& identity) const;
  Status check_identity(size_t index, const EtcdMemberIdentity& identity) const;

  std::vector<std::string> urls_;
  mutable std::mutex mutex_;
  std::vector<std::optional<EtcdMemberIdentity>> identities_;
};

}  // namespace twinblock
