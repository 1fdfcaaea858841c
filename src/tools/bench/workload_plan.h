#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "tools/bench/working_set.h"

namespace twinblock::bench {

enum class Distribution : uint8_t { kZipf, kUniform, kSequential, kSingleBlock };

// A count or size of zero selects a default that fits the default local cluster.
struct Options {
  uint32_t client_count = 4;
  uint32_t queue_depth = 32;  // Per node, in a closed loop.
  double seconds = 10;
  double warmup_seconds = -1;  // Negative selects the default.
  double interval_seconds = 1;
  double rate = 0;  // Poisson arrivals per second, over all nodes. Zero selects the closed loop.
  uint32_t node_count = 0;
  uint32_t volume_count = 0;
  uint64_t volume_size_bytes = 0;
  uint64_t data_size_bytes = 0;  // Of all volumes together. Zero selects all their blocks.
  uint32_t copy_count = 2;
  uint32_t stripe_width = 0;
  bool uses_affinity = false;  // One for the volumes of each node.
  double shared_percent = 0;   // Of the volumes.
  uint32_t sharer_count = 64;  // Nodes per shared volume.
  uint64_t block_size_bytes = kBlockSize;
  double read_percent = 0;
  Distribution distribution = Distribution::kZipf;
  bool should_prefill = true;
  bool should_discard = false;
  double start_unix_seconds = 0;
  std::string ready_file;
};

struct PlannedVolume {
  std::string name;
  std::vector<uint32_t> node_indexes;  // The first node prefills and verifies the volume.
  bool is_shared = false;
  double weight = 0;  // The volume's fraction of all IO, which its nodes divide equally.
};

struct WorkloadPlan {
  Options options;         // With the defaults filled in.
  WorkingSet working_set;  // Of each volume.
  std::string name_prefix;
  uint64_t data_seed = 0;
  std::vector<PlannedVolume> volumes;

  uint64_t get_volume_block_count() const { return working_set.get_block_count(); }
  std::string get_node_name(uint32_t node_index) const;
};

// All nodes get about the same load. Under kZipf, the n-th volume of a node gets 1/n of its first volume's.
// Fails with kInvalidArgument if the options contradict each other.
Result<WorkloadPlan> create_workload_plan(Options options, uint64_t seed);

}  // namespace twinblock::bench
