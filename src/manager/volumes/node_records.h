#pragma once

#include "manager/state/cluster_state.h"
#include "protocol/control.pb.h"

namespace twinblock::manager {

// Beyond it, the oldest record of that node name is removed.
constexpr size_t kMaxRecordCountPerNode = 1024;

// Reads or replaces a record of the session's node. See protocol/node_record.proto.
Task<Result<pb::ControlMessage>> access_node_record(ClusterState& state, SessionId session_id,
                                                    pb::NodeRecordRequest request);

}  // namespace twinblock::manager
