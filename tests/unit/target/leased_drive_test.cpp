#include "store/medium_nonce.h"
#include "target/medium_claims.h"
#include "unit/target/target_fixture.h"

namespace twinblock::test {
namespace {

// As seen from another host.
class NoHostLocks final : public HostLocks {
 public:
  std::string get_namespace_id() const override { return {}; }
  void set_lock(uint64_t /*lock_id*/, bool /*is_held*/) override {}
  bool is_held_by_other_process(uint64_t /*lock_id*/) override { return false; }
};

class LeasedDriveTest : public testing::Test {
 protected:
  LeasedDriveTest() {
    EXPECT_TRUE(simulation.run_task(owner.acquire_lease({})).is_ok());
    simulation.run_for(100ms);
  }
  void make_slots_unreadable() {
    for (const NonceSlot slot : {NonceSlot::kTarget, NonceSlot::kTakeoverRequest})
      disk->make_unreadable(uint64_t{to_integer(slot)} * kBlockSize);
  }
  bool can_write(Drive& drive) {
    return simulation.run_task(write_nonce(drive, NonceSlot::kFormatCommand, 1)).is_ok();
  }

  sim::Simulation simulation{1};
  sim::Process& first_process = simulation.add_process("first");
  sim::Process& second_process = simulation.add_process("second");
  std::shared_ptr<sim::Disk> disk = simulation.create_disk("disk", 4 << 20);
  NoHostLocks locks;
  LeasedDrive owner{first_process, disk->open(first_process), locks, "first"};
  LeasedDrive contender{second_process, disk->open(second_process), locks, "second"};
};

TEST_F(LeasedDriveTest, UnreadableSlotsAdmitNoSecondWriter) {
  make_slots_unreadable();
  const bool is_acquired = simulation.run_task(contender.acquire_lease({})).is_ok();
  EXPECT_NE(is_acquired, can_write(owner));
}

TEST_F(LeasedDriveTest, UnreadableSlotsHideNoTakeover) {
  first_process.pause();
  ASSERT_TRUE(simulation.run_task(contender.acquire_lease({})).is_ok());
  simulation.run_for(100ms);
  make_slots_unreadable();
  first_process.resume();
  const bool can_owner_write = can_write(owner);
  EXPECT_NE(can_owner_write, can_write(contender));
}

TEST_F(LeasedDriveTest, OwnerRewritesBothUnreadableSlots) {
  make_slots_unreadable();
  simulation.run_for(5s);
  EXPECT_TRUE(disk->get_unreadable_offsets().empty());
  EXPECT_TRUE(can_write(owner));
}

TEST(SlowLeasedDrive, IsHungOnlyIfItCompletesNoIo) {
  NoHostLocks locks;
  MediumClaims claims(locks);
  ScriptedCluster cluster(2);
  ScriptedTarget& target = *cluster.targets[0];
  target.options.medium_claims = &claims;
  cluster.start_target(0);
  cluster.activate_epoch({{0}, {1}});
  const auto is_hung = [&] { return target.heartbeat.drives(0).health() == pb::DRIVE_HEALTH_HUNG; };
  sim::DiskFaults& faults = target.disks[0]->faults;
  faults.latency = 1900ms;
  for (uint32_t block = 0; block < 10; ++block) {
    cluster.get_client(0, kWriter).send(cluster.make_write(block, {1, 1}, 'a'));
    ASSERT_FALSE(cluster.simulation.run_until(is_hung, 10s));
  }
  faults.is_hung = true;
  cluster.get_client(0, kWriter).send(cluster.make_write(10, {1, 1}, 'a'));
  EXPECT_TRUE(cluster.simulation.run_until(is_hung, 4s));
}

}  // namespace
}  // namespace twinblock::test
