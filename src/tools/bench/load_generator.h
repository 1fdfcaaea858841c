#pragma once

#include <span>

#include "io/environment.h"
#include "tools/bench/checked_volume.h"

namespace twinblock::bench {

struct NodeVolume {
  uint32_t node_index = 0;
  uint32_t volume_index = 0;
  std::optional<CheckedVolume> volume;
};

// Runs the warm-up and the measurement of one worker. `volumes` is sorted by node.
Task<> generate_load(Environment& environment, WorkerContext& context, size_t worker_index,
                     std::span<NodeVolume> volumes);

}  // namespace twinblock::bench
