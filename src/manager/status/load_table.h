// The load and the used space of the volumes. Reports are stored as they arrive, and summed by a query.
#pragma once

#include <array>
#include <deque>
#include <set>

#include "manager/state/cluster_state.h"
#include "protocol/latency_buckets.h"
#include "protocol/slow_request_log.h"

namespace twinblock::manager {

// Sums the loads of attachments. Errors are kept by Observations.
class LoadSum {
 public:
  void add_rates(const pb::VolumeLoad& load, uint32_t interval_ms);
  void add_latencies(const pb::VolumeLoad& load);
  void add_sum(const LoadSum& other);
  pb::Load get_load() const;

 private:
  double read_iops_ = 0;
  double write_iops_ = 0;
  double read_bytes_per_second_ = 0;
  double write_bytes_per_second_ = 0;
  uint64_t max_latency_us_ = 0;
  std::array<uint64_t, kLatencyBucketCount> bucket_counts_{};
};

class LoadTable {
 public:
  explicit LoadTable(const ClusterState& state);

  // Call with every ping, because one without a report means that the node is idle.
  void record_report(SessionId id, const pb::PeerReport& report);
  // Call every second.
  void remove_expired_entries();

  // Rates cover the last second, and latencies the last five.
  pb::Load get_cluster_load() const;
  std::map<std::string, pb::Load> get_node_loads() const;
  std::optional<pb::Load> find_volume_load(const Volume& volume) const;
  // By node name.
  const std::map<std::string, SlowRequestLog>& get_slow_requests() const { return slow_requests_; }
  // Of one copy. Empty while a group of the volume has not reported to this leader.
  std::optional<uint64_t> get_used_bytes(const Volume& volume) const;

 private:
  struct Report {
    TimePoint time;
    uint32_t interval_ms = 0;
    boost::unordered_flat_map<AttachmentId, pb::VolumeLoad> loads;
  };
  struct SessionLoad {
    std::deque<Report> reports;
    LoadSum sum;
  };

  void record_loads(const Node& node, const pb::PeerReport& report);
  void record_slow_requests(const Node& node, const pb::PeerReport& report);
  void record_usage(const Shard& shard, const pb::VolumeUsage& usage);

  const ClusterState& state_;
  std::map<SessionId, SessionLoad> sessions_;
  std::map<std::string, SlowRequestLog> slow_requests_;
  boost::unordered_flat_map<GroupId, boost::container::flat_map<VolumeId, uint64_t>> used_bytes_;
  // A group that this leader creates is known to start empty, so these are from earlier terms.
  std::set<GroupId> unreported_group_ids_;
};

}  // namespace twinblock::manager
