// C5 for a node that has heard of an epoch that no replica has activated.
#include <gtest/gtest-spi.h>

#include "manager/metadata.pb.h"
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class KnownIssueOfUnusedEpochs : public ClientTest {
 protected:
  Task<Status> change_target(const Target& target, pb::TargetAction action) {
    pb::AdminRequest request;
    request.mutable_change_target()->set_target_name(target.process.get_name());
    request.mutable_change_target()->set_action(action);
    co_return (co_await admin_connection_->call_admin(request, administrator_.get_time() + 5s)).get_status();
  }

  bool wait_for_proposal(uint32_t epoch) {
    const auto is_proposed = [&] {
      pb::StoredGroup group;
      return group.ParseFromString(metadata_.content.lower_bound("group/")->second) &&
             group.last_epoch() >= epoch;
    };
    return simulation_.run_until(is_proposed, 5s);
  }
};

TEST_F(KnownIssueOfUnusedEpochs, AttachmentReadsAfterARecoveryHasSkippedIt) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  Target& survivor = get_replica_target(0);
  Target& mirror = get_replica_target(1);
  Target& spare = *std::ranges::find_if(
      targets_, [&](const Target& target) { return &target != &survivor && &target != &mirror; });
  ASSERT_TRUE(simulation_.run_task(change_target(spare, pb::TARGET_ACTION_PREPARE_STOP)).is_ok());
  simulation_.run_for(2s);

  // The install of epoch 3 replaces the activation of epoch 2.
  survivor.disk->faults.latency = 100ms;
  fabric_.partition(manager_process_, mirror.process);
  ASSERT_TRUE(wait_for_proposal(2));
  start_io(change_target(spare, pb::TARGET_ACTION_RESUME));
  ASSERT_TRUE(wait_for_proposal(3));
  simulation_.run_for(50ms);
  manager_.reset();
  fabric_.heal();
  simulation_.run_for(2s);

  survivor.shard.reset();
  start_target(survivor);
  metadata_.content.clear();
  restart_manager();
  simulation_.run_for(10s);
  pb::AdminRequest request;
  request.mutable_recover_metadata();
  run_admin(request);
  wait_until_healthy();

  Bytes data(kBlockSize);
  const ErrorCode code = wait_for(start_io(client.volume->read(0, data)));
  ASSERT_TRUE(code == ErrorCode::kOk ? data == make_bytes(1) : code == ErrorCode::kDataLoss);
  ASSERT_TRUE(simulation_.run_task(client.volume->detach()).is_ok());
  ASSERT_TRUE(read_bytes(attach(pb::ATTACHMENT_MODE_EXCLUSIVE), 0) == make_bytes(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "code");
}

}  // namespace
}  // namespace twinblock
