// Keeps a request outstanding on a shard that the node has reported as unreachable. The reports then continue
// after the shard has left the node's groups, so the manager does not return it to them too early.
#pragma once

#include "client/transport/connection_pool.h"
#include "protocol/topology.pb.h"

namespace twinblock {

class ShardProbes {
 public:
  explicit ShardProbes(ConnectionPool& connections) : connections_(connections) {}

  // Starts or renews the probe of an entry of TopologyDelta.probed_shards.
  void request_probe(const pb::Replica& shard);
  void run_tick();

 private:
  struct Probe final : TargetConnection::Call {
    Probe(TargetConnection& probed_connection, uint64_t incarnation);
    Probe(const Probe&) = delete;
    Probe& operator=(const Probe&) = delete;
    ~Probe() override;
    OutgoingRequest build_request() const override;
    void on_reply(const DataReply& /*reply*/) override {}

    TargetConnection& connection;
    TimePoint expiry_time;
  };

  ConnectionPool& connections_;
  std::map<std::pair<std::string, std::string>, Probe> probes_;  // By target name and address.
};

}  // namespace twinblock
