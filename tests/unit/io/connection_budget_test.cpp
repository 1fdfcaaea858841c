#include "io/connection_budget.h"

#include <gtest/gtest.h>

#include "unit/io/manual_environment.h"

namespace twinblock {
namespace {

struct MockConnection {
  explicit MockConnection(ConnectionBudget& budget)
      : account(budget, {[this] { return usage; }, [this] { is_resumed = account.has_capacity(); },
                         [this](const Status& /*reason*/) {
                           is_closed = true;
                           usage = {};
                         }}) {}
  void set_usage(ConnectionBudget::Usage new_usage) {
    usage = new_usage;
    account.update_usage();
  }

  ConnectionBudget::Usage usage;
  bool is_resumed = false;
  bool is_closed = false;
  ConnectionBudget::Account account;
};

class ConnectionBudgetTest : public testing::Test {
 public:
  void run_for(Duration duration) {
    for (; duration > 0s; duration -= 100ms) environment.advance_time(100ms);
  }

  ManualEnvironment environment;
  ConnectionBudget budget{environment};
  MockConnection heavy{budget};
  MockConnection light{budget};
};

TEST_F(ConnectionBudgetTest, ClosesAStalledPeerOnlyFromTheSoftLimitOn) {
  heavy.set_usage({.reply_bytes = ConnectionBudget::kSoftLimitBytes - 1});
  run_for(60s);
  light.set_usage({.request_bytes = 4096});
  EXPECT_FALSE(heavy.account.has_capacity());
  EXPECT_TRUE(light.account.has_capacity());
  run_for(4s);
  EXPECT_FALSE(heavy.is_closed);
  run_for(2s);
  EXPECT_TRUE(heavy.is_closed);
  EXPECT_FALSE(light.is_closed);
}

TEST_F(ConnectionBudgetTest, ClosesTheOldestPartialRequestAboveTheirLimit) {
  heavy.account.set_partial_request_bytes(1);
  light.account.set_partial_request_bytes(1);
  heavy.account.set_partial_request_bytes(0);
  heavy.account.set_partial_request_bytes(ConnectionBudget::kPartialRequestLimitBytes - 1);
  run_for(60s);
  EXPECT_FALSE(light.is_closed);
  light.account.set_partial_request_bytes(2);
  run_for(100ms);
  EXPECT_TRUE(light.is_closed);
  EXPECT_FALSE(heavy.is_closed);
}

TEST_F(ConnectionBudgetTest, KeepsASlowReaderAlsoAcrossAPauseOfTheProcess) {
  heavy.set_usage({.reply_bytes = 2 * ConnectionBudget::kSoftLimitBytes});
  environment.advance_time(60s);
  for (int index = 0; index < 10; ++index) {
    run_for(4s);
    --heavy.usage.reply_bytes;
  }
  EXPECT_FALSE(heavy.is_closed);
}

TEST_F(ConnectionBudgetTest, HardLimitPausesIdleConnectionsUntilMemoryIsReleased) {
  heavy.set_usage({.request_bytes = ConnectionBudget::kHardLimitBytes});
  run_for(60s);
  EXPECT_FALSE(light.is_resumed);
  EXPECT_FALSE(heavy.is_closed);
  heavy.set_usage({});
  run_for(100ms);
  EXPECT_TRUE(light.is_resumed);
}

}  // namespace
}  // namespace twinblock
