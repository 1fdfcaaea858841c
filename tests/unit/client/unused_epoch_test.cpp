// A metadata recovery beside an epoch that a member has never activated.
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

  pb::StoredGroup get_stored_group() const {
    pb::StoredGroup group;
    EXPECT_TRUE(group.ParseFromString(metadata_.content.at("group/1")));
    return group;
  }

  bool wait_for_proposal(uint32_t epoch) {
    return simulation_.run_until([&] { return get_stored_group().last_epoch() >= epoch; }, 5s);
  }

  Status recover_metadata(bool allows_missing_targets) {
    simulation_.run_for(10s);
    pb::AdminRequest request;
    request.mutable_recover_metadata()->set_allow_missing_targets(allows_missing_targets);
    return simulation_.run_task(admin_connection_->call_admin(request, administrator_.get_time() + 30s))
        .get_status();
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
  ASSERT_TRUE(recover_metadata(false).is_ok());
  wait_until_healthy();

  Bytes data(kBlockSize);
  const ErrorCode code = wait_for(start_io(client.volume->read(0, data)));
  ASSERT_TRUE(code == ErrorCode::kOk ? data == make_bytes(1) : code == ErrorCode::kDataLoss);
  ASSERT_TRUE(simulation_.run_task(client.volume->detach()).is_ok());
  ASSERT_TRUE(read_bytes(attach(pb::ATTACHMENT_MODE_EXCLUSIVE), 0) == make_bytes(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "code");
}

TEST_F(KnownIssueOfUnusedEpochs, MissedReplicaWithoutAWriteIsNoSecondHistory) {
  Target& survivor = get_replica_target(0);
  Target& mirror = get_replica_target(1);
  mirror.shard.reset();
  ASSERT_TRUE(simulation_.run_until([&] { return get_stored_group().active().epoch() == 2; }, 5s));
  survivor.shard.reset();  // Only the replacement activates that epoch.
  simulation_.run_for(500ms);
  manager_.reset();
  for (Target& target : targets_) target.shard.reset();

  metadata_.content.clear();
  restart_manager();
  for (Target* target : {&survivor, &mirror}) start_target(*target);
  ASSERT_TRUE(recover_metadata(true).is_ok());
  simulation_.run_for(5s);
  pb::AdminRequest request;
  request.mutable_confirm_metadata()->set_accept_unproven_groups(true);
  run_admin(request);
  simulation_.run_for(70s);
  ASSERT_GT(get_stored_group().active().epoch(), 2);

  for (Target& target : targets_) {
    if (target.shard == nullptr) start_target(target);
  }
  const Status status = recover_metadata(false);
  const bool asks_for_choice = status.get_message().find("two histories") != std::string::npos;
  ASSERT_TRUE(status.is_ok() || asks_for_choice) << status.get_message();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(asks_for_choice), "asks_for_choice");
}

}  // namespace
}  // namespace twinblock
