// S6 to S9: closes the live layers of a set of volumes at one instant, and records them as a snapshot.
//
//   prepare a layer -> hold and release the writers -> publish the layer, and fence -> add the snapshot
//
// The race: after a release that only some writers have accepted, the others write to the old layer while
// those write to the new one. No later release can undo that, and a new leader cannot know whether there was
// one. So only the first release of a layer, in the term that prepared it, yields a snapshot. Every other
// prepared layer is completed in the background, for each volume alone, and the command prepares new ones.
#pragma once

#include <functional>

#include "io/task_scope.h"
#include "manager/snapshots/hold_coordinator.h"
#include "manager/volumes/volume_reconciler.h"

namespace twinblock::manager {

constexpr Duration kCutTimeout = 90s;

struct CutRequest {
  std::vector<std::string> volume_names;
  std::string snapshot_name;      // If empty, the cut adds no snapshot.
  uint64_t creation_time_ms = 0;  // For the snapshot's record. A manager has no calendar clock.
  Duration timeout = kCutTimeout;
};

struct CutResult {
  Duration pause{};  // See HoldResult.
  int invalid_cut_count = 0;
};

class CutService {
 public:
  CutService(ClusterState& state, VolumeReconciler& reconciler, Outbox& outbox, SessionTable& sessions);

  // Returns once the drives have stored the snapshot. After a failure, some of the volumes may have it.
  Task<Result<CutResult>> run_cut(CutRequest request);
  // One attempt of S7 and S8 in the live layers, for the simulator. Fails with kBusy during a cut.
  Task<Result<HoldResult>> hold_writes(std::vector<std::string> volume_names, Duration drain_timeout);
  // Runs `task`, which may await those two, until the term ends.
  void spawn_task(Task<> task) { tasks_.spawn(std::move(task)); }

  // Call directly before a writable attach. If it returns false, wait for Volume::changes and call it again.
  bool admit_writer(Volume& volume);
  HoldCoordinator& get_hold_coordinator() { return holds_; }

 private:
  using VolumeStep = std::function<Task<Status>(std::shared_ptr<Volume>)>;

  Result<VolumeList> find_volumes(const std::vector<std::string>& names);
  Status check_unclaimed(const VolumeList& volumes) const;
  // Polls `check` until it succeeds, fails with kNotFound or kUnsupportedVersion, or `deadline` has passed.
  Task<Status> wait_until_ok(std::function<Status()> check, TimePoint deadline);
  // Runs `step` for a bounded number of volumes at a time. The first failure cancels the others.
  Task<Status> run_for_each_volume(const VolumeList& volumes, VolumeStep step);

  // The status of the value is an error after an invalid cut.
  Task<Result<HoldResult>> run_one_cut(const VolumeList& volumes, const CutRequest& request,
                                       TimePoint deadline);
  Task<Status> prepare_layer(std::shared_ptr<Volume> volume, TimePoint deadline);
  Task<Status> wait_for_prepared_layer(std::shared_ptr<Volume> volume, TimePoint deadline);
  // One attempt. After a timeout, it doubles `drain_timeout`.
  Task<HoldResult> try_release(const VolumeList& volumes, Duration& drain_timeout);
  // Repeats it until the release has been sent.
  Task<Result<HoldResult>> release_writers(const VolumeList& volumes, TimePoint deadline);
  void publish_due_layer(Volume& volume);
  Task<Status> publish_and_fence(std::shared_ptr<Volume> volume, TimePoint deadline);
  Task<Status> add_snapshot(std::shared_ptr<Volume> volume, pb::SnapshotRecord snapshot, TimePoint deadline);
  void end_claim(const std::shared_ptr<Volume>& volume);
  Task<> complete_prepared_layer(std::shared_ptr<Volume> volume);

  ClusterState& state_;
  Environment& environment_ = state_.environment;
  VolumeReconciler& reconciler_;
  Outbox& outbox_;
  HoldCoordinator holds_;
  // The volumes on which a command or complete_prepared_layer() works, which include all with a prepared
  // layer. The value is the result of the latter's last attempt.
  boost::unordered_flat_map<VolumeId, Status> claims_;
  // All their writers have adopted the prepared layer, so no other may attach before it is published.
  boost::unordered_flat_set<VolumeId> due_ids_;
  Semaphore completion_permits_;
  TaskScope tasks_{environment_};
};

}  // namespace twinblock::manager
