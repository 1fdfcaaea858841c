#include <netinet/in.h>

#include "io/task_scope.h"
#include "platform/uring/socket_address.h"
#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

using SocketConnectorTest = LoopFixture;

Task<> accept_after_delay(Environment& environment, int listener, Duration delay) {
  co_await sleep_for(environment, delay);
  EXPECT_TRUE(FileDescriptor(accept(listener, nullptr, nullptr)).is_valid());
}

// A full accept queue drops SYNs. Linux sends those of one socket at 7 s, and next at 11 s or later.
TEST_F(SocketConnectorTest, ConnectsBetweenTheRetransmissionsOfItsFirstSyn) {
  SocketAddress local = take_value(resolve_address("127.0.0.1:0", NameLookup::kNumericOnly)).front();
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(bind(listener.get(), local.get_pointer(), local.size_bytes), 0);
  ASSERT_EQ(::listen(listener.get(), 0), 0);
  ASSERT_EQ(getsockname(listener.get(), local.get_pointer(), &local.size_bytes), 0);
  const std::string address = fmt::format("127.0.0.1:{}", get_port(local));
  const auto queued_stream = take_value(connect(loop->get_network(), address));
  TaskScope tasks(*loop);
  tasks.spawn(accept_after_delay(*loop, listener.get(), 7600ms));
  EXPECT_EQ(connect(loop->get_network(), address, 10900ms).get_code(), ErrorCode::kOk);
}

}  // namespace
}  // namespace twinblock
