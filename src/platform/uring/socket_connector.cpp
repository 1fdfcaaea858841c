#include "platform/uring/socket_connector.h"

#include <cerrno>
#include <system_error>

#include "io/task_scope.h"

namespace twinblock {
namespace {

constexpr Duration kAttemptDelay = 250ms;
// TCP doubles the interval between the SYNs of one socket, which delays the reconnect after a cut.
constexpr Duration kSynInterval = 1s;
constexpr Duration kFirstSynBackoffTime = 2s;

Task<Result<FileDescriptor>> connect_to_address(LoopContext& context, const SocketAddress& address,
                                                const SocketFactory& create_socket, TimePoint deadline) {
  Result<FileDescriptor> socket = create_socket(address.get_family());
  if (!socket.is_ok()) co_return socket;
  int error_number = connect(socket->get(), address.get_pointer(), address.size_bytes) == 0 ? 0 : errno;
  if (error_number == EINPROGRESS) {
    if (!co_await wait_for_events(context, socket->get(), POLLOUT, deadline))
      co_return Status(ErrorCode::kTimeout, "timeout");
    socklen_t size_bytes = sizeof(error_number);
    getsockopt(socket->get(), SOL_SOCKET, SO_ERROR, &error_number, &size_bytes);
  }
  if (error_number == 0) co_return socket;
  co_return Status(error_number == ETIMEDOUT ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
                   std::generic_category().message(error_number));
}

// `result` keeps the first connection, or else the last error.
Task<> run_attempt(Task<Result<FileDescriptor>> attempt, Result<FileDescriptor>& result,
                   WaitQueue& completions) {
  Result<FileDescriptor> socket = co_await attempt;
  if (!result.is_ok()) result = std::move(socket);
  completions.notify_all();
}

}  // namespace

Task<Result<FileDescriptor>> connect_to_any_address(LoopContext& context,
                                                    std::span<const SocketAddress> addresses,
                                                    const SocketFactory& create_socket, TimePoint deadline) {
  TWINBLOCK_CHECK(!addresses.empty());
  Result<FileDescriptor> result = Status(ErrorCode::kTimeout, "timeout");
  WaitQueue completions(context.environment);
  TaskScope attempts(context.environment);
  for (const SocketAddress& address : addresses) {
    attempts.spawn(
        run_attempt(connect_to_address(context, address, create_socket, deadline), result, completions));
    if (!result.is_ok() && !attempts.is_empty())
      co_await completions.wait(context.environment.get_time() + kAttemptDelay);
    if (result.is_ok()) break;
  }
  TimePoint retry_time = context.environment.get_time() + kFirstSynBackoffTime;
  for (size_t retry_count = 0; !result.is_ok() && !attempts.is_empty();) {
    if (co_await completions.wait(retry_time < deadline ? retry_time : kNoDeadline) || result.is_ok())
      continue;
    retry_time = context.environment.get_time() + kSynInterval;
    const SocketAddress& address = addresses[retry_count++ % addresses.size()];
    attempts.spawn(
        run_attempt(connect_to_address(context, address, create_socket, std::min(retry_time, deadline)),
                    result, completions));
  }
  co_return result;
}

}  // namespace twinblock
