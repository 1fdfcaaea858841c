#pragma once

#include <map>
#include <memory>
#include <string>

#include "io/metadata_store.h"
#include "sim_environment/simulation.h"

namespace twinblock::sim {

// Stands in for etcd: a linearizable key-value store with a leader lease. It must outlive its stores.
class MetadataService {
 public:
  explicit MetadataService(Simulation& simulation) : process_(simulation.add_process("metadata")) {}

  std::map<std::string, std::string> content;
  Duration latency = 1ms;
  Duration lease_duration = 2s;
  size_t max_transaction_size = 128;      // In mutations.
  bool are_writes_stalled = false;        // As on a frozen file system, where SQLite answers an empty commit.
  double commit_failure_probability = 0;  // Per transaction, before or after it is applied.
  uint64_t transaction_count = 0;
  std::function<void()> transaction_observer;  // Called after each transaction that has mutations.

  // The store of one manager. Its lease expires if `manager` is paused or partitioned from get_process().
  std::unique_ptr<MetadataStore> open(Process& manager);
  // Pausing this process makes the service unavailable.
  Process& get_process() const { return process_; }
  // Lets the next candidate take over at once, although the leader still runs.
  void expire_lease() { lease_end_time_ = {}; }

 private:
  friend class SimulatedMetadataStore;

  Process& process_;
  uint64_t term_ = 0;
  Duration lease_end_time_{};
};

}  // namespace twinblock::sim
