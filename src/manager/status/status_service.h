// Decides every fact that the command line, the HTTP API, the metrics and the dashboard show. It only reads
// the cluster state.
#pragma once

#include "base/metrics_sink.h"
#include "io/metadata_store.h"
#include "manager/maintenance_service.h"
#include "manager/status/group_status.h"
#include "manager/status/inventory.h"

namespace twinblock::manager {

class StatusService {
 public:
  StatusService(const ClusterState& state, const MetadataStore& store, const MaintenanceService& maintenance)
      : state_(state), store_(store), maintenance_(maintenance) {}

  Observations& get_observations() { return observations_; }
  // Call with every message of a node or target, after a registration has taken effect.
  void record_message(SessionId id, const pb::ControlMessage& message);
  // Call every second.
  void run_tick();

  // Takes time in proportion to the drives, the attachments and the groups that are not whole.
  pb::ClusterStatus build_status(const pb::StatusQuery& query = {});
  // The fields of a health query. Its time does not depend on the drives and volumes while any target runs.
  pb::ClusterStatus build_health_summary();
  pb::AdminReply list_volumes(const pb::VolumeQuery& query);
  const Inventory& get_inventory() const { return inventory_; }
  // Does nothing unless the reply has a volume that exists.
  void add_used_bytes(pb::AdminReply& reply) const;
  void collect_metrics(MetricsSink& sink);

 private:
  pb::ClusterStatus build_status_header() const;
  pb::ClusterStatus inspect_cluster(ProblemList& problems);

  const ClusterState& state_;
  const MetadataStore& store_;
  const MaintenanceService& maintenance_;
  Observations observations_{state_};
  LoadTable loads_{state_};
  Inventory inventory_{state_, observations_, loads_};
  RebuildProgress rebuild_{state_};
  RackCheck racks_{state_};
};

}  // namespace twinblock::manager
