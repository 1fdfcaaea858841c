// The leader's side of S7 and S8: one attempt to pause all writers of a set of volumes at one instant.
//
//   writable attaches wait -> no writer's fence is pending -> ping -> hold -> all confirm -> release ->
//   reports
//
// The race: X is acknowledged in a new layer, and Y, issued after it on any node, lands in an old one. So
// nothing is released until everything that can write is held. That needs the complete set of writers: a
// fenced attachment has left the record and can write until its fence is complete, and a new one could join
// after the hold was sent.
//
// The messages bypass the outbox, because the pause must not contain a commit. They name only committed
// layers.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <span>

#include "manager/state/cluster_state.h"
#include "manager/term_handler.h"

namespace twinblock::manager {

using VolumeList = std::vector<std::shared_ptr<Volume>>;

struct HoldResult {
  Status status;                   // OK if every writer has accepted the release.
  bool is_released = false;        // The release has been sent, so any writer may have adopted its layer.
  bool has_early_adopter = false;  // A writer had the prepared layer when it confirmed the hold.
  Duration pause{};                // From the sending of the hold to the last report of the release.
  std::vector<AttachmentId> writer_ids;  // Those to which the release was sent.
  VolumeList adopted_volumes;  // After a release: those whose remaining writers have all reported the layer.
};

// Fails unless the node of each writer is connected, and can hold writes. The error names the node.
Status check_writer_nodes(const ClusterState& state, const Volume& volume);

class HoldCoordinator {
 public:
  HoldCoordinator(ClusterState& state, SessionTable& sessions) : state_(state), sessions_(sessions) {}

  // Releases the writers of each volume into its prepared layer, or into the live one if it has none. It
  // takes at most three times `drain_timeout`, and kReleaseWindow. The status is kTimeout if more time could
  // help. Precondition: no other attempt has one of the volumes, and their layers are committed.
  Task<HoldResult> run_attempt(std::span<const std::shared_ptr<Volume>> volumes, Duration drain_timeout);
  void handle_report(const Node& node, const pb::HoldReport& report);
  void handle_close(SessionId id);

 private:
  struct Participant {
    std::string node_name;
    pb::ControlMessage message;
    bool is_awaited = false;
  };
  // The steps of one attempt id.
  struct Exchange {
    Exchange(HoldCoordinator& owner, std::span<const std::shared_ptr<Volume>> volumes,
             Duration drain_timeout);
    Exchange(const Exchange&) = delete;
    Exchange& operator=(const Exchange&) = delete;
    ~Exchange() { coordinator.exchanges_.erase(attempt_id); }
    void record_answer(Participant& participant, Status answer);

    HoldCoordinator& coordinator;
    uint64_t attempt_id;
    std::map<SessionId, Participant> participants;
    std::vector<AttachmentId> writer_ids;
    pb::HoldStep step = pb::HOLD_STEP_PING;
    size_t awaited_count = 0;
    Status first_refusal;  // Of this step.
    boost::unordered_flat_set<AttachmentId> adopted_ids;
    bool has_early_adopter = false;
    WaitQueue answers;
  };

  Status check_writers(std::span<const std::shared_ptr<Volume>> volumes) const;
  // Also fails if a writer of `exchange` has gone.
  Status check_unchanged_writers(std::span<const std::shared_ptr<Volume>> volumes,
                                 const Exchange& exchange) const;
  Task<Status> ping_writers(std::span<const std::shared_ptr<Volume>> volumes, Duration drain_timeout,
                            std::optional<Exchange>& exchange);
  void send_step(Exchange& exchange, pb::HoldStep step);
  Task<Status> run_step(Exchange& exchange, pb::HoldStep step, TimePoint deadline);

  ClusterState& state_;
  SessionTable& sessions_;
  uint64_t last_attempt_id_ = 0;
  std::map<uint64_t, Exchange*> exchanges_;  // By attempt id.
};

}  // namespace twinblock::manager
