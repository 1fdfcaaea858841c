// A timeout behind a block lock names the holder.
#include <gmock/gmock.h>

#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

using testing::HasSubstr;

TEST_F(ClientTest, TimeoutNamesTheLockHolder) {
  Client& holder = attach(pb::ATTACHMENT_MODE_SHARED);
  const std::array waiters{&attach(pb::ATTACHMENT_MODE_SHARED, 50ms),
                           &attach(pb::ATTACHMENT_MODE_SHARED, 2s)};
  const Bytes sector = make_bytes(1, kSectorSize);
  // Its lock requests arrive, and the grants do not.
  for (const Target& target : targets_) fabric_.stall_connections(target.process, holder.process, 10s);
  start_io(holder.volume->write(0, sector));
  simulation_.run_for(20ms);
  for (Client* waiter : waiters) {
    const PendingStatus& status = start_io(waiter->volume->write(0, sector));
    ASSERT_EQ(wait_for(status), ErrorCode::kTimeout);
    EXPECT_THAT(std::string(status->get_message()),
                HasSubstr(fmt::format("attachment {} of client:{} has held the lock",
                                      to_integer(holder.volume->get_id()), holder.process.get_name())));
  }
}

// The restart precedes the revocation of L9, so the new leader must end the lock.
TEST_F(ClientTest, WriteBehindTheLockOfAStoppedNodeSucceedsAfterAManagerRestart) {
  Client& holder = attach(pb::ATTACHMENT_MODE_SHARED);
  Client& waiter = attach(pb::ATTACHMENT_MODE_SHARED);
  const Bytes sector = make_bytes(1, kSectorSize);
  for (const Target& target : targets_) fabric_.stall_connections(target.process, holder.process, 10s);
  start_io(holder.volume->write(0, sector));
  simulation_.run_for(20ms);
  holder.process.pause();
  const PendingStatus& status = start_io(waiter.volume->write(0, sector));
  simulation_.run_for(900ms);
  ASSERT_FALSE(status.has_value());
  restart_manager();
  EXPECT_EQ(wait_for(status), ErrorCode::kOk);
}

TEST_F(ClientTest, TimeoutWithoutALockHolderNamesTheTarget) {
  Client& client = attach(pb::ATTACHMENT_MODE_SHARED, 200ms);
  const Target& target = get_replica_target(1);
  const Bytes sector = make_bytes(1, kSectorSize);
  fabric_.stall_connections(client.process, target.process, 1s);
  const PendingStatus& status = start_io(client.volume->write(0, sector));
  ASSERT_EQ(wait_for(status), ErrorCode::kTimeout);
  EXPECT_THAT(std::string(status->get_message()),
              testing::AllOf(HasSubstr(target.process.get_name()), testing::Not(HasSubstr("has held"))));
}

}  // namespace
}  // namespace twinblock
