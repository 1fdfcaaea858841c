#include "frontend/nbd/nbd_device.h"

#include <linux/nbd-netlink.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/utsname.h>

#include <filesystem>
#include <fstream>

#include "base/file_descriptor.h"
#include "frontend/device_helper.h"
#include "frontend/nbd/nbd_connection.h"
#include "frontend/nbd/netlink.h"
#include "frontend/nbd/withheld_reply.h"

namespace twinblock {
namespace {

// How long the kernel holds IO while no daemon runs.
constexpr uint64_t kDeadConnectionTimeoutSeconds = 600;
// For the kernel to notice that the socket of the previous process is closed.
constexpr Duration kReconnectTimeout = 60s;

// If a signal interrupts a blocked send, Linux 6.12 sends the rest under another tag, and then drops the
// socket at the reply. With room for the whole queue, 128 requests of 1.25 MiB, no send blocks.
constexpr int kKernelSendBufferBytes = 160 << 20;

// These two apply only during a resize.
constexpr Duration kResizeRequestTimeout = 30s;
constexpr uint64_t kResizeDeadConnectionTimeoutSeconds = 5;
constexpr Duration kMaxLatencyForResize = kResizeRequestTimeout / 3;
constexpr Duration kResizePollInterval = 20ms;

std::string read_kernel_release() {
  utsname system{};
  uname(&system);
  return system.release;
}

void add_normal_timeouts(NetlinkAttributes& attributes) {
  attributes.add_integer<uint64_t>(NBD_ATTR_TIMEOUT, 0);
  attributes.add_integer<uint64_t>(NBD_ATTR_DEAD_CONN_TIMEOUT, kDeadConnectionTimeoutSeconds);
}

bool has_partitions(const std::string& device_name) {
  std::error_code ignored_error;
  return std::ranges::any_of(
      std::filesystem::directory_iterator("/sys/block/" + device_name, ignored_error),
      [&](const auto& entry) { return entry.path().filename().string().starts_with(device_name + 'p'); });
}

// An open of a disconnected device removes its partitions with no IO, which could wait for a volume.
Task<> remove_stale_partitions(UringEnvironment& environment) {
  std::vector<std::string> names;
  std::error_code ignored_error;
  for (const auto& device : std::filesystem::directory_iterator("/sys/block", ignored_error))
    names.push_back(device.path().filename());
  for (const std::string& name : names) {
    if (!name.starts_with("nbd") || !has_partitions(name)) continue;
    std::string sector_count;
    std::ifstream("/sys/block/" + name + "/size") >> sector_count;
    if (sector_count != "0" || std::filesystem::exists("/sys/block/" + name + "/pid", ignored_error))
      continue;
    pb::DeviceCall call;
    call.set_exclusive_open_path("/dev/" + name);
    std::ignore = co_await call_device_helper(environment, std::move(call));
  }
}

class NbdDevice final : public LinuxDevice {
 public:
  NbdDevice(UringEnvironment& environment, ConnectionSet& connections, uint64_t instance_id,
            std::optional<uint32_t> index, NbdResizeMethod resize_method)
      : LinuxDevice(environment, instance_id, index),
        connections_(connections),
        resize_method_(resize_method) {
    // The previous process may have died before it saved the index.
    if (!has_own_identifier()) adopt_own_device();
  }
  ~NbdDevice() override { stop_watching_connection(); }

  // NBD_ATTR_TIMEOUT stays unset. With it, the kernel would resend a slow request while it is in progress.
  Task<Status> create(std::shared_ptr<Export> exported) override {
    index_.reset();
    is_starting_ = true;
    co_await remove_stale_partitions(environment_);
    NetlinkAttributes attributes = make_device_attributes();
    attributes.add_integer<uint64_t>(NBD_ATTR_SIZE_BYTES, exported->get_size_bytes());
    attributes.add_integer<uint64_t>(NBD_ATTR_BLOCK_SIZE_BYTES, exported->get_sector_size_bytes());
    attributes.add_integer<uint64_t>(NBD_ATTR_SERVER_FLAGS, get_nbd_transmission_flags(*exported));
    attributes.add_integer<uint64_t>(NBD_ATTR_DEAD_CONN_TIMEOUT, kDeadConnectionTimeoutSeconds);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await connect_socket(NBD_CMD_CONNECT, std::move(attributes), exported));
    watch_connection(exported);
    co_await shorten_request_timeout();
    co_await finish_start();
    co_return {};
  }

  Task<Status> recover(std::shared_ptr<Export> exported, bool is_planned_restart) override {
    if (!has_own_identifier()) co_return make_error(ErrorCode::kNotFound, "{} is disconnected", get_path());
    // A planned restart keeps the socket open, unless a request outlasted the drain timeout.
    const Status status = co_await replace_socket(exported, is_planned_restart ? 0s : kReconnectTimeout);
    watch_connection(exported);
    if (is_planned_restart && status.get_code() == ErrorCode::kBusy) {
      is_starting_ = false;
      co_return {};
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(status);
    if (exported->is_shared()) exported->fail("the device lost its connection, and would resend writes");
    // The previous process may have died during a resize.
    const Duration request_timeout = co_await read_request_timeout();
    if (request_timeout != kRequestTimeout && exported->get_status().is_ok()) co_await restore_timeouts();
    if (is_starting_ && exported->get_status().is_ok()) co_await finish_start();
    co_return exported->get_status();
  }

  Task<> drain() override {
    stop_watching_connection();
    co_await reconnections_.wait_for_all();
  }

  Task<Status> remove() override {
    co_await drain();
    if (!has_own_identifier()) co_return {};
    co_return (co_await run_command(NBD_CMD_DISCONNECT, make_device_attributes())).get_status();
  }

  Task<> update_size(std::shared_ptr<Export> exported) override {
    if (std::exchange(is_resizing_, true)) co_return;
    co_await sleep_until(environment_, resend_end_time_);
    uint64_t applied_size_bytes = read_size_bytes();
    while (exported->get_status().is_ok() && applied_size_bytes != exported->get_size_bytes()) {
      const uint64_t size_bytes = exported->get_size_bytes();
      const Status status = co_await resize(*exported, size_bytes);
      if (!status.is_ok()) spdlog::warn("cannot resize {}: {}", get_path(), status);
      if (status.get_code() != ErrorCode::kTimeout) {
        applied_size_bytes = size_bytes;
      } else if (!exported->has_resize_callback()) {
        break;  // A planned restart is waiting. The next process tries again.
      }
    }
    is_resizing_ = false;
  }

 private:
  struct QueueFreeze {
    bool has_started = false;
    Status status;
    TaskScope helpers;
  };

  void watch_connection(const std::shared_ptr<Export>& exported) {
    watched_export_ = exported;
    exported->set_device_loss_callback(
        [this] { reconnections_.spawn(reconnect_device(watched_export_.lock())); });
  }

  void stop_watching_connection() {
    if (const std::shared_ptr<Export> exported = watched_export_.lock())
      exported->set_device_loss_callback({});
  }

  // The kernel then resends its requests, which F5 checks.
  Task<> reconnect_device(std::shared_ptr<Export> exported) {
    if (!exported->get_status().is_ok() || !has_own_identifier()) co_return;
    spdlog::warn("{} has lost its connection; reconnecting it", get_path());
    const Status status = co_await replace_socket(exported, kReconnectTimeout);
    if (!status.is_ok()) spdlog::error("cannot reconnect {}: {}", get_path(), status);
  }

  Task<Status> replace_socket(std::shared_ptr<Export> exported, Duration timeout) {
    const TimePoint deadline = environment_.get_time() + timeout;
    while (true) {
      const Status status = co_await connect_socket(NBD_CMD_RECONFIGURE, make_device_attributes(), exported);
      if (status.is_ok()) resend_end_time_ = environment_.get_time() + 2 * kRequestTimeout;
      if (status.get_code() != ErrorCode::kBusy || environment_.get_time() >= deadline) co_return status;
      co_await sleep_for(environment_, 20ms);
    }
  }

  Task<Status> resize(const Export& exported, uint64_t size_bytes) {
    if (resize_method_ == NbdResizeMethod::kAtNextAttach) {
      co_return make_error(
          ErrorCode::kUnsupportedVersion,
          "on Linux {}, a crash during a resize could stall every nbd-device. Detach and attach "
          "the volume, or start `serve` with --force-nbd-resize",
          read_kernel_release());
    }
    const bool needs_empty_queue = resize_method_ == NbdResizeMethod::kWithEmptyQueue;
    NetlinkAttributes attributes = make_device_attributes();
    attributes.add_integer<uint64_t>(NBD_ATTR_SIZE_BYTES, size_bytes);
    if (needs_empty_queue) add_normal_timeouts(attributes);  // The kernel applies them after the size.
    pb::DeviceCall call;
    call.mutable_nbd_resize()->set_size_attributes(std::string(to_text(attributes.get_bytes())));
    if (!needs_empty_queue) co_return co_await call_device_helper(environment_, std::move(call));

    TWINBLOCK_CO_RETURN_IF_ERROR(co_await set_request_timeout(kResizeRequestTimeout));
    QueueFreeze freeze{.helpers = TaskScope(environment_)};
    const Status status = co_await resize_with_empty_queue(exported, std::move(call), freeze);
    co_await freeze.helpers.wait_for_all();
    co_await restore_timeouts();
    co_return status;
  }

  // A resize waits for the requests in flight while it holds the lock of all generic netlink commands. If the
  // daemon died meanwhile, no NBD device could reconnect. So it starts only when the queue admits no request,
  // and has only one in flight, which the helper answers itself.
  Task<Status> resize_with_empty_queue(const Export& exported, pb::DeviceCall call, QueueFreeze& freeze) {
    auto* connection = dynamic_cast<NbdConnection*>(connections_.find_connection(exported, getpid()));
    if (connection == nullptr) {
      if (!has_own_identifier()) co_return {ErrorCode::kNotFound, "it is disconnected"};
      co_await sleep_for(environment_, kRequestTimeout);
      co_return {ErrorCode::kTimeout, "it has no connection; retrying"};
    }
    WithheldReply reply(*connection);
    freeze.helpers.spawn(read_first_block(freeze));
    TimePoint deadline = environment_.get_time() + kMaxLatencyForResize;
    while (reply.get_bytes().empty())
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await poll_freeze(reply, freeze, deadline));

    freeze.helpers.spawn(freeze_queue(freeze));
    deadline = environment_.get_time() + kMaxLatencyForResize;
    // Twice in a row, because a completion can release requests that the kernel has queued.
    for (int idle_count = 0; idle_count < 2;) {
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await poll_freeze(reply, freeze, deadline));
      idle_count = freeze.has_started && reply.is_last_reply() ? idle_count + 1 : 0;
    }
    Result<FileDescriptor> socket = reply.hand_over();
    if (!socket.is_ok()) co_return socket.get_status();
    call.set_freeze_reply(std::string(to_text(reply.get_bytes())));
    // If the helper is killed before it has answered, only the failure of the read releases the lock.
    NetlinkAttributes timeouts = make_device_attributes();
    timeouts.add_integer<uint64_t>(NBD_ATTR_TIMEOUT, kResizeRequestTimeout / 1s);
    timeouts.add_integer<uint64_t>(NBD_ATTR_DEAD_CONN_TIMEOUT, kResizeDeadConnectionTimeoutSeconds);
    call.mutable_nbd_resize()->set_timeout_attributes(std::string(to_text(timeouts.get_bytes())));
    co_return co_await call_device_helper(environment_, std::move(call), std::move(*socket),
                                          [&reply] { reply.confirm_delivery(); });
  }

  Task<> read_first_block(QueueFreeze& freeze) {
    pb::DeviceCall call;
    call.set_direct_read_path(get_path());
    const Status status = co_await call_device_helper(environment_, std::move(call));
    if (!status.is_ok()) freeze.status = status;
  }

  Task<> freeze_queue(QueueFreeze& freeze) {
    const Status status = co_await drain_queue([&freeze] { freeze.has_started = true; });
    if (!status.is_ok()) freeze.status = status;
  }

  Task<Status> poll_freeze(const WithheldReply& reply, const QueueFreeze& freeze, TimePoint deadline) {
    co_await sleep_for(environment_, kResizePollInterval);
    if (!reply.is_connected()) co_return {ErrorCode::kTimeout, "it has lost its connection; retrying"};
    if (environment_.get_time() < deadline) co_return freeze.status;
    co_return make_error(ErrorCode::kTimeout, "retrying until its requests take at most {} s",
                         kMaxLatencyForResize / 1s);
  }

  Task<> restore_timeouts() {
    NetlinkAttributes attributes = make_device_attributes();
    add_normal_timeouts(attributes);
    const Result<NetlinkAttributes> reply = co_await run_command(NBD_CMD_RECONFIGURE, std::move(attributes));
    if (reply.is_ok()) {
      co_await shorten_request_timeout();
    } else {
      spdlog::warn("cannot restore the timeouts of {}: {}", get_path(), reply.get_status());
    }
  }

  std::string get_name() const override { return fmt::format("nbd{}", index_.value_or(0)); }
  std::string get_identifier() const { return fmt::format("twinblock-{:012x}", instance_id_); }

  bool has_own_identifier() const {
    std::string identifier;
    std::ifstream(fmt::format("/sys/block/{}/backend", get_name())) >> identifier;
    return index_ && identifier == get_identifier();
  }

  void adopt_own_device() {
    std::error_code ignored_error;
    for (const auto& device : std::filesystem::directory_iterator("/sys/block", ignored_error)) {
      const std::string name = device.path().filename();
      std::string identifier;
      if (name.starts_with("nbd")) std::ifstream(device.path() / "backend") >> identifier;
      if (identifier != get_identifier()) continue;
      index_ = std::stoul(name.substr(3));
      is_starting_ = true;
    }
  }

  // The index is saved only afterwards, so the next process repeats this after a crash.
  Task<> finish_start() {
    if (has_partitions(get_name())) co_await rescan_partitions();
    is_starting_ = false;
  }

  // Linux keeps the partitions of the previous volume until the whole device is opened, as udev would do.
  Task<> rescan_partitions() {
    pb::DeviceCall call;
    call.set_direct_read_path(get_path());
    const Status status = co_await call_device_helper(environment_, std::move(call));
    if (!status.is_ok()) spdlog::warn("cannot update the partitions of {}: {}", get_path(), status);
  }

  NetlinkAttributes make_device_attributes() const {
    NetlinkAttributes attributes;
    if (index_) attributes.add_integer<uint32_t>(NBD_ATTR_INDEX, *index_);
    attributes.add_text(NBD_ATTR_BACKEND_IDENTIFIER, get_identifier());
    return attributes;
  }

  Task<Result<NetlinkAttributes>> run_command(uint8_t command, NetlinkAttributes attributes) {
    Result<NetlinkAttributes> reply = ErrorCode::kUnavailable;
    co_await environment_.run_blocking(
        [&] { reply = call_generic_netlink(NBD_GENL_FAMILY_NAME, command, attributes); });
    co_return reply;
  }

  // Fails with kBusy if the kernel dropped the new socket, which it does while it considers the old one
  // alive.
  Task<Status> connect_socket(uint8_t command, NetlinkAttributes attributes,
                              std::shared_ptr<Export> exported) {
    int descriptors[2];
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors) != 0) {
      co_return make_system_error(errno, "socketpair");
    }
    FileDescriptor server_end(descriptors[0]);
    {
      const FileDescriptor kernel_end(descriptors[1]);
      setsockopt(kernel_end.get(), SOL_SOCKET, SO_SNDBUFFORCE, &kKernelSendBufferBytes, sizeof(int));
      NetlinkAttributes item;
      item.add_integer<uint32_t>(NBD_SOCK_FD, kernel_end.get());
      NetlinkAttributes sockets;
      sockets.add_nested(NBD_SOCK_ITEM, item);
      attributes.add_nested(NBD_ATTR_SOCKETS, sockets);
      const Result<NetlinkAttributes> reply = co_await run_command(command, std::move(attributes));
      if (!reply.is_ok()) co_return reply.get_status();
      if (!index_) index_ = load_object<uint32_t>(reply->find_value(NBD_ATTR_INDEX));
    }
    if (pollfd state{.fd = server_end.get(), .events = POLLRDHUP}; poll(&state, 1, 0) > 0) {
      co_return make_error(ErrorCode::kBusy, "{} still has its previous connection", get_path());
    }
    connections_.add(std::make_unique<NbdConnection>(
        environment_, environment_.adopt_socket(std::move(server_end)), std::move(exported)));
    co_return {};
  }

  ConnectionSet& connections_;
  const NbdResizeMethod resize_method_;
  bool is_resizing_ = false;
  TimePoint resend_end_time_;  // By then the kernel has resent the requests of the previous connection.
  std::weak_ptr<Export> watched_export_;
  TaskScope reconnections_{environment_};
};

}  // namespace

// Distributions backport the block layer, so even a lower release number proves nothing.
NbdResizeMethod select_nbd_resize_method(std::string_view kernel_release, bool is_forced) {
  if (kernel_release.starts_with("6.1.")) return NbdResizeMethod::kDirect;
  return is_forced || kernel_release.starts_with("6.12.") ? NbdResizeMethod::kWithEmptyQueue
                                                          : NbdResizeMethod::kAtNextAttach;
}

Status reconfigure_nbd_device(ByteSpan encoded_attributes) {
  return call_generic_netlink(NBD_GENL_FAMILY_NAME, NBD_CMD_RECONFIGURE,
                              NetlinkAttributes(encoded_attributes))
      .get_status();
}

std::unique_ptr<KernelDevice> make_nbd_device(UringEnvironment& environment, ConnectionSet& connections,
                                              uint64_t instance_id, std::optional<uint32_t> index,
                                              bool forces_resize) {
  return std::make_unique<NbdDevice>(environment, connections, instance_id, index,
                                     select_nbd_resize_method(read_kernel_release(), forces_resize));
}

}  // namespace twinblock
