#include "frontend/nbd/nbd_device.h"

#include <linux/nbd-netlink.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <fstream>

#include "base/file_descriptor.h"
#include "frontend/nbd/nbd_connection.h"
#include "frontend/nbd/netlink.h"

namespace twinblock {
namespace {

// How long the kernel holds IO while no daemon runs.
constexpr uint64_t kDeadConnectionTimeoutSeconds = 600;
// For the kernel to notice that the socket of the previous process is closed.
constexpr Duration kReconnectTimeout = 60s;

class NbdDevice final : public LinuxDevice {
 public:
  NbdDevice(UringEnvironment& environment, ConnectionSet& connections, uint64_t instance_id,
            std::optional<uint32_t> index)
      : LinuxDevice(environment, instance_id, index), connections_(connections) {}

  // NBD_ATTR_TIMEOUT stays unset. With it, the kernel would resend a slow request while it is in progress.
  Task<Status> create(std::shared_ptr<Export> exported) override {
    index_.reset();
    NetlinkAttributes attributes = make_device_attributes();
    attributes.add_integer<uint64_t>(NBD_ATTR_SIZE_BYTES, exported->get_size_bytes());
    attributes.add_integer<uint64_t>(NBD_ATTR_BLOCK_SIZE_BYTES, kSectorSize);
    attributes.add_integer<uint64_t>(NBD_ATTR_SERVER_FLAGS, get_nbd_transmission_flags(*exported));
    attributes.add_integer<uint64_t>(NBD_ATTR_DEAD_CONN_TIMEOUT, kDeadConnectionTimeoutSeconds);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await connect_socket(NBD_CMD_CONNECT, std::move(attributes), exported));
    co_await shorten_request_timeout();
    co_return {};
  }

  Task<Status> recover(std::shared_ptr<Export> exported, bool is_planned_restart) override {
    if (!has_own_identifier()) co_return make_error(ErrorCode::kNotFound, "{} is disconnected", get_path());
    const TimePoint deadline = environment_.get_time() + kReconnectTimeout;
    while (true) {
      const Status status = co_await connect_socket(NBD_CMD_RECONFIGURE, make_device_attributes(), exported);
      if (status.get_code() != ErrorCode::kBusy) {
        TWINBLOCK_CO_RETURN_IF_ERROR(status);
        break;
      }
      // A planned restart keeps the socket open, unless a request outlasted the drain timeout.
      if (is_planned_restart) co_return {};
      if (environment_.get_time() > deadline) co_return status;
      co_await sleep_for(environment_, 20ms);
    }
    resend_end_time_ = environment_.get_time() + 2 * kRequestTimeout;
    if (exported->is_shared()) exported->fail("the device lost its connection, and would resend writes");
    co_return exported->get_status();
  }

  Task<Status> remove() override {
    if (!has_own_identifier()) co_return {};
    co_return (co_await run_command(NBD_CMD_DISCONNECT, make_device_attributes())).get_status();
  }

  Task<> update_size(std::shared_ptr<Export> exported) override {
    // The kernel waits uninterruptibly for all requests in flight, so a kill meanwhile deadlocks the device.
    // The requests of a dead connection would extend that wait from milliseconds to seconds.
    co_await sleep_until(environment_, resend_end_time_);
    NetlinkAttributes attributes = make_device_attributes();
    attributes.add_integer<uint64_t>(NBD_ATTR_SIZE_BYTES, exported->get_size_bytes());
    const Result<NetlinkAttributes> reply = co_await run_command(NBD_CMD_RECONFIGURE, std::move(attributes));
    if (!reply.is_ok()) spdlog::warn("cannot resize {}: {}", get_path(), reply.get_status());
  }

 private:
  std::string get_name() const override { return fmt::format("nbd{}", index_.value_or(0)); }
  std::string get_identifier() const { return fmt::format("twinblock-{:012x}", instance_id_); }

  bool has_own_identifier() const {
    std::string identifier;
    std::ifstream(fmt::format("/sys/block/{}/backend", get_name())) >> identifier;
    return index_ && identifier == get_identifier();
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
  TimePoint resend_end_time_;  // By then the kernel has resent the requests of the previous connection.
};

}  // namespace

std::unique_ptr<KernelDevice> make_nbd_device(UringEnvironment& environment, ConnectionSet& connections,
                                              uint64_t instance_id, std::optional<uint32_t> index) {
  return std::make_unique<NbdDevice>(environment, connections, instance_id, index);
}

}  // namespace twinblock
