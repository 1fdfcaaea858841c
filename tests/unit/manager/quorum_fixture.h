#pragma once

#include "manager/metadata.pb.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {

using Snapshot = std::map<std::string, std::string>;

// The durable state of a target.
struct TargetImage {
  explicit TargetImage(const StubTarget& target)
      : drives(target.drives),
        volumes(target.volumes),
        revision(target.metadata_revision),
        term_id(target.metadata_term_id) {}

  void restore(StubTarget& target) const {
    target.drives = drives;
    target.volumes = volumes;
    target.metadata_revision = revision;
    target.metadata_term_id = term_id;
  }

  void reboot(StubTarget& target) const {
    target.lose_power();
    restore(target);
    target.start();
  }

  std::vector<StubDrive> drives;
  std::map<uint64_t, pb::VolumeState> volumes;
  uint64_t revision;
  uint64_t term_id;
};

class QuorumTest : public MirrorFixture {
 protected:
  // Cuts `first` off, so that it stays up with the replica that it had. Returns its replacement.
  StubTarget& evict_first_replica() {
    get_process(*first).pause();
    simulation.get_fabric().partition(get_process(*first), managers[0].process);
    simulation.run_for(1500ms);
    return get_replica_target(1);
  }
  // The manager returns on `snapshot`, and finds `absent_targets` down and `first` reachable.
  void restart_manager(Snapshot snapshot, const std::vector<StubTarget*>& absent_targets) {
    crash_manager(0);
    for (StubTarget* target : absent_targets) target->crash();
    if (get_process(*first).is_paused()) get_process(*first).resume();
    // Until `first` has given up its connection, with the updates that are queued in it.
    simulation.run_for(15s);
    simulation.get_fabric().heal();
    metadata.content = std::move(snapshot);
    start_manager_process(0);
    simulation.run_for(90s);
  }
  std::vector<StubTarget*> list_targets_without_replicas() {
    std::vector<StubTarget*> result;
    for (StubTarget& target : targets) {
      if (target.count_replicas() == 0) result.push_back(&target);
    }
    return result;
  }
  std::vector<std::pair<StubTarget*, TargetImage>> save_images_except(const StubTarget& excluded_target) {
    std::vector<std::pair<StubTarget*, TargetImage>> images;
    for (StubTarget& target : targets) {
      if (&target != &excluded_target) images.emplace_back(&target, target);
    }
    return images;
  }
  std::vector<pb::WaitCause> list_wait_causes() {
    std::vector<pb::WaitCause> causes;
    for (const pb::ClusterStatus status = get_status(); const pb::Problem& problem : status.problems()) {
      if (problem.wait_cause() != pb::WAIT_CAUSE_NONE) causes.push_back(problem.wait_cause());
    }
    return causes;
  }
  template <typename Record>
  Record load_record(const std::string& key) {
    Record record;
    EXPECT_TRUE(record.ParseFromString(metadata.content.at(key)));
    return record;
  }
  int count_voters() { return load_record<pb::StoredVoters>("voters").names_size(); }
  void expect_former_replica_to_wait(pb::WaitCause cause) {
    EXPECT_EQ(first->drives[0].replicas.begin()->second.installed_epoch(), 1);
    EXPECT_THAT(list_wait_causes(), testing::Contains(cause));
    EXPECT_EQ(get_status().health(), "unavailable");
  }
  // The returning targets prove the metadata stale, and the recovery chooses the current replica.
  void expect_recovery_with(const std::vector<StubTarget*>& absent_targets) {
    for (StubTarget* target : absent_targets) target->start();
    simulation.run_for(5s);
    EXPECT_FALSE(managers[0].manager->is_leader());
    expect_admin("recover_metadata {}");
    EXPECT_TRUE(complete_copies());
    EXPECT_EQ(&get_replica_target(0), second);
  }
  static void hold_votes(const std::vector<StubTarget*>& voters) {
    for (StubTarget* target : voters) target->is_holding_updates = target->is_holding_votes = true;
  }
};

}  // namespace twinblock::manager
