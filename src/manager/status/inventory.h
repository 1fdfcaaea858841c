#pragma once

#include "manager/status/load_table.h"
#include "manager/status/observations.h"

namespace twinblock::manager {

// Lists the volumes and the nodes, and ranks them and the targets by load.
class Inventory {
 public:
  Inventory(const ClusterState& state, const Observations& observations, const LoadTable& loads)
      : state_(state), observations_(observations), loads_(loads) {}

  // Selects from `candidates`, which are sorted by name. Ignores query.problem_id.
  pb::AdminReply list_volumes(const pb::VolumeQuery& query,
                              const std::vector<const Volume*>& candidates) const;
  pb::AdminReply list_nodes(const pb::NodeQuery& query) const;
  Result<pb::AdminReply> list_busiest(const pb::TopQuery& query) const;
  Result<pb::AdminReply> list_slow_requests(const pb::SlowRequestQuery& query) const;

 private:
  std::optional<pb::Load> find_volume_load(const Volume& volume) const;
  pb::VolumeSummary summarize_volume(const Volume& volume) const;
  std::map<std::string, pb::NodeSummary> summarize_nodes() const;
  pb::Load get_target_load(const Target& target) const;

  const ClusterState& state_;
  const Observations& observations_;
  const LoadTable& loads_;
};

}  // namespace twinblock::manager
