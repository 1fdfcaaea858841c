// S2: each kind of IO on a volume with closed layers, also after a rebuild or a repair.
#include "protocol/group_record.h"
#include "unit/layers/layer_fixture.h"

namespace twinblock {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class LayeredIoTest : public LayerTest, public testing::WithParamInterface<pb::AttachmentMode> {
 protected:
  // Blocks 0 to 5 then read as 1, 2, 3, 0, 2 and 0, from layers 0, 1, 2, 1, 1 and none.
  Client& write_three_layers() {
    Client& client = attach(GetParam());
    EXPECT_EQ(write_bytes(client, 0, make_bytes(1, 4 * kBlockSize)), ErrorCode::kOk);
    cut_volume();
    EXPECT_EQ(write_bytes(client, kBlockSize, make_bytes(2, 4 * kBlockSize)), ErrorCode::kOk);
    EXPECT_EQ(wait_for(start_io(client.volume->write_zeroes(3 * kBlockSize, kBlockSize))), ErrorCode::kOk);
    cut_volume();
    EXPECT_EQ(write_block(client, 2, 3), ErrorCode::kOk);
    EXPECT_EQ(get_live_layer(client), 2);
    return client;
  }
};

INSTANTIATE_TEST_SUITE_P(Modes, LayeredIoTest, testing::Values(kExclusive, kShared));

TEST_P(LayeredIoTest, ReadTakesEachBlockFromItsHighestLayer) {
  Client& client = write_three_layers();
  EXPECT_THAT(read_values(client, 0, 6), ElementsAre(1, 2, 3, 0, 2, 0));
  EXPECT_THAT(read_values(attach(kReadOnly), 0, 6), ElementsAre(1, 2, 3, 0, 2, 0));
  EXPECT_EQ(read_bytes(client, kBlockSize - kSectorSize, kSectorSize), make_bytes(1, kSectorSize));
}

TEST_P(LayeredIoTest, ReadStopsAtTheLayerThatCompletesIt) {
  Client& client = write_three_layers();
  for (const auto& [block, round_count] : {std::pair(2, 1), {3, 2}, {0, 3}}) {
    requests_.clear();
    read_values(client, block, 1);
    EXPECT_EQ(count_requests(Opcode::kRead), 2 * round_count) << "block " << block;
  }
}

TEST_P(LayeredIoTest, RequestsOfAVolumeWithoutLayersSetNoReservedField) {
  Client& client = attach(GetParam());
  ASSERT_EQ(write_bytes(client, kSectorSize, make_bytes(1, 2 * kBlockSize)), ErrorCode::kOk);
  ASSERT_EQ(wait_for(start_io(client.volume->check_attachment())), ErrorCode::kOk);
  read_values(client, 0, 4);
  simulation_.run_for(2s);
  ASSERT_GT(requests_.size(), 10);
  for (const SentRequest& request : requests_) EXPECT_EQ(request.header.reserved_fields.layer_id, 0);
}

TEST_P(LayeredIoTest, WholeBlockWriteReadsNoLayer) {
  Client& client = write_three_layers();
  requests_.clear();
  ASSERT_EQ(write_block(client, 0, 4), ErrorCode::kOk);
  EXPECT_EQ(count_requests(Opcode::kRead), 0);
  EXPECT_EQ(count_requests(Opcode::kWrite), 2);
}

TEST_P(LayeredIoTest, PartialWriteBuildsOnTheInheritedBlock) {
  Client& client = write_three_layers();
  for (const uint64_t block : {0, 1, 2, 3, 5})
    ASSERT_EQ(write_bytes(client, block * kBlockSize, make_bytes(9, kBlockSize / 2)), ErrorCode::kOk);
  EXPECT_THAT(read_values(client, 0, 12, kBlockSize / 2), ElementsAre(9, 1, 9, 2, 9, 3, 9, 0, 2, 2, 9, 0));
}

TEST_P(LayeredIoTest, ComparisonAndAdditionSeeTheInheritedBlock) {
  Client& client = write_three_layers();
  const Bytes zeros = make_bytes(0, kSectorSize);
  const Bytes ones = make_bytes(1, kSectorSize);
  const Bytes nines = make_bytes(9, kSectorSize);
  EXPECT_EQ(wait_for(start_io(client.volume->compare_and_write(0, zeros, zeros))), ErrorCode::kMiscompare);
  EXPECT_EQ(wait_for(start_io(client.volume->compare_and_write(0, ones, nines))), ErrorCode::kOk);
  EXPECT_THAT(read_values(client, 0, 2, kSectorSize), ElementsAre(9, 1));
  for (const bool allows_gaps : {false, true}) {
    Addition addition{.addend = 1, .allows_gaps = allows_gaps};
    ASSERT_EQ(wait_for(start_io(client.volume->fetch_and_add(kBlockSize, addition))), ErrorCode::kOk);
    EXPECT_EQ(addition.previous_value, 0x0202020202020202 + (allows_gaps ? 1 : 0));
    cut_volume();
  }
}

TEST_P(LayeredIoTest, BlockStatusCoversAllLayersAndOmitsWhatADiscardHides) {
  Client& client = write_three_layers();
  simulation_.run_for(2s);
  const Result<BlockStatus> status = simulation_.run_task(client.volume->get_block_status({0, 1 << 20}));
  ASSERT_TRUE(status.is_ok());
  EXPECT_EQ(status->end_bytes, 1 << 20);
  EXPECT_THAT(status->data_ranges,
              ElementsAre(FieldsAre(0, 3 * kBlockSize), FieldsAre(4 * kBlockSize, kBlockSize)));
}

TEST_P(LayeredIoTest, RebuildsCopyEveryLayer) {
  Client& client = write_three_layers();
  add_target("target-4");
  prepare_layer();
  adopt_prepared_layer(*client.volume);
  ASSERT_EQ(write_block(client, 5, 4), ErrorCode::kOk);
  for (int index = 0; index < 2; ++index) {
    replace_replica(0);
    const auto has_two_copies = [&] { return is_in_sync(show_volume().groups(0).replicas(1)); };
    for (int second = 0; second < 300 && !has_two_copies(); ++second) simulation_.run_for(1s);
    ASSERT_TRUE(has_two_copies());
  }
  EXPECT_THAT(read_values(attach(kReadOnly), 0, 6), ElementsAre(1, 2, 3, 0, 2, 4));
  const VerificationReport report = verify_copies();
  EXPECT_TRUE(report.are_copies_identical());
  EXPECT_EQ(report.compared_block_count, 4 + 3 + 1 + 1);
}

TEST_P(LayeredIoTest, VerificationFindsDamageInAClosedLayerAndAReadRepairsIt) {
  Client& client = attach(GetParam());
  cut_volume();
  ASSERT_EQ(write_block(client, 7, 0x5a), ErrorCode::kOk);
  cut_volume();
  for (const int replica_index : {0, 1}) {
    simulation_.run_for(10s);
    damage_blocks(get_replica_target(replica_index), 0x5a);
    const VerificationReport report = verify_copies();
    ASSERT_EQ(report.differences.size(), 1);
    EXPECT_EQ(report.differences[0].offset_bytes, 7 * kBlockSize);
    EXPECT_THAT(report.differences[0].description, testing::HasSubstr("in layer 1"));
    EXPECT_THAT(read_values(client, 7, 1), ElementsAre(0x5a));
    simulation_.run_for(10s);
    EXPECT_TRUE(verify_copies().are_copies_identical());
  }
}

TEST_P(LayeredIoTest, UnreadableBlockFailsOnlyTheReadsThatReachIt) {
  Client& client = attach(GetParam());
  ASSERT_EQ(write_bytes(client, kBlockSize, make_bytes(0x5a, 3 * kBlockSize)), ErrorCode::kOk);
  cut_volume();
  ASSERT_EQ(write_bytes(client, kBlockSize, make_bytes(2, 2 * kBlockSize)), ErrorCode::kOk);
  simulation_.run_for(10s);
  for (const int replica_index : {0, 1}) damage_blocks(get_replica_target(replica_index), 0x5a);
  for (const int replica_index : {0, 1}) restart_target(get_replica_target(replica_index));
  EXPECT_THAT(read_values(client, 0, 3), ElementsAre(0, 2, 2));
  Bytes data = make_bytes(0);
  EXPECT_EQ(wait_for(start_io(client.volume->read(3 * kBlockSize, data))), ErrorCode::kDataLoss);
  EXPECT_EQ(write_bytes(client, 3 * kBlockSize, make_bytes(3, kSectorSize)), ErrorCode::kDataLoss);
  ASSERT_EQ(write_block(client, 3, 3), ErrorCode::kOk);
  EXPECT_THAT(read_values(client, 0, 5), ElementsAre(0, 2, 2, 3, 0));
}

TEST_P(LayeredIoTest, ResizeExtendsEveryLayer) {
  Client& client = write_three_layers();
  pb::UpdateVolume update;
  update.set_size_bytes(64 << 20);
  update_volume(update);
  simulation_.run_for(2s);
  ASSERT_EQ(write_bytes(client, 48 << 20, make_bytes(7, kSectorSize)), ErrorCode::kOk);
  cut_volume();
  EXPECT_THAT(read_values(client, (48 << 20) / kBlockSize, 2, kSectorSize), ElementsAre(7, 0));
  EXPECT_THAT(read_values(client, 0, 3), ElementsAre(1, 2, 3));
}

TEST_P(LayeredIoTest, NodeWithoutTheManagerLearnsOfARemovedLayerFromTheReplicas) {
  Client& client = attach(GetParam());
  ASSERT_EQ(write_block(client, 0, 1), ErrorCode::kOk);
  cut_volume();
  cut_volume();
  fabric_.partition(client.process, manager_process_);
  remove_layer(1);
  EXPECT_THAT(read_values(client, 0, 2), ElementsAre(1, 0));
  requests_.clear();
  read_values(client, 0, 2);
  EXPECT_EQ(count_requests(Opcode::kRead), 4);
}

// C5 remembers the newest write, and looks for it when no replica has stayed up.
TEST_P(LayeredIoTest, AttachmentForgetsItsNewestBlockWithItsLayer) {
  Client& client = attach(GetParam());
  cut_volume();
  ASSERT_EQ(wait_for(start_io(client.volume->write_zeroes(0, kBlockSize))), ErrorCode::kOk);
  cut_volume();
  remove_layer(1);
  const std::array mirrors{&get_replica_target(0), &get_replica_target(1)};
  for (Target* mirror : mirrors) mirror->shard.reset();
  for (Target* mirror : mirrors) start_target(*mirror);
  wait_until_healthy();
  EXPECT_EQ(write_block(client, 0, 1), ErrorCode::kOk);
}

TEST_F(LayerTest, ResizeStaysWithinTheSegmentStride) {
  cut_volume();
  const auto resize_volume = [&](uint64_t size_bytes) {
    pb::AdminRequest request;
    request.mutable_update_volume()->set_name("data");
    request.mutable_update_volume()->set_size_bytes(size_bytes);
    return simulation_.run_task(admin_connection_->call_admin(request, administrator_.get_time() + 30s))
        .get_code();
  };
  EXPECT_EQ(resize_volume(uint64_t{9} << 40), ErrorCode::kOutOfRange);
  EXPECT_EQ(show_volume().volume().volume().extents_size(), 1);
  EXPECT_EQ(resize_volume(uint64_t{7} << 40), ErrorCode::kOk);
  wait_until_healthy();
}

TEST_F(LayerTest, LayeredVolumeRefusesANodeOfRelease130) {
  sim::Process& process = simulation_.add_process("old-node", Role::kClient);
  ManagerConnection connection(process, process.get_network(), {"manager-1:7000"}, nullptr);
  const auto attach_volume = [&](uint64_t idempotency_key) {
    simulation_.run_for(5s);
    pb::ControlMessage message;
    message.mutable_register_node()->set_node_name("old-node");
    message.mutable_register_node()->set_accepts_repair_delegations(true);
    connection.send(message);
    message.mutable_attach_request()->set_volume_name("data");
    message.mutable_attach_request()->set_mode(kReadOnly);
    message.mutable_attach_request()->set_idempotency_key(idempotency_key);
    return simulation_.run_task(connection.call(message, process.get_time() + 30s)).get_status();
  };
  EXPECT_TRUE(attach_volume(1).is_ok());
  prepare_layer();
  const Status status = attach_volume(2);
  EXPECT_EQ(status.get_code(), ErrorCode::kUnsupportedVersion);
  EXPECT_THAT(status.get_message(),
              testing::HasSubstr("needs release 1.4.0 or later; upgrade node old-node"));
}

}  // namespace
}  // namespace twinblock
