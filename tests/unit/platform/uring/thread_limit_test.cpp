#include <pthread.h>

#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

// Returns the previous size.
size_t set_default_stack_size(size_t size_bytes) {
  pthread_attr_t attributes;
  size_t previous_size_bytes = 0;
  pthread_getattr_default_np(&attributes);
  pthread_attr_getstacksize(&attributes, &previous_size_bytes);
  pthread_attr_setstacksize(&attributes, size_bytes);
  EXPECT_EQ(pthread_setattr_default_np(&attributes), 0);
  pthread_attr_destroy(&attributes);
  return previous_size_bytes;
}

using ThreadLimitTest = LoopFixture;

TEST_F(ThreadLimitTest, ConnectsToAKnownHostWithoutANewThread) {
  Network& network = loop->get_network();
  const auto listener = listen(network);
  const std::string address = "localhost" + listener->get_address().substr(listener->get_address().find(':'));
  ASSERT_TRUE(connect(network, address).is_ok());
  const size_t size_bytes = set_default_stack_size(size_t{1} << 60);  // No such stack can be mapped.
  // A connection starts no lookup until the thread of the previous one has ended.
  for (int count = 0; count < 5; ++count) {
    run_for(10ms);
    EXPECT_TRUE(connect(network, address).is_ok());
  }
  set_default_stack_size(size_bytes);
}

}  // namespace
}  // namespace twinblock
