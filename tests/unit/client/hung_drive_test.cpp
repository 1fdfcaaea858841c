// A drive that completes its IO again after it was reported as hung.
#include "manager/metadata.pb.h"
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

using HungDriveTest = ClientTest;

TEST_F(HungDriveTest, ReturnedDriveGetsTimeToConfirmAnEarlierActivation) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  Target& hung_target = get_replica_target(0);
  for (Target* mirror : {&hung_target, &get_replica_target(1)}) mirror->shard.reset();
  simulation_.run_for(1s);
  for (Target& target : targets_) {
    if (target.shard == nullptr) start_target(target);
  }
  const auto is_merging = [this] {
    pb::StoredGroup group;
    return group.ParseFromString(metadata_.content.at("group/1")) &&
           group.active().phase() == pb::GROUP_PHASE_MERGING;
  };
  hung_target.disk->faults.latency = 40ms;  // The activation waits behind another commit.
  ASSERT_TRUE(simulation_.run_until(is_merging, 10s));
  hung_target.disk->faults.is_hung = true;
  simulation_.run_for(12s);
  hung_target.disk->faults = {.latency = 400ms};
  simulation_.run_for(2s);

  pb::AdminRequest request;
  request.mutable_get_status();
  const pb::ClusterStatus status = run_admin(request).status();
  const auto target =
      std::ranges::find(status.targets(), hung_target.process.get_name(), &pb::TargetStatus::id);
  EXPECT_EQ(target->drives(0).state(), "up");
  EXPECT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
}

}  // namespace
}  // namespace twinblock
