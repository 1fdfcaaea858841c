// What the administrative commands use of one term of leadership.
#pragma once

#include "manager/groups/group_reconciler.h"
#include "manager/maintenance_service.h"
#include "manager/metadata/revision_quorum.h"
#include "manager/status/status_service.h"
#include "manager/term_handler.h"
#include "manager/volumes/volume_service.h"
#include "manager/witness_service.h"

namespace twinblock::manager {

struct LeaderComponents {
  ClusterState& state;
  Outbox& outbox;
  SessionTable& sessions;
  RevisionQuorum& quorum;
  GroupReconciler& groups;
  VolumeService& volumes;
  WitnessService& witnesses;
  MaintenanceService& maintenance;
  StatusService& status;
  TimePoint start_time;  // Of the term.
};

}  // namespace twinblock::manager
