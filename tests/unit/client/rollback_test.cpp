// C5: an attachment refuses replicas that have gone backwards, also when the manager cannot know.
#include <gtest/gtest-spi.h>

#include "manager/metadata.pb.h"
#include "protocol/drive_checksum.h"
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class RollbackTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    mirrors_ = {&get_replica_target(0), &get_replica_target(1)};
  }

  // The manager stays down until restart_mirrors(), so it stores no later commit sequence.
  void stop_manager_and_take_images() {
    simulation_.run_for(2s);
    manager_.reset();
    take_images();
  }
  void take_images() {
    for (const Target* mirror : mirrors_) images_.push_back(mirror->disk->clone());
  }

  void restart_mirrors(std::initializer_list<int> restored_indexes) {
    for (Target* mirror : mirrors_) mirror->shard.reset();
    for (const int index : restored_indexes) mirrors_[index]->disk->restore(*images_[index]);
    for (Target* mirror : mirrors_) start_target(*mirror);
    if (!manager_) restart_manager();
  }

  // A running node makes the manager wait (E6). After this false statement, only the attachments refuse.
  void restore_and_confirm_mirrors() {
    restart_mirrors({0, 1});
    simulation_.run_for(5s);
    pb::AdminRequest request;
    request.mutable_confirm_drives();
    run_admin(request);
  }

  void corrupt_block(int mirror_index, uint8_t value) {
    sim::Disk& disk = *mirrors_[mirror_index]->disk;
    Bytes page(kBlockSize);
    for (const uint64_t offset_bytes : disk.list_written_pages()) {
      disk.read_bytes(offset_bytes, page);
      const auto sector = std::ranges::search(page, make_bytes(value, kSectorSize));
      if (!sector.empty()) disk.flip_bit(offset_bytes + (sector.begin() - page.begin()));
    }
  }

  void restore_mirrors_and_salvage() {
    restart_mirrors({0, 1});
    simulation_.run_for(5s);
    pb::AdminRequest request;
    request.mutable_salvage_volume()->set_name("data");
    run_admin(request);
    wait_until_healthy();
  }

  // Replaces the value 1 by 2 in a compare-and-write, and damages that commit on both mirrors.
  void tear_cached_block(Client& client) {
    ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
    stop_manager_and_take_images();
    ASSERT_EQ(wait_for(start_io(client.volume->compare_and_write(0, make_bytes(1), make_bytes(2)))),
              ErrorCode::kOk);
    for (const int index : {0, 1}) corrupt_block(index, 2);
    restart_mirrors({});
    simulation_.run_for(5s);
  }

  void accept_torn_blocks() {
    pb::AdminRequest request;
    request.mutable_confirm_drives()->set_accept_torn_blocks(true);
    run_admin(request);
    simulation_.run_for(5s);
  }

  // Returns two names, and sets mirrors_ to their targets.
  std::pair<std::string, std::string> create_volumes_in_one_group() {
    std::map<uint32_t, std::string> names_by_group;
    std::string name;
    pb::GroupRecord group;
    do {
      TWINBLOCK_CHECK(names_by_group.size() < 1000);
      name = fmt::format("volume-{}", names_by_group.size());
      create_volume(name, 1 << 20);
      group = show_volume(name).groups(0);
    } while (names_by_group.try_emplace(group.group_id(), name).second);
    mirrors_.clear();
    for (Target& target : targets_) {
      if (std::ranges::count(group.replicas(), target.process.get_name(), &pb::Replica::target_name) > 0)
        mirrors_.push_back(&target);
    }
    return {names_by_group.at(group.group_id()), name};
  }

  ErrorCode get_read_result(Client& client, uint64_t offset_bytes = 0) {
    read_bytes(client, offset_bytes);
    return statuses_.back()->get_code();
  }

  std::vector<Target*> mirrors_;
  std::vector<std::shared_ptr<sim::Disk>> images_;
};

class RollbackModeTest : public RollbackTest, public testing::WithParamInterface<pb::AttachmentMode> {};

TEST_P(RollbackModeTest, RefusesAllIoOnRestoredMirrorsUntilANewAttach) {
  Client& client = attach(GetParam());
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  stop_manager_and_take_images();
  ASSERT_EQ(write_bytes(client, 0, make_bytes(2)), ErrorCode::kOk);
  restore_and_confirm_mirrors();
  EXPECT_EQ(get_read_result(client), ErrorCode::kDataLoss);
  EXPECT_EQ(write_bytes(client, kBlockSize, make_bytes(3)), ErrorCode::kDataLoss);
  EXPECT_EQ(write_bytes(client, 0, make_bytes(3, kSectorSize)), ErrorCode::kDataLoss);

  restart_mirrors({});
  wait_until_healthy();
  EXPECT_EQ(get_read_result(client), ErrorCode::kDataLoss);
  ASSERT_EQ(wait_for(start_io(client.volume->detach())), ErrorCode::kOk);
  EXPECT_TRUE(read_bytes(attach(GetParam()), 0) == make_bytes(1));
}

INSTANTIATE_TEST_SUITE_P(Modes, RollbackModeTest, testing::Values(kExclusive, pb::ATTACHMENT_MODE_SHARED));

TEST_P(RollbackModeTest, AcceptsMirrorsThatLostOnlyAWriteOfAnotherVolume) {
  create_volume("other", 1 << 20);
  Client& client = attach(GetParam());
  Client& other = attach(kExclusive, 10s, "other");
  pb::AdminRequest request;
  request.mutable_update_volume()->set_name("other");
  request.mutable_update_volume()->set_copy_count(3);
  run_admin(request);
  wait_until_healthy();
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  stop_manager_and_take_images();
  ASSERT_EQ(write_bytes(other, 0, make_bytes(2)), ErrorCode::kOk);
  ASSERT_TRUE(read_bytes(client, 0) == make_bytes(1));
  restart_mirrors({0, 1});
  EXPECT_TRUE(read_bytes(client, 0) == make_bytes(1));
}

TEST_F(RollbackTest, RefusesOnlyTheVolumeThatLostAWriteInAGroupOfSeveral) {
  const auto [first_name, name] = create_volumes_in_one_group();
  Client& client = attach(kExclusive, 10s, first_name);
  const auto other = simulation_.run_task(client.node->attach({.volume_name = name}));
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  stop_manager_and_take_images();
  ASSERT_EQ(wait_for(start_io((*other)->write(0, make_bytes(2)))), ErrorCode::kOk);
  restore_and_confirm_mirrors();
  EXPECT_TRUE(read_bytes(client, 0) == make_bytes(1));
  EXPECT_EQ(wait_for(start_io((*other)->write(0, make_bytes(3)))), ErrorCode::kDataLoss);
}

TEST_F(RollbackTest, CompareAndWriteSeesTheContentOfAnAcceptedTornBlock) {
  Client& client = attach(kExclusive);
  tear_cached_block(client);
  accept_torn_blocks();
  ASSERT_TRUE(read_bytes(client, 0) == make_bytes(1));
  EXPECT_EQ(wait_for(start_io(client.volume->compare_and_write(0, make_bytes(2), make_bytes(3)))),
            ErrorCode::kMiscompare);
}

TEST_F(RollbackTest, CompareAndWriteThatLearnsOfTheAcceptanceDoesNotMatchTheDroppedContent) {
  Client& client = attach(kExclusive);
  tear_cached_block(client);
  fabric_.partition(client.process, manager_process_);
  for (const Target* mirror : mirrors_) fabric_.partition(client.process, mirror->process);
  accept_torn_blocks();
  const Bytes dropped_data = make_bytes(2);
  const Bytes new_data = make_bytes(3);
  const PendingStatus& status = start_io(client.volume->compare_and_write(0, dropped_data, new_data));
  simulation_.run_for(1ms);
  fabric_.heal();
  EXPECT_EQ(wait_for(status), ErrorCode::kDataLoss);
  EXPECT_TRUE(read_bytes(client, 0) == make_bytes(1));
}

TEST_F(RollbackTest, SequencesRevealARollbackWhoseNewestBlockWasOverwritten) {
  Client& reader = attach(kReadOnly);
  Client& writer = attach(kExclusive);
  stop_manager_and_take_images();
  ASSERT_EQ(write_bytes(writer, kBlockSize, make_bytes(1)), ErrorCode::kOk);
  ASSERT_EQ(write_bytes(writer, 0, make_bytes(1)), ErrorCode::kOk);
  ASSERT_TRUE(read_bytes(reader, 0, 2 * kBlockSize) == make_bytes(1, 2 * kBlockSize));
  reader.process.pause();
  restore_and_confirm_mirrors();
  wait_until_healthy();
  ASSERT_EQ(wait_for(start_io(writer.volume->detach())), ErrorCode::kOk);
  ASSERT_EQ(write_bytes(attach(kExclusive), 0, make_bytes(2)), ErrorCode::kOk);
  reader.process.resume();
  EXPECT_EQ(get_read_result(reader, kBlockSize), ErrorCode::kDataLoss);
}

TEST_F(RollbackTest, VersionsRevealARollbackThatRecoveryCommitsHaveHidden) {
  Client& reader = attach(kReadOnly);
  Client& writer = attach(kExclusive);
  stop_manager_and_take_images();
  ASSERT_EQ(write_bytes(writer, 0, make_bytes(1)), ErrorCode::kOk);
  ASSERT_TRUE(read_bytes(reader, 0) == make_bytes(1));
  for (Client& client : clients_) client.process.pause();
  restart_mirrors({0, 1});
  wait_until_healthy();
  restart_mirrors({});
  wait_until_healthy();
  for (Client& client : clients_) {
    client.process.resume();
    EXPECT_EQ(get_read_result(client), ErrorCode::kDataLoss);
  }
}

TEST_F(RollbackTest, RefusesARollbackThatNewWritesAndManyRestartsHaveHidden) {
  Client& reader = attach(kReadOnly);
  Client& writer = attach(kExclusive);
  stop_manager_and_take_images();
  ASSERT_EQ(write_bytes(writer, kBlockSize, make_bytes(1)), ErrorCode::kOk);
  ASSERT_EQ(write_bytes(writer, 0, make_bytes(1)), ErrorCode::kOk);
  ASSERT_TRUE(read_bytes(reader, 0, 2 * kBlockSize) == make_bytes(1, 2 * kBlockSize));
  reader.process.pause();
  restore_and_confirm_mirrors();
  wait_until_healthy();
  ASSERT_EQ(wait_for(start_io(writer.volume->detach())), ErrorCode::kOk);
  Client& successor = attach(kExclusive);
  for (int restart_count = 0; restart_count < 20; ++restart_count) {
    restart_mirrors({});
    wait_until_healthy();
    ASSERT_EQ(write_bytes(successor, 0, make_bytes(2)), ErrorCode::kOk);
  }
  reader.process.resume();
  EXPECT_EQ(get_read_result(reader, kBlockSize), ErrorCode::kDataLoss);
}

TEST_F(RollbackTest, AcceptsARestoredMirrorThatHasMerged) {
  Client& client = attach(kExclusive);
  stop_manager_and_take_images();
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  restart_mirrors({0});
  EXPECT_TRUE(read_bytes(client, 0) == make_bytes(1));
  wait_until_healthy();
  requests_.clear();
  EXPECT_EQ(write_bytes(client, 0, make_bytes(2)), ErrorCode::kOk);
  EXPECT_EQ(requests_.size(), 4);  // With the token round of the new epoch.
  EXPECT_EQ(count_requests(Opcode::kRead), 0);
  simulation_.run_for(1s);
  requests_.clear();
  EXPECT_EQ(write_bytes(client, 0, make_bytes(3)), ErrorCode::kOk);
  EXPECT_EQ(requests_.size(), 2);
}

// The parameter is whether the damaged block is in the last commit.
class DamagedSourceTest : public RollbackTest, public testing::WithParamInterface<bool> {};

TEST_P(DamagedSourceTest, RefusesARestoredMirrorThatHasMergedWithADamagedSource) {
  Client& client = attach(kExclusive);
  stop_manager_and_take_images();
  Bytes data = make_bytes(0x51);
  data.resize(2 * kBlockSize, std::byte{0x52});
  ASSERT_EQ(write_bytes(client, 0, data), ErrorCode::kOk);
  if (!GetParam()) {
    client.process.pause();  // It would settle the write.
    mirrors_[1]->shard.reset();
    start_target(*mirrors_[1]);
    simulation_.run_for(100ms);
  }
  corrupt_block(1, 0x51);
  restart_mirrors({0});
  wait_until_healthy();
  simulation_.run_for(5s);
  client.process.resume();
  EXPECT_EQ(get_read_result(client), ErrorCode::kDataLoss);
}

INSTANTIATE_TEST_SUITE_P(Commits, DamagedSourceTest, testing::Bool());

TEST_F(RollbackTest, AcceptsAMergeWhoseDamageIsInAnotherVolume) {
  const auto [name, other_name] = create_volumes_in_one_group();
  Client& client = attach(kExclusive, 10s, name);
  Client& other = attach(kExclusive, 10s, other_name);
  stop_manager_and_take_images();
  ASSERT_EQ(write_bytes(other, 0, make_bytes(0x51)), ErrorCode::kOk);
  other.process.pause();  // It would settle the write.
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  corrupt_block(1, 0x51);
  restart_mirrors({0});
  simulation_.run_for(20s);
  ASSERT_TRUE(read_bytes(attach(kReadOnly, 10s, name), 0) == make_bytes(1));
  EXPECT_EQ(get_read_result(client), ErrorCode::kOk);
}

TEST_F(RollbackTest, AcceptsIntactMirrorsAfterMoreMergesThanTheRecordLists) {
  Client& client = attach(kExclusive);
  // The marks of an earlier absence must not hide the next one.
  client.process.pause();
  simulation_.run_for(3s);
  restart_mirrors({});
  wait_until_healthy();
  client.process.resume();
  simulation_.run_for(5s);
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  client.process.pause();
  for (int restart_count = 0; restart_count < 20; ++restart_count) {
    restart_mirrors({});
    wait_until_healthy();
  }
  fabric_.reset_connections(client.process, manager_process_);
  client.process.resume();
  ASSERT_TRUE(read_bytes(attach(kReadOnly), 0) == make_bytes(1));
  EXPECT_EQ(get_read_result(client), ErrorCode::kOk);
}

TEST_F(RollbackTest, EachAbsentAttachmentIsJudgedByTheFirstMergeThatItHasMissed) {
  Client& early_reader = attach(kReadOnly);
  Client& writer = attach(kExclusive);
  stop_manager_and_take_images();
  ASSERT_EQ(write_bytes(writer, 0, make_bytes(1)), ErrorCode::kOk);
  ASSERT_TRUE(read_bytes(early_reader, 0) == make_bytes(1));
  early_reader.process.pause();
  restore_and_confirm_mirrors();
  wait_until_healthy();
  ASSERT_EQ(wait_for(start_io(writer.volume->detach())), ErrorCode::kOk);
  Client& successor = attach(kExclusive);
  for (int restart_count = 0; restart_count < 60; ++restart_count) {
    if (restart_count == 25) {
      ASSERT_EQ(write_bytes(successor, 0, make_bytes(2)), ErrorCode::kOk);
      successor.process.pause();
    }
    restart_mirrors({});
    wait_until_healthy();
  }
  for (Client* client : {&early_reader, &successor}) {
    fabric_.reset_connections(client->process, manager_process_);
    client->process.resume();
  }
  EXPECT_EQ(get_read_result(early_reader), ErrorCode::kDataLoss);
  EXPECT_TRUE(read_bytes(successor, 0) == make_bytes(2));
}

class KnownIssueOfAbsentAttachments : public RollbackTest {
 protected:
  void merge_mirrors(int merge_count) {
    for (int count = 0; count < merge_count; ++count) {
      restart_mirrors({});
      wait_until_healthy();
    }
  }
  void expect_refusal_of_intact_mirrors(Client& client) {
    fabric_.reset_connections(client.process, manager_process_);
    client.process.resume();
    ASSERT_TRUE(read_bytes(attach(kReadOnly), 0) == make_bytes(1));
    const bool is_refused = get_read_result(client) == ErrorCode::kDataLoss;
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_refused), "is_refused");
  }
};

TEST_F(KnownIssueOfAbsentAttachments, AcceptsIntactMirrorsAfterASecondAbsence) {
  Client& client = attach(kExclusive);
  client.process.pause();
  simulation_.run_for(3s);
  merge_mirrors(1);
  client.process.resume();
  simulation_.run_for(5s);
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  client.process.pause();
  fabric_.reset_connections(client.process, manager_process_);
  simulation_.run_for(3s);
  merge_mirrors(20);
  expect_refusal_of_intact_mirrors(client);
}

// A manager of an earlier release omits retained_merge_sources from the next record.
TEST_F(KnownIssueOfAbsentAttachments, AcceptsIntactMirrorsAfterAnEpochOfAnEarlierRelease) {
  Client& client = attach(kExclusive);
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  client.process.pause();
  merge_mirrors(20);
  manager_.reset();
  std::string& encoded_group = metadata_.content.at("group/1");
  pb::StoredGroup group;
  ASSERT_TRUE(group.ParseFromString(encoded_group));
  ASSERT_GT(group.active().retained_merge_sources_size(), 0);
  group.mutable_active()->clear_retained_merge_sources();
  encoded_group = group.SerializeAsString();
  merge_mirrors(1);
  expect_refusal_of_intact_mirrors(client);
}

// The absences begin at different merges, whose sources together exceed those that the record retains.
TEST_F(KnownIssueOfAbsentAttachments, FirstOfManyAcceptsIntactMirrors) {
  ASSERT_EQ(write_bytes(attach(kExclusive), 0, make_bytes(1)), ErrorCode::kOk);
  std::vector<Client*> readers;
  for (int count = 0; count < 16; ++count) {
    Client& reader = *readers.emplace_back(&attach(kReadOnly));
    ASSERT_TRUE(read_bytes(reader, 0) == make_bytes(1));
    reader.process.pause();
    simulation_.run_for(3s);
    merge_mirrors(4);
  }
  for (Client* reader : readers) {
    fabric_.reset_connections(reader->process, manager_process_);
    reader->process.resume();
  }
  ASSERT_EQ(get_read_result(*readers[8]), ErrorCode::kOk);
  const bool is_refused = get_read_result(*readers[0]) == ErrorCode::kDataLoss;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_refused), "is_refused");
}

// The record lists the running incarnation of mirror 1 as a damaged source of another merge.
class EarlierDamageTest : public RollbackTest {
 protected:
  // `epoch_offset` is the epoch of that merge, relative to the one that the client has accepted.
  ErrorCode read_after_restoring_mirror(int epoch_offset, std::optional<uint64_t> damaged_volume_id = {}) {
    restart_mirrors({});
    simulation_.run_for(5s);
    wait_until_healthy();
    Client& client = attach(kExclusive);
    stop_manager_and_take_images();
    std::string& encoded_group = metadata_.content.at("group/1");
    pb::StoredGroup group;
    EXPECT_TRUE(group.ParseFromString(encoded_group));
    pb::MergeSource& source = *group.mutable_active()->add_recent_merge_sources();
    const pb::Replica& replica = *std::ranges::find(
        group.active().replicas(), mirrors_[1]->process.get_name(), &pb::Replica::target_name);
    source.set_drive_checksum(compute_drive_checksum(replica.drive_uuid()));
    source.set_incarnation(replica.incarnation());
    source.set_retained_commit_sequence(UINT64_MAX);
    source.set_merge_epoch(group.active().epoch() + epoch_offset);
    source.set_damaged_commit_sequence(1);
    if (damaged_volume_id) source.add_damaged_volume_ids(*damaged_volume_id);
    encoded_group = group.SerializeAsString();
    EXPECT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
    restart_mirrors({0});
    return get_read_result(client);
  }
};

TEST_F(EarlierDamageTest, IgnoresAMergeBeforeTheAcceptedEpoch) {
  EXPECT_EQ(read_after_restoring_mirror(-1), ErrorCode::kOk);
}

TEST_F(EarlierDamageTest, IgnoresTheDamageOfAnotherVolume) {
  EXPECT_EQ(read_after_restoring_mirror(1, UINT64_MAX), ErrorCode::kOk);
}

TEST_F(EarlierDamageTest, RefusesAfterDamageOfItsVolume) {
  EXPECT_EQ(read_after_restoring_mirror(1, show_volume("data").volume().volume().volume_id()),
            ErrorCode::kDataLoss);
}

TEST_F(EarlierDamageTest, RefusesAfterAMergeThatTheClientHasMissed) {
  EXPECT_EQ(read_after_restoring_mirror(1), ErrorCode::kDataLoss);
}

TEST_F(RollbackTest, AcceptsARestoredMirrorWhoseMergeSourceHasLeft) {
  Client& reader = attach(kReadOnly);
  Client& writer = attach(kExclusive);
  stop_manager_and_take_images();
  ASSERT_EQ(write_bytes(writer, 0, make_bytes(1)), ErrorCode::kOk);
  ASSERT_TRUE(read_bytes(reader, 0) == make_bytes(1));
  reader.process.pause();
  restart_mirrors({0});
  wait_until_healthy();
  mirrors_[1]->shard.reset();
  wait_until_healthy();
  ASSERT_EQ(write_bytes(writer, 0, make_bytes(2)), ErrorCode::kOk);
  reader.process.resume();
  EXPECT_TRUE(read_bytes(reader, 0) == make_bytes(2));
}

TEST_F(RollbackTest, AcceptsRestoredMirrorsAfterASalvage) {
  Client& client = attach(kExclusive);
  take_images();
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  simulation_.run_for(5s);
  client.process.pause();
  restore_mirrors_and_salvage();
  client.process.resume();
  EXPECT_EQ(get_read_result(client), ErrorCode::kDataLoss);
  EXPECT_EQ(write_bytes(client, 0, make_bytes(3)), ErrorCode::kOk);
  EXPECT_TRUE(read_bytes(client, 0) == make_bytes(3));
}

// C2: block 0 becomes lost after a write has taken its version.
class LostBlockWriteTest : public RollbackTest {
 protected:
  Client& attach_partitioned_writer() {
    Client& client = attach(kExclusive, 10min);
    take_images();
    EXPECT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
    simulation_.run_for(5s);
    for (const Target& target : targets_) fabric_.partition(client.process, target.process);
    return client;
  }

  void lose_blocks_and_heal_partition(Client& client) {
    simulation_.run_for(1ms);
    client.process.pause();
    restore_mirrors_and_salvage();
    fabric_.heal();
    client.process.resume();
  }
};

TEST_F(LostBlockWriteTest, ReplacesTheBlockWithANewVersion) {
  Client& client = attach_partitioned_writer();
  const PendingStatus& write = start_io(client.volume->write(0, make_bytes(2)));
  const PendingStatus& discard = start_io(client.volume->write_zeroes(kBlockSize, kBlockSize));
  lose_blocks_and_heal_partition(client);
  EXPECT_EQ(wait_for(write), ErrorCode::kOk);
  EXPECT_EQ(wait_for(discard), ErrorCode::kOk);
  EXPECT_TRUE(read_bytes(client, 0) == make_bytes(2));
  EXPECT_TRUE(read_bytes(client, kBlockSize) == make_bytes(0));
}

// A reader may have seen both writes in order, so the earlier one must not take effect again.
TEST_F(LostBlockWriteTest, KeepsItsVersionAfterAnOverlappingWrite) {
  Client& client = attach_partitioned_writer();
  const PendingStatus& earlier = start_io(client.volume->write(0, make_bytes(2)));
  const PendingStatus& later = start_io(client.volume->write(0, make_bytes(3)));
  lose_blocks_and_heal_partition(client);
  EXPECT_EQ(wait_for(earlier), ErrorCode::kDataLoss);
  EXPECT_EQ(wait_for(later), ErrorCode::kOk);
  EXPECT_TRUE(read_bytes(client, 0) == make_bytes(3));
}

TEST_F(ClientTest, NegotiatesTheProtocolVersionOnEachConnectionWithoutARoundTrip) {
  Client& client = attach(kExclusive);
  for (const Target& target : targets_) fabric_.reset_connections(client.process, target.process);
  simulation_.run_for(3s);
  for (const auto& [expected_version, reply_version] : {std::pair(2, 3), {3, 4}, {4, 4}}) {
    requests_.clear();
    ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
    EXPECT_EQ(requests_.size() - count_requests(Opcode::kSettle), 2);
    for (const SentRequest& request : requests_) {
      EXPECT_EQ(request.header.protocol_version, expected_version);
      EXPECT_EQ(get_reply_version(request.header), reply_version);
    }
  }
}

}  // namespace
}  // namespace twinblock
