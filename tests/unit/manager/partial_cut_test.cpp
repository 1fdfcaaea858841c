// Network cuts that leave every process running.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

class PartialCutTest : public MirrorFixture {
 protected:
  void enable_probes() {
    for (StubTarget& target : targets) {
      target.can_reach = [this, &target](const std::string& name) {
        return !cut_links_.contains({target.name, name});
      };
    }
  }
  // Only the probes notice it.
  void cut_direction(const StubTarget& source, const StubTarget& destination) {
    cut_links_.emplace(source.name, destination.name);
  }
  void cut_mirrors(StubTarget& reporter, const StubTarget& peer) {
    cut_direction(reporter, peer);
    cut_direction(peer, reporter);
    reporter.unreachable_targets.push_back(peer.name);
  }
  void heal_links() { cut_links_.clear(); }

 private:
  std::set<std::pair<std::string, std::string>> cut_links_;
};

TEST_F(PartialCutTest, BothMirrorsStayWithoutProbeResults) {
  start();
  cut_mirrors(*second, *first);
  simulation.run_for(20s);
  EXPECT_THAT(describe_replicas(), ElementsAre(first->name, second->name));
}

TEST_F(PartialCutTest, BothMirrorsStayIfBothAreIsolated) {
  start(6);
  enable_probes();
  cut_mirrors(*second, *first);
  for (const StubTarget& peer : targets) {
    cut_direction(peer, *first);
    cut_direction(peer, *second);
  }
  const uint32_t epoch = get_group().epoch();
  simulation.run_for(60s);
  EXPECT_EQ(get_group().epoch(), epoch);
}

TEST_F(PartialCutTest, MirrorThatCannotSendToTheReplacementLeaves) {
  start(3);
  enable_probes();
  cut_mirrors(*second, *first);
  for (const StubTarget& peer : targets) cut_direction(*first, peer);
  simulation.run_for(5s);
  EXPECT_THAT(describe_replicas(), ElementsAre(second->name, EndsWith("syncing")));
}

TEST_F(PartialCutTest, RemovedMirrorServesAgainIfTheOtherFailsDuringTheCopy) {
  start();
  enable_probes();
  for (StubTarget& target : targets) target.completes_handovers = true;
  cut_mirrors(*second, *first);
  simulation.run_for(5s);
  ASSERT_THAT(describe_replicas(), ElementsAre(first->name, EndsWith("syncing")));
  first->crash();
  simulation.run_for(5s);
  EXPECT_TRUE(get_group().is_automatic_salvage());
}

TEST_F(PartialCutTest, RemovedMirrorReturnsOnlyAfterTheCut) {
  start();
  enable_probes();
  cut_mirrors(*second, *first);
  simulation.run_for(5s);
  second->unreachable_targets.clear();
  const uint32_t epoch = get_group().epoch();
  simulation.run_for(90s);
  EXPECT_EQ(get_group().epoch(), epoch);
  heal_links();
  simulation.run_for(35s);
  EXPECT_THAT(describe_replicas(), testing::Contains(second->name + " syncing"));
}

TEST_F(PartialCutTest, ReplacementWithTheNewWritesStaysWhenItIsCutToo) {
  start(5);
  enable_probes();
  cut_mirrors(*second, *first);
  simulation.run_for(5s);
  StubTarget& replacement = get_replica_target(1);
  cut_mirrors(replacement, *first);
  simulation.run_for(5s);
  ASSERT_THAT(describe_replicas(),
              ElementsAre(first->name, replacement.name + " syncing", EndsWith("syncing")));
  get_replica_target(2).completes_copies = true;
  EXPECT_TRUE(wait_for_health("ok", 5s));
}

TEST_F(PartialCutTest, ManagerThatLosesHalfOfTheTargetsInstallsNoEpoch) {
  start();
  set_copies_completing(true);
  size_t install_count = 0;
  for (StubTarget& target : targets) {
    target.update_observer = [&](const pb::TargetUpdate& update) { install_count += update.installs_size(); };
  }
  for (const Duration offset : {0ms, 100ms, 200ms, 300ms, 400ms, 500ms}) {
    StubTarget& member = get_replica_target(0);
    StubTarget& voter = *std::ranges::find(targets, 0U, &StubTarget::count_replicas);
    install_count = 0;
    simulation.get_fabric().block_link(get_process(member), managers[0].process);
    simulation.run_for(offset);
    simulation.get_fabric().block_link(get_process(voter), managers[0].process);
    simulation.run_for(5s);
    EXPECT_EQ(install_count, 0U) << "with the second cut after " << offset / 1ms << " ms";
    simulation.get_fabric().heal();
    simulation.run_for(90s);
  }
}

}  // namespace
}  // namespace twinblock::manager
