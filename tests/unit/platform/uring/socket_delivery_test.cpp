#include "platform/uring/socket_delivery.h"

#include <gtest/gtest.h>
#include <linux/netlink.h>
#include <netinet/in.h>

#include <cstring>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace {
bool simulates_missing_module = false;
int failed_query_count = 0;
}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's --wrap requires them.
extern "C" ssize_t __real_recv(int socket, void* data, size_t size_bytes, int flags);

extern "C" ssize_t __wrap_recv(int socket, void* data, size_t size_bytes, int flags) {
  if (!simulates_missing_module) return __real_recv(socket, data, size_bytes, flags);
  ++failed_query_count;
  const struct {
    nlmsghdr header{.nlmsg_type = NLMSG_ERROR};
    nlmsgerr body{.error = -ENOENT};
  } reply;
  size_bytes = std::min(size_bytes, sizeof(reply));
  std::memcpy(data, &reply, size_bytes);
  return static_cast<ssize_t>(size_bytes);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace twinblock {
namespace {

// Returns a loopback TCP socket that is its own peer.
FileDescriptor connect_to_self() {
  FileDescriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* pointer = reinterpret_cast<sockaddr*>(&address);
  socklen_t size_bytes = sizeof(address);
  TWINBLOCK_CHECK(bind(connection.get(), pointer, size_bytes) == 0 &&
                  getsockname(connection.get(), pointer, &size_bytes) == 0 &&
                  connect(connection.get(), pointer, size_bytes) == 0);
  return connection;
}

void exit_with_query_count() {
  simulates_missing_module = true;
  const FileDescriptor connection = connect_to_self();
  for (int count = 0; count < 3; ++count) TWINBLOCK_CHECK(!count_undelivered_bytes(connection.get()));
  _exit(failed_query_count);
}

// The result lasts for the process, so the test needs its own.
TEST(TcpDiagTest, MissingModuleIsRequestedOnce) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_with_query_count(), testing::ExitedWithCode(1), "");
}

}  // namespace
}  // namespace twinblock
