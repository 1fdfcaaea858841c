// R9 and E4: a group serves without an operator while its reachable drives have every acknowledged write.
#include "unit/client/eviction_fixture.h"

namespace twinblock {
namespace {

class AutomaticSalvageTest : public EvictionFixture {
 protected:
  void write_after_eviction() {
    for (int index = 0; index < 8; ++index) write_chunk(index, 0x40 + index);
  }

  void expect_to_serve_from(Target& target) {
    ASSERT_TRUE(wait_until([&] { return is_serving_from(target); })) << get_status().DebugString();
    for (Target& other : targets_) other.disk->faults = {};
    expect_intact_volume();
  }

  void expect_recovery_wait() {
    const pb::ClusterStatus status = get_status();
    EXPECT_EQ(status.health(), "unavailable");
    EXPECT_EQ(std::ranges::count(status.problems(), pb::WAIT_CAUSE_RECOVERING, &pb::Problem::wait_cause), 1);
  }

  Target& write_to_successor_alone() {
    evict_replica(*first_);
    Target& successor = get_replica_target(1);
    fabric_.partition(writer_->process, second_->process);
    fabric_.partition(successor.process, second_->process);
    start_io(writer_->volume->write((kChunkCount - 1) * kChunkBytes, half_written_data_));
    simulation_.run_for(50ms);
    writer_->process.pause();
    return successor;
  }

  // The salvage cannot end, because its destination reaches only the manager.
  void start_stuck_salvage() {
    evict_replica(*first_);
    write_after_eviction();
    for (const Target& target : targets_) {
      if (&target != first_) fabric_.partition(first_->process, target.process);
    }
    second_->shard.reset();
    second_->disk->faults = {};
    simulation_.run_for(10s);
    ASSERT_TRUE(get_group().is_automatic_salvage());
  }

  const Bytes half_written_data_ = make_bytes(0x77);
};

TEST_F(AutomaticSalvageTest, UsesAnEvictedReplicaThatHasRejoined) {
  evict_replica(*first_);
  write_after_eviction();
  first_->disk->faults = {};
  ASSERT_TRUE(wait_until([this] { return get_replica_state(*first_) == pb::REPLICA_STATE_SYNCING; }));
  write_chunk(9, 0x59);
  second_->shard.reset();
  expect_to_serve_from(*first_);
}

TEST_F(AutomaticSalvageTest, UsesTheWritesOfAFormerSuccessor) {
  evict_replica(*first_);
  write_after_eviction();
  simulation_.run_for(2s);
  Target& successor = get_replica_target(1);
  successor.process.pause();
  ASSERT_TRUE(wait_until([&] { return !get_replica_state(successor); }));
  successor.process.resume();
  write_chunk(9, 0x59);
  simulation_.run_for(2s);
  second_->shard.reset();
  first_->disk->faults = {};
  expect_to_serve_from(*first_);
}

TEST_F(AutomaticSalvageTest, ReturnedMirrorEndsASalvageThatIsStuck) {
  start_stuck_salvage();
  expect_recovery_wait();
  start_target(*second_);
  expect_to_serve_from(*second_);
}

TEST_F(AutomaticSalvageTest, ContinuesIfTheReturnedMirrorFailsAgain) {
  start_stuck_salvage();
  Target& successor = get_replica_target(1);
  fabric_.partition(second_->process, successor.process);
  start_target(*second_);
  ASSERT_TRUE(wait_until([this] { return &get_replica_target(0) == second_; }));
  second_->shard.reset();
  first_->disk->faults = {};
  fabric_.heal();
  expect_to_serve_from(*first_);
}

TEST_F(AutomaticSalvageTest, ReturnedMirrorNeedsNoSourceThatItCannotReach) {
  start_stuck_salvage();
  fabric_.partition(second_->process, get_replica_target(1).process);
  start_target(*second_);
  expect_to_serve_from(*second_);
}

TEST_F(AutomaticSalvageTest, ReturnedMirrorDisprovesACorruptWriteOfTheSuccessor) {
  Target& successor = write_to_successor_alone();
  damage_blocks(successor, 0x77);
  second_->shard.reset();
  for (Target& target : targets_) target.disk->faults = {};
  fabric_.heal();
  simulation_.run_for(10s);
  ASSERT_TRUE(get_group().is_automatic_salvage());
  start_target(*second_);
  expect_to_serve_from(*second_);
}

// Its drive may be full, and the group admits no discard until the salvage ends.
TEST_F(AutomaticSalvageTest, ReturnedMirrorStoresNoUnacknowledgedWriteOfTheSuccessor) {
  Target& successor = write_to_successor_alone();
  second_->shard.reset();
  second_->disk->faults = {};
  fabric_.heal();
  fabric_.partition(first_->process, successor.process);
  simulation_.run_for(10s);
  ASSERT_TRUE(get_group().is_automatic_salvage());
  start_target(*second_);
  expect_to_serve_from(*second_);
}

class DisconnectedMergeTest : public AutomaticSalvageTest {
 protected:
  void restart_disconnected_mirrors() {
    fabric_.partition(first_->process, second_->process);
    for (Target* mirror : {first_, second_}) mirror->shard.reset();
    for (Target* mirror : {first_, second_}) start_target(*mirror);
  }
};

TEST_F(DisconnectedMergeTest, ReplicaWithAWitnessServesWithoutItsMirror) {
  restart_disconnected_mirrors();
  wait_until_healthy();
  expect_intact_volume();
}

TEST_F(DisconnectedMergeTest, ReplicasWithoutAWitnessAreUnavailableUntilTheLinkReturns) {
  first_->commit_counters = second_->commit_counters = nullptr;
  restart_disconnected_mirrors();
  simulation_.run_for(30s);
  expect_recovery_wait();
  EXPECT_EQ(salvage_volume().get_code(), ErrorCode::kBusy);
  fabric_.heal();
  wait_until_healthy();
  expect_intact_volume();
}

}  // namespace
}  // namespace twinblock
