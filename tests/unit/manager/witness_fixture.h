#pragma once

#include "io/commit_counters.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {

class WitnessTest : public MirrorFixture {
 protected:
  // Seven targets keep their majority without the replicas.
  void start_copies(int copy_count = 2, int target_count = 7) {
    start_with_one_group(target_count, 1, copy_count);
    set_copies_completing(false);
    first = &get_replica_target(0);
    second = &get_replica_target(1);
  }
  // The manager sees no replica outlive another, and no commit of the next `write_count` writes.
  void stop_replicas(void (StubTarget::*stop)(), uint64_t write_count = 0) {
    const pb::GroupRecord group = get_group();
    crash_manager(0);
    for (const pb::Replica& replica : group.replicas()) {
      StubTarget& target = get_target(replica.target_name());
      target.drives[0].commit_sequence += write_count;
      (target.*stop)();
    }
    start_manager_process(0);
  }
  // Lets every timeout expire first.
  pb::WaitCause get_lasting_wait() {
    simulation.run_for(90s);
    const pb::ClusterStatus status = get_status();
    const auto problem = std::ranges::find_if(status.problems(), &pb::Problem::wait_cause);
    return problem == status.problems().end() ? pb::WAIT_CAUSE_NONE : problem->wait_cause();
  }
  void expect_serving(const StubTarget& target) {
    EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_NONE);
    EXPECT_EQ(get_group().phase(), pb::GROUP_PHASE_SERVING);
    EXPECT_THAT(describe_replicas(), testing::Contains(target.name));
  }
  static void restart_without_registering(StubTarget& target, int restart_count) {
    for (int count = 0; count < restart_count; ++count) {
      target.start();
      target.crash();
    }
  }
  // It has the name, credential and drives of `original`, on another host.
  StubTarget& clone_target(const StubTarget& original) {
    sim::Process& process = simulation.add_process(original.name, Role::kTarget);
    StubTarget& clone = targets.emplace_back(process, process.get_network(), original.name, addresses);
    clone.address = "clone-of-" + original.address;
    clone.drives = original.drives;
    clone.metadata_revision = original.metadata_revision;
    clone.metadata_term_id = original.metadata_term_id;
    return clone;
  }
  // Precondition: target 1 has a clone of the drive of target 0.
  void expect_late_original_to_register() {
    get_process(targets[0]).pause();
    simulation.run_for(5s);
    get_process(targets[0]).resume();
    simulation.run_for(5s);
    EXPECT_EQ(get_status().targets(0).drives(0).state(), "up");
    EXPECT_THAT(get_status().targets(1).DebugString(), testing::HasSubstr("duplicate"));
  }
  // The next start of `drive` finds another medium or host.
  static void change_hardware(StubDrive& drive, pb::HardwareId* (pb::IncarnationHistory::*get_id)()) {
    (drive.history.*get_id)()->set_change_commit_sequence(drive.commit_sequence);
  }
  void start_clones_at_original_addresses(std::initializer_list<StubTarget*> originals) {
    for (StubTarget* original : originals) get_process(*original).pause();
    simulation.run_for(20s);
    for (const StubTarget* original : originals) {
      StubTarget& clone = clone_target(*original);
      clone.address = original->address;
      change_hardware(clone.drives[0], &pb::IncarnationHistory::mutable_medium);
      clone.start();
    }
  }
  StubTarget& add_target_with(const StubDrive& drive) {
    StubTarget& target = add_target();
    target.drives.push_back(drive);
    return target;
  }
};

}  // namespace twinblock::manager
