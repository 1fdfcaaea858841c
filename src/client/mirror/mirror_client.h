#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/environment.h"
#include "io/network.h"
#include "protocol/data_message.h"
#include "protocol/peer_report.pb.h"
#include "protocol/topology.pb.h"

namespace twinblock {

struct ReplicaSnapshot;

struct ReplicaReply {
  ReplyHeader header;
  RunBuffer content;
};

// The mirroring layer of the client with attachment id 0, for recovery agents and for verification. It is the
// code that attachments use, without a manager session. Each call stays in the epoch of its first fan-out
// (C3): it resends after a lost connection or kNotReady, and fails with kStaleEpoch once a newer record is
// known, or with kTimeout. Any call may be cancelled.
class MirrorClient {
 public:
  virtual ~MirrorClient() = default;

  // Keeps the record with the highest epoch. Only active records may be passed.
  virtual void update_group(const pb::GroupRecord& group) = 0;
  virtual void remove_group(GroupId group_id) = 0;
  virtual std::vector<std::string> list_unreachable_targets() const = 0;
  virtual void add_link_failures(pb::PeerReport& report) const = 0;

  // One request to one replica of header.epoch. An error reply becomes the status. Data is verified.
  virtual Task<Result<ReplicaReply>> call_replica(int replica_index, RequestHeader header,
                                                  TimePoint deadline) = 0;

  // One repair write, to one replica of `epoch`.
  virtual Task<Status> write_replica(int replica_index, BlockRange range, Epoch epoch, RunSpan runs,
                                     ByteSpan data, TimePoint deadline) = 0;

  // A linearizable read of at most kMaxDataBlockCount blocks, with repair.
  virtual Task<Status> read_range(BlockRange range, Epoch epoch, RunBuffer& result, TimePoint deadline) = 0;

  // For a range of any length: reads the exact versions from every replica, writes the highest of each block
  // to all that lack it, and settles it. With `verify_data`, every replica reads its data too, so that
  // damaged blocks are restored (R4); fails with kDataLoss, after repairing the rest, if one has no intact
  // copy. Without `verify_data`, it fails with kRetry instead if a rejoin will drop the damaged version.
  virtual Task<Status> repair_range(BlockRange range, Epoch epoch, bool verify_data, TimePoint deadline) = 0;

  // Reads the data of a prefix of `range` from every replica, and repairs nothing. Unlike the other calls, it
  // continues in the next epoch.
  virtual Task<Status> read_all_replicas(BlockRange range, ReplicaSnapshot& snapshot, TimePoint deadline) = 0;
};

// Each MirrorClient has its own connections (R6).
std::unique_ptr<MirrorClient> create_mirror_client(Environment& environment, Network& data_network);

}  // namespace twinblock
