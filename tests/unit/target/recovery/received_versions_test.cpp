// R11: when a replica leaves, the others report the writes that they have received.
#include "protocol/version_set.h"
#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

class ReceivedVersionsTest : public RecoveryTest {
 protected:
  void restart_target(int target_index) {
    crash_target(target_index);
    start_target(target_index);
  }
  bool has_reported(int target_index, Version version) const {
    const auto& reports = targets[target_index]->results.received_versions();
    return !reports.empty() && reports.rbegin()->replica().epoch() == record.epoch() &&
           VersionSet::decode(reports.rbegin()->versions()).contains(version);
  }

  Version version = take_version();
};

TEST_F(ReceivedVersionsTest, SalvageAfterAFenceKeepsTheWritesOfASurvivorThatHasRestarted) {
  constexpr uint32_t kWriteCount = 200;
  for (uint32_t block = 0; block < kWriteCount; ++block)
    write({0, 1}, make_write(block, take_version(), 'u'), false);
  write({0}, make_write(kWriteCount, take_version(), 'f'), false);
  restart_target(0);
  restart_target(1);
  activate_epoch({{1}});
  ASSERT_EQ(targets[1]->results.received_versions_size(), 1);
  *record.mutable_kept_versions() = targets[1]->results.received_versions(0).versions();
  crash_target(1);
  activate_epoch({{.target_index = 0, .complete_through_epoch = 1, .continuous_since_epoch = 2}},
                 pb::GROUP_PHASE_SALVAGING);
  ASSERT_TRUE(wait_for_copy(0));
  EXPECT_THAT(read_blocks(0, {0, kWriteCount - 1, kWriteCount}), testing::ElementsAre("u", "u", "lost"));
}

TEST_F(ReceivedVersionsTest, SurvivorsThatMergeReportAndKeepThem) {
  activate_epoch({{0}, {1}, {2}});
  write({0, 1, 2}, make_write(0, version, 'u'), false);
  for (const int index : {0, 1, 2}) restart_target(index);
  activate_epoch({{1}, {2}}, pb::GROUP_PHASE_MERGING);
  EXPECT_TRUE(has_reported(1, version) && has_reported(2, version));
  ASSERT_TRUE(wait_for_copy(1) && wait_for_copy(2));
  activate_epoch({{1}});
  EXPECT_TRUE(has_reported(1, version));
}

TEST_F(ReceivedVersionsTest, RejoinErasesThemDurably) {
  write({0}, make_write(0, version, 'f'), false);
  activate_epoch({{1}, {0, 2}});
  copy_replica(0);
  activate_epoch({{1}, {0}});
  restart_target(0);
  activate_epoch({{0}});
  ASSERT_FALSE(targets[0]->results.received_versions().empty());
  EXPECT_FALSE(has_reported(0, version));
}

TEST_F(ReceivedVersionsTest, NoneAreReportedAtFeatureLevel2) {
  targets[1]->feature_level = FeatureLevel::kLevel2;
  restart_target(1);
  activate_epoch({{1}});
  EXPECT_EQ(targets[1]->results.received_versions_size(), 0);
}

TEST_F(ReceivedVersionsTest, StaleEpochReplyOmitsTheKeptVersions) {
  const RawRequest request = make_request(Opcode::kRead, kWriter);
  record.mutable_kept_versions()->add_series()->add_lengths(1);
  activate_epoch({{1}});
  const RawReply reply = call(1, request);
  pb::GroupRecord received_record;
  ASSERT_TRUE(received_record.ParseFromString(reply.data));
  EXPECT_EQ(received_record.epoch(), 2);
  EXPECT_FALSE(received_record.has_kept_versions());
}

}  // namespace
}  // namespace twinblock::test
