#include "platform/metadata/etcd_endpoints.h"

namespace twinblock {

void EtcdEndpoints::set_identity(size_t index, EtcdMemberIdentity identity) {
  const std::scoped_lock lock(mutex_);
  identities_.at(index) = std::move(identity);
}

bool EtcdEndpoints::has_cluster_id(size_t index, uint64_t cluster_id) const {
  const std::scoped_lock lock(mutex_);
  const auto& identity = identities_.at(index);
  return identity && identity->cluster_id == cluster_id;
}

EtcdEndpoints::Comparison EtcdEndpoints::compare_identities(const EtcdMemberIdentity& identity) const {
  Comparison comparison;
  for (size_t index = 0; index < identities_.size(); ++index) {
    const auto& other = identities_[index];
    if (!other) continue;
    if (other->cluster_id == identity.cluster_id && identity.listed_member_ids.contains(other->member_id)) {
      ++comparison.member_count;
    } else {
      comparison.conflicting_index = index;
    }
  }
  return comparison;
}

Status EtcdEndpoints::check_identity(size_t index, const EtcdMemberIdentity& identity) const {
  const auto [member_count, conflicting_index] = compare_identities(identity);
  if (2 * member_count > urls_.size() || (2 * member_count == urls_.size() && !conflicting_index)) return {};
  if (conflicting_index) {
    return make_error(ErrorCode::kUnavailable,
                      "etcd member {} (cluster id {:x}, {} members) belongs to another etcd cluster than {}",
                      urls_[index], identity.cluster_id, identity.listed_member_ids.size(),
                      urls_[*conflicting_index]);
  }
  return make_error(ErrorCode::kUnavailable,
                    "only {} of {} etcd endpoints have answered as members of cluster id {:x}; start the "
                    "others, or correct `etcd.endpoints`",
                    member_count, urls_.size(), identity.cluster_id);
}

Status EtcdEndpoints::check_majority(size_t index) const {
  const std::scoped_lock lock(mutex_);
  const auto& identity = identities_.at(index);
  if (identity) return check_identity(index, *identity);
  return make_error(ErrorCode::kUnavailable, "etcd member {} has not answered", urls_[index]);
}

std::vector<std::string> EtcdEndpoints::list_foreign_members() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> descriptions;
  for (size_t index = 0; index < identities_.size(); ++index) {
    const auto& identity = identities_[index];
    if (!identity || !compare_identities(*identity).conflicting_index) continue;
    if (const Status status = check_identity(index, *identity); !status.is_ok())
      descriptions.emplace_back(status.get_message());
  }
  return descriptions;
}

}  // namespace twinblock
