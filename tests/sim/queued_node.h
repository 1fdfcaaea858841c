#pragma once

#include "sim/run_context.h"

namespace twinblock::sim {

// A production ClientNode. With --queues, each request of its attachments runs on the node or on one of
// several queues, at random, and the messages between them are delayed.
std::unique_ptr<ClientNode> create_workload_node(RunContext& context, Process& process,
                                                 ClientNodeOptions options);

}  // namespace twinblock::sim
