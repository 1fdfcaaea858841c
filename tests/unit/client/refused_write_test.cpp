// C7: writes that do not fit on one replica, and are larger than its repair reserve.
#include <gtest/gtest-spi.h>

#include <ranges>

#include "protocol/drive_checksum.h"
#include "protocol/group_record.h"
#include "sim_environment/commit_counters.h"
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

constexpr uint64_t kMib = 1 << 20;
constexpr uint64_t kReadBytes = 128 << 10;
constexpr uint64_t kRefusedBytes = 8 * kMib;

pb::AdminRequest make_wide_volume_request(const std::string& name, uint64_t size_bytes) {
  pb::AdminRequest request;
  request.mutable_create_volume()->set_name(name);
  request.mutable_create_volume()->set_size_bytes(size_bytes);
  request.mutable_create_volume()->set_copy_count(3);
  return request;
}

class RefusedWriteTest : public ClientTest {
 protected:
  using ErrorCodes = std::set<ErrorCode>;

  void SetUp() override {
    ClientTest::SetUp();
    large_ = &get_replica_target(0);
    former_ = &get_replica_target(1);
    for (Target& target : targets_) {
      if (&target != large_ && &target != former_) target.shard.reset();
    }
    // Its later crash is no reboot.
    former_->shard.reset();
    former_->commit_counters = &counters_;
    start_target(*former_);
    small_ = &targets_.emplace_back(simulation_.add_process("target-small", Role::kTarget),
                                    simulation_.create_disk("small", 8 * kMib));
    start_target(*small_);
    simulation_.run_for(30s);
  }

  void TearDown() override { former_->shard.reset(); }  // It refers to counters_.

  void replace_mirror_by_small_drive() {
    former_->shard.reset();
    simulation_.run_for(60s);
    ASSERT_EQ(show_volume().groups(0).replicas_size(), 2);
    ASSERT_TRUE(&get_replica_target(0) == small_ || &get_replica_target(1) == small_);
  }

  // The large mirrors answer first.
  void send_refused_write(Client& client) {
    small_->disk->faults.latency = 5ms;
    ASSERT_EQ(write_bytes(client, 8 * kMib, make_bytes(2, kRefusedBytes)), ErrorCode::kNoSpace);
    small_->disk->faults.latency = large_->disk->faults.latency;
  }

  void fill_small_drive(Client& client) {
    ASSERT_EQ(write_bytes(client, 0, make_bytes(1, 5 * kMib)), ErrorCode::kOk);
    ASSERT_EQ(wait_for(start_io(client.volume->write_zeroes(8 * kMib, kRefusedBytes))), ErrorCode::kOk);
    send_refused_write(client);
  }

  // Returns the errors. Each block that is read must have `previous_value` or the value of the refused write.
  ErrorCodes read_refused_range(Client& client, uint8_t previous_value = 0) {
    ErrorCodes errors;
    Bytes data(kReadBytes);
    for (uint64_t offset_bytes = 8 * kMib; offset_bytes < 16 * kMib; offset_bytes += kReadBytes) {
      if (const ErrorCode code = wait_for(start_io(client.volume->read(offset_bytes, data)));
          code != ErrorCode::kOk) {
        errors.insert(code);
        continue;
      }
      for (size_t start = 0; start < kReadBytes; start += kBlockSize) {
        const ByteSpan block = ByteSpan(data).subspan(start, kBlockSize);
        EXPECT_TRUE(std::ranges::equal(block, make_bytes(previous_value)) ||
                    std::ranges::equal(block, make_bytes(2)));
      }
    }
    return errors;
  }

  void salvage_without_large_drive() {
    large_->shard.reset();
    start_target(*former_);
    simulation_.run_for(30s);
    pb::AdminRequest request;
    request.mutable_salvage_volume()->set_name("data");
    request.mutable_salvage_volume()->add_assumed_lost(large_->process.get_name());
    run_admin(request);
  }

  void expect_equal_copies(const std::string& name = "data") {
    const VerificationReport report = verify_copies(name);
    EXPECT_TRUE(report.are_copies_identical()) << report.differing_block_count;
  }

  sim::HostCounters counters_;
  Target* large_ = nullptr;
  Target* former_ = nullptr;
  Target* small_ = nullptr;
};

TEST_F(RefusedWriteTest, RangeIsReadableAfterADetachWithThreeCopies) {
  run_admin(make_wide_volume_request("wide", 16 * kMib));
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 10s, "wide");
  ASSERT_NO_FATAL_FAILURE(fill_small_drive(writer));
  ASSERT_EQ(wait_for(start_io(writer.volume->detach())), ErrorCode::kOk);
  simulation_.run_for(12s);
  EXPECT_EQ(read_refused_range(attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 10s, "wide")), ErrorCodes());
  expect_equal_copies("wide");
}

TEST_F(RefusedWriteTest, RangeIsReadableAfterADetachBesideAnotherWriter) {
  ASSERT_NO_FATAL_FAILURE(replace_mirror_by_small_drive());
  Client& writer = attach(pb::ATTACHMENT_MODE_SHARED);
  Client& other_writer = attach(pb::ATTACHMENT_MODE_SHARED);
  ASSERT_NO_FATAL_FAILURE(fill_small_drive(writer));
  ASSERT_EQ(write_bytes(other_writer, 0, make_bytes(1)), ErrorCode::kOk);
  ASSERT_EQ(wait_for(start_io(writer.volume->detach())), ErrorCode::kOk);
  simulation_.run_for(12s);
  EXPECT_EQ(read_refused_range(other_writer), ErrorCodes());
  expect_equal_copies();
}

TEST_F(RefusedWriteTest, RangeIsReadableAfterAPowerLoss) {
  ASSERT_NO_FATAL_FAILURE(replace_mirror_by_small_drive());
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_NO_FATAL_FAILURE(fill_small_drive(writer));
  ASSERT_EQ(read_refused_range(writer), ErrorCodes());
  writer.process.pause();
  for (Target* target : {large_, small_}) target->shard.reset();
  for (Target* target : {large_, small_}) {
    target->disk->lose_power();
    start_target(*target);
  }
  simulation_.run_for(30s);
  EXPECT_EQ(read_refused_range(attach(pb::ATTACHMENT_MODE_READ_ONLY, 2s)), ErrorCodes());
}

TEST_F(RefusedWriteTest, SalvageAfterAReadKeepsTheAcknowledgedContent) {
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_EQ(write_bytes(writer, 0, make_bytes(1, 16 * kMib)), ErrorCode::kOk);
  simulation_.run_for(2s);
  ASSERT_NO_FATAL_FAILURE(replace_mirror_by_small_drive());
  ASSERT_NO_FATAL_FAILURE(send_refused_write(writer));
  simulation_.run_for(3s);
  ASSERT_EQ(read_refused_range(writer, 1), ErrorCodes());
  salvage_without_large_drive();
  EXPECT_EQ(read_refused_range(writer, 1), ErrorCodes());
}

// A mirror has crashed, and the data does not fit on its replacement.
class FullReplacementTest : public RefusedWriteTest {
 protected:
  void SetUp() override {
    RefusedWriteTest::SetUp();
    writer_ = &attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
    ASSERT_EQ(write_bytes(*writer_, 0, make_bytes(1, 16 * kMib)), ErrorCode::kOk);
    simulation_.run_for(2s);
    former_->shard.reset();
    status_ = &start_io(writer_->volume->write(0, data_));
    simulation_.run_for(3s);
  }

  const Bytes data_ = make_bytes(2, 16 * kMib);
  Client* writer_ = nullptr;
  const PendingStatus* status_ = nullptr;
};

TEST_F(FullReplacementTest, OverwriteSucceedsIfTheMirrorRestarts) {
  start_target(*former_);
  EXPECT_EQ(wait_for(*status_), ErrorCode::kOk);
  EXPECT_EQ(read_bytes(*writer_, 0, data_.size()), data_);
}

TEST_F(FullReplacementTest, OverwritesWaitOnlyOnceIfTheMirrorStaysAbsent) {
  EXPECT_EQ(wait_for(*status_), ErrorCode::kNoSpace);
  const PendingStatus& status = start_io(writer_->volume->write(0, data_));
  simulation_.run_for(1s);
  ASSERT_TRUE(status.has_value());
  EXPECT_EQ(status->get_code(), ErrorCode::kNoSpace);
}

TEST_F(RefusedWriteTest, CopiesAreEqualAfterTheWritesOfManyNodes) {
  ASSERT_NO_FATAL_FAILURE(replace_mirror_by_small_drive());
  const Bytes data = make_bytes(2, 256 << 10);
  std::vector<Client*> writers;
  while (writers.size() < 64) writers.push_back(&attach(pb::ATTACHMENT_MODE_SHARED));
  small_->disk->faults.latency = 5ms;
  std::vector<const PendingStatus*> statuses;
  statuses.reserve(writers.size());
  for (Client* writer : writers)
    statuses.push_back(&start_io(writer->volume->write(statuses.size() * data.size(), data)));
  ErrorCodes results;
  for (const PendingStatus* status : statuses) results.insert(wait_for(*status));
  EXPECT_EQ(results, ErrorCodes({ErrorCode::kOk, ErrorCode::kNoSpace}));
  expect_equal_copies();
}

TEST_F(RefusedWriteTest, IdleWriterLearnsThatAnotherHasFilledTheDrive) {
  ASSERT_NO_FATAL_FAILURE(replace_mirror_by_small_drive());
  create_volume("other", 16 * kMib);
  Client& idle_writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_EQ(write_bytes(idle_writer, 0, make_bytes(1)), ErrorCode::kOk);
  ASSERT_EQ(write_bytes(attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 10s, "other"), 0, make_bytes(1, 8 * kMib)),
            ErrorCode::kNoSpace);
  ASSERT_NO_FATAL_FAILURE(send_refused_write(idle_writer));
  expect_equal_copies();
}

TEST_F(RefusedWriteTest, WriterThatHasNotPolledDoesNotUseItsEarlierWindow) {
  ASSERT_NO_FATAL_FAILURE(replace_mirror_by_small_drive());
  create_volume("other", 16 * kMib);
  Client& idle_writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_EQ(write_bytes(idle_writer, 0, make_bytes(1)), ErrorCode::kOk);
  idle_writer.process.pause();
  ASSERT_EQ(write_bytes(attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 10s, "other"), 0, make_bytes(1, 8 * kMib)),
            ErrorCode::kNoSpace);
  simulation_.run_for(1s);
  requests_.clear();
  const Bytes data = make_bytes(2, 16 * kBlockSize);
  const PendingStatus& status = start_io(idle_writer.volume->write(8 * kMib, data));
  idle_writer.process.resume();
  EXPECT_EQ(wait_for(status), ErrorCode::kNoSpace);
  EXPECT_EQ(count_requests(Opcode::kWrite), 0);
}

TEST_F(RefusedWriteTest, CopiesAreEqualIfTheFileSystemOfASparseDriveFills) {
  ASSERT_NO_FATAL_FAILURE(replace_mirror_by_small_drive());
  small_->shard.reset();
  small_->disk = simulation_.create_disk("sparse", 256 * kMib);
  small_->disk->faults.max_allocated_bytes = 10 * kMib;
  start_target(*small_);
  simulation_.run_for(60s);
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  const Bytes data = make_bytes(1, 4 * kMib);
  ASSERT_EQ(write_bytes(writer, 0, data), ErrorCode::kOk);
  ASSERT_NO_FATAL_FAILURE(send_refused_write(writer));
  expect_equal_copies();
  for (int round = 0; round < 4; ++round) EXPECT_EQ(write_bytes(writer, 0, data), ErrorCode::kOk);
}

TEST_F(RefusedWriteTest, ReservationsOfAStoppedNodeExpire) {
  ASSERT_NO_FATAL_FAILURE(replace_mirror_by_small_drive());
  Client& stopped_writer = attach(pb::ATTACHMENT_MODE_SHARED);
  Client& writer = attach(pb::ATTACHMENT_MODE_SHARED);
  const Bytes data = make_bytes(2, 4 * kMib);
  start_io(stopped_writer.volume->write(8 * kMib, data));
  for (int step = 0; step < 1000 && count_requests(Opcode::kReserveSpace) == 0; ++step)
    simulation_.run_for(10us);
  ASSERT_GT(count_requests(Opcode::kReserveSpace), 0);
  stopped_writer.process.pause();
  EXPECT_EQ(write_bytes(writer, 0, data), ErrorCode::kOk);
  stopped_writer.process.resume();
  simulation_.run_for(10s);
  expect_equal_copies();
}

TEST_F(RefusedWriteTest, IdleWriterLearnsThatAnotherFileHasFilledTheFileSystem) {
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_EQ(write_bytes(writer, 0, make_bytes(1)), ErrorCode::kOk);
  simulation_.run_for(3s);
  former_->disk->faults.is_full = true;
  former_->disk->faults.latency = 5ms;
  simulation_.run_for(2s);
  ASSERT_EQ(write_bytes(writer, 8 * kMib, make_bytes(2, kRefusedBytes)), ErrorCode::kNoSpace);
  expect_equal_copies();
}

TEST_F(RefusedWriteTest, DrivesWithSpaceNeedNoReservation) {
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  requests_.clear();
  EXPECT_EQ(write_bytes(writer, 0, make_bytes(1, 16 * kMib)), ErrorCode::kOk);
  EXPECT_EQ(count_requests(Opcode::kReserveSpace) + count_requests(Opcode::kProbe), 0);
}

// The parameter selects the larger of two small drives. If writes reserve there first, they start within its
// window, and so come to hold only the other drive.
class ReservationOrderTest : public ClientTest, public testing::WithParamInterface<int> {};

TEST_P(ReservationOrderTest, WritesOfManyNodesDoNotWaitForEachOther) {
  const std::array mirrors{&get_replica_target(0), &get_replica_target(1)};
  for (Target& target : targets_) {
    if (std::ranges::count(mirrors, &target) == 0) target.shard.reset();
  }
  for (Target* target : mirrors) {
    target->shard.reset();
    target->disk = simulation_.create_disk("small", (target == mirrors[GetParam()] ? 13 : 11) * kMib);
    start_target(*target);
    simulation_.run_for(60s);
  }
  create_volume("large", 256 * kMib);
  std::vector<Client*> writers;
  while (writers.size() < 4) writers.push_back(&attach(pb::ATTACHMENT_MODE_SHARED, 2500ms, "large"));
  const Bytes data = make_bytes(1, kMib);
  std::deque<const PendingStatus*> statuses;
  std::set<ErrorCode> results;
  for (uint64_t index = 0; index < 128; ++index) {
    statuses.push_back(&start_io(writers[index % writers.size()]->volume->write(index * kMib, data)));
    if (index >= 32) results.insert(wait_for(*statuses[index - 32]));
  }
  for (const PendingStatus* status : statuses) results.insert(wait_for(*status));
  EXPECT_EQ(results, std::set({ErrorCode::kOk, ErrorCode::kNoSpace}));
}

INSTANTIATE_TEST_SUITE_P(EachLargerDrive, ReservationOrderTest, testing::Values(0, 1));

// Its functions need the volume "filler", with a copy on each drive.
class OrderedDrivesTest : public ClientTest {
 protected:
  void replace_disk(Target& target, uint64_t size_bytes) {
    target.shard.reset();
    target.disk = simulation_.create_disk("small", size_bytes);
    start_target(target);
    simulation_.run_for(120s);
  }
  std::vector<Target*> list_ordered_targets() {
    std::map<uint32_t, Target*> targets;
    const pb::AdminReply volume = show_volume("filler");
    for (const pb::Replica& replica : volume.groups(0).replicas()) {
      targets[compute_drive_checksum(replica.drive_uuid())] = &*std::ranges::find(
          targets_, replica.target_name(), [](const Target& target) { return target.process.get_name(); });
    }
    TWINBLOCK_CHECK(targets.size() == 3);
    const auto values = std::views::values(targets);
    return {values.begin(), values.end()};
  }
};

// Three nearly full drives. The first in the order of the reservations has 5 MiB and a window, and the others
// 1 MiB and none.
class PausedReservationTest : public OrderedDrivesTest {
 protected:
  void SetUp() override {
    OrderedDrivesTest::SetUp();
    run_admin(make_wide_volume_request("filler", 64 * kMib));
    for (Target& target : targets_) replace_disk(target, 16 * kMib);
    do {
      replace_disk(targets_.front(), 20 * kMib + kMib / 2);
    } while (list_ordered_targets().front() != &targets_.front());
    Client& filler = attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 10s, "filler");
    // New volumes are refused once the drives are full.
    while (writers_.size() < 12) {
      const std::string name = fmt::format("data-{}", writers_.size());
      run_admin(make_wide_volume_request(name, 64 * kMib));
      writers_.push_back(&attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 2800ms, name));
    }
    ASSERT_EQ(write_bytes(filler, 0, make_bytes(1, 16 * kMib)), ErrorCode::kNoSpace);
    ASSERT_EQ(wait_for(start_io(filler.volume->write_zeroes(0, kMib))), ErrorCode::kOk);
  }

  std::vector<Client*> writers_;
};

TEST_F(PausedReservationTest, WritesSucceedOrGetNoSpaceBeforeAReservationExpires) {
  simulation_.run_for(11s);  // The window opens again, and then fits only small writes.
  for (Client* writer : writers_) ASSERT_EQ(write_bytes(*writer, 0, make_bytes(1)), ErrorCode::kOk);

  const std::array paused_processes{&manager_process_, &list_ordered_targets()[1]->process};
  for (sim::Process* process : paused_processes) process->pause();
  const Bytes small_data = make_bytes(2, 8 * kBlockSize);
  const Bytes large_data = make_bytes(3, 32 * kBlockSize);
  std::vector<const PendingStatus*> statuses;
  for (uint64_t index = 1; index <= 48; ++index)
    statuses.push_back(&start_io(writers_.front()->volume->write(index * kMib, small_data)));
  simulation_.run_for(200ms);
  for (Client* writer : writers_ | std::views::drop(1)) {
    for (uint64_t index = 1; index <= 8; ++index)
      statuses.push_back(&start_io(writer->volume->write(index * kMib, large_data)));
  }
  simulation_.run_for(1200ms);  // They close the window of the first drive, and reserve all of its space.
  for (sim::Process* process : paused_processes) process->resume();
  std::set<ErrorCode> results;
  for (const PendingStatus* status : statuses) results.insert(wait_for(*status));
  EXPECT_EQ(results, std::set({ErrorCode::kOk, ErrorCode::kNoSpace}));
}

// The mirrors of "data" and "shared" have 64 KiB free. The third drive is full, and follows the surviving
// mirror in the order of the reservations.
class LockedReservationTest : public OrderedDrivesTest {
 protected:
  void SetUp() override {
    OrderedDrivesTest::SetUp();
    run_admin(make_wide_volume_request("filler", 64 * kMib));
    for (Target& target : targets_) replace_disk(target, 20 * kMib);
    Target& replacement = targets_.back();
    do {
      replace_disk(replacement, 16 * kMib);
    } while (list_ordered_targets().front() == &replacement);
    mirror_ = &targets_[list_ordered_targets().front() == &targets_[0] ? 1 : 0];
    replacement.shard.reset();
    simulation_.run_for(120s);
    create_volume("shared", 16 * kMib);
    start_target(replacement);
    ASSERT_NO_FATAL_FAILURE(wait_until_healthy());

    writer_ = &attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
    lock_holder_ = &attach(pb::ATTACHMENT_MODE_SHARED, 10s, "shared");
    ASSERT_NO_FATAL_FAILURE(fill_drive(attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 10s, "filler")));
    ASSERT_NO_FATAL_FAILURE(fill_drive(*writer_));
    ASSERT_EQ(wait_for(start_io(writer_->volume->write_zeroes(0, 64 << 10))), ErrorCode::kOk);
    simulation_.run_for(6s);
    ASSERT_FALSE(has_shared_replica(replacement));
  }

  void fill_drive(Client& client) {
    uint64_t offset_bytes = 0;
    for (const size_t size_bytes : {1 << 20, 64 << 10, 4 << 10}) {
      const Bytes data = make_bytes(1, size_bytes);
      ErrorCode code = ErrorCode::kOk;
      while ((code = write_bytes(client, offset_bytes, data)) == ErrorCode::kOk) offset_bytes += size_bytes;
      ASSERT_EQ(code, ErrorCode::kNoSpace);
    }
  }

  bool has_shared_replica(const Target& target) {
    const pb::AdminReply volume = show_volume("shared");
    return std::ranges::any_of(volume.groups(0).replicas(), [&](const pb::Replica& replica) {
      return replica.target_name() == target.process.get_name();
    });
  }

  // The mirror is absent for 7 s. The competing writes are whole blocks of "data".
  void write_sectors_during_restart(uint64_t competing_write_count) {
    mirror_->shard.reset();
    simulation_.run_for(200ms);
    for (uint64_t index = 0; index < competing_write_count; ++index)
      start_io(writer_->volume->write(12 * kMib + index * kBlockSize, block_));
    simulation_.run_for(1100ms);
    ASSERT_TRUE(has_shared_replica(targets_.back()));
    for (uint64_t index = 0; index < 4; ++index)
      sector_statuses_.push_back(&start_io(lock_holder_->volume->write(index * kBlockSize, sector_)));
    simulation_.run_for(3700ms);
    ASSERT_FALSE(lock_holder_->volume->is_fenced());  // No lock is 5 s old yet (F2).
    simulation_.run_for(2s);
    start_target(*mirror_);
    simulation_.run_for(15s);
    for (const PendingStatus* status : sector_statuses_) ASSERT_TRUE(status->has_value());
    ASSERT_EQ(read_bytes(*writer_, kMib), make_bytes(1));
  }

  const Bytes block_ = make_bytes(2);
  const Bytes sector_ = make_bytes(3, kSectorSize);
  Target* mirror_ = nullptr;
  Client* writer_ = nullptr;
  Client* lock_holder_ = nullptr;
  std::vector<const PendingStatus*> sector_statuses_;
};

TEST_F(LockedReservationTest, NodeIsNotFencedWithoutCompetingWrites) {
  ASSERT_NO_FATAL_FAILURE(write_sectors_during_restart(0));
  for (const PendingStatus* status : sector_statuses_) EXPECT_EQ((*status)->get_code(), ErrorCode::kNoSpace);
  EXPECT_FALSE(lock_holder_->volume->is_fenced());
  EXPECT_EQ(read_bytes(*lock_holder_, kMib), make_bytes(0));
}

using KnownIssueOfLockedReservations = LockedReservationTest;

TEST_F(KnownIssueOfLockedReservations, NodeIsNotFencedBesideCompetingWrites) {
  ASSERT_NO_FATAL_FAILURE(write_sectors_during_restart(128));
  const bool is_fenced = lock_holder_->volume->is_fenced();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_fenced), "is_fenced");
}

// Another file fills the file system under one mirror just before a write, which so has no reservation.
class UnreservedWriteTest : public RefusedWriteTest {
 protected:
  // Leaves former_ paused.
  std::vector<const PendingStatus*> start_writes_without_mirror(Client& writer) {
    former_->process.pause();
    std::vector<const PendingStatus*> statuses;
    for (uint64_t offset_bytes = 0; offset_bytes < kRefusedBytes; offset_bytes += data_.size())
      statuses.push_back(&start_io(writer.volume->write(8 * kMib + offset_bytes, data_)));
    simulation_.run_for(50ms);
    return statuses;
  }
  void send_unreserved_write(Client& writer) {
    ASSERT_EQ(write_bytes(writer, 0, make_bytes(1)), ErrorCode::kOk);
    former_->disk->faults.is_full = true;
    const std::vector<const PendingStatus*> statuses = start_writes_without_mirror(writer);
    former_->process.resume();
    ErrorCodes results;
    for (const PendingStatus* status : statuses) results.insert(wait_for(*status));
    results.erase(ErrorCode::kOk);
    ASSERT_EQ(results, ErrorCodes{ErrorCode::kNoSpace});
    ASSERT_GT(large_->disk->get_allocated_bytes(), former_->disk->get_allocated_bytes() + 2 * kMib);
  }
  ErrorCodes read_after_power_loss_without_mirror(Client& writer) {
    writer.process.pause();
    for (Target* target : {large_, former_}) target->shard.reset();
    former_->commit_counters = nullptr;
    for (Target* target : {large_, former_}) {
      target->disk->lose_power();
      start_target(*target);
    }
    simulation_.run_for(30s);
    large_->shard.reset();
    simulation_.run_for(10s);
    return read_refused_range(attach(pb::ATTACHMENT_MODE_READ_ONLY, 2s));
  }
  void expect_healthy_equal_copies(const std::string& name = "data") {
    expect_equal_copies(name);
    const pb::AdminReply volume = show_volume(name);
    EXPECT_TRUE(std::ranges::all_of(volume.groups(0).replicas(), is_in_sync));
  }

  const Bytes data_ = make_bytes(2, 8 * kBlockSize);
};

TEST_F(UnreservedWriteTest, RangeIsReadableAfterADetachBesideAnotherWriter) {
  Client& writer = attach(pb::ATTACHMENT_MODE_SHARED);
  Client& other_writer = attach(pb::ATTACHMENT_MODE_SHARED);
  ASSERT_EQ(write_bytes(other_writer, 0, make_bytes(1)), ErrorCode::kOk);
  ASSERT_NO_FATAL_FAILURE(send_unreserved_write(writer));
  ASSERT_EQ(wait_for(start_io(writer.volume->detach())), ErrorCode::kOk);
  EXPECT_EQ(read_refused_range(other_writer), ErrorCodes());
  simulation_.run_for(12s);
  expect_healthy_equal_copies();
}

TEST_F(UnreservedWriteTest, CopiesBecomeEqualWhileTheWriterStaysAttached) {
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_NO_FATAL_FAILURE(send_unreserved_write(writer));
  simulation_.run_for(6s);
  expect_healthy_equal_copies();
  const uint32_t epoch = show_volume().groups(0).epoch();
  EXPECT_EQ(read_refused_range(writer), ErrorCodes());
  simulation_.run_for(30s);
  EXPECT_EQ(show_volume().groups(0).epoch(), epoch);
}

TEST_F(UnreservedWriteTest, RangeIsReadableAfterAPowerLossAndTheLossOfTheMirror) {
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_NO_FATAL_FAILURE(send_unreserved_write(writer));
  simulation_.run_for(6s);
  EXPECT_EQ(read_after_power_loss_without_mirror(writer), ErrorCodes());
}

TEST_F(UnreservedWriteTest, BothHoldersOfThreeCopiesDropTheWrite) {
  add_target("target-third");
  small_->shard.reset();
  simulation_.run_for(60s);
  run_admin(make_wide_volume_request("wide", 16 * kMib));
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 10s, "wide");
  ASSERT_NO_FATAL_FAILURE(send_unreserved_write(writer));
  ASSERT_EQ(wait_for(start_io(writer.volume->detach())), ErrorCode::kOk);
  EXPECT_EQ(read_refused_range(attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 10s, "wide")), ErrorCodes());
  simulation_.run_for(12s);
  expect_healthy_equal_copies("wide");
}

enum class DetachTime : uint8_t { kNever, kBeforeRejoin, kInRejoin };

// The second parameter is the time from the start of the rejoin to the fault.
class InterruptedDropTest : public UnreservedWriteTest,
                            public testing::WithParamInterface<std::tuple<DetachTime, Duration>> {};

TEST_P(InterruptedDropTest, GroupServesIfTheFullReplicaIsLostDuringTheRejoin) {
  Client& writer = attach(pb::ATTACHMENT_MODE_SHARED);
  Client& other_writer = attach(pb::ATTACHMENT_MODE_SHARED);
  ASSERT_EQ(write_bytes(other_writer, 0, make_bytes(1)), ErrorCode::kOk);
  ASSERT_NO_FATAL_FAILURE(send_unreserved_write(writer));
  const auto is_rejoining = [this] {
    const pb::AdminReply volume = show_volume();
    return !std::ranges::all_of(volume.groups(0).replicas(), is_in_sync);
  };
  former_->disk->faults.latency = 5ms;
  const auto [detach_time, fault_delay] = GetParam();
  if (detach_time == DetachTime::kBeforeRejoin) start_io(writer.volume->detach());
  for (int step = 0; step < 100'000 && !is_rejoining(); ++step) simulation_.run_for(100us);
  ASSERT_TRUE(is_rejoining());
  large_->disk->faults.latency = 5ms;
  if (detach_time == DetachTime::kInRejoin) start_io(writer.volume->detach());
  simulation_.run_for(fault_delay);
  former_->process.pause();
  simulation_.run_for(500ms);
  former_->shard.reset();
  former_->process.resume();
  ASSERT_EQ(read_bytes(other_writer, 0), make_bytes(1));
  EXPECT_EQ(read_refused_range(other_writer), ErrorCodes());
}

INSTANTIATE_TEST_SUITE_P(FaultTimes, InterruptedDropTest,
                         testing::Combine(testing::Values(DetachTime::kNever, DetachTime::kBeforeRejoin,
                                                          DetachTime::kInRejoin),
                                          testing::Values(0ms, 10ms, 30ms, 100ms)));

using KnownIssueOfRefusedWrites = UnreservedWriteTest;

TEST_F(KnownIssueOfRefusedWrites, RangeIsReadableIfThePowerFailsBeforeTheRejoin) {
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_NO_FATAL_FAILURE(send_unreserved_write(writer));
  simulation_.run_for(500ms);
  ErrorCodes errors = read_after_power_loss_without_mirror(writer);
  const bool is_readable = errors.erase(ErrorCode::kDataLoss) == 0;
  EXPECT_EQ(errors, ErrorCodes());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");
}

// The write is in flight when the full replacement joins.
TEST_F(KnownIssueOfRefusedWrites, SalvageAfterAReadInADegradedGroupKeepsTheAcknowledgedContent) {
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_EQ(write_bytes(writer, 0, make_bytes(1, 16 * kMib)), ErrorCode::kOk);
  simulation_.run_for(2s);
  const std::vector<const PendingStatus*> statuses = start_writes_without_mirror(writer);
  former_->shard.reset();
  former_->process.resume();
  for (const PendingStatus* status : statuses) wait_for(*status);
  ASSERT_EQ(read_refused_range(writer, 1), ErrorCodes());
  salvage_without_large_drive();
  ErrorCodes errors = read_refused_range(writer, 1);
  const bool is_readable = errors.erase(ErrorCode::kDataLoss) == 0;
  EXPECT_EQ(errors, ErrorCodes());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");
}

}  // namespace
}  // namespace twinblock
