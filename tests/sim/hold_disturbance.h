#pragma once

#include "sim/extension.h"

namespace twinblock::sim {

// Runs the simulation, with load from `start_writes`, until a leader sends a random step of S7 or S8. Then it
// usually injects a fault, which may hit `writer`. A hold takes a few milliseconds, so other faults rarely
// do.
void disturb_hold(const RunComponents& run, Duration timeout, const std::function<void()>& start_writes,
                  Node& writer);

}  // namespace twinblock::sim
