#include "sim/frontend/host.h"

#include "sim/frontend/ambiguous_writes.h"

namespace twinblock::sim {

using history::OperationKind;

Host::Host(RunContext& context, Process& process, SocketTable& sockets, HostTarget target)
    : context_(context),
      process_(process),
      sockets_(sockets),
      target_(std::move(target)),
      disconnection_time_(process.get_time()) {
  *volume_state_.mutable_volume() = target_.volume;
}

void Host::stop_requests() {
  is_stopped_ = true;
  state_changes_.notify_all();
}

void Host::abort_io() {
  stop_requests();
  close_connections();
}

// The recorder has just added one operation for each block of `range`.
RequestPointer Host::make_request(OperationKind kind, ByteRange range) {
  const size_t block_count =
      (range.offset_bytes + range.size_bytes - 1) / kBlockSize - range.offset_bytes / kBlockSize + 1;
  return std::make_shared<HostRequest>(
      HostRequest{.kind = kind, .ranges = {range}, .operations = context_.list_last_operations(block_count)});
}

Task<Status> Host::read(uint64_t offset_bytes, MutableByteSpan data) {
  const RequestPointer request = make_request(OperationKind::kRead, {offset_bytes, data.size()});
  request->output = data;
  return execute_request(request);
}

Task<Status> Host::write(uint64_t offset_bytes, ByteSpan data, WriteOptions /*options*/) {
  const RequestPointer request = make_request(OperationKind::kWrite, {offset_bytes, data.size()});
  request->data = data;
  return execute_request(request);
}

Task<Status> Host::compare_and_write(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                     WriteOptions /*options*/) {
  TWINBLOCK_CHECK(has_nvme_commands());
  const RequestPointer request = make_request(OperationKind::kCompareAndWrite, {offset_bytes, data.size()});
  request->expected = expected;
  request->data = data;
  return execute_request(request);
}

Task<Status> Host::write_zeroes(uint64_t offset_bytes, uint64_t size_bytes, WriteOptions /*options*/) {
  const RequestPointer request = make_request(OperationKind::kDiscard, {offset_bytes, size_bytes});
  if (const RequestPointer merged = plugged_discard_) {
    context_.count_event("front_end.merged_discard");
    merged->ranges.push_back(request->ranges.front());
    std::ranges::copy(request->operations, std::back_inserter(merged->operations));
    while (!merged->result) co_await state_changes_.wait();
    co_return *merged->result;
  }
  request->uses_write_zeroes = draw_boolean(context_.random);
  if (has_nvme_commands() && !request->uses_write_zeroes) {
    plugged_discard_ = request;
    co_await sleep_for(process_, 0s);
    plugged_discard_.reset();
  }
  const Status status = co_await execute_request(request);
  state_changes_.notify_all();
  co_return status;
}

Task<Result<pb::Reservation>> Host::change_reservation(pb::ReservationRequest /*request*/) {
  co_return Status(ErrorCode::kInvalidArgument, "the protocol has no reservations");
}

void Host::observe_command(const RequestPointer& request, const std::shared_ptr<HostConnection>& connection,
                           uint64_t tag) {
  if (!request->connections.empty() && request->kind != OperationKind::kRead)
    context_.count_event("front_end.resent_write");
  request->connections.push_back(connection);
  connection->observe_consumption(
      [&context = context_, &observer = target_.observer, is_nvme = has_nvme_commands(), tag,
       &ambiguous_writes = target_.observer.get_ambiguous_writes(), link = connection.get(),
       attachment_id = get_id(), weak_request = std::weak_ptr(request)] {
        const RequestPointer current = weak_request.lock();
        if (!current || current->result) return;
        current->resolve_deferral();
        current->command_deferral_restart_count.reset();
        if (is_nvme && observer.is_draining())
          current->command_deferral_restart_count = link->get_restart_count();
        const int64_t time_ns = context.get_time_ns();
        ambiguous_writes.add_transmission(*current, link->shared_from_this(), tag);
        for (history::Operation* operation : current->operations) {
          if (!current->was_read && !current->failure_ns) operation->invoke_ns = time_ns;
          operation->attachment_id = to_integer(attachment_id);
        }
      });
}

void Host::observe_data(const RequestPointer& request, HostConnection& connection) {
  connection.observe_consumption([&connection, &observer = target_.observer,
                                  weak_request = std::weak_ptr(request)] {
    const RequestPointer current = weak_request.lock();
    if (!current) return;
    if (current->command_deferral_restart_count == connection.get_restart_count() && observer.is_draining()) {
      current->deferring_connection = &connection;
      current->deferring_restart_count = connection.get_restart_count();
    } else {
      current->was_read = true;
    }
  });
}

void Host::handle_connection_change() {
  if (is_connected()) {
    disconnection_time_.reset();
  } else if (!disconnection_time_) {
    disconnection_time_ = process_.get_time();
  }
  state_changes_.notify_all();
}

Task<bool> Host::wait_until_connected() {
  while (!is_stopped_ && !is_connected()) {
    const TimePoint deadline = disconnection_time_.value_or(process_.get_time()) + hold_timeout_;
    // This suspends even after the deadline, so that a loop of failing requests lets time pass.
    if (!co_await state_changes_.wait(deadline)) co_return false;
  }
  co_return !is_stopped_;
}

void Host::record_overlaps(const RequestPointer& request) {
  std::vector<RequestPointer>& writes = target_.observer.get_writes(target_.volume.name());
  std::erase_if(writes, [](const RequestPointer& other) { return other->result.has_value(); });
  for (const RequestPointer& other : writes) {
    const auto match =
        std::ranges::find_first_of(request->ranges, other->ranges, [](ByteRange left, ByteRange right) {
          return left.offset_bytes < right.offset_bytes + right.size_bytes &&
                 right.offset_bytes < left.offset_bytes + left.size_bytes;
        });
    if (match != request->ranges.end()) request->overlaps_write = other->overlaps_write = true;
  }
  writes.push_back(request);
}

// A host must survive a crash of the daemon or a lost connection. So a working export may fail a write only
// if it is ambiguous, which changes `status` to kBusy, or for a timeout, lost data or a lost lock. NBD
// reports all of them alike. An attachment reserves 1/40 of its timeout for the reply.
void Host::check_continuity(const HostRequest& request, Status& status, Duration latency) {
  if (request.kind == OperationKind::kRead) return;
  if (request.connections.size() > 1 && !request.overlaps_write) context_.count_event("check.continuity");
  const bool is_io_error =
      status.get_code() == ErrorCode::kIoError || status.get_code() == ErrorCode::kDataLoss;
  if (!is_io_error || !is_export_working() || latency > AttachOptions().io_timeout * 39 / 40) return;
  if (target_.observer.get_ambiguous_writes().consume_original(request, *this)) {
    if (!request.overlaps_write && get_mode() == pb::ATTACHMENT_MODE_EXCLUSIVE)
      context_.count_event("front_end.ambiguous_write_failed.exclusive_without_overlap");
    status = make_error(ErrorCode::kBusy, "the write may be a resend: {}", status);
    return;
  }
  // A late error can be from a detach that a crash has interrupted, after which the export works again.
  if (target_.observer.has_crashed_since(request.operations.front()->invoke_ns) &&
      !request.connections.back()->is_open(HostConnection::Side::kDaemon))
    return;
  const bool keeps_version = request.overlaps_write || get_mode() != pb::ATTACHMENT_MODE_EXCLUSIVE;
  if (std::ranges::any_of(request.operations, [&](const history::Operation* operation) {
        return target_.observer.may_fail_write(*operation, keeps_version);
      }))
    return context_.count_event("front_end.write_failed_by_data_loss");
  context_.report_violation(
      "continuity",
      fmt::format("transmission {} of a {} of attachment {} at offset_bytes={} failed: {}",
                  request.connections.size(), request.kind == OperationKind::kDiscard ? "discard" : "write",
                  to_integer(get_id()), request.ranges.front().offset_bytes, status));
}

Task<bool> Host::wait_for_connections(RequestPointer request, bool (*is_done)(const HostConnection&)) {
  for (const std::shared_ptr<HostConnection>& connection : request->connections) {
    for (Duration delay = 10us; !is_done(*connection); delay += delay / 4) {
      if (is_removed_) co_return false;
      co_await sleep_for(process_, delay);
    }
  }
  co_return true;
}

Task<> Host::wait_for_daemon_close(RequestPointer request) {
  const auto is_close_visible = [](const HostConnection& connection) {
    return connection.is_close_visible();
  };
  const auto is_closed = [](const HostConnection& connection) {
    return !connection.is_open(HostConnection::Side::kDaemon);
  };
  if (!co_await wait_for_connections(request, is_close_visible)) co_return;
  request->failure_ns = context_.get_time_ns();
  if (!co_await wait_for_connections(request, is_closed)) co_return;
  request->resolve_deferral();
  if (request->was_read) co_return context_.count_event("front_end.request_failed_by_host");
  // The checker allows a failed read no effect.
  for (history::Operation* operation : request->operations) {
    operation->kind = OperationKind::kRead;
    operation->write_id = history::kZeroValue;
  }
}

Task<Status> Host::execute_request(RequestPointer request) {
  if (request->kind != OperationKind::kRead) record_overlaps(request);
  std::optional<Status> status;
  Duration latency{};
  while (!status && can_resend(*request)) {
    if (!co_await wait_until_connected()) break;
    if (!request->connections.empty()) target_.observer.reset_latency(*request);
    // G5: the transmissions of an NBD request share one timeout, from the first that the daemon has read.
    if (has_nvme_commands() || !request->was_read) latency = {};
    const TimePoint start_time = target_.observer.get_daemon_time();
    status = co_await transmit_request(request);
    latency += target_.observer.get_daemon_time() - start_time;
    if (status) check_continuity(*request, *status, latency);
  }
  if (!status) {
    co_await wait_for_daemon_close(request);
    target_.observer.reset_latency(*request);
    status = Status(ErrorCode::kUnavailable, "the host has lost its connection");
    // The recorder is about to store the current time.
    context_.simulation.schedule_event(
        0s, [operations = request->operations, failure_ns = request->failure_ns] {
          for (history::Operation* operation : operations)
            operation->response_ns = failure_ns.value_or(operation->response_ns);
        });
  }
  if (!status->is_ok() && status->get_code() != ErrorCode::kMiscompare && !is_export_working())
    status = make_error(ErrorCode::kFenced, "the export has ended: {}", *status);
  if (status->get_code() == ErrorCode::kBusy)
    context_.count_event("front_end.ambiguous_write_errors", request->ranges.size());
  request->result = status;
  co_return *status;
}

}  // namespace twinblock::sim
