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

// Durable key-value storage and leader election: SQLite, etcd or the simulator. The manager runs one call at
// a time, apart from wait_until_deposed(). Any call may be cancelled.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // Optional. During acquire_leadership(), it receives the likely result of load_all() once the leader is
  // late.
  std::function<void(const std::map<std::string, std::string>&)> late_leader_callback;

  // Waits until this manager leads, and returns a term above all earlier terms and at least `minimum_term`.
  virtual Task<uint64_t> acquire_leadership(uint64_t minimum_term) = 0;
  // Returns when another manager has taken over, or the store has been unreachable for the lease time.
  virtual Task<> wait_until_deposed() = 0;
  // A consistent snapshot that includes every commit of earlier terms.
  virtual Task<Result<std::map<std::string, std::string>>> load_all() = 0;
  // Applies the mutations in order, on condition that the term is still current; an empty list only checks
  // that. A long list spans several transactions, so after an error or a crash any prefix may have been
  // applied. Keys are distinct. After an error the manager must step down and acquire leadership again.
  virtual Task<Status> commit(std::vector<Mutation> mutations) = 0;
};

}  // namespace twinblock
