#include <cstring>

#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class HalfWrittenBlockTest : public ClientTest,
                             public testing::WithParamInterface<std::tuple<pb::AttachmentMode, int>> {};

TEST_P(HalfWrittenBlockTest, ValueThatWasReadSurvivesTheLossOfItsReplica) {
  const auto [reader_mode, holder_index] = GetParam();
  Target& holder = get_replica_target(holder_index);
  Target& other = get_replica_target(1 - holder_index);
  Client& reader = attach(reader_mode);
  Client& writer = attach(kShared, 50ms);
  ASSERT_EQ(write_bytes(writer, 0, make_bytes(1)), ErrorCode::kOk);
  requests_.clear();
  const PendingStatus& status = start_io(writer.volume->write(0, make_bytes(2)));
  simulation_.run_until([this] { return count_requests(Opcode::kWrite) == 2; });
  fabric_.stall_connections(writer.process, other.process, 1h);
  ASSERT_EQ(wait_for(status), ErrorCode::kTimeout);

  EXPECT_TRUE(read_bytes(reader, 0) == make_bytes(2));
  EXPECT_EQ(count_requests(reader_mode == kShared ? Opcode::kRepairWrite : Opcode::kRepairingRead), 1);
  holder.shard.reset();
  EXPECT_TRUE(read_bytes(reader, 0) == make_bytes(2));
}

TEST_P(HalfWrittenBlockTest, IoWaitsUntilADamagedUnacknowledgedWriteIsDropped) {
  const auto [mode, holder_index] = GetParam();
  Client& client = attach(mode);
  for (const bool is_partial_write : {false, mode == kShared}) {
    wait_until_healthy();
    Client& writer = attach(kShared, 50ms);
    Target& holder = get_replica_target(holder_index);
    Target& other = get_replica_target(1 - holder_index);
    ASSERT_EQ(write_bytes(writer, 0, make_bytes(1)), ErrorCode::kOk);
    requests_.clear();
    const PendingStatus& status = start_io(writer.volume->write(0, make_bytes(2)));
    simulation_.run_until([this] { return count_requests(Opcode::kWrite) == 2; });
    fabric_.stall_connections(writer.process, other.process, 1h);
    ASSERT_EQ(wait_for(status), ErrorCode::kTimeout);
    damage_blocks(holder, 2);

    if (is_partial_write) {
      EXPECT_EQ(write_bytes(client, 0, make_bytes(1, kSectorSize)), ErrorCode::kOk);
    }
    EXPECT_TRUE(read_bytes(client, 0) == make_bytes(1));
  }
}

INSTANTIATE_TEST_SUITE_P(Readers, HalfWrittenBlockTest,
                         testing::Combine(testing::Values(kShared, pb::ATTACHMENT_MODE_READ_ONLY),
                                          testing::Values(0, 1)));

TEST_F(ClientTest, MinorityPartitionServesNothing) {
  Target& isolated = get_replica_target(0);
  Client& minority_client = attach(kShared, 2s);
  Client& other_client = attach(kShared);
  for (const sim::Process* member : {&minority_client.process, &isolated.process}) {
    fabric_.partition(*member, manager_process_);
    fabric_.partition(*member, other_client.process);
    for (const Target& target : targets_) {
      if (&target != &isolated) fabric_.partition(*member, target.process);
    }
  }
  ASSERT_EQ(write_bytes(other_client, 0, make_bytes(1)), ErrorCode::kOk);
  EXPECT_TRUE(read_bytes(minority_client, 0).empty());
  EXPECT_EQ(write_bytes(minority_client, 0, make_bytes(2)), ErrorCode::kTimeout);
  EXPECT_TRUE(read_bytes(other_client, 0) == make_bytes(1));
}

TEST_F(ClientTest, FailedWriteInTheNetworkDoesNotOverwriteALaterPartialWrite) {
  Client& slow = attach(kShared, 50ms);
  Client& fast = attach(kShared);
  const PendingStatus& status = start_io(slow.volume->write(0, make_bytes(1)));
  simulation_.run_until([this] { return count_requests(Opcode::kWrite) == 2; });
  for (const Target& target : targets_) fabric_.stall_connections(slow.process, target.process, 200ms);
  ASSERT_EQ(wait_for(status), ErrorCode::kTimeout);
  ASSERT_EQ(write_bytes(fast, 0, make_bytes(2, kSectorSize)), ErrorCode::kOk);
  simulation_.run_for(3s);
  EXPECT_TRUE(read_bytes(fast, 0, kSectorSize) == make_bytes(2, kSectorSize));
}

// F5 acknowledges a repeated discard in this way.
TEST_F(ClientTest, CompareAndWriteOfZerosStopsAFailedWriteAndAllocatesNothing) {
  Client& slow = attach(kShared, 50ms);
  Client& fast = attach(kShared);
  const PendingStatus& status = start_io(slow.volume->write(0, make_bytes(1)));
  simulation_.run_until([this] { return count_requests(Opcode::kWrite) == 2; });
  for (const Target& target : targets_) fabric_.stall_connections(slow.process, target.process, 200ms);
  ASSERT_EQ(wait_for(status), ErrorCode::kTimeout);
  const std::vector<std::byte> zeros(kBlockSize);
  ASSERT_EQ(wait_for(start_io(fast.volume->compare_and_write(0, zeros, zeros))), ErrorCode::kOk);
  simulation_.run_for(3s);
  EXPECT_TRUE(std::ranges::equal(read_bytes(fast, 0, kBlockSize), zeros));
  EXPECT_EQ(count_requests(Opcode::kLockedWrite), 0);
}

TEST_F(ClientTest, ExclusiveCompareAndWriteOfZerosAllocatesNothing) {
  Client& client = attach(kExclusive);
  const std::vector<std::byte> zeros(kBlockSize);
  EXPECT_EQ(wait_for(start_io(client.volume->compare_and_write(0, zeros, zeros))), ErrorCode::kOk);
  EXPECT_EQ(count_requests(Opcode::kWrite), 0);
}

// R5: salvage would take the lower version for current if it stayed on the syncing replica.
TEST_F(ClientTest, ResentWriteThatIsSupersededEverywhereRepairsASyncingReplica) {
  Target& survivor = get_replica_target(0);
  Target& fault_target = get_replica_target(1);
  Client& slow = attach(kShared);
  Client& fast = attach(kShared);
  const PendingStatus& status = start_io(slow.volume->write(0, make_bytes(1)));
  simulation_.run_until([this] { return count_requests(Opcode::kWrite) == 2; });
  fabric_.stall_connections(slow.process, fault_target.process, 1h);
  ASSERT_EQ(write_bytes(fast, 0, make_bytes(2)), ErrorCode::kOk);
  Target& replacement = *std::ranges::find_if(
      targets_, [&](const Target& target) { return &target != &survivor && &target != &fault_target; });
  slow.process.pause();
  fault_target.shard.reset();
  simulation_.run_for(400ms);
  slow.process.resume();
  requests_.clear();
  // The replacement applies the write, but its reply is lost.
  ASSERT_TRUE(simulation_.run_until([&] { return count_requests(Opcode::kWrite, &replacement) > 0; }));
  fabric_.stall_connections(replacement.process, slow.process, 1h);
  simulation_.run_for(200ms);
  ASSERT_FALSE(status.has_value());
  fabric_.reset_connections(slow.process, replacement.process);
  ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_EQ(count_requests(Opcode::kRepairWrite, &replacement), 1);
}

TEST_F(ClientTest, FailoverDialsTheDeadTargetAtMostThreeTimesAndKeepsOtherConnections) {
  Target& fault_target = get_replica_target(0);
  Client& client = attach(kExclusive);
  const PendingStatus& status = start_io(client.volume->write(0, make_bytes(1)));
  fault_target.shard.reset();
  const Duration start_time = simulation_.get_elapsed_time();
  ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 500ms);
  const auto attempt_counts = client.node->get_statistics().connection_attempt_counts;
  for (const auto& [name, count] : attempt_counts)
    EXPECT_LE(count, name == fault_target.process.get_name() ? 1 + 3 : 1) << name;
  simulation_.run_for(60s);
  EXPECT_EQ(client.node->get_statistics().connection_attempt_counts, attempt_counts);
}

TEST_F(ClientTest, TargetThatResumesAfterAFreezeKeepsItsConnection) {
  Target& fault_target = get_replica_target(0);
  Client& client = attach(kExclusive);
  fault_target.process.pause();
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  simulation_.run_for(500ms);
  fault_target.process.resume();
  wait_until_healthy();
  ASSERT_EQ(&get_replica_target(1), &fault_target);
  EXPECT_EQ(write_bytes(client, 0, make_bytes(2)), ErrorCode::kOk);
  EXPECT_EQ(client.node->get_statistics().connection_attempt_counts.at(fault_target.process.get_name()), 1);
}

TEST_F(ClientTest, ConnectsInAdvanceToOtherShardsOfItsTargetsButNeverRedialsThem) {
  Target& target = get_replica_target(0);
  const std::string& name = target.process.get_name();
  const auto second_shard = start_second_shard(0);
  Client& client = attach(kExclusive);
  simulation_.run_for(30s);
  EXPECT_EQ(client.node->get_statistics().connection_attempt_counts.at(name), 2);
  fabric_.reset_connections(client.process, target.process);
  simulation_.run_for(30s);
  EXPECT_EQ(client.node->get_statistics().connection_attempt_counts.at(name), 3);
}

TEST_F(ClientTest, ClosedConnectionOfOneShardFailsOverTheOtherShards) {
  Target& fault_target = get_replica_target(0);
  auto second_shard = start_second_shard(0);
  second_shard.reset();
  // The first shard's connection stays open, as it does while the kernel closes the sockets of a killed
  // process.
  fault_target.process.pause();
  simulation_.run_for(100ms);
  EXPECT_NE(&get_replica_target(0), &fault_target);
  fault_target.process.resume();
}

TEST_F(ClientTest, IoFailsBeforeItsTimeoutHasPassed) {
  Client& client = attach(kExclusive);
  for (const Target& target : targets_) fabric_.partition(client.process, target.process);
  const Duration start_time = simulation_.get_elapsed_time();
  EXPECT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kTimeout);
  EXPECT_GT(simulation_.get_elapsed_time() - start_time, 9500ms);
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 9800ms);
}

TEST_F(ClientTest, FencedAttachmentDialsNoTarget) {
  Target& fault_target = get_replica_target(0);
  Client& client = attach(kShared);
  pb::AdminRequest request;
  request.mutable_fence_node()->set_volume_name("data");
  request.mutable_fence_node()->set_node_name(client.process.get_name());
  run_admin(request);
  simulation_.run_for(100ms);
  const auto attempt_counts = client.node->get_statistics().connection_attempt_counts;
  fault_target.shard.reset();
  simulation_.run_for(30s);
  EXPECT_EQ(client.node->get_statistics().connection_attempt_counts, attempt_counts);
  EXPECT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kFenced);
}

TEST_F(ClientTest, ResendsAfterAConnectionReset) {
  Client& client = attach(kExclusive);
  const PendingStatus& status = start_io(client.volume->write(0, make_bytes(1)));
  for (const Target& target : targets_) fabric_.reset_connections(client.process, target.process);
  EXPECT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_TRUE(read_bytes(client, 0) == make_bytes(1));
}

TEST_F(ClientTest, NodeWithoutManagerStaysAttachedAndLearnsEpochsFromRejections) {
  Target& fault_target = get_replica_target(1);
  Client& client = attach(kShared);
  fabric_.partition(client.process, manager_process_);
  simulation_.run_for(30s);
  fault_target.shard.reset();
  EXPECT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
}

TEST_F(ClientTest, StalledWriteLearnsTheEpochFromTheReplicaThatHasAnswered) {
  Target& fault_target = get_replica_target(1);
  Client& client = attach(kExclusive);
  fabric_.partition(client.process, manager_process_);
  fault_target.process.pause();
  const Duration start_time = simulation_.get_elapsed_time();
  EXPECT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 1500ms);
}

TEST_F(ClientTest, ReportsOfSeveralNodesRemoveAnUnreachableTarget) {
  Target& fault_target = get_replica_target(1);
  for (int index = 0; index < 4; ++index) attach(kShared);
  const Duration start_time = simulation_.get_elapsed_time();
  for (Client& client : clients_) {
    fabric_.partition(client.process, fault_target.process);
    start_io(client.volume->write(0, make_bytes(1)));
  }
  for (const PendingStatus& status : statuses_) EXPECT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 2s);
}

TEST_F(ClientTest, RefusesAnotherTargetOnTheAddressOfAReplica) {
  Target& fault_target = get_replica_target(0);
  Client& client = attach(kExclusive, 3s);
  manager_process_.pause();
  fault_target.shard.reset();
  sim::Process& other = simulation_.add_process("target-9", Role::kTarget);
  std::vector<std::unique_ptr<Stream>> streams;
  const auto listener = other.get_network().listen(
      fault_target.process.get_name() + ":7100",
      [&streams](std::unique_ptr<Stream> stream) { streams.push_back(std::move(stream)); });
  ASSERT_TRUE(listener.is_ok());
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kTimeout);
  EXPECT_NE(statuses_.back()->get_message().find("the peer is target:target-9"), std::string::npos);
  for (const SentRequest& request : requests_) EXPECT_NE(request.destination, &other);
}

TEST_F(ClientTest, PauseDoesNotCountTowardTheTimeout) {
  Client& client = attach(kExclusive);
  const PendingStatus& status = start_io(client.volume->write(0, make_bytes(1, kSectorSize)));
  client.process.pause();
  simulation_.run_for(30s);
  client.process.resume();
  EXPECT_EQ(wait_for(status), ErrorCode::kOk);
}

TEST_F(ClientTest, TimeoutIsNotLateAfterSeveralPauses) {
  Client& client = attach(kExclusive);
  for (const Target& target : targets_) fabric_.partition(client.process, target.process);
  const PendingStatus& status = start_io(client.volume->write(0, make_bytes(1)));
  for (int index = 0; index < 10; ++index) {
    simulation_.run_for(1s);
    client.process.pause();
    simulation_.run_for(1s);
    client.process.resume();
  }
  simulation_.run_for(1ms);
  ASSERT_TRUE(status.has_value());
  EXPECT_EQ(status->get_code(), ErrorCode::kTimeout);
}

TEST_F(ClientTest, SharedAttachmentFencesItselfAfterAPause) {
  Client& client = attach(kShared);
  manager_process_.pause();
  const PendingStatus& status = start_io(client.volume->write(0, make_bytes(1)));
  client.process.pause();
  simulation_.run_for(8s);
  client.process.resume();
  EXPECT_EQ(wait_for(status), ErrorCode::kFenced);
  EXPECT_EQ(count_requests(Opcode::kWrite), 0);
  manager_process_.resume();
  simulation_.run_for(5s);
  EXPECT_EQ(show_volume().volume().attachments_size(), 0);
}

TEST_F(ClientTest, FrozenTargetHasABoundedBacklog) {
  Target& frozen = get_replica_target(1);
  Client& client = attach(kExclusive, 20ms);
  manager_process_.pause();
  frozen.process.pause();
  for (int index = 0; index < 100; ++index)
    ASSERT_EQ(write_bytes(client, 0, make_bytes(1, 128 << 10)), ErrorCode::kTimeout);
  const uint64_t written_bytes = frozen.disk->statistics.written_bytes;
  frozen.process.resume();
  simulation_.run_for(500ms);
  EXPECT_LT(frozen.disk->statistics.written_bytes - written_bytes, 6 << 20);
}

TEST_F(ClientTest, WritesGoToAFullReplicaFirst) {
  Target& full = get_replica_target(1);
  Target& other = get_replica_target(0);
  Client& client = attach(kExclusive);
  full.disk->faults.is_full = true;
  ErrorCode code = ErrorCode::kOk;
  uint64_t offset = 0;
  for (; code == ErrorCode::kOk && offset < (15 << 20); offset += 128 << 10) {
    code = write_bytes(client, offset, make_bytes(1, 128 << 10));
  }
  ASSERT_EQ(code, ErrorCode::kNoSpace);
  requests_.clear();
  EXPECT_EQ(write_bytes(client, offset, make_bytes(2, 128 << 10)), ErrorCode::kNoSpace);
  EXPECT_EQ(count_requests(Opcode::kWrite, &other), 0);
  full.disk->faults.is_full = false;
  simulation_.run_for(5s);
  EXPECT_EQ(write_bytes(client, offset, make_bytes(3)), ErrorCode::kOk);
  EXPECT_EQ(verify_copies().differing_block_count, 0);
}

TEST_F(ClientTest, ReadRestoresADamagedCopyAndFailsWithoutAnIntactOne) {
  Target& first = get_replica_target(0);
  Target& second = get_replica_target(1);
  Client& client = attach(kExclusive);
  for (uint8_t block = 0; block < 3; ++block)
    ASSERT_EQ(write_bytes(client, block * kBlockSize, make_bytes(1 + block)), ErrorCode::kOk);
  simulation_.run_for(5s);
  damage_blocks(first, 1);
  damage_blocks(second, 2);
  damage_blocks(first, 3);
  damage_blocks(second, 3);
  EXPECT_TRUE(read_bytes(client, 0) == make_bytes(1));
  EXPECT_TRUE(read_bytes(client, kBlockSize) == make_bytes(2));
  EXPECT_TRUE(read_bytes(client, 2 * kBlockSize).empty());
  EXPECT_EQ(statuses_.back()->get_code(), ErrorCode::kDataLoss);
  EXPECT_EQ(write_bytes(client, 2 * kBlockSize, make_bytes(4, kSectorSize)), ErrorCode::kDataLoss);
  EXPECT_GE(verify_copies().differing_block_count, 1);

  EXPECT_EQ(write_bytes(client, 2 * kBlockSize, make_bytes(4)), ErrorCode::kOk);
  simulation_.run_for(5s);
  EXPECT_EQ(verify_copies().differing_block_count, 0);
}

Task<Status> write_until_stopped(Attachment& volume, const bool& is_stopping) {
  uint8_t value = 0;
  while (!is_stopping) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await volume.write(0, make_bytes(++value, 4 * kBlockSize)));
  }
  co_return Status();
}

TEST_F(ClientTest, VerifierIgnoresWritesInFlight) {
  get_replica_target(1).disk->faults.latency = 3ms;
  bool is_stopping = false;
  for (int index = 0; index < 4; ++index) start_io(write_until_stopped(*attach(kShared).volume, is_stopping));
  for (int round = 0; round < 20; ++round) EXPECT_EQ(verify_copies().differing_block_count, 0);
  is_stopping = true;
  for (const PendingStatus& status : statuses_) EXPECT_EQ(wait_for(status), ErrorCode::kOk);
}

// L4
TEST_F(ClientTest, PartialWriteIsRewrittenIfItsVersionIsDamagedOnAllReplicas) {
  const std::array replicas = {&get_replica_target(0), &get_replica_target(1)};
  Client& client = attach(kShared);
  ASSERT_EQ(write_bytes(client, kSectorSize, make_bytes(2, kBlockSize - kSectorSize)), ErrorCode::kOk);
  requests_.clear();
  const PendingStatus& status = start_io(client.volume->write(0, make_bytes(2, kSectorSize)));
  simulation_.run_until([this] { return count_requests(Opcode::kLockedWrite) == 2; });
  for (const Target* target : replicas) fabric_.stall_connections(target->process, client.process, 1h);
  simulation_.run_for(5ms);
  for (Target* target : replicas) {
    target->shard.reset();
    damage_blocks(*target, 2);
    start_target(*target);
  }
  ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_TRUE(read_bytes(client, 0) == make_bytes(2));
}

TEST_F(ClientTest, VerifierReportsAHalfWrittenBlockAndRepairsNothing) {
  Target& first = get_replica_target(0);
  Target& second = get_replica_target(1);
  Client& client = attach(kExclusive, 50ms);
  fabric_.partition(first.process, second.process);
  fabric_.partition(client.process, second.process);
  ASSERT_EQ(write_bytes(client, 5 * kBlockSize, make_bytes(1)), ErrorCode::kTimeout);
  const VerificationReport report = verify_copies();
  ASSERT_EQ(report.differing_block_count, 1);
  EXPECT_EQ(report.differences.front().offset_bytes, 5 * kBlockSize);
}

Task<Status> increment_counter(Attachment& volume, const bool& is_stopping, uint64_t& success_count) {
  Bytes expected(kSectorSize);
  while (!is_stopping) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await volume.read(0, expected));
    Bytes next = expected;
    const uint64_t value = load_object<uint64_t>(expected) + 1;
    std::memcpy(next.data(), &value, sizeof(value));
    const Status status = co_await volume.compare_and_write(0, expected, next);
    if (status.get_code() == ErrorCode::kMiscompare) continue;
    TWINBLOCK_CO_RETURN_IF_ERROR(status);
    ++success_count;
  }
  co_return Status();
}

TEST_F(ClientTest, CounterStaysExactThroughFailovers) {
  for (int index = 0; index < 4; ++index) attach(kShared);
  uint64_t success_count = 0;
  for (int round = 0; round < 10; ++round) {
    Target& fault_target = get_replica_target(round % 2);
    bool is_stopping = false;
    for (Client& client : clients_) start_io(increment_counter(*client.volume, is_stopping, success_count));
    simulation_.run_for(simulation_.get_random().add_jitter(10ms));
    fault_target.shard.reset();
    simulation_.run_for(100ms);
    is_stopping = true;
    for (const PendingStatus& status : statuses_) ASSERT_EQ(wait_for(status), ErrorCode::kOk);
    start_target(fault_target);
    wait_until_healthy();
    simulation_.run_for(60s);  // The manager delays the return of a target that flaps.
  }
  EXPECT_GT(success_count, 100);
  EXPECT_EQ(load_object<uint64_t>(read_bytes(clients_.front(), 0)), success_count);
}

}  // namespace
}  // namespace twinblock
