// S6 to S9 in the leader. Node a writes volume v, and the nodes b and c share volume w.
#include "manager/snapshots/cut_refusals.h"
#include "manager/snapshots/cut_service.h"
#include "protocol/layer_list.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class CutTest : public ManagerFixture {
 protected:
  void SetUp() override {
    options.groups_per_volume = 2;
    start_cluster(5);
    for (const char* name : {"v", "w"}) create_volume(name);
    for (const char* name : {"a", "b", "c"}) add_node(name);
    EXPECT_TRUE(wait_for_success(start_attach(nodes[0], "v", "EXCLUSIVE")));
    for (const int index : {1, 2}) EXPECT_TRUE(wait_for_success(start_attach(nodes[index], "w", "SHARED")));
    simulation.run_for(1s);
  }

  Future<Result<uint64_t>> start_attach(StubNode& node, const char* volume_name, const char* mode,
                                        const char* fields = "") {
    return start_task(node.attach(parse_message<pb::AttachRequest>(
        fmt::format("volume_name: '{}' mode: ATTACHMENT_MODE_{} {}", volume_name, mode, fields))));
  }
  Future<Result<CutResult>> start_cut(const std::string& name = "s",
                                      std::vector<std::string> names = {"v", "w"}) {
    auto future = std::make_shared<std::optional<Result<CutResult>>>();
    CutService& cuts = *managers[wait_for_leader()].manager->find_cut_service();
    cuts.spawn_task(store_result(cuts.run_cut({std::move(names), name, 1234}), future));
    return future;
  }
  Status run_cut(const std::string& name = "s", std::vector<std::string> names = {"v", "w"}) {
    return wait_for_status(start_cut(name, std::move(names)));
  }
  Status wait_for_status(const Future<Result<CutResult>>& cut) {
    TWINBLOCK_CHECK(simulation.run_until([&] { return cut->has_value(); }, 2 * kCutTimeout));
    return (*cut)->get_status();
  }
  bool wait_for_step(StubNode& node, pb::HoldStep step, size_t count = 1) {
    return simulation.run_until([&] { return count_steps(node, step) >= count; }, 30s);
  }
  static size_t count_steps(const StubNode& node, pb::HoldStep step) {
    return std::ranges::count(node.hold_requests, step, &pb::HoldRequest::step);
  }
  pb::VolumeRecord get_record(const std::string& name) { return show_volume(name).volume().volume(); }
  // Such as "0 1 (2) s@0" for the prepared layer 2, and a snapshot of layer 0.
  std::string describe_layers(const std::string& name) {
    const pb::VolumeRecord record = get_record(name);
    std::string text = fmt::format("{}", fmt::join(record.layers().layer_numbers(), " "));
    if (record.layers().prepared_layer() != 0) text += fmt::format(" ({})", record.layers().prepared_layer());
    for (const pb::SnapshotRecord& snapshot : record.snapshots())
      text += fmt::format(" {}@{}", snapshot.name(), snapshot.layer_number());
    return text;
  }
  StubTarget& get_last_replica_target(const std::string& name) {
    return get_target(show_volume(name).groups().rbegin()->replicas(1).target_name());
  }
};

TEST_F(CutTest, AddsOneSnapshotToAllVolumesAndHoldsNoReader) {
  StubNode& reader = add_node("reader");
  EXPECT_TRUE(wait_for_success(start_attach(reader, "v", "READ_ONLY")));
  create_volume("detached");
  EXPECT_OK(run_cut("s", {"v", "w", "detached", "v"}));
  EXPECT_OK(run_cut("t", {"v"}));
  EXPECT_OK(run_cut("", {"w"}));
  EXPECT_EQ(describe_layers("v"), "0 1 2 s@0 t@1");
  EXPECT_EQ(describe_layers("w"), "0 1 2 s@0");
  EXPECT_EQ(describe_layers("detached"), "0 1 s@0");
  const pb::VolumeRecord record = get_record("v");
  EXPECT_EQ(record.snapshots(0).uuid(), get_record("w").snapshots(0).uuid());
  EXPECT_NE(record.snapshots(0).uuid(), record.snapshots(1).uuid());
  EXPECT_EQ(record.snapshots(0).member_count(), 3);
  EXPECT_EQ(record.snapshots(0).size_bytes(), record.size_bytes());
  EXPECT_EQ(record.snapshots(0).creation_time_ms(), 1234);
  EXPECT_EQ(get_last_replica_target("v").volumes.at(record.volume_id()).volume().snapshots_size(), 2);
  EXPECT_TRUE(reader.hold_requests.empty());
  EXPECT_EQ(reader.volumes.at(record.volume_id()).volume().layers().layer_numbers_size(), 3);
}

TEST_F(CutTest, PauseContainsNoCommit) {
  metadata.latency = 200ms;
  const auto cut = start_cut();
  ASSERT_TRUE(wait_for_step(nodes[0], pb::HOLD_STEP_PING));
  const auto creation = start_task(call_admin("create_volume { name: 'x' size_bytes: 4096 }"));
  EXPECT_OK(wait_for_status(cut));
  EXPECT_LT((**cut)->pause, 2ms);
}

TEST_F(CutTest, NoHoldUntilEveryReplicaHasStoredThePreparedLayer) {
  StubTarget& target = get_last_replica_target("w");
  target.leaves_volumes_unstored = true;
  const auto cut = start_cut();
  simulation.run_for(5s);
  EXPECT_EQ(describe_layers("w"), "0 (1)");
  EXPECT_TRUE(nodes[0].hold_requests.empty());
  target.store_volumes();
  EXPECT_OK(wait_for_status(cut));
}

TEST_F(CutTest, NoHoldWhileAFencedWriterCanStillWrite) {
  for (StubTarget& target : targets) target.is_holding_repairs = true;
  start_task(call_admin("fence_node { volume_name: 'w' node_name: 'c' }"));
  simulation.run_for(100ms);
  const auto cut = start_cut();
  simulation.run_for(5s);
  EXPECT_EQ(count_steps(nodes[0], pb::HOLD_STEP_HOLD), 0);
  for (StubTarget& target : targets) target.release_repairs();
  EXPECT_OK(wait_for_status(cut));
}

TEST_F(CutTest, NoHoldUntilAllNodesHaveAnsweredAPing) {
  nodes[2].ignored_hold_steps = {pb::HOLD_STEP_PING};
  const auto cut = start_cut();
  simulation.run_for(5s);
  EXPECT_EQ(count_steps(nodes[0], pb::HOLD_STEP_HOLD), 0);
  nodes[2].ignored_hold_steps.clear();
  EXPECT_OK(wait_for_status(cut));
}

TEST_F(CutTest, MissingConfirmationCancelsAndDoublesTheTime) {
  nodes[2].ignored_hold_steps = {pb::HOLD_STEP_HOLD};
  const auto cut = start_cut();
  ASSERT_TRUE(wait_for_step(nodes[0], pb::HOLD_STEP_CANCEL, 5));
  EXPECT_EQ(count_steps(nodes[0], pb::HOLD_STEP_RELEASE), 0);
  std::vector<uint32_t> timeouts_ms;
  for (const pb::HoldRequest& request : nodes[0].hold_requests) {
    if (request.step() == pb::HOLD_STEP_HOLD) timeouts_ms.push_back(request.drain_timeout_ms());
  }
  EXPECT_THAT(timeouts_ms, ElementsAre(250, 500, 1000, 2000, 2000));
  nodes[2].ignored_hold_steps.clear();
  EXPECT_OK(wait_for_status(cut));
  EXPECT_EQ(describe_layers("v"), "0 1 s@0");
}

TEST_F(CutTest, WritableAttachWaitsForTheAttemptAndGetsTheNewLayer) {
  create_volume("x");
  nodes[2].ignored_hold_steps = {pb::HOLD_STEP_HOLD};
  const auto cut = start_cut("s", {"w", "x"});
  ASSERT_TRUE(wait_for_step(nodes[2], pb::HOLD_STEP_HOLD));
  const auto writer = start_attach(nodes[0], "x", "EXCLUSIVE");
  EXPECT_TRUE(wait_for_success(start_attach(nodes[1], "x", "READ_ONLY"), 50ms));
  EXPECT_FALSE(wait_for_success(writer, 100ms));
  nodes[2].answer_hold_request(nodes[2].hold_requests.back());
  ASSERT_TRUE(wait_for_success(writer, 50ms));
  EXPECT_THAT(nodes[0].volumes.at(get_record("x").volume_id()).volume().layers().layer_numbers(),
              ElementsAre(0, 1));
  EXPECT_OK(wait_for_status(cut));
}

// The leader publishes only 256 layers at a time, and the fences of the first ones do not complete.
TEST_F(CutTest, WriterThatAttachesAfterTheReleaseGetsTheNewLayerBeforeItsTurn) {
  std::vector<std::string> names;
  for (int index = 0; index < 300; ++index)
    create_volume(names.emplace_back(fmt::format("x{}", index)), 1 * kMiB);
  for (StubTarget& target : targets) target.is_holding_repairs = true;
  const auto cut = start_cut("s", names);
  simulation.run_for(1s);
  ASSERT_EQ(describe_layers("x0"), "0 1");
  ASSERT_EQ(describe_layers("x299"), "0 (1)");
  const auto writer = start_attach(nodes[0], "x299", "EXCLUSIVE");
  simulation.run_for(100ms);
  EXPECT_EQ(describe_layers("x299"), "0 1");
  for (StubTarget& target : targets) target.release_repairs();
  EXPECT_OK(wait_for_status(cut));
  EXPECT_TRUE(wait_for_success(writer));
  EXPECT_EQ(describe_layers("x299"), "0 1 s@0");
}

TEST_F(CutTest, FenceDuringAHoldCancelsItAndCostsNoLayer) {
  nodes[0].ignored_hold_steps = {pb::HOLD_STEP_HOLD};
  const auto cut = start_cut();
  ASSERT_TRUE(wait_for_step(nodes[0], pb::HOLD_STEP_HOLD));
  expect_admin("fence_node { volume_name: 'w' node_name: 'c' }");
  nodes[0].ignored_hold_steps.clear();
  nodes[0].answer_hold_request(nodes[0].hold_requests.back());
  EXPECT_OK(wait_for_status(cut));
  EXPECT_EQ(count_steps(nodes[0], pb::HOLD_STEP_CANCEL), 1);
  EXPECT_EQ(describe_layers("w"), "0 1 s@0");
}

TEST_F(CutTest, RefusedReleaseYieldsNoSnapshotOfThoseLayers) {
  nodes[2].refused_hold_steps = {pb::HOLD_STEP_RELEASE};
  const auto cut = start_cut();
  ASSERT_TRUE(wait_for_step(nodes[2], pb::HOLD_STEP_RELEASE));
  nodes[2].refused_hold_steps.clear();
  EXPECT_OK(wait_for_status(cut));
  EXPECT_EQ((**cut)->invalid_cut_count, 1);
  EXPECT_EQ(describe_layers("v"), "0 1 2 s@1");
  EXPECT_EQ(describe_layers("w"), "0 1 2 s@1");
}

TEST_F(CutTest, WriterThatHasTheNewLayerBeforeItsHoldMakesEachCutInvalid) {
  nodes[0].adopts_layers_early = true;
  EXPECT_EQ(run_cut().get_code(), ErrorCode::kUnavailable);
  simulation.run_for(1s);
  EXPECT_EQ(describe_layers("w"), "0 1 2 3 4");
}

TEST_F(CutTest, EpochChangeIsHarmlessUnlessAWriterAlsoLeaves) {
  for (const bool has_fence : {false, true}) {
    nodes[0].ignored_hold_steps = {pb::HOLD_STEP_PING};
    const auto cut = start_cut(has_fence ? "t" : "s");
    simulation.run_for(100ms);
    get_last_replica_target("w").crash();
    if (has_fence) expect_admin("fence_node { volume_name: 'w' node_name: 'c' }");
    simulation.run_for(5s);
    nodes[0].ignored_hold_steps.clear();
    EXPECT_OK(wait_for_status(cut));
    EXPECT_EQ((**cut)->invalid_cut_count, has_fence ? 1 : 0);
  }
}

TEST_F(CutTest, LayerIsPublishedOnlyOnceAllItsWritersHaveReportedIt) {
  nodes[2].ignored_hold_steps = {pb::HOLD_STEP_RELEASE};
  const Status status = run_cut();
  EXPECT_EQ(status.get_code(), ErrorCode::kBusy);
  EXPECT_THAT(status.get_message(), HasSubstr("`twinblock node fence c`"));
  EXPECT_EQ(describe_layers("v"), "0 1");
  EXPECT_EQ(describe_layers("w"), "0 (1)");
  nodes[2].ignored_hold_steps.clear();
  simulation.run_for(15s);
  EXPECT_EQ(describe_layers("w"), "0 1");
}

TEST_F(CutTest, SnapshotWaitsForTheFenceOfTheClosedLayer) {
  StubTarget& target = get_last_replica_target("w");
  target.is_holding_repairs = true;
  const auto cut = start_cut();
  simulation.run_for(5s);
  EXPECT_EQ(describe_layers("v"), "0 1");
  EXPECT_EQ(show_volume("w").volume().attachments_size(), 2);
  target.release_repairs();
  EXPECT_OK(wait_for_status(cut));
}

TEST_F(CutTest, UnrepairedVolumeGetsNoSnapshot) {
  get_last_replica_target("w").is_out_of_repair_space = true;
  EXPECT_EQ(run_cut().get_code(), ErrorCode::kNoSpace);
  EXPECT_EQ(describe_layers("v"), "0 1");
}

TEST_F(CutTest, NewLeaderCompletesPreparedLayersWithoutASnapshot) {
  start_cut();
  ASSERT_TRUE(wait_for_step(nodes[0], pb::HOLD_STEP_HOLD));
  crash_manager(0);
  start_manager_process(0);
  simulation.run_for(10s);
  EXPECT_EQ(describe_layers("v"), "0 1");
  EXPECT_OK(run_cut());
  EXPECT_EQ(describe_layers("w"), "0 1 2 s@1");
}

TEST_F(CutTest, CutsOfOneVolumeRunOneAfterAnother) {
  const auto first = start_cut("s", {"v", "w"});
  const auto second = start_cut("t", {"w", "v"});
  EXPECT_OK(wait_for_status(first));
  EXPECT_OK(wait_for_status(second));
  EXPECT_EQ(describe_layers("w"), "0 1 2 s@0 t@1");
}

TEST_F(CutTest, DeadSharedWriterDelaysACutUntilItsFence) {
  nodes[2].connection.reset();
  EXPECT_OK(run_cut());
  EXPECT_EQ(show_volume("w").volume().attachments_size(), 1);
}

TEST_F(CutTest, DeadExclusiveWriterFailsTheCommandAndDelaysNoFailover) {
  nodes[0].connection.reset();
  simulation.run_for(100ms);
  const Status status = run_cut();
  EXPECT_THAT(status.get_message(), HasSubstr("`twinblock node fence a`"));
  EXPECT_EQ(count_steps(nodes[1], pb::HOLD_STEP_HOLD), 0);
  const auto cut = start_cut();
  simulation.run_for(1s);
  EXPECT_TRUE(wait_for_success(start_attach(nodes[1], "v", "EXCLUSIVE", "preempt: true"), 100ms));
  EXPECT_OK(wait_for_status(cut));
  EXPECT_EQ(describe_layers("v"), "0 1 s@0");
}

TEST_F(CutTest, WaitsForAFailoverButNotForAnOutage) {
  get_last_replica_target("w").lose_power();
  simulation.run_for(1ms);
  EXPECT_OK(run_cut());
  for (const pb::AdminReply volume = show_volume("w");
       const pb::Replica& replica : volume.groups(0).replicas())
    get_target(replica.target_name()).crash();
  simulation.run_for(1s);
  const Duration start_time = simulation.get_elapsed_time();
  EXPECT_THAT(std::string(run_cut("t").get_message()), HasSubstr("is not serving"));
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 6s);
  EXPECT_EQ(describe_layers("w"), "0 1 s@0");
}

TEST_F(CutTest, DeletionOfAMemberFailsTheCutAndLeavesTheOthersUsable) {
  create_volume("x");
  nodes[0].ignored_hold_steps = {pb::HOLD_STEP_HOLD};
  const auto cut = start_cut("s", {"v", "x"});
  ASSERT_TRUE(wait_for_step(nodes[0], pb::HOLD_STEP_HOLD));
  expect_admin("delete_volume { name: 'x' }");
  nodes[0].ignored_hold_steps.clear();
  EXPECT_EQ(wait_for_status(cut).get_code(), ErrorCode::kNotFound);
  EXPECT_OK(run_cut());
  EXPECT_EQ(describe_layers("v"), "0 1 2 s@1");
}

TEST_F(CutTest, RefusalsPrepareNoLayer) {
  EXPECT_EQ(run_cut("a/b").get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(run_cut("s", {}).get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(run_cut("s", {"v", "absent"}).get_code(), ErrorCode::kNotFound);

  StubNode& old_node = add_node("old");
  old_node.supports_layers = false;
  const auto attachment = start_attach(old_node, "w", "READ_ONLY");
  ASSERT_TRUE(wait_for_success(attachment));
  EXPECT_EQ(run_cut().get_code(), ErrorCode::kUnsupportedVersion);
  EXPECT_OK(simulation.run_task(old_node.detach(***attachment)));

  get_last_replica_target("w").drives[0].used_bytes = drive_bytes / 100 * 91;
  simulation.run_for(1s);
  EXPECT_EQ(run_cut().get_code(), ErrorCode::kNoSpace);
  EXPECT_EQ(describe_layers("v"), "");
  EXPECT_OK(run_cut(""));
}

TEST_F(CutTest, LimitsSnapshotsAndLayers) {
  for (int index = 0; index < kMaxSnapshotCount; ++index) EXPECT_OK(run_cut(fmt::format("s{}", index)));
  EXPECT_EQ(run_cut("s0").get_code(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(run_cut("t").get_code(), ErrorCode::kOutOfRange);
  for (size_t count = kMaxSnapshotCount + 1; count < kMaxLayerCount; ++count) EXPECT_OK(run_cut(""));
  EXPECT_EQ(run_cut("").get_code(), ErrorCode::kOutOfRange);
}

}  // namespace
}  // namespace twinblock::manager
