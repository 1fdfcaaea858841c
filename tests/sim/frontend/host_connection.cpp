#include "sim/frontend/host_connection.h"

namespace twinblock::sim {
namespace {

constexpr Duration kDeliveryDelay = 10us;

}  // namespace

HostConnection::Endpoint::Endpoint(std::shared_ptr<HostConnection> connection, Side side, Process& process)
    : connection_(std::move(connection)), side_(side), process_(process) {
  connection_->get_end(side_).endpoint = this;
}

HostConnection::Endpoint::~Endpoint() {
  transmit_queued_bytes();
  connection_->close_end(side_);
}

void HostConnection::Endpoint::set_handler(StreamHandler& handler) {
  handler_ = &handler;
  schedule_read();
}

void HostConnection::Endpoint::send(ByteSpan bytes) {
  queued_ += to_text(bytes);
  connection_->get_end(get_opposite_side(side_)).sent_bytes += bytes.size();
  process_.schedule_when_idle(flush_callback_);
}

void HostConnection::Endpoint::set_receiving(bool is_receiving) {
  if (std::exchange(is_receiving_, is_receiving) != is_receiving) schedule_read();
}

bool HostConnection::Endpoint::has_peer_closed() const {
  return connection_->get_end(side_).has_close_arrived;
}

size_t HostConnection::Endpoint::get_unread_bytes() const {
  return unconsumed_.size() + connection_->get_end(side_).arrived.size();
}

std::optional<size_t> HostConnection::Endpoint::get_undelivered_bytes() const {
  const End& peer = connection_->get_end(get_opposite_side(side_));
  if (connection_->transport_ == Transport::kRemoteTcp) return std::nullopt;
  return peer.sent_bytes - peer.read_bytes;
}

std::string HostConnection::Endpoint::release_input() {
  handler_ = nullptr;
  return std::exchange(unconsumed_, {});
}

void HostConnection::Endpoint::restore_input(ByteSpan input) {
  ++connection_->restart_count_;
  unconsumed_ = to_text(input);
  is_receiving_ = true;
}

void HostConnection::Endpoint::transmit_queued_bytes() {
  const Side receiver = get_opposite_side(side_);
  End& end = connection_->get_end(receiver);
  if (has_peer_closed()) queued_.clear();
  const size_t size_bytes =
      std::min(queued_.size(), connection_->window_bytes_ - end.in_flight.size() - end.arrived.size());
  if (size_bytes == 0) return;
  end.in_flight.append(queued_, 0, size_bytes);
  queued_.erase(0, size_bytes);
  connection_->schedule_delivery(receiver);
}

void HostConnection::Endpoint::flush_queue() {
  transmit_queued_bytes();
  if (queued_.empty() && handler_ != nullptr) handler_->on_drain();
}

void HostConnection::Endpoint::schedule_read() {
  if (!read_callback_.is_linked()) process_.schedule(read_callback_);
  if (!queued_.empty()) process_.schedule_when_idle(flush_callback_);
}

void HostConnection::Endpoint::read_bytes() {
  if (handler_ == nullptr || !is_receiving_) return;
  // Locals own the connection and the bytes, because the handler may destroy this endpoint.
  const std::shared_ptr<HostConnection> connection = connection_;
  const Side side = side_;
  End& end = connection->get_end(side);
  end.read_bytes += end.arrived.size();
  const std::string bytes = std::exchange(unconsumed_, {}) + std::exchange(end.arrived, {});
  if (Endpoint* sender = connection->get_end(get_opposite_side(side)).endpoint;
      sender != nullptr && !sender->queued_.empty()) {
    sender->process_.schedule_when_idle(sender->flush_callback_);
  }
  const size_t consumed_bytes = bytes.empty() ? 0 : handler_->on_receive(to_bytes(bytes));
  if (side == Side::kDaemon) connection->report_consumption(end.read_bytes - bytes.size() + consumed_bytes);
  if (side == Side::kDaemon && consumed_bytes > 0)
    connection->restart_count_at_last_read_ = connection->restart_count_;
  if (end.endpoint == nullptr) return;
  unconsumed_ = bytes.substr(consumed_bytes);
  if (end.has_close_arrived && is_receiving_ && !read_callback_.is_linked())
    std::exchange(handler_, nullptr)->on_close({ErrorCode::kUnavailable, "the connection was closed"});
}

HostConnection::HostConnection(RunContext& context, Transport transport)
    : context_(context),
      transport_(transport),
      window_bytes_(choose_value(context.random, {4 << 10, 256 << 10, 256 << 10})) {}

void HostConnection::stall_delivery(Side receiver, Duration duration) {
  get_end(receiver).stall_end_time = context_.get_elapsed_time() + duration;
  schedule_delivery(receiver);
}

void HostConnection::reset_daemon_end() {
  End& end = get_end(Side::kDaemon);
  end.has_close_arrived = true;
  if (end.endpoint != nullptr) end.endpoint->schedule_read();
}

void HostConnection::drop_daemon_output() {
  if (Endpoint* endpoint = get_end(Side::kDaemon).endpoint) endpoint->queued_.clear();
}

void HostConnection::observe_consumption(std::function<void()> callback) {
  consumption_callbacks_.emplace(get_end(Side::kDaemon).sent_bytes, std::move(callback));
}

void HostConnection::report_consumption(uint64_t consumed_bytes) {
  while (!consumption_callbacks_.empty() && consumption_callbacks_.begin()->first <= consumed_bytes)
    consumption_callbacks_.extract(consumption_callbacks_.begin()).mapped()();
}

void HostConnection::schedule_delivery(Side receiver) {
  const Duration delay = std::max(context_.random.add_jitter(kDeliveryDelay),
                                  get_end(receiver).stall_end_time - context_.get_elapsed_time());
  context_.simulation.schedule_event(
      delay, [connection = shared_from_this(), receiver] { connection->deliver_bytes(receiver); });
}

void HostConnection::deliver_bytes(Side receiver) {
  End& end = get_end(receiver);
  if (end.has_close_arrived || context_.get_elapsed_time() < end.stall_end_time) return;
  const size_t size_bytes = draw_boolean(context_.random, 0.1)
                                ? context_.random.draw_below(end.in_flight.size())
                                : end.in_flight.size();
  end.arrived.append(end.in_flight, 0, size_bytes);
  end.in_flight.erase(0, size_bytes);
  if (!end.in_flight.empty()) schedule_delivery(receiver);
  end.has_close_arrived = end.is_close_in_flight && end.in_flight.empty();
  if (end.endpoint != nullptr) end.endpoint->schedule_read();
}

void HostConnection::close_end(Side side) {
  get_end(side).endpoint = nullptr;
  End& peer = get_end(get_opposite_side(side));
  peer.is_close_in_flight = true;
  if (transport_ != Transport::kUnix || side == Side::kDaemon)
    return schedule_delivery(get_opposite_side(side));
  // On a Unix socket, the bytes in flight are those that the host may not have written yet.
  if (!peer.has_close_arrived)
    peer.arrived.append(peer.in_flight, 0, context_.random.draw_below(2 * peer.in_flight.size()));
  reset_daemon_end();
}

}  // namespace twinblock::sim
