#include "manager/metadata.pb.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

class CounterLimitTest : public ManagerFixture {
 protected:
  void SetUp() override { start_with_one_group(); }

  // Restarts the manager with the fields of `text` merged into the record of `key`.
  template <typename Record>
  void edit_metadata(const std::string& key, const std::string& text) {
    crash_manager(0);
    metadata.content.at(key) += parse_message<Record>(text).SerializeAsString();
    start_manager_process(0);
    simulation.run_for(20s);
  }
};

TEST_F(CounterLimitTest, LastEpochServesAndDoesNotWrap) {
  edit_metadata<pb::StoredGroup>("group/1", fmt::format("last_epoch: {}", kMaxEpoch - 2));
  get_replica_target(0).crash();
  simulation.run_for(5s);
  ASSERT_EQ(get_group().epoch(), kMaxEpoch);
  EXPECT_OK(attach(add_node("a"), "EXCLUSIVE").get_status());
  get_replica_target(0).crash();
  simulation.run_for(20s);
  EXPECT_EQ(get_group().epoch(), kMaxEpoch);
}

TEST_F(CounterLimitTest, IdsWorkNearTheirLimits) {
  constexpr uint64_t kLastId = UINT64_MAX - kGiB;
  edit_metadata<pb::StoredCluster>(
      "cluster",
      fmt::format("last_volume_id: {0} last_attachment_id: {0} last_group_id: {1}", kLastId, UINT32_MAX - 1));
  EXPECT_EQ(create_volume("w").volume().volume_id(), kLastId + 1);
  EXPECT_EQ(show_volume("w").groups(0).group_id(), UINT32_MAX);
  create_volume("x");
  EXPECT_THAT(show_volume("x").groups(0).group_id(), testing::AnyOf(1, UINT32_MAX));
  EXPECT_GT(*attach(add_node("a"), "EXCLUSIVE"), kLastId);
  expect_admin("delete_volume { name: 'w' }");
  EXPECT_TRUE(wait_for_health("ok"));
}

TEST_F(CounterLimitTest, VersionsAndSequencesWorkNearTheirLimits) {
  constexpr uint64_t kLastValue = UINT64_MAX - kGiB;
  for (StubTarget& target : targets) target.drives[0].commit_sequence = kLastValue;
  edit_metadata<pb::StoredVolume>("volume/1", fmt::format("state {{ state_version: {} }}", kLastValue));
  edit_metadata<pb::StoredCluster>("cluster", fmt::format("revision: {0} recovery_base_id: {0}", kLastValue));
  EXPECT_OK(attach(add_node("a"), "EXCLUSIVE").get_status());
  expect_admin("fence_node { volume_name: 'v' node_name: 'a' }");
  EXPECT_TRUE(metadata.content.contains(fmt::format("command-result/{}", kLastValue + 1)));
  StubTarget& target = get_replica_target(0);
  EXPECT_GT(target.metadata_revision, kLastValue);
  EXPECT_EQ(target.volumes.at(1).state_version(), kLastValue + 2);
  target.crash();
  simulation.run_for(100ms);
  pb::StoredDrive drive;
  ASSERT_TRUE(drive.ParseFromString(metadata.content.at("drive/" + target.drives[0].uuid)));
  EXPECT_GE(drive.commit_sequence(), kLastValue);
  target.start();
  EXPECT_TRUE(wait_for_health("ok"));
}

TEST_F(CounterLimitTest, ReservationGenerationWrapsAndAccessGenerationReachesItsLimit) {
  StubNode& node = add_node("a");
  const uint64_t id = *attach(node, "SHARED");
  ASSERT_TRUE(attach(add_node("b"), "SHARED").is_ok());
  pb::StoredVolume record;
  ASSERT_TRUE(record.ParseFromString(metadata.content.at("volume/1")));
  record.mutable_state()->mutable_attachments(1)->set_access_generation(UINT32_MAX - 1);
  metadata.content["volume/1"] = record.SerializeAsString();
  edit_metadata<pb::StoredVolume>("volume/1",
                                  fmt::format("state {{ reservation {{ generation: {} }} }}", UINT32_MAX));
  for (const char* fields :
       {"REGISTER other_key: 5", "ACQUIRE current_key: 5 type: RESERVATION_TYPE_WRITE_EXCLUSIVE"}) {
    const auto request = parse_message<pb::ControlMessage>(
        fmt::format("reservation_request {{ attachment_id: {} action: RESERVATION_ACTION_{} }}", id, fields));
    EXPECT_OK(simulation.run_task(node.call(request)).get_status());
  }
  const pb::VolumeState& state = get_replica_target(0).volumes.at(1);
  EXPECT_EQ(state.reservation().generation(), 0);
  EXPECT_FALSE(state.attachments(1).can_write());
  EXPECT_EQ(state.attachments(1).access_generation(), UINT32_MAX);
}

TEST_F(CounterLimitTest, ReplyCarriesTheLastControlRequestId) {
  pb::ControlMessage reply;
  simulation.get_fabric().send_observer = [&](const sim::Process&, const sim::Process& destination,
                                              ByteSpan bytes, bool) {
    bytes = bytes.subspan(sizeof(uint32_t));
    if (&destination == &administrator) reply.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  };
  admin_connection->send(parse_message<pb::ControlMessage>(
      fmt::format("request_id: {} admin_request {{ get_status {{}} }}", UINT64_MAX)));
  EXPECT_TRUE(simulation.run_until([&] { return reply.has_admin_reply(); }));
  EXPECT_EQ(reply.request_id(), UINT64_MAX);
  simulation.get_fabric().send_observer = nullptr;
}

TEST_F(CounterLimitTest, RecoveryKeepsItsMarginAtTheEndOfAnIdGeneration) {
  edit_metadata<pb::StoredCluster>("cluster", fmt::format("last_attachment_id: {}", 1023 * kGiB));
  const uint64_t id = *attach(add_node("a"), "SHARED");
  crash_manager(0);
  metadata.content.clear();
  start_manager_process(0);
  simulation.run_for(5s);
  expect_admin("recover_metadata {}");
  EXPECT_GT(*attach(add_node("b"), "SHARED"), id + 512 * kGiB);
}

}  // namespace
}  // namespace twinblock::manager
