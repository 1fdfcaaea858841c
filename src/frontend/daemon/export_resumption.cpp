// How the exports of an ExportRegistry outlive its process: the suspension before a planned restart, and the
// resumption after any restart.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "frontend/daemon/export_registry.h"
#include "frontend/daemon/saved_state.h"
#include "frontend/nbd/nbd_connection.h"

namespace twinblock {
namespace {

// A resume that gives up fails its export for good, whatever the IO timeout.
constexpr Duration kResumeTimeout = kNoIoTimeout;
// After it, an export accepts requests without an attachment, so that they can time out.
constexpr Duration kEarlyResumptionDelay = 2s;
// Longer than the default IO timeout, so it only concerns peers that stop in the middle of a request or
// reply, and exports with an extended timeout whose outage begins during the drain.
constexpr Duration kDrainTimeout = 15s;
// How much longer than the first export the others may delay the start of the daemon.
constexpr Duration kResumeSpreadTimeout = 1s;
constexpr Duration kResumePollInterval = 2ms;
// A planned restart is refused while a request with an extended timeout takes longer.
constexpr Duration kMaxLatencyForRestart = 5s;
constexpr Duration kSaveRetryDelay = 1s;
// Longer than the classification of a peer that release 1.1.0 has left unclassified.
constexpr Duration kClassificationTimeout = 5s;
constexpr Duration kClassificationPollInterval = 100ms;

Task<> release_export(std::shared_ptr<Export> exported) { std::ignore = co_await exported->detach(); }

// F4. A connection aborts its unread commands instead, but ublk does not mark the requests that it reissues.
Status check_ublk_access(const pb::ExportRecord& record, const Attachment& attachment) {
  if (record.mode() != pb::ATTACHMENT_MODE_SHARED ||
      !contains_frontend(record.frontends(), pb::FRONTEND_UBLK) ||
      attachment.get_access_generation() <= record.access_generation())
    return {};
  return {ErrorCode::kFenced, "a reservation aborted the node's writes during the restart"};
}

}  // namespace

Status ExportRegistry::make_resuming_error(std::string_view volume_name) {
  return make_error(
      ErrorCode::kBusy,
      "export {} is resuming, and waits for a manager or the state directory; see the daemon's log",
      volume_name);
}

Task<> ExportRegistry::resume(const pb::DaemonState& state, TimePoint deadline) {
  nbd_names_.restore_state(state);
  for (const pb::ExportRecord& record : state.exports()) {
    Entry& entry = entries_[record.volume_name()] = {
        .record = record, .device = platform_.make_device(record, nbd_connections_), .is_resuming = true};
    entry.has_unknown_clients = state.is_drained() && state.format_version() < kFirstVersionWithLocalClients;
    for (const std::string& host_id : record.nvme_host_ids())
      entry.nvme_controller_ids[host_id] = std::nullopt;
  }
  hold_connections(state);
  find_ambiguous_connections();
  resume_connections("");  // NVMe discovery controllers have no volume.
  for (auto& [name, entry] : entries_) resumptions_.spawn(resume_export(entry, state.is_drained()));
  if (!resumptions_.is_empty()) co_await resumption_ends_.wait(deadline);
  deadline = std::min(deadline, environment_.get_time() + kFenceTimeout);
  const auto is_waiting = [](const auto& entry) { return entry.second.is_waiting(); };
  const auto is_serving = [](const auto& entry) {
    return entry.second.exported && !entry.second.is_resuming &&
           entry.second.exported->get_attachment().has_resumed_group();
  };
  while ((std::ranges::any_of(entries_, is_waiting) || !releases_.is_empty()) &&
         environment_.get_time() < deadline) {
    if (std::ranges::any_of(entries_, is_serving))
      deadline = std::min(deadline, environment_.get_time() + kResumeSpreadTimeout);
    co_await sleep_for(environment_, kResumePollInterval);
  }
}

Status ExportRegistry::check_resumed() const {
  for (const auto& [name, entry] : entries_) {
    if (entry.is_resuming) return make_resuming_error(name);
  }
  return {};
}

// The drain closes a connection whose requests do not end, which would fail them before their timeout.
Task<Status> ExportRegistry::check_io_progress() const {
  const auto find_stalled_export = [this](Duration age) {
    return std::ranges::find_if(entries_, [&](const auto& entry) {
      return entry.second.exported != nullptr && entry.second.exported->get_gate().has_stalled_operation(age);
    });
  };
  const TimePoint start_time = environment_.get_time();
  while (find_stalled_export(environment_.get_time() - start_time) != entries_.end()) {
    if (const auto entry = find_stalled_export(kMaxLatencyForRestart); entry != entries_.end()) {
      co_return make_error(ErrorCode::kBusy,
                           "IO to volume {} is stalled for over {} s; try again when it continues",
                           entry->first, kMaxLatencyForRestart / 1s);
    }
    co_await sleep_for(environment_, kResumePollInterval);
  }
  co_return {};
}

// The admin queue of a controller precedes its IO queues, and only its state names the volume.
void ExportRegistry::hold_connections(const pb::DaemonState& state) {
  std::map<uint16_t, std::string> volume_names;
  std::set<uint16_t> controller_ids;
  for (const pb::ConnectionState& connection : state.connections()) {
    if (!connection.nvme().has_controller()) continue;
    const pb::NvmeControllerState& controller = connection.nvme().controller();
    volume_names[controller.controller_id()] = controller.volume_name();
    controller_ids.insert(controller.controller_id());
    held_connections_[controller.volume_name()].push_back(connection);
  }
  for (const pb::ConnectionState& connection : state.connections()) {
    if (connection.nvme().has_controller()) continue;
    const std::string& volume_name = connection.has_nvme() ? volume_names[connection.nvme().controller_id()]
                                                           : connection.nbd().volume_name();
    held_connections_[entries_.contains(volume_name) ? volume_name : ""].push_back(connection);
  }
  std::set<uint64_t> instance_ids;
  for (const pb::ExportRecord& record : state.exports()) instance_ids.insert(record.instance_id());
  nvme_server_.begin_resumption(std::move(instance_ids), std::move(controller_ids));
}

// Releases 1.1.0 and 1.2.0 save a connection under the current name of its volume. So if a failed export has
// none under its own name, they may be under that of any export that was attached later.
void ExportRegistry::find_ambiguous_connections() {
  for (const auto& [failed_name, failed_entry] : entries_) {
    const pb::ExportRecord& failed = failed_entry.record;
    if (failed.failure().empty()) continue;
    // That name can also be the current one of another failed export's volume.
    const bool has_own_connections =
        std::ranges::any_of(held_connections_[failed_name], &pb::ConnectionState::has_nbd) &&
        std::ranges::none_of(entries_, [&](const auto& other) {
          return !other.second.record.failure().empty() &&
                 other.second.record.attachment_id() < failed.attachment_id();
        });
    for (auto& [name, entry] : entries_) {
      if (has_own_connections || entry.record.attachment_id() < failed.attachment_id()) continue;
      entry.has_ambiguous_clients |= !failed.nbd_export_name().empty();
      entry.has_ambiguous_device |=
          failed.has_device_index() && contains_frontend(failed.frontends(), pb::FRONTEND_NBD_DEVICE);
    }
  }
}

void ExportRegistry::resume_connections(const std::string& volume_name) {
  for (pb::ConnectionState& connection : held_connections_[volume_name]) {
    resume_connection(connection);
  }
  held_connections_.erase(volume_name);
}

// A save writes all records and blocks the event loop, so concurrent callers share one that starts later.
Task<Status> ExportRegistry::save_state_in_batch() {
  const uint64_t previous_batch_count = saved_batch_count_;
  co_await sleep_for(environment_, 0s);
  if (saved_batch_count_ == previous_batch_count) {
    ++saved_batch_count_;
    last_batch_status_ = save_state_();
  }
  co_return last_batch_status_;
}

Task<> ExportRegistry::resume_export(Entry& entry, bool is_planned_restart) {
  if (!is_planned_restart && entry.record.mode() == pb::ATTACHMENT_MODE_SHARED &&
      entry.record.failure().empty()) {
    entry.record.set_failure("the daemon crashed, and a shared volume does not resume");
  }
  // The attachment of a failed export is resumed too, because only its holder can detach it.
  const Status status = co_await recover_export(entry, is_planned_restart);
  if (status.is_ok()) {
    publish_export(entry);
    spdlog::info("resumed volume {}", entry.record.volume_name());
  } else {
    if (entry.record.failure().empty()) entry.record.set_failure(std::string(status.get_message()));
    spdlog::error("export {} fails all IO until it is attached again: {}", entry.record.volume_name(),
                  entry.record.failure());
    std::ignore = co_await close_frontends(entry);
    entry.pending_attachment = nullptr;
    if (entry.exported != nullptr) releases_.spawn(release_export(std::move(entry.exported)));
    std::ignore = co_await save_state_in_batch();
  }
  entry.is_resuming = false;
  // No suspension separates this from publish_export, so a new connection finds those that it replaces.
  resume_connections(entry.record.volume_name());
  // The volume may have grown while no daemon ran.
  if (entry.exported != nullptr) handle_resize(entry);
  if (entry.has_unknown_clients) conversions_.spawn(find_local_clients(entry.record.volume_name()));
  nvme_server_.end_resumption(entry.record.instance_id());
  resumption_ends_.notify_all();
}

// Releases 1.1.0 and 1.2.0 did not record whether an export has had a relay. One that matters is still
// connected, or has left an interruption, an NVMe host or write records.
Task<> ExportRegistry::find_local_clients(std::string volume_name) {
  const TimePoint deadline = environment_.get_time() + kClassificationTimeout;
  for (; environment_.get_time() < deadline; co_await sleep_for(environment_, kClassificationPollInterval)) {
    const auto position = entries_.find(volume_name);
    if (position == entries_.end()) co_return;
    Entry& entry = position->second;
    if (entry.exported == nullptr || !entry.get_failure().empty() || entry.record.has_only_local_clients() ||
        !entry.has_unknown_clients || entry.record.nbd_client_loss() == pb::NBD_CLIENT_LOSS_INTERRUPTED ||
        !entry.record.nvme_host_ids().empty() || entry.exported->get_resend_records().has_abandoned_writes())
      co_return;
    if (entry.exported->has_possible_relay()) continue;
    mark_clients_local(entry);
    std::ignore = co_await save_state_in_batch();
    co_return;
  }
}

Task<> ExportRegistry::wait_for_pending_export() { co_await pending_exports_.wait(); }

// G5: the clients hold their requests until this process accepts them, or removes their device.
Task<> ExportRegistry::resume_without_attachment(Entry& entry, bool is_planned_restart,
                                                 EarlyResumption& early) {
  const TimePoint start_time = environment_.get_time();
  co_await sleep_for(environment_, kEarlyResumptionDelay);
  early.has_started = true;
  if (!entry.record.failure().empty()) {
    if ((co_await save_state_in_batch()).is_ok()) std::ignore = co_await close_frontends(entry);
    co_return;
  }
  // F7: only the manager knows whether a shared export is preempted, and a command is bound at its arrival.
  if (entry.record.mode() == pb::ATTACHMENT_MODE_SHARED) co_return;
  // Earlier releases saved no size. A device without a saved index is new, so it has no user.
  if (entry.record.volume_size_bytes() == 0 || (entry.device != nullptr && !entry.device->get_index()))
    co_return;
  std::unique_ptr<Attachment> attachment = std::make_unique<PendingAttachment>(environment_, entry.record);
  auto* pending_attachment = static_cast<PendingAttachment*>(attachment.get());
  if (!create_export(entry, attachment, false).is_ok()) co_return;
  entry.pending_attachment = pending_attachment;
  entry.exported->get_held_requests().begin_attachment_wait(start_time, is_planned_restart);
  if (!(co_await save_state_in_batch()).is_ok()) co_return;
  if (entry.device != nullptr) {
    early.device_status = co_await entry.device->recover(entry.exported, is_planned_restart);
    if (!early.device_status->is_ok()) co_return;
  }
  publish_export(entry);
  resume_connections(entry.record.volume_name());
  nvme_server_.end_resumption(entry.record.instance_id());
  if (entry.pending_attachment == nullptr) co_return;
  spdlog::warn("no manager has resumed volume {} yet; its IO times out until one does",
               entry.record.volume_name());
  pending_exports_.notify_all();
}

Task<Result<std::unique_ptr<Attachment>>> ExportRegistry::request_attachment(const pb::ExportRecord& record) {
  AttachOptions options{.volume_name = record.volume_name(),
                        .mode = record.mode(),
                        .io_timeout = decode_io_timeout(record.io_timeout_ms()),
                        .attach_timeout = kResumeTimeout,
                        .resumed_attachment_id = AttachmentId{record.attachment_id()},
                        .resume_key = (record.instance_id() << 16) + record.attachment_id(),
                        .returns_before_fence = true};
  Result<std::unique_ptr<Attachment>> attachment = co_await node_.attach(options);
  if (attachment.is_ok() && !record.volume_uuid().empty() &&
      record.volume_uuid() != (*attachment)->get_volume_state().volume().uuid()) {
    std::ignore = co_await (*attachment)->detach();
    co_return make_error(ErrorCode::kFenced, "the name {} now belongs to another volume",
                         record.volume_name());
  }
  co_return attachment;
}

void ExportRegistry::resolve_attachment(Entry& entry, std::unique_ptr<Attachment> attachment) {
  entry.exported->get_held_requests().end_attachment_wait();
  std::exchange(entry.pending_attachment, nullptr)->resolve(std::move(attachment));
}

Task<Status> ExportRegistry::resume_attachment(Entry& entry, EarlyResumption& early) {
  const pb::ExportRecord& record = entry.record;
  Result<std::unique_ptr<Attachment>> attachment = co_await request_attachment(record);
  if (!early.has_started) early.task.cancel_all();
  const bool is_pending = entry.pending_attachment != nullptr;
  if (!is_pending) co_await early.task.wait_for_all();
  if (!attachment.is_ok()) {
    if (is_pending) entry.exported->fail(attachment.get_status().get_message());
    co_return attachment.get_status();
  }
  if (is_pending) entry.record.set_attachment_id(to_integer((*attachment)->get_id()));
  // Until its id is saved, a later process gets the same attachment, so this one must not use it (F3).
  // During the save, the export also drops the writes of exited clients, before a session can adopt them.
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    Status status = entry.exported == nullptr ? create_export(entry, *attachment, false) : Status();
    if (status.is_ok()) status = co_await save_state_in_batch();
    if (!record.failure().empty()) co_return ErrorCode::kFenced;
    if (status.is_ok()) break;
    if (is_first_attempt) spdlog::error("cannot resume volume {} yet: {}", record.volume_name(), status);
    co_await sleep_for(environment_, kSaveRetryDelay);
  }
  if (!is_pending) co_return check_ublk_access(record, entry.exported->get_attachment());
  resolve_attachment(entry, std::move(*attachment));
  co_return entry.exported->get_status();
}

Task<Status> ExportRegistry::recover_export(Entry& entry, bool is_planned_restart) {
  EarlyResumption early{.task = TaskScope(environment_)};
  early.task.spawn(resume_without_attachment(entry, is_planned_restart, early));
  Status status = co_await resume_attachment(entry, early);
  co_await early.task.wait_for_all();
  if (!status.is_ok() || entry.device == nullptr) co_return status;
  const bool is_index_saved = entry.device->get_index().has_value();
  if (early.device_status) {
    status = *early.device_status;
  } else {
    // A device that may be in use waits for its volume.
    Task<Status> recovery = entry.device->recover(entry.exported, is_planned_restart);
    if (!is_index_saved) recovery = start_device(entry, std::move(recovery));
    status = co_await recovery;
  }
  if (status.is_ok() && is_index_saved) co_return {};
  if (status.get_code() == ErrorCode::kNotFound)
    status = co_await start_device(entry, entry.device->create(entry.exported));
  if (status.is_ok()) std::ignore = save_state_();
  co_return status;
}

void ExportRegistry::resume_connection(const pb::ConnectionState& state) {
  std::unique_ptr<Stream> stream = platform_.adopt_socket(state);
  if (state.has_nvme()) {
    nvme_server_.resume_connection(std::move(stream), state);
  } else if (const auto found = entries_.find(state.nbd().volume_name());
             found != entries_.end() && found->second.exported != nullptr) {
    resume_nbd_connection(found->second, std::move(stream), state);
  }
}

// F3: a connection continues only on its own export. Any other is closed, and its client reconnects by name.
void ExportRegistry::resume_nbd_connection(Entry& entry, std::unique_ptr<Stream> stream,
                                           const pb::ConnectionState& state) {
  const uint64_t instance_id = state.nbd().instance_id();
  const bool is_device = stream->get_peer_process_id() == getpid();
  const bool is_ambiguous = is_device ? entry.has_ambiguous_device : entry.has_ambiguous_clients;
  if (instance_id == 0 ? is_ambiguous : instance_id != entry.record.instance_id()) {
    spdlog::warn("closing an NBD connection of export {}: it may be that of a failed export",
                 entry.record.volume_name());
    stream.reset();
    record_nbd_client_loss(entry.record.volume_name(), pb::NBD_CLIENT_LOSS_INTERRUPTED);
    if (is_device) entry.exported->report_lost_device_connection();
    return;
  }
  auto connection = std::make_unique<NbdConnection>(environment_, std::move(stream), entry.exported, state);
  connection->restore_session(state);
  nbd_connections_.add(std::move(connection));
}

Task<> ExportRegistry::wait_for_stalled_clients() {
  const TimePoint deadline = environment_.get_time() + kDrainTimeout;
  TaskScope waits(environment_);
  waits.spawn(nbd_connections_.wait_for_stalled_peers(deadline));
  waits.spawn(nvme_server_.get_connections().wait_for_stalled_peers(deadline));
  co_await waits.wait_for_all();
}

Task<> ExportRegistry::suspend(pb::DaemonState& state) {
  TWINBLOCK_CHECK(check_resumed().is_ok());
  conversions_.cancel_all();
  for (auto& [name, entry] : entries_) {
    if (entry.exported == nullptr) continue;
    entry.exported->set_resize_callback({});
    entry.record.set_access_generation(entry.exported->get_attachment().get_access_generation());
  }
  for (auto& [name, entry] : entries_) {
    if (entry.resizes != nullptr) co_await entry.resizes->wait_for_all();
  }
  const std::array connection_sets{&nbd_connections_, &nvme_server_.get_connections()};
  for (ConnectionSet* connections : connection_sets) connections->begin_drain();
  TaskScope drains(environment_);
  TaskScope monitors(environment_);
  for (auto& [name, entry] : entries_) {
    if (entry.exported != nullptr) monitors.spawn(entry.exported->get_held_requests().monitor_groups());
    if (entry.device != nullptr) drains.spawn(entry.device->drain());
  }
  const TimePoint deadline = environment_.get_time() + kDrainTimeout;
  co_await drains.wait_for_all();
  // G5: a suspended NBD connection would not count this wait.
  co_await nvme_server_.get_connections().wait_until_drained(deadline);
  for (ConnectionSet* connections : connection_sets) {
    co_await connections->wait_until_drained(deadline);
    for (SuspendedConnection& connection : connections->suspend_connections()) {
      const Status status =
          co_await platform_.release_socket(std::move(connection.stream), deadline, connection.state);
      if (status.is_ok()) {
        *state.add_connections() = std::move(connection.state);
      } else if (connection.state.has_nbd()) {
        record_nbd_client_loss(connection.state.nbd().volume_name(), pb::NBD_CLIENT_LOSS_INTERRUPTED);
      }
    }
  }
  for (auto& [name, entry] : entries_) {
    if (entry.exported == nullptr) continue;
    entry.record.set_write_records(entry.exported->get_resend_records().encode_records());
    entry.exported->get_held_requests().save_state(entry.record);
  }
  state.set_is_drained(true);
}

}  // namespace twinblock
