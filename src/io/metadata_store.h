#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/task.h"

namespace twinblock {

struct Mutation {
  std::string key;
  std::optional<std::string> value;  // A missing value erases the key.
};

constexpr size_t kMaxMetadataValueBytes = 512 << 10;
// Its value is the id of the cluster that the metadata belongs to. Release 1.0.0 ignores it.
constexpr const char* kMetadataOwnerKey = "owner";
// Exists from feature level 2 on, at which release 1.0.0 cannot lead.
constexpr const char* kMetadataRevisionKey = "revision";

inline Status check_metadata_owner(const std::string& owner_id, const std::string& cluster_id) {
  if (owner_id == cluster_id) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "the metadata belongs to cluster {}, and this manager to cluster {}; configure another "
                    "`database`, etcd or `etcd.prefix`",
                    owner_id, cluster_id);
}

struct StoreFault {
  enum class Kind : uint8_t { kDiskFull, kQuotaExceeded, kFailed, kMemberDown };

  Kind kind{};
  std::string subject;  // The URL of a member that is down.
  std::string message;
};

// Durable key-value storage and leader election: SQLite, etcd or the simulator. The manager runs one call at
// a time, apart from wait_until_leadership_lost(). Any call may be cancelled.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // Optional. During acquire_leadership(), it receives the likely result of load_all() once the leader is
  // late.
  std::function<void(const std::map<std::string, std::string>&)> late_leader_callback;
  // Optional. Called if the election belongs to another cluster. acquire_leadership() then never returns.
  std::function<void(const Status& reason)> refusal_callback;

  // Waits until this manager leads, and returns a term above all earlier terms and at least `minimum_term`.
  virtual Task<uint64_t> acquire_leadership(uint64_t minimum_term) = 0;
  // Ends the term. In the next elections, this manager lets the other managers go first.
  virtual void yield_leadership() {}
  // During acquire_leadership(): whether this manager has read the state of the election.
  virtual bool has_read_election() const { return true; }
  // Whether a standby may have taken over, although wait_until_leadership_lost() has not returned yet.
  virtual bool is_lease_expired() const { return false; }
  // Returns when another manager has taken over, or the store has been unreachable for the lease time.
  virtual Task<> wait_until_leadership_lost() = 0;
  // A consistent snapshot that includes every commit of earlier terms.
  virtual Task<Result<std::map<std::string, std::string>>> load_all() = 0;
  // Applies the mutations in order, on condition that the term is still current; an empty list only checks
  // that. A long list spans several transactions, so after an error or a crash any prefix may have been
  // applied. Keys are distinct. After an error the manager must step down and acquire leadership again.
  virtual Task<Status> commit(std::vector<Mutation> mutations) = 0;
  // What keeps this manager from writing, and the members of a replicated store that do not work.
  virtual std::vector<StoreFault> list_faults() const { return {}; }
  // Describes each configured member of a replicated store that does not belong with the others.
  virtual std::vector<std::string> list_foreign_members() const { return {}; }
  // Has a value while writes take long enough to delay a failover.
  virtual std::optional<std::string> describe_slow_writes() const { return std::nullopt; }
};

}  // namespace twinblock
