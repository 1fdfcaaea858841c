// An NBD client, as one of three stock implementations:
//
// - QEMU has one connection and no request timeout. After a loss it reconnects at once, then with a delay
//   that doubles from 1 s to 16 s. It resends within `reconnect-delay`, and afterwards fails requests until
//   it is connected again.
// - Linux has several connections. It closes one whose request times out, and resends its requests on
// another.
// - The Linux device of an `nbd-device` export has one connection, which only the daemon replaces.
#include "initiator/nbd_initiator.h"
#include "sim/frontend/ambiguous_writes.h"
#include "sim/frontend/host.h"

namespace twinblock::sim {
namespace {

constexpr Duration kMaxReconnectDelay = 16s;
constexpr Duration kDeviceResendDelay = 1s;

Status convert_nbd_error(uint32_t error) {
  switch (error) {
    case nbd::kSuccess:
      return {};
    case nbd::kNotPermitted:
      return ErrorCode::kReservationConflict;
    case nbd::kNoSpace:
      return ErrorCode::kNoSpace;
    case nbd::kIoError:
      return {ErrorCode::kDataLoss, "NBD error EIO"};
    default:
      return make_error(ErrorCode::kIoError, "NBD error {}", error);
  }
}

class NbdHost final : public Host {
 public:
  NbdHost(RunContext& context, Process& process, SocketTable& sockets, HostTarget target)
      : Host(context, process, sockets, std::move(target)) {
    Random& random = context.random;
    const bool has_several_links = !target_.is_kernel_device && draw_boolean(random, 0.3);
    hold_timeout_ = target_.is_kernel_device ? 60s : choose_value<Duration>(random, {0s, 2s, 30s, 30s});
    if (has_several_links) request_timeout_ = choose_value<Duration>(random, {1s, 30s});
    links_.resize(has_several_links ? 2 + random.draw_below(2) : 1);
    spdlog::info("{} uses the NBD export '{}' at {} with {} connections, and holds requests for {} s",
                 is_linux() ? "Linux" : "QEMU", target_.export_name, target_.address, links_.size(),
                 to_seconds(hold_timeout_));
    for (Link& link : links_) tasks_.spawn(maintain_link(link));
  }

  bool is_connected() const override { return std::ranges::any_of(links_, &Link::is_usable); }
  bool has_nvme_commands() const override { return false; }

  std::vector<std::shared_ptr<HostConnection>> list_connections() const override {
    std::vector<std::shared_ptr<HostConnection>> connections;
    for (const Link& link : links_) {
      if (link.is_usable()) connections.push_back(link.connection);
    }
    return connections;
  }

  void cut_connection() override {
    if (target_.is_kernel_device) return;
    if (const Link& link = choose_element(context_.random, links_); link.initiator) link.initiator->close();
  }

  // The client sends NBD_CMD_DISC only when it will resend nothing.
  Task<Status> detach() override {
    for (const Link& link : links_) {
      if (!link.is_usable()) continue;
      link.initiator->send_bytes(get_object_bytes(nbd::Request{.command = nbd::kDisconnect}));
      // With requests in progress, the daemon acts on it only later.
      if (link.initiator->has_pending_requests()) continue;
      link.connection->observe_consumption(
          [&writes = target_.observer.get_ambiguous_writes(), &connection = *link.connection] {
            writes.remove_originals(connection);
          });
    }
    abort_io();
    co_return Status();
  }

 private:
  struct Link {
    std::shared_ptr<HostConnection> connection;
    std::shared_ptr<NbdInitiator> initiator;
    bool has_export = false;

    bool is_usable() const { return has_export && !initiator->is_closed(); }
  };

  bool is_linux() const { return target_.is_kernel_device || links_.size() > 1; }
  bool can_resend(const HostRequest& /*request*/) const override { return true; }

  void close_connections() override {
    for (const Link& link : links_) {
      if (link.initiator) link.initiator->close();
    }
  }

  // A client whose first handshake reaches a later export is a new client of that export. The history would
  // attribute its writes to the attachment of `target_`.
  bool has_missed_export() const { return !was_connected_ && !is_export_working(); }

  Task<bool> connect_link(Link& link) {
    std::optional<SocketTable::ConnectedSocket> socket = sockets_.connect(target_.address);
    if (!socket) co_return false;
    link = {socket->connection, std::make_shared<NbdInitiator>(process_, std::move(socket->stream))};
    if (target_.is_kernel_device) {
      link.initiator->skip_handshake();
    } else if (!co_await link.initiator->select_export(target_.export_name, nbd::kOptionGo) ||
               has_missed_export()) {
      link.initiator->close();
      co_return false;
    }
    was_connected_ = true;
    if (is_linux()) link.initiator->enable_tag_generations();
    link.has_export = true;
    co_return true;
  }

  Task<> maintain_link(Link& link) {
    for (Duration delay = 1s; !is_stopped();) {
      if (co_await connect_link(link)) {
        spdlog::debug("connected to the NBD export '{}'", target_.export_name);
        handle_connection_change();
        co_await link.initiator->wait_until_closed();
        spdlog::debug("lost a connection to the NBD export '{}'", target_.export_name);
        link.initiator->close();
        handle_connection_change();
        delay = 1s;
      } else {
        co_await sleep_for(process_, target_.is_kernel_device ? kDeviceResendDelay : delay);
        delay = std::min(2 * delay, kMaxReconnectDelay);
      }
    }
  }

  static nbd::Request encode_request(const HostRequest& request) {
    const ByteRange range = request.ranges.front();
    nbd::Request header{.flags = 0, .offset_bytes = range.offset_bytes, .size_bytes = range.size_bytes};
    if (request.kind != history::OperationKind::kDiscard) {
      header.command = request.kind == history::OperationKind::kRead ? nbd::kRead : nbd::kWrite;
    } else if (request.uses_write_zeroes) {
      header.command = nbd::kWriteZeroes;
      header.flags = nbd::kFlagNoHole;
    } else {
      header.command = nbd::kTrim;
    }
    return header;
  }

  Task<std::optional<Status>> transmit_request(RequestPointer request) override {
    size_t index = context_.random.draw_below(links_.size());
    while (!links_[index].is_usable()) index = (index + 1) % links_.size();
    const Link link = links_[index];
    Callback expiry([&] {
      context_.count_event("front_end.nbd_timeout");
      link.initiator->close();
    });
    Timer timer(expiry);
    if (request_timeout_) {
      process_.arm_timer(timer,
                         process_.get_time() + std::max(*request_timeout_, context_.min_nbd_request_timeout));
    }
    link.initiator->observe_next_request(
        {[&](uint64_t tag) { observe_command(request, link.connection, tag); },
         [&] { observe_data(request, *link.connection); }});
    const uint32_t error =
        co_await link.initiator->execute_request(encode_request(*request), request->data, request->output);
    if (error == kConnectionLost) co_return std::nullopt;
    co_return convert_nbd_error(error);
  }

  std::optional<Duration> request_timeout_;
  std::vector<Link> links_;
  bool was_connected_ = false;
  TaskScope tasks_{process_};
};

}  // namespace

std::unique_ptr<Host> create_nbd_host(RunContext& context, Process& process, SocketTable& sockets,
                                      HostTarget target) {
  return std::make_unique<NbdHost>(context, process, sockets, std::move(target));
}

}  // namespace twinblock::sim
