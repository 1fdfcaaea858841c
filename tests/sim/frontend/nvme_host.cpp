// The NVMe/TCP host of Linux. An error or a timeout on any queue starts its error recovery, which sends no
// Abort: it closes the IO queues, then the admin queue, and connects a new controller after a delay. It
// resends a block request up to five times, and a passthrough command never. A reset or a disconnect disables
// or shuts down the controller after the IO queues are closed.
//
// Linux sends no fused commands. This host sends them as passthrough commands, as a userspace host would.
#include "initiator/nvme_initiator.h"
#include "sim/frontend/ambiguous_writes.h"
#include "sim/frontend/host.h"

namespace twinblock::sim {
namespace {

using history::OperationKind;

constexpr size_t kMaxRetryCount = 5;
constexpr Duration kAdminTimeout = 60s;

Status convert_nvme_status(uint32_t status) {
  switch (status) {
    case nvme::kSuccess:
      return {};
    case nvme::kCompareFailure:
      return ErrorCode::kMiscompare;
    case nvme::kReservationConflict:
      return ErrorCode::kReservationConflict;
    case nvme::kCapacityExceeded:
      return ErrorCode::kNoSpace;
    case nvme::kUnrecoveredReadError:
      return ErrorCode::kDataLoss;
    case nvme::kInvalidField:
      return ErrorCode::kInvalidArgument;
    default:
      return make_error(ErrorCode::kIoError, "NVMe status {:#x}", status);
  }
}

nvme::Command make_reservation_command(const pb::ReservationRequest& request) {
  static const std::map<pb::ReservationAction, std::pair<nvme::Opcode, uint32_t>> kEncodings = {
      {pb::RESERVATION_ACTION_REGISTER, {nvme::kReservationRegister, 0}},
      {pb::RESERVATION_ACTION_UNREGISTER, {nvme::kReservationRegister, 1}},
      {pb::RESERVATION_ACTION_REPLACE, {nvme::kReservationRegister, 2}},
      {pb::RESERVATION_ACTION_ACQUIRE, {nvme::kReservationAcquire, 0}},
      {pb::RESERVATION_ACTION_PREEMPT, {nvme::kReservationAcquire, 1}},
      {pb::RESERVATION_ACTION_PREEMPT_AND_ABORT, {nvme::kReservationAcquire, 2}},
      {pb::RESERVATION_ACTION_RELEASE, {nvme::kReservationRelease, 0}},
      {pb::RESERVATION_ACTION_CLEAR, {nvme::kReservationRelease, 1}}};
  const auto [opcode, action] = kEncodings.at(request.action());
  const uint32_t type = opcode == nvme::kReservationRegister ? 0 : request.type();
  return {.opcode = opcode, .namespace_id = nvme::kNamespaceId, .dword10 = action | type << 8};
}

// The report has no node names, but client N registers the key N.
pb::Reservation parse_reservation_report(ByteSpan report) {
  constexpr size_t kEntrySizeBytes = 64;
  pb::Reservation reservation;
  reservation.set_type(static_cast<pb::ReservationType>(load_object<uint8_t>(report.subspan(4))));
  for (size_t index = 1; index <= load_object<uint16_t>(report.subspan(5)); ++index) {
    const ByteSpan entry = report.subspan(index * kEntrySizeBytes);
    pb::Registrant& registrant = *reservation.add_registrants();
    registrant.set_is_holder((load_object<uint8_t>(entry.subspan(2)) & 1) != 0);
    registrant.set_key(load_object<uint64_t>(entry.subspan(8)));
    registrant.set_node_name(fmt::format("client-{}", registrant.key()));
  }
  return reservation;
}

class NvmeHost final : public Host {
 public:
  NvmeHost(RunContext& context, Process& process, SocketTable& sockets, HostTarget target)
      : Host(context, process, sockets, std::move(target)) {
    Random& random = context.random;
    hold_timeout_ = choose_value<Duration>(random, {0s, 2s, 30s, 30s});
    io_timeout_ = choose_value<Duration>(random, {1s, 3s, 30s});
    reconnect_delay_ = choose_value<Duration>(random, {10ms, 1s, 1s, 10s});
    io_queue_count_ = 1 + random.draw_below(3);
    stops_when_refused_ = draw_boolean(random);
    has_tag_generations_ = draw_boolean(random, 0.7);
    options_ = {.subsystem_nqn = target_.export_name,
                .host_nqn = kHostNqn,
                .digest_flags = choose_value<uint8_t>(random, {0, nvme::kHeaderDigest | nvme::kDataDigest}),
                .keep_alive_timeout_ms = choose_value(random, {0U, 1000U, 1000U, 5000U}),
                .max_capsule_data_bytes = choose_value(random, {1024U, nvme::kMaxCapsuleDataBytes}),
                .max_data_pdu_bytes = choose_value(random, {4096U, nvme::kMaxTransferBytes})};
    spdlog::info("an NVMe host uses {} with {} IO queues, and holds requests for {} s", target_.export_name,
                 io_queue_count_, to_seconds(hold_timeout_));
    tasks_.spawn(maintain_controller());
  }

  bool is_connected() const override {
    return state_ == State::kLive &&
           std::ranges::none_of(queues_, [](const Queue& queue) { return queue.initiator->is_closed(); });
  }
  bool has_nvme_commands() const override { return true; }

  std::vector<std::shared_ptr<HostConnection>> list_connections() const override {
    std::vector<std::shared_ptr<HostConnection>> connections;
    std::ranges::transform(queues_, std::back_inserter(connections), &Queue::connection);
    return connections;
  }

  void cut_connection() override {
    if (!is_connected() || draw_boolean(context_.random, 0.7)) return close_connections();
    context_.count_event("front_end.nvme_reset");
    nvme::Command disable_command = make_enable_command();
    disable_command.dword12 = 0;
    tasks_.spawn(stop_controller(disable_command));
  }

  Task<Status> detach() override {
    stop_requests();
    if (is_connected()) co_await stop_controller(make_shutdown_command());
    close_connections();
    co_return Status();
  }

  Task<Result<pb::Reservation>> change_reservation(pb::ReservationRequest request) override {
    if (!is_connected()) co_return Status(ErrorCode::kInvalidArgument, "the command was not sent");
    const Queue queue = choose_io_queue();
    const nvme::Command command = make_reservation_command(request);
    const std::array keys{request.current_key(), request.other_key()};
    const ByteSpan data = get_object_bytes(keys).first(command.opcode == nvme::kReservationRelease ? 8 : 16);
    TWINBLOCK_CO_RETURN_IF_ERROR(
        convert_nvme_status(co_await execute_command(queue, command, kAdminTimeout, data)));
    const nvme::Command report_command{
        .opcode = nvme::kReservationReport, .namespace_id = nvme::kNamespaceId, .dword10 = 255, .dword11 = 1};
    Buffer report(1024);
    if (co_await execute_command(queue, report_command, kAdminTimeout, {}, report) != nvme::kSuccess)
      co_return ErrorCode::kUnavailable;
    *volume_state_.mutable_reservation() = parse_reservation_report(report);
    co_return volume_state_.reservation();
  }

 private:
  enum class State : uint8_t { kConnecting, kLive, kStopping };
  struct Queue {
    std::shared_ptr<HostConnection> connection;
    std::shared_ptr<NvmeInitiator> initiator;
  };

  bool can_resend(const HostRequest& request) const override {
    return request.connections.size() <=
           (request.kind == OperationKind::kCompareAndWrite ? 0 : kMaxRetryCount);
  }

  void close_queues(size_t first_index) {
    for (size_t index = queues_.size(); index > first_index; --index) queues_[index - 1].initiator->close();
  }

  void close_connections() override {
    close_queues(0);
    state_ = State::kConnecting;
    handle_connection_change();
  }

  Queue choose_io_queue() { return queues_.at(1 + context_.random.draw_below(io_queue_count_)); }

  Task<uint32_t> execute_command(Queue queue, nvme::Command command, Duration timeout, ByteSpan output = {},
                                 MutableByteSpan input = {}) {
    Callback expiry([&] {
      context_.count_event("front_end.nvme_timeout");
      queue.initiator->close();
    });
    Timer timer(expiry);
    process_.arm_timer(timer, process_.get_time() + std::max(timeout, context_.min_nvme_request_timeout));
    co_return (co_await queue.initiator->execute_command(command, output, input)).status;
  }

  Task<> stop_controller(nvme::Command property_command) {
    state_ = State::kStopping;
    close_queues(1);
    handle_connection_change();
    const Queue admin_queue = queues_.front();
    const auto connections = list_connections();
    const size_t restart_count = admin_queue.connection->get_restart_count();
    const uint32_t status = co_await execute_command(admin_queue, property_command, kAdminTimeout);
    if (status == nvme::kSuccess && property_command.dword12 == make_shutdown_command().dword12 &&
        admin_queue.connection->get_restart_count() == restart_count) {
      for (const auto& connection : connections)
        target_.observer.get_ambiguous_writes().remove_originals(*connection);
    }
    admin_queue.initiator->close();
  }

  Task<> recover_after_close(Queue queue, uint16_t queue_id) {
    co_await queue.initiator->wait_until_closed();
    if (state_ != State::kStopping || queue_id == 0) close_connections();
  }

  Task<> send_keep_alives(Queue admin_queue) {
    const nvme::Command command{.opcode = nvme::kKeepAlive};
    while (options_.keep_alive_timeout_ms > 0) {
      co_await sleep_for(process_, std::chrono::milliseconds(options_.keep_alive_timeout_ms / 2));
      co_await execute_command(admin_queue, command, kAdminTimeout);
    }
  }

  // Returns the status of the first Connect command that fails.
  Task<uint32_t> connect_queues(TaskScope& controller_tasks) {
    queues_.clear();
    NvmeConnectOptions options = options_;
    for (; options.queue_id <= io_queue_count_; ++options.queue_id) {
      std::optional<SocketTable::ConnectedSocket> socket = sockets_.connect(target_.address);
      if (!socket) co_return kConnectionLost;
      const Queue queue{socket->connection,
                        std::make_shared<NvmeInitiator>(process_, std::move(socket->stream))};
      queues_.push_back(queue);
      controller_tasks.spawn(recover_after_close(queue, options.queue_id));
      const NvmeResponse response = co_await queue.initiator->connect_queue(options);
      if (response.status != nvme::kSuccess) co_return response.status;
      if (queues_.front().initiator->is_closed()) co_return kConnectionLost;
      if (has_tag_generations_) queue.initiator->enable_tag_generations();
      if (options.queue_id != 0) continue;
      options.controller_id = response.value;
      controller_tasks.spawn(send_keep_alives(queue));
    }
    co_return nvme::kSuccess;
  }

  Task<> maintain_controller() {
    while (!is_stopped()) {
      TaskScope controller_tasks(process_);
      const uint32_t status = co_await connect_queues(controller_tasks);
      spdlog::debug("connecting to {}: status {:#x}", target_.export_name, status);
      if (status == nvme::kSuccess) {
        state_ = State::kLive;
        handle_connection_change();
        while (state_ != State::kConnecting) co_await state_changes_.wait();
        spdlog::debug("lost the controller of {}", target_.export_name);
      } else if (status == nvme::kConnectInvalidParameters && stops_when_refused_) {
        stop_requests();
      }
      controller_tasks.cancel_all();
      close_connections();
      co_await sleep_for(process_, reconnect_delay_);
    }
  }

  Task<> execute_fused_command(Queue queue, nvme::Command command, ByteSpan data, uint32_t& status) {
    status = co_await execute_command(queue, command, io_timeout_, data);
  }

  Task<uint32_t> execute_compare_and_write(Queue queue, const HostRequest& request,
                                           RequestObserver observer) {
    nvme::Command command = make_sector_command(nvme::kCompare, request.ranges.front().offset_bytes,
                                                request.data.size(), get_sector_size_bytes());
    command.flags = nvme::kFusedFirst;
    uint32_t compare_status = kConnectionLost;
    TaskScope compare(process_);
    compare.spawn(execute_fused_command(queue, command, request.expected, compare_status));
    command.opcode = nvme::kWrite;
    command.flags = nvme::kFusedSecond;
    queue.initiator->observe_next_request(std::move(observer));
    const uint32_t write_status = co_await execute_command(queue, command, io_timeout_, request.data);
    co_await compare.wait_for_all();
    co_return compare_status == nvme::kSuccess || compare_status == nvme::kFusedCommandFailed
        ? write_status
        : compare_status;
  }

  Task<uint32_t> execute_deallocation(Queue queue, const HostRequest& request) {
    std::vector<nvme::DatasetRange> ranges;
    ranges.reserve(request.ranges.size());
    for (const ByteRange& range : request.ranges) {
      ranges.push_back({.sector_count = static_cast<uint32_t>(range.size_bytes / get_sector_size_bytes()),
                        .first_sector = range.offset_bytes / get_sector_size_bytes()});
    }
    const nvme::Command command{.opcode = nvme::kDatasetManagement,
                                .namespace_id = nvme::kNamespaceId,
                                .dword10 = static_cast<uint32_t>(ranges.size() - 1),
                                .dword11 = nvme::kDatasetDeallocate};
    co_return co_await execute_command(queue, command, io_timeout_, std::as_bytes(std::span(ranges)));
  }

  Task<uint32_t> start_request(const Queue& queue, const HostRequest& request, RequestObserver observer) {
    if (request.kind == OperationKind::kCompareAndWrite)
      return execute_compare_and_write(queue, request, std::move(observer));
    queue.initiator->observe_next_request(std::move(observer));
    if (request.kind == OperationKind::kDiscard && !request.uses_write_zeroes)
      return execute_deallocation(queue, request);
    nvme::Opcode opcode = request.kind == OperationKind::kRead ? nvme::kRead : nvme::kWrite;
    if (request.kind == OperationKind::kDiscard) opcode = nvme::kWriteZeroes;
    const ByteRange range = request.ranges.front();
    return execute_command(
        queue, make_sector_command(opcode, range.offset_bytes, range.size_bytes, get_sector_size_bytes()),
        io_timeout_, request.data, request.output);
  }

  Task<std::optional<Status>> transmit_request(RequestPointer request) override {
    const Queue queue = choose_io_queue();
    const RequestObserver observer{[&](uint64_t tag) { observe_command(request, queue.connection, tag); },
                                   [&] { observe_data(request, *queue.connection); }};
    const uint32_t status = co_await start_request(queue, *request, observer);
    if (status == kConnectionLost) co_return std::nullopt;
    co_return convert_nvme_status(status);
  }

  NvmeConnectOptions options_;
  Duration io_timeout_{};
  Duration reconnect_delay_{};
  uint16_t io_queue_count_ = 1;
  bool stops_when_refused_ = false;  // Linux 6.12 obeys the Do Not Retry bit of a Connect; 6.1 does not.
  bool has_tag_generations_ = true;
  State state_ = State::kConnecting;
  std::vector<Queue> queues_;  // By queue id.
  TaskScope tasks_{process_};
};

}  // namespace

std::unique_ptr<Host> create_nvme_host(RunContext& context, Process& process, SocketTable& sockets,
                                       HostTarget target) {
  return std::make_unique<NvmeHost>(context, process, sockets, std::move(target));
}

}  // namespace twinblock::sim
