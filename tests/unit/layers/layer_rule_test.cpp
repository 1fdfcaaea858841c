// The marked clauses of S2 to S5. Each test also states what happens without its clause.
#include "unit/layers/layer_fixture.h"
#include "unit/layers/rule_switch.h"

namespace twinblock {
namespace {

using testing::ElementsAre;

class LayerRuleTest : public LayerTest, public RuleSwitch {
 protected:
  // Two nodes share a volume whose block 0 is 1. Layer 1 is prepared, and only `new_node_` has adopted it.
  void prepare_shared_volume() {
    new_node_ = &attach(kShared);
    old_node_ = &attach(kShared);
    ASSERT_EQ(write_block(*old_node_, 0, 1), ErrorCode::kOk);
    prepare_layer();
    adopt_prepared_layer(*new_node_->volume);
  }
  const PendingStatus& start_blocked_write(Client& client, const Bytes& data, Opcode opcode) {
    block_from_request(client, opcode);
    const PendingStatus& status = start_io(client.volume->write(0, data));
    wait_until_blocked();
    return status;
  }
  // Returns how many writes of `old_node_` reach a replica that joins while its write of `data` is delayed.
  size_t count_writes_to_new_replica(const Bytes& data, Opcode opcode, bool adopts_layer) {
    prepare_shared_volume();
    const PendingStatus& status = start_blocked_write(*old_node_, data, opcode);
    switch_replicas(*new_node_);
    if (adopts_layer) adopt_prepared_layer(*old_node_->volume);
    const Target& new_replica = replace_replica(1);
    simulation_.run_for(100ms);
    fabric_.heal();
    EXPECT_EQ(wait_for(status), ErrorCode::kIoError);
    return count_requests(opcode, &new_replica);
  }

  Client* new_node_ = nullptr;
  Client* old_node_ = nullptr;
  const Bytes block_ = make_bytes(3);
  const Bytes sector_ = make_bytes(3, kSectorSize);
};

INSTANTIATE_TEST_SUITE_P(DisablesRule, LayerRuleTest, list_rule_states());

TEST_P(LayerRuleTest, ReadReturnsTheEntryOfTheHighestLayer) {
  select_rule(ProtocolRule::kS2TopDown);
  prepare_shared_volume();
  ASSERT_EQ(write_block(*new_node_, 0, 2), ErrorCode::kOk);
  expect_result(read_values(*new_node_, 0, 1), {2}, {1});
}

// A probe would allow the result of C6, which a later repair of the lower layer replaces.
TEST_P(LayerRuleTest, PartialWriteReadsExactVersionsOfItsInheritedBase) {
  select_rule(ProtocolRule::kS2ExactBase);
  prepare_shared_volume();
  requests_.clear();
  ASSERT_EQ(write_bytes(*new_node_, 0, sector_), ErrorCode::kOk);
  std::multiset<ReadMode> modes;
  for (const SentRequest& request : requests_) {
    if (request.header.opcode == Opcode::kRead) modes.insert(request.header.read_mode);
  }
  expect_result(modes, {ReadMode::kData, ReadMode::kMetadata}, {ReadMode::kData, ReadMode::kUnsettled});
}

TEST_P(LayerRuleTest, WriteOfANodeWithTheOldLayerStartsAgainInTheNewOne) {
  select_rule(ProtocolRule::kS3RefuseWrite);
  prepare_shared_volume();
  ASSERT_EQ(write_block(*new_node_, 0, 2), ErrorCode::kOk);
  ASSERT_EQ(write_block(*old_node_, 0, 3), ErrorCode::kOk);
  expect_result(read_values(*new_node_, 0, 1), {3}, {2});
}

TEST_P(LayerRuleTest, PartialWriteOfANodeWithTheOldLayerStartsAgainInTheNewOne) {
  select_rule(ProtocolRule::kS3RefuseWrite);
  prepare_shared_volume();
  ASSERT_EQ(write_block(*new_node_, 0, 2), ErrorCode::kOk);
  ASSERT_EQ(write_bytes(*old_node_, 0, sector_), ErrorCode::kOk);
  expect_result(read_values(*new_node_, 0, 2, kSectorSize), {3, 2}, {2, 2});
}

TEST_P(LayerRuleTest, ReadOfANodeWithTheOldLayerStartsAgainInTheNewOne) {
  select_rule(ProtocolRule::kS3RefuseRead);
  prepare_shared_volume();
  ASSERT_EQ(write_block(*new_node_, 0, 2), ErrorCode::kOk);
  expect_result(read_values(*old_node_, 0, 1), {2}, {1});
}

// The partial write has read its base, and the new layer has no segment yet.
TEST_P(LayerRuleTest, LockRequestSwitchesAReplica) {
  select_rule(ProtocolRule::kS3SwitchOnRequest);
  prepare_shared_volume();
  const PendingStatus& status = start_blocked_write(*new_node_, sector_, Opcode::kLockedWrite);
  ASSERT_EQ(write_block(*old_node_, 0, 2), ErrorCode::kOk);
  fabric_.heal();
  ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  expect_result(read_values(*new_node_, 0, 2, kSectorSize), {2, 2}, {3, 1});
}

TEST_P(LayerRuleTest, RestartedReplicaFindsItsSwitchInItsSegments) {
  select_rule(ProtocolRule::kS3SwitchOnSegment);
  prepare_shared_volume();
  ASSERT_EQ(write_block(*new_node_, 0, 2), ErrorCode::kOk);
  fabric_.block_link(manager_process_, old_node_->process);
  const std::array mirrors{&get_replica_target(0), &get_replica_target(1)};
  for (Target* mirror : mirrors) restart_target(*mirror);
  ASSERT_EQ(show_volume().volume().volume().layers().prepared_layer(), 1);
  expect_result(read_values(*old_node_, 0, 1), {2}, {1});
}

TEST_P(LayerRuleTest, WriteBelowAPreparedLayerReachesANewReplicaOnlyAfterARound) {
  select_rule(ProtocolRule::kS4AcceptedRound);
  expect_result(count_writes_to_new_replica(block_, Opcode::kWrite, false), 0, 1);
}

TEST_P(LayerRuleTest, LockedWriteBelowAPreparedLayerReachesANewReplicaOnlyAfterARound) {
  select_rule(ProtocolRule::kS4AcceptedRound);
  expect_result(count_writes_to_new_replica(sector_, Opcode::kLockedWrite, false), 0, 1);
}

TEST_P(LayerRuleTest, WriteIsNotResentAfterItsNodeHasAdoptedANewerLayer) {
  select_rule(ProtocolRule::kS4AdoptedLayer);
  expect_result(count_writes_to_new_replica(block_, Opcode::kWrite, true), 0, 1);
}

// One replica has the write. A reader returns it, and the other node then replaces it.
TEST_P(LayerRuleTest, SentSharedWriteTakesNoEffectInTheNewLayer) {
  select_rule(ProtocolRule::kS5UnknownOutcome);
  Client& reader = attach(kShared);
  prepare_shared_volume();
  const PendingStatus& status = start_blocked_write(*old_node_, block_, Opcode::kWrite);
  fabric_.unblock_link(old_node_->process, get_replica_target(0).process);
  simulation_.run_for(250ms);
  ASSERT_THAT(read_values(reader, 0, 1), ElementsAre(3));
  ASSERT_EQ(write_block(*new_node_, 0, 2), ErrorCode::kOk);
  fabric_.heal();
  expect_result(wait_for(status), ErrorCode::kIoError, ErrorCode::kOk);
  expect_result(read_values(reader, 0, 1), {2}, {3});
}

TEST_P(LayerRuleTest, SentExclusiveWriteContinuesInTheLiveLayerUnlessItIsOverlapped) {
  select_rule(ProtocolRule::kS5OverlappingWrite);
  Client& client = attach(kExclusive);
  ASSERT_EQ(write_block(client, 0, 1), ErrorCode::kOk);
  prepare_layer();
  const Bytes two_blocks = make_bytes(2, 2 * kBlockSize);
  const PendingStatus& overlapped = start_blocked_write(client, two_blocks, Opcode::kWrite);
  const PendingStatus& overlapping = start_io(client.volume->write(0, block_));
  simulation_.run_for(1ms);
  publish_prepared_layer();
  fabric_.heal();
  expect_result(wait_for(overlapped), ErrorCode::kIoError, ErrorCode::kOk);
  ASSERT_EQ(wait_for(overlapping), ErrorCode::kOk);
  expect_result(read_values(client, 0, 2), {3, 0}, {3, 2});
}

TEST_F(LayerTest, SentExclusivePartialWriteKeepsItsBytesInTheLiveLayer) {
  Client& client = attach(kExclusive);
  ASSERT_EQ(write_block(client, 0, 1), ErrorCode::kOk);
  prepare_layer();
  block_from_request(client, Opcode::kWrite);
  Addition addition{.addend = 1};
  const PendingStatus& status = start_io(client.volume->fetch_and_add(0, addition));
  wait_until_blocked();
  publish_prepared_layer();
  fabric_.heal();
  ASSERT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_EQ(requests_.back().header.range.segment.index, kMinSegmentStride);
  EXPECT_THAT(read_values(client, 0, 2, kSectorSize), ElementsAre(2, 1));
}

TEST_F(LayerTest, NodeUsesRangeLocksExceptBelowAPreparedLayer) {
  Client& client = attach(kShared);
  const auto count_token_rounds = [&] {
    for (int index = 0; index < 30; ++index) {
      if (index == 20) requests_.clear();
      EXPECT_EQ(write_block(client, index, 1), ErrorCode::kOk);
    }
    return count_requests(Opcode::kToken);
  };
  EXPECT_EQ(count_token_rounds(), 0);
  prepare_layer();
  EXPECT_EQ(count_token_rounds(), 10);
  publish_prepared_layer();
  EXPECT_EQ(count_token_rounds(), 0);
}

TEST_F(LayerTest, ReadersAndKeepalivesSwitchNoReplica) {
  Client& writer = attach(kShared);
  Client& idle_writer = attach(kShared);
  Client& reader = attach(kReadOnly);
  prepare_layer();
  for (Client* client : {&idle_writer, &reader}) {
    adopt_prepared_layer(*client->volume);
    EXPECT_THAT(read_values(*client, 0, 1), ElementsAre(0));
    EXPECT_EQ(wait_for(start_io(client->volume->check_attachment())), ErrorCode::kOk);
  }
  switch_replicas(reader);
  ASSERT_EQ(write_block(writer, 0, 1), ErrorCode::kOk);
  EXPECT_EQ(get_live_layer(writer), 0);
  EXPECT_THAT(read_values(reader, 0, 1), ElementsAre(1));
  switch_replicas(idle_writer);
  ASSERT_EQ(write_block(writer, 0, 2), ErrorCode::kOk);
  EXPECT_EQ(get_live_layer(writer), 1);
}

TEST_F(LayerTest, NodeThatKnowsOfNoCutStillChecksItsAttachment) {
  Client& client = attach(kExclusive);
  fabric_.partition(client.process, manager_process_);
  cut_volume();
  EXPECT_EQ(wait_for(start_io(client.volume->check_attachment())), ErrorCode::kOk);
  EXPECT_EQ(get_live_layer(client), 1);
}

}  // namespace
}  // namespace twinblock
