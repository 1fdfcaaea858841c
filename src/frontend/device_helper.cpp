#include "frontend/device_helper.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/hex.hpp>
#include <fstream>
#include <iostream>
#include <thread>

#include "base/file_descriptor.h"
#include "frontend/device_stack.h"
#include "frontend/nbd/nbd_device.h"
#include "frontend/ublk/ublk_device.h"

namespace twinblock {
namespace {

constexpr char kFreezeNotification = '\0';
// For a kernel that does not name the function in which a thread waits.
constexpr Duration kMaxFreezeDelay = 2s;

Result<pid_t> spawn_helper(const pb::DeviceCall& call, const FileDescriptor& input,
                           const FileDescriptor& output) {
  std::string name(kDeviceHelperName);
  std::string encoded_call = boost::algorithm::hex(call.SerializeAsString());
  const std::array<char*, 3> arguments{name.data(), encoded_call.data(), nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (input.is_valid()) posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_adddup2(&actions, output.get(), descriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error(error_number, "start " + name);
  return process_id;
}

// Runs beside the main thread. A stop request means that its call has returned.
void send_freeze_reply(const std::stop_token& stop_token, const std::string& reply) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kMaxFreezeDelay;
  while (!stop_token.stop_requested() && std::chrono::steady_clock::now() < deadline) {
    std::string function_name;
    std::ifstream("/proc/self/wchan") >> function_name;
    if (function_name.starts_with("blk_mq_freeze_queue")) break;
    std::this_thread::sleep_for(100us);
  }
  if (reply.empty() || send(STDIN_FILENO, reply.data(), reply.size(), MSG_NOSIGNAL) == std::ssize(reply))
    std::ignore = write(STDOUT_FILENO, &kFreezeNotification, 1);
}

Status read_first_block(const std::string& path) {
  alignas(kBlockSize) std::array<std::byte, kBlockSize> block{};
  const FileDescriptor device(open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  if (device.is_valid() && read(device.get(), block.data(), block.size()) >= 0) return {};
  return make_system_error(errno, "read " + path);
}

Status execute_call(const pb::DeviceCall& call) {
  if (getppid() != call.daemon_process_id()) return {ErrorCode::kUnavailable, "the daemon has exited"};
  std::jthread freeze_watcher;
  if (call.has_freeze_reply()) freeze_watcher = std::jthread(send_freeze_reply, call.freeze_reply());
  switch (call.call_case()) {
    case pb::DeviceCall::kSysfsWrite: {
      const std::string& path = call.sysfs_write().path();
      if (std::ofstream(path) << call.sysfs_write().value() << std::flush) return {};
      return make_system_error(errno, "write " + path);
    }
    case pb::DeviceCall::kUblkCommand:
      return execute_ublk_command(call.ublk_command().opcode(), call.ublk_command().device_index());
    case pb::DeviceCall::kDirectReadPath:
      return read_first_block(call.direct_read_path());
    case pb::DeviceCall::kNbdResize:
      if (!call.nbd_resize().timeout_attributes().empty())
        TWINBLOCK_RETURN_IF_ERROR(reconfigure_nbd_device(to_bytes(call.nbd_resize().timeout_attributes())));
      return reconfigure_nbd_device(to_bytes(call.nbd_resize().size_attributes()));
    case pb::DeviceCall::kExclusiveOpenPath: {
      const FileDescriptor device(open(call.exclusive_open_path().c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
      const bool is_unused = device.is_valid() || errno == ENOENT || errno == ENXIO;
      return is_unused ? Status() : make_system_error(errno, call.exclusive_open_path());
    }
    case pb::DeviceCall::kPartitionScanPath: {
      const FileDescriptor device(open(call.partition_scan_path().c_str(), O_RDONLY | O_CLOEXEC));
      if (device.is_valid() && ioctl(device.get(), BLKRRPART) == 0) return {};
      return make_system_error(errno, "cannot read the partition table of " + call.partition_scan_path());
    }
    case pb::DeviceCall::kFlushedDeviceName:
      return flush_device_stack(call.flushed_device_name());
    case pb::DeviceCall::kSyncFileSystems:
      sync();
      return {};
    default:
      return ErrorCode::kInvalidArgument;
  }
}

}  // namespace

Task<Status> call_device_helper(UringEnvironment& environment, pb::DeviceCall call, FileDescriptor input,
                                std::function<void()> freeze_callback) {
  call.set_daemon_process_id(getpid());
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) co_return make_system_error(errno, "pipe2");
  const FileDescriptor output(descriptors[0]);
  Result<pid_t> process_id = ErrorCode::kUnavailable;
  {
    const FileDescriptor child_end(descriptors[1]);
    co_await environment.run_blocking([&] { process_id = spawn_helper(call, input, child_end); });
  }
  input = FileDescriptor();
  if (!process_id.is_ok()) co_return process_id.get_status();

  std::string message;
  std::array<char, 512> buffer{};
  while (const ssize_t size_bytes = read(output.get(), buffer.data(), buffer.size())) {
    if (size_bytes > 0) message.append(buffer.data(), size_bytes);
    if (std::erase(message, kFreezeNotification) > 0 && freeze_callback) freeze_callback();
    co_await environment.wait_until_readable(output.get());
  }
  int wait_status = 0;
  co_await environment.run_blocking([&] { TEMP_FAILURE_RETRY(waitpid(*process_id, &wait_status, 0)); });
  if (WIFSIGNALED(wait_status)) {
    co_return make_error(ErrorCode::kIoError, "{} received signal {}", kDeviceHelperName,
                         WTERMSIG(wait_status));
  }
  if (wait_status != 0) co_return Status(static_cast<ErrorCode>(WEXITSTATUS(wait_status)), message);
  if (!message.empty()) spdlog::warn("{}", message);
  co_return {};
}

int run_device_helper(const std::string& encoded_call) {
  pb::DeviceCall call;
  const bool is_valid = encoded_call.size() % 2 == 0 &&
                        encoded_call.find_first_not_of("0123456789ABCDEF") == std::string::npos &&
                        call.ParseFromString(boost::algorithm::unhex(encoded_call));
  const Status status = is_valid
                            ? execute_call(call)
                            : Status(ErrorCode::kInvalidArgument, "argv[1] is not an encoded DeviceCall");
  if (!status.is_ok()) std::cerr << status.get_message();
  return static_cast<int>(status.get_code());
}

}  // namespace twinblock
