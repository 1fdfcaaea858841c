// Has two healthy shards exchange probes with the suspected shards and each other, and has the suspected
// drives and one healthy drive of each prober probe themselves. The healthy ones supply the baseline.
#pragma once

#include "manager/groups/placement.h"
#include "manager/outbox.h"

namespace twinblock::manager {

// In increasing order of severity.
enum class ProbeVerdict : uint8_t { kHealthy, kInconclusive, kSlow, kUnanswered };

// Only the request of a probe is large, so it tests the path from `prober` to `subject`.
pb::ProbedShard& request_link_probe(Outbox& outbox, Shard& prober, const Shard& subject);
// Precondition: the drive has a shard.
void request_drive_probe(Outbox& outbox, const Drive& drive);
// From the last heartbeat of `prober`, or null.
const pb::ProbeResult* find_probe_result(const Shard& prober, const std::string& subject,
                                         bool measures_rate = false);
bool is_link_unanswered(const Shard& prober, const Shard& subject);

class ProbeCoordinator {
 public:
  ProbeCoordinator(ClusterState& state, Outbox& outbox) : state_(state), outbox_(outbox) {}

  bool is_complete() const;
  // Call every kLatencyWindow, with the most suspected drive first. Precondition of these three: the drives
  // are reachable.
  void request_probes(const DriveList& suspects);
  // kInconclusive unless the probers agree.
  ProbeVerdict get_link_verdict(const Drive& drive) const;
  ProbeVerdict get_drive_verdict(const Drive& drive) const;

 private:
  // One drive of each probing shard.
  DriveList list_probers() const;
  void choose_probers(const DriveList& suspects);
  ProbeVerdict evaluate_link(const Shard& prober, const Shard& subject, Duration baseline) const;
  ProbeVerdict evaluate_result(const pb::ProbeResult* result, Duration baseline) const;

  ClusterState& state_;
  Outbox& outbox_;
  std::vector<std::string> prober_uuids_;
};

}  // namespace twinblock::manager
