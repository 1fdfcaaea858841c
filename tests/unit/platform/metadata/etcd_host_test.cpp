#include "platform/metadata/etcd_host.h"

#include "unit/platform/uring/loop_fixture.h"
#include "unit/platform/uring/thread_limit.h"

namespace twinblock {
namespace {

using EtcdHostTest = LoopFixture;

TEST_F(EtcdHostTest, ResolvesItsNameAfterAThreadLimit) {
  const auto host = std::make_shared<EtcdHost>("http://localhost:2379");
  {
    const ScopedThreadLimit limit;
    EXPECT_FALSE(host->get_address().has_value());
  }
  for (const TimePoint deadline = loop->get_time() + 30s; !host->get_address(); run_for(10ms))
    ASSERT_LT(loop->get_time(), deadline);
}

}  // namespace
}  // namespace twinblock
