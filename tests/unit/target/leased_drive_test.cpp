#include <gtest/gtest-spi.h>

#include "store/medium_nonce.h"
#include "target/lease_holder.h"
#include "target/medium_claims.h"
#include "unit/target/target_fixture.h"

namespace twinblock::test {
namespace {

constexpr const char* kLeasedDriveUuid = "drive-1";

// As seen from another host.
class NoHostLocks final : public HostLocks {
 public:
  std::string get_namespace_id() const override { return {}; }
  void set_lock(uint64_t /*lock_id*/, bool /*is_held*/) override {}
  bool is_held_by_other_process(uint64_t /*lock_id*/) override { return false; }
};

// Its slot for takeover requests stays unreadable after a write.
class DefectiveRequestSlotDrive final : public WriteFilteringDrive {
 public:
  explicit DefectiveRequestSlotDrive(std::unique_ptr<Drive> drive)
      : WriteFilteringDrive(*drive), owned_drive_(std::move(drive)) {}

  Task<Status> read_uncached(uint64_t offset_bytes, MutableByteSpan data) override {
    if (offset_bytes == uint64_t{to_integer(NonceSlot::kTakeoverRequest)} * kBlockSize)
      co_return ErrorCode::kIoError;
    co_return co_await drive_->read_uncached(offset_bytes, data);
  }
  Task<Status> write_durably(uint64_t offset_bytes, ByteSpan data) override {
    return drive_->write_durably(offset_bytes, data);
  }
  Task<Status> write(std::span<const DriveWrite> writes) override { return drive_->write(writes); }

 private:
  std::unique_ptr<Drive> owned_drive_;
};

class LeasedDriveTest : public testing::Test {
 protected:
  LeasedDriveTest() {
    format_medium(kLeasedDriveUuid);
    EXPECT_TRUE(simulation.run_task(owner.acquire_lease(kLeasedDriveUuid, {})).is_ok());
    simulation.run_for(100ms);
  }
  void format_medium(const std::string& drive_uuid) {
    const std::unique_ptr<Drive> drive = disk->open(second_process);
    EXPECT_TRUE(simulation.run_task(format_drive(second_process, *drive, {drive_uuid, "cluster-1"}, {}, true))
                    .is_ok());
  }
  void zero_blocks(uint32_t first_block, uint32_t block_count) {
    disk->write_bytes(uint64_t{first_block} * kBlockSize, std::vector<std::byte>(block_count * kBlockSize));
  }
  Task<> store_write_result(Drive& drive) {
    write_status = co_await write_nonce(drive, NonceSlot::kFormatCommand, 1);
  }
  void start_write(Drive& drive) { owner_tasks.spawn(store_write_result(drive)); }
  Status wait_for_write() {
    simulation.run_until([&] { return write_status.has_value(); }, 60s);
    return write_status.value_or(Status(ErrorCode::kTimeout, "the write has not completed"));
  }
  // Returns whether the owner's write changes the medium after a takeover during a pause of the owner.
  bool is_written_after_takeover() {
    first_process.pause();
    EXPECT_TRUE(simulation.run_task(contender.acquire_lease(kLeasedDriveUuid, {})).is_ok());
    EXPECT_TRUE(simulation.run_task(write_nonce(contender, NonceSlot::kFormatCommand, 2)).is_ok());
    first_process.resume();
    EXPECT_NE(wait_for_write().get_code(), ErrorCode::kTimeout);
    return *simulation.run_task(read_nonce(contender, NonceSlot::kFormatCommand)) != 2;
  }
  void make_slots_unreadable() {
    for (const NonceSlot slot : {NonceSlot::kTarget, NonceSlot::kTakeoverRequest})
      disk->make_unreadable(uint64_t{to_integer(slot)} * kBlockSize);
  }
  std::optional<std::string> read_holder_name() {
    const auto holder = simulation.run_task(read_lease_holder(contender, locks, "second"));
    return holder ? std::optional(holder->target_name) : std::nullopt;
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
  SpaceAwaitingDrive awaiting_owner{first_process, owner, [](const Status&) {}};
  std::optional<Status> write_status;
  TaskScope owner_tasks{first_process};
};

TEST_F(LeasedDriveTest, UnreadableSlotsAdmitNoSecondWriter) {
  make_slots_unreadable();
  const bool is_acquired = simulation.run_task(contender.acquire_lease(kLeasedDriveUuid, {})).is_ok();
  EXPECT_NE(is_acquired, can_write(owner));
}

// The owner reads both slots. On a slow drive, it skips its own while the request is erased.
TEST_F(LeasedDriveTest, TakeoverWithoutAReadableRequestStopsTheOwner) {
  disk->faults.extra_read_latency = 300ms;
  LeasedDrive successor(second_process,
                        std::make_unique<DefectiveRequestSlotDrive>(disk->open(second_process)), locks,
                        "second");
  ASSERT_TRUE(simulation.run_task(successor.acquire_lease(kLeasedDriveUuid, {})).is_ok());
  EXPECT_FALSE(can_write(owner));
  EXPECT_TRUE(can_write(successor));
}

TEST_F(LeasedDriveTest, UnreadableSlotsHideNoTakeover) {
  first_process.pause();
  ASSERT_TRUE(simulation.run_task(contender.acquire_lease(kLeasedDriveUuid, {})).is_ok());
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

TEST_F(LeasedDriveTest, IdleOwnerOutlastsAFailureOfEveryIo) {
  disk->faults.failing_read_count = disk->faults.failing_write_count = UINT32_MAX;
  simulation.run_for(10s);
  disk->faults = {};
  EXPECT_TRUE(can_write(owner));
}

TEST_F(LeasedDriveTest, WriteThatAwaitsAStalledRenewalNoticesATakeover) {
  first_process.pause();
  simulation.run_for(5s);
  start_write(owner);
  const uint64_t read_count = disk->statistics.read_count;
  first_process.resume();
  ASSERT_TRUE(simulation.run_until([&] { return disk->statistics.read_count > read_count; }, 1s));
  EXPECT_FALSE(is_written_after_takeover());
  EXPECT_EQ(wait_for_write().get_code(), ErrorCode::kIoError);
}

TEST_F(LeasedDriveTest, WriteCompletesIfEveryRenewalOutlastsATakeover) {
  disk->faults.extra_read_latency = 4s;
  simulation.run_for(10s);
  start_write(owner);
  EXPECT_TRUE(wait_for_write().is_ok());
}

TEST_F(LeasedDriveTest, PausedOwnerNoticesAFormat) {
  first_process.pause();
  ASSERT_TRUE(simulation.run_task(check_no_lease(second_process, *disk->open(second_process))).is_ok());
  disk->erase_content();
  format_medium("drive-2");
  first_process.resume();
  EXPECT_FALSE(can_write(owner));
}

TEST_F(LeasedDriveTest, OwnerNoticesAFormatThatItHasSeenUnfinished) {
  disk->erase_content();
  simulation.run_for(1s);
  format_medium("drive-2");
  simulation.run_for(1s);
  EXPECT_FALSE(can_write(owner));
}

TEST_F(LeasedDriveTest, ZeroedSectorsAreNoFormat) {
  for (const uint32_t first_block : {2, 0}) {
    zero_blocks(first_block, 32);
    simulation.run_for(5s);
    EXPECT_TRUE(can_write(owner)) << first_block;
  }
}

TEST_F(LeasedDriveTest, NoSpaceForTheLeaseEndsAWrite) {
  const uint64_t offset_bytes = uint64_t{to_integer(NonceSlot::kTakeoverRequest)} * kBlockSize;
  // A hole refuses writes as a shared extent does.
  ASSERT_TRUE(simulation.run_task(owner.deallocate(offset_bytes, kBlockSize)).is_ok());
  disk->faults.is_full = true;
  disk->make_unreadable(offset_bytes);
  simulation.run_for(1s);
  disk->faults.is_full = false;
  start_write(awaiting_owner);
  EXPECT_EQ(wait_for_write().get_code(), ErrorCode::kIoError);
}

// Not promised. A target therefore takes over only from an owner that is known to have stopped.
TEST_F(LeasedDriveTest, SubmittedWriteCanFollowATakeover) {
  disk->faults.latency = 10ms;
  start_write(owner);
  simulation.run_for(1ms);
  EXPECT_TRUE(is_written_after_takeover());
}

TEST_F(LeasedDriveTest, PausedOwnerStaysTheHolderDespiteAnUnreadableSlot) {
  first_process.pause();
  simulation.run_for(1h);
  EXPECT_EQ(read_holder_name(), "first");
  disk->make_unreadable(uint64_t{to_integer(NonceSlot::kTarget)} * kBlockSize);
  EXPECT_EQ(read_holder_name(), "first");
}

TEST_F(LeasedDriveTest, NoWriteFollowsARelease) {
  simulation.run_task(owner.release_lease());
  start_write(owner);
  EXPECT_EQ(wait_for_write().get_code(), ErrorCode::kTimeout);
  EXPECT_EQ(read_holder_name(), std::nullopt);
  owner.close();
  EXPECT_EQ(wait_for_write().get_code(), ErrorCode::kIoError);
}

TEST_F(LeasedDriveTest, ReleaseWaitsForASubmittedWrite) {
  disk->faults.latency = 5s;
  start_write(owner);
  simulation.run_for(1ms);
  disk->faults.latency = 1ms;
  simulation.run_task(owner.release_lease());
  ASSERT_FALSE(write_status.has_value());
  EXPECT_EQ(read_holder_name(), "first");
}

TEST_F(LeasedDriveTest, ReleaseKeepsTheLeaseOfASuccessor) {
  first_process.pause();
  ASSERT_TRUE(simulation.run_task(contender.acquire_lease(kLeasedDriveUuid, {})).is_ok());
  first_process.resume();
  simulation.run_task(owner.release_lease());
  EXPECT_EQ(read_holder_name(), "second");
}

class SlowLeasedDrive : public testing::Test {
 protected:
  SlowLeasedDrive() {
    target.options.medium_claims = &claims;
    cluster.start_target(0);
    cluster.activate_epoch({{0}, {1}});
  }
  bool is_hung_after_write(uint32_t block, Duration timeout) {
    cluster.get_client(0, kWriter).send(cluster.make_write(block, {1, 1}, 'a'));
    return cluster.simulation.run_until(
        [&] { return target.heartbeat.drives(0).health() == pb::DRIVE_HEALTH_HUNG; }, timeout);
  }

  NoHostLocks locks;
  MediumClaims claims{locks};
  ScriptedCluster cluster{2};
  ScriptedTarget& target = *cluster.targets[0];
  sim::DiskFaults& faults = target.disks[0]->faults;
};

TEST_F(SlowLeasedDrive, IsHungOnlyIfItCompletesNoIo) {
  faults.latency = 1900ms;
  for (uint32_t block = 0; block < 10; ++block) ASSERT_FALSE(is_hung_after_write(block, 10s));
  faults.is_hung = true;
  EXPECT_TRUE(is_hung_after_write(10, 4s));
}

using KnownIssueOfSlowDrives = SlowLeasedDrive;

TEST_F(KnownIssueOfSlowDrives, SerialDeviceIsNotHung) {
  faults.serial_service_time = 1600ms;
  bool is_hung = false;
  for (uint32_t block = 0; block < 10 && !is_hung; ++block) is_hung = is_hung_after_write(block, 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_hung), "is_hung");
}

TEST_F(SlowLeasedDrive, DriveThatFailsEveryIoAfterItsLeaseHasEndedIsFailed) {
  cluster.simulation.run_for(1s);
  faults.failing_read_count = faults.failing_write_count = UINT32_MAX;
  cluster.simulation.run_for(10s);
  EXPECT_FALSE(is_hung_after_write(0, 10s));
  EXPECT_EQ(target.heartbeat.drives(0).health(), pb::DRIVE_HEALTH_FAILED);
}

}  // namespace
}  // namespace twinblock::test
