// T1 and authorization. Every check is in memory, and the caller starts the request without suspending.
#pragma once

#include <string>

#include "protocol/data_message.h"
#include "target/shard_context.h"

namespace twinblock {

// The authenticated end of a data connection.
struct DataPeer {
  uint64_t connection_id = 0;
  TimePoint last_request_time;
  PeerIdentity identity;
  std::string principal;
};

// `replica` is the shard's replica of the request's group, or null. Precondition: the request is validated.
Status admit_request(ShardContext& shard, const DataPeer& peer, const RequestHeader& header,
                     const Replica* replica);

}  // namespace twinblock
