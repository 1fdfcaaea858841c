#pragma once

#include "protocol/data_message.h"
#include "sim/cluster.h"

namespace twinblock::sim {

// Decodes the traffic of the cluster, without changing it. It fires the fault triggers, prints the messages
// at trace level, and checks what the history cannot show: G1, that each epoch has one record, and that no
// block data reaches a manager (G7).
class WireMonitor {
 public:
  WireMonitor(RunContext& context, Cluster& cluster);
  ~WireMonitor();

  // G1: recovers the disks as a power loss at each sampled acknowledgement would have left them.
  void check_durability();

 private:
  struct SentWrite {
    BlockRange range;
    Version version;
    Epoch epoch{};
  };
  struct DurabilitySample {
    SentWrite write;
    uint64_t write_id = 0;
    Duration time{};
    std::vector<std::shared_ptr<Disk>> disks;
  };

  void observe_bytes(const Process& source, const Process& destination, ByteSpan bytes,
                     bool is_from_initiator);
  void observe_control_message(const pb::ControlMessage& message);
  void observe_active_record(const pb::GroupRecord& record);
  void observe_request(const DataRequest& request);
  void observe_acknowledgement(const history::Operation& operation);
  Task<> check_sample(const DurabilitySample& sample);

  RunContext& context_;
  Cluster& cluster_;
  std::map<std::pair<uint32_t, uint32_t>, pb::GroupRecord> active_records_;  // By group id and epoch.
  std::map<uint64_t, std::pair<SentWrite, Duration>> sent_writes_;           // The last attempt, by write id.
  std::map<GroupId, Epoch> sampled_epochs_;
  size_t candidate_count_ = 0;
  std::vector<DurabilitySample> samples_;
};

}  // namespace twinblock::sim
