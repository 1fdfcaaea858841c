// Evicts the drives that are far slower than their peers, and ends their probation. Nothing here affects
// safety (G6). See journal/decisions/slow-targets.md.
#pragma once

#include "manager/health/copy_pauses.h"
#include "manager/health/failure_detector.h"
#include "manager/health/probe_coordinator.h"

namespace twinblock::manager {

class SlowDriveDetector {
 public:
  SlowDriveDetector(ClusterState& state, FailureDetector& detector, Outbox& outbox)
      : state_(state),
        detector_(detector),
        outbox_(outbox),
        panel_(state, outbox),
        copy_pauses_(state, outbox) {}

  void handle_report(const Node& node, const pb::NodeReport& report);
  // Call every kLatencyWindow.
  void close_window();

 private:
  DriveList list_suspects() const;
  // Returns what shows that the drive was slow in this window.
  std::optional<pb::EvictionCause> find_evidence(const Drive& drive) const;
  // Updates its history, and returns that evidence unless its load explains it.
  std::optional<pb::EvictionCause> record_window(Drive& drive);
  void record_bulk_io();
  bool has_bulk_io(const Target& target) const;
  void check_reachability(const DriveList& suspects);
  void check_commit_latencies();
  void check_probation(Drive& drive);
  bool is_outlier(const Drive& drive, pb::EvictionCause cause) const;
  void try_evict(Drive& drive, pb::EvictionCause cause);

  ClusterState& state_;
  FailureDetector& detector_;
  Outbox& outbox_;
  ProbeCoordinator panel_;
  CopyPauses copy_pauses_;
  // By target name: the last windows in which list_bulk_io_targets() had it. The lowest bit is the latest.
  std::map<std::string, uint8_t> bulk_io_windows_;
};

}  // namespace twinblock::manager
