#include "sim/frontend/front_end_machine.h"

#include "frontend/daemon/control_socket.h"
#include "frontend/daemon/saved_state.h"

namespace twinblock::sim {
namespace {

using State = DaemonProcess::State;

// Names in SocketTable. No file or real socket is created.
constexpr const char* kStateDirectory = "/simulated";
constexpr const char* kNbdSocketPath = "/simulated/nbd.sock";
constexpr const char* kNvmeAddress = "simulated:4420";

// Collects the bytes of a stream until its peer closes it.
struct ReplyCollector final : StreamHandler {
  explicit ReplyCollector(Environment& environment) : closure(environment) {}

  size_t on_receive(ByteSpan input) override {
    bytes += to_text(input);
    return input.size();
  }
  void on_close(const Status& /*status*/) override { closure.notify_all(); }

  std::string bytes;
  WaitQueue closure;
};

}  // namespace

FrontEndMachine::FrontEndMachine(const RunComponents& components, size_t client_index)
    : context_(components.context),
      cluster_(components.cluster),
      oracle_(components.oracle),
      client_(components.clients.at(client_index)),
      client_index_(client_index),
      host_process_(context_.simulation.add_process(fmt::format("host-{}", client_index + 1))),
      sockets_(context_, client_.get_process(), host_process_),
      options_{.node_name = client_.get_name(),
               .state_directory = kStateDirectory,
               .has_control_socket = draw_boolean(context_.random, 0.7),
               .nbd_socket_path = kNbdSocketPath,
               .nvme_address = kNvmeAddress,
               .allowed_host_nqn = kHostNqn},
      daemon_(context_, client_.get_process(), sockets_,
              {std::bind_front(&FrontEndMachine::handle_daemon_start, this),
               std::bind_front(&FrontEndMachine::handle_device_removal, this)}) {
  if (!options_.has_control_socket) draw_command_line();
}

pb::DaemonAttachRequest FrontEndMachine::draw_attach_request(const VolumeScenario& volume) {
  const AttachOptions options = client_.draw_attach_options(volume);
  pb::DaemonAttachRequest request;
  request.set_volume_name(volume.name);
  request.set_mode(options.mode);
  request.set_preempt(options.preempt);
  const double nvme_probability = volume.use == VolumeUse::kReservations ? 0.8 : 0.5;
  request.add_frontends(draw_boolean(context_.random, nvme_probability) ? pb::FRONTEND_NVME_TCP
                                                                        : pb::FRONTEND_NBD);
  if (options_.has_control_socket && draw_boolean(context_.random, 0.15))
    request.set_frontends(0, pb::FRONTEND_NBD_DEVICE);
  return request;
}

void FrontEndMachine::draw_command_line() {
  if (draw_boolean(context_.random, 0.3)) options_.has_control_socket = !options_.has_control_socket;
  options_.state_directory =
      options_.has_control_socket ? kStateDirectory : options_.nbd_socket_path + ".state";
  options_.initial_exports = {
      draw_attach_request(choose_element(context_.random, context_.scenario.volumes))};
  if (!sessions_.empty() && draw_boolean(context_.random, 0.2))
    options_.initial_exports.front().set_mode(pb::ATTACHMENT_MODE_READ_ONLY);
  const pb::DaemonAttachRequest& request = options_.initial_exports.front();
  if (!contains_frontend(request.frontends(), pb::FRONTEND_NVME_TCP))
    volumes_started_without_nvme_.insert(request.volume_name());
}

void FrontEndMachine::start() {
  daemon_.start(options_);
  if (!tasks_.is_empty()) return;
  tasks_.spawn(run_operator());
  tasks_.spawn(run_workload());
}

void FrontEndMachine::destroy() {
  last_crash_ns_ = context_.get_time_ns();
  daemon_.kill();
  if (client_.get_process().is_powered()) return;
  daemon_.remove_sockets_and_state();
  for (const auto& session : sessions_) session->end_session(false);
}

void FrontEndMachine::start_burst() {
  for (const auto& session : sessions_) {
    if (!is_holding_ || session->get_host().is_connected()) session->start_burst();
  }
}

void FrontEndMachine::hold_attachments() { is_holding_ = true; }

bool FrontEndMachine::is_idle() const {
  return commands_.is_empty() && resumptions_.is_empty() &&
         std::ranges::all_of(sessions_, &HostSession::is_idle) &&
         (daemon_.get_state() == State::kReady || daemon_.get_state() == State::kExited);
}

std::shared_ptr<HostSession> FrontEndMachine::choose_session() {
  std::vector<std::shared_ptr<HostSession>> connected;
  std::ranges::copy_if(sessions_, std::back_inserter(connected),
                       [](const auto& session) { return session->get_host().is_connected(); });
  return connected.empty() ? nullptr : choose_element(context_.random, connected);
}

Task<> FrontEndMachine::run_workload() {
  Random& random = context_.random;
  while (!is_holding_ || !sessions_.empty()) {
    co_await sleep_for(host_process_, is_holding_ ? 5s : random.add_jitter(context_.scenario.burst_interval));
    std::erase_if(sessions_, [](const auto& session) { return session->is_ending() && session->is_idle(); });
    for (const auto& session : sessions_) {
      const bool has_export_ended = !is_export_working(session->get_instance_id()) &&
                                    (is_holding_ || daemon_.get_state() == State::kReady);
      if (has_export_ended && draw_boolean(random, 0.3)) session->end_session(draw_boolean(random, 0.8));
      if (is_holding_ || session->is_ending()) continue;
      session->start_burst();
      const auto volume =
          std::ranges::find(context_.scenario.volumes, session->get_volume_name(), &VolumeScenario::name);
      if (volume->use == VolumeUse::kReservations && draw_boolean(random, 0.3))
        session->start_activity(
            client_.get_reservations().execute_random_command(session->get_host(), client_index_));
    }
  }
}

Task<> FrontEndMachine::run_operator() {
  Random& random = context_.random;
  co_await sleep_for(host_process_, draw_duration(random, 60ms, 120ms));
  while (!is_holding_) {
    if (daemon_.get_state() == State::kExited) start_daemon();
    if (daemon_.get_state() == State::kReady && options_.has_control_socket) {
      for (const VolumeScenario& volume : context_.scenario.volumes) {
        const pb::ExportRecord* record = find_record(volume.name);
        if (record == nullptr || !is_export_working(record->instance_id()))
          commands_.spawn(attach_volume(volume));
      }
    }
    co_await commands_.wait_for_all();
    co_await sleep_for(host_process_, draw_duration(random, 100ms, 3s));
  }
}

// If the last start was refused, the operator may do what its message says: stop the clients, remove the
// socket, and pass --forget-nbd-clients.
void FrontEndMachine::start_daemon() {
  bool forgets_nbd_clients = false;
  if (!daemon_.get_start_status().is_ok()) {
    if (options_.has_control_socket) options_.initial_exports.clear();
    if (draw_boolean(context_.random)) {
      for (const auto& session : sessions_) session->end_session(false);
      sockets_.remove_socket_files();
      forgets_nbd_clients = true;
      draw_command_line();
    }
  }
  DaemonOptions options = options_;
  options.forgets_nbd_clients = forgets_nbd_clients;
  if (client_.is_running()) daemon_.start(std::move(options));
}

Task<> FrontEndMachine::attach_volume(const VolumeScenario& volume) {
  const int64_t invoke_ns = context_.get_time_ns();
  pb::DaemonRequest request;
  *request.mutable_attach() = draw_attach_request(volume);
  if ((co_await call_daemon(request)).is_ok()) connect_new_exports(invoke_ns);
}

void FrontEndMachine::detach_volume(const std::string& volume_name) {
  if (options_.has_control_socket) {
    commands_.spawn(run_detach(volume_name));
  } else {
    stop_daemon();
  }
}

void FrontEndMachine::restart_daemon() {
  if (daemon_.get_state() == State::kReady) restart_time_ = context_.get_elapsed_time();
  daemon_.restart();
}

// The drain begins when the listeners close.
bool FrontEndMachine::is_draining() const {
  return daemon_.get_state() == State::kRestarting && !sockets_.has_socket_file(kNvmeAddress);
}

ExportIdentity FrontEndMachine::identify_export(const pb::ExportRecord& record) {
  const ExportIdentity identity{record.instance_id(), record.mode(), AttachmentId{record.attachment_id()}};
  return identities_.emplace(record.instance_id(), identity).first->second;
}

Task<> FrontEndMachine::run_detach(std::string volume_name) {
  const pb::ExportRecord* record = find_record(volume_name);
  if (record == nullptr) co_return;
  const ExportIdentity identity = identify_export(*record);
  history::FenceEvent fence{.volume_id = cluster_.volumes.at(volume_name).volume_id(),
                            .attachment_id = to_integer(identity.attachment_id),
                            .invoke_ns = context_.get_time_ns()};
  pb::DaemonRequest request;
  request.mutable_detach()->set_volume_name(volume_name);
  request.mutable_detach()->set_force(true);
  const Status status = co_await call_daemon(request);
  if (!status.is_ok()) co_return;
  fence.response_ns = context_.get_time_ns();
  context_.add_fence(fence);
}

Task<Status> FrontEndMachine::call_daemon(pb::DaemonRequest request) {
  ReplyCollector collector(host_process_);
  const auto socket = sockets_.connect("unix:" + get_control_socket_path(kStateDirectory).string());
  if (!socket) co_return ErrorCode::kUnavailable;
  request.set_format_version(kDaemonRequestVersion);
  const std::string body = request.SerializeAsString();
  socket->stream->set_handler(collector);
  socket->stream->send(get_object_bytes(static_cast<uint32_t>(body.size())));
  socket->stream->send(to_bytes(body));
  co_await collector.closure.wait();
  pb::DaemonReply reply;
  if (collector.bytes.size() < sizeof(uint32_t) ||
      !reply.ParseFromString(collector.bytes.substr(sizeof(uint32_t))))
    co_return ErrorCode::kUnavailable;
  spdlog::info("daemon request {}: {}", request.ShortDebugString(), reply.ShortDebugString());
  co_return static_cast<ErrorCode>(reply.error_code());
}

const pb::ExportRecord* FrontEndMachine::find_record(const std::string& volume_name) const {
  const auto& records = daemon_.get_saved_state().exports();
  const auto record = std::ranges::find(records, volume_name, &pb::ExportRecord::volume_name);
  return record == records.end() ? nullptr : &*record;
}

bool FrontEndMachine::is_export_working(uint64_t instance_id) const {
  // A starting daemon also lists the exports that it will fail to resume.
  if (daemon_.get_state() == State::kStarting) return false;
  const pb::DaemonReply status = daemon_.describe_exports();
  return std::ranges::any_of(status.exports(), [&](const pb::ExportDescription& description) {
    const pb::ExportRecord* record = find_record(description.volume_name());
    return description.failure().empty() && record != nullptr && record->instance_id() == instance_id;
  });
}

bool FrontEndMachine::is_export_resuming(const std::string& volume_name) const {
  const pb::DaemonReply status = daemon_.describe_exports();
  return std::ranges::any_of(status.exports(), [&](const pb::ExportDescription& description) {
    return description.volume_name() == volume_name && description.is_resuming() &&
           description.size_bytes() == 0;
  });
}

// G5 omits the wait for a manager until the export accepts requests, but not that for an unavailable volume.
Task<> FrontEndMachine::observe_resumption(std::string volume_name, AttachmentId attachment_id) {
  context_.count_event("front_end.delayed_resumption");
  const Duration start_time = context_.get_elapsed_time();
  while (is_export_resuming(volume_name) && !daemon_.has_reached_manager())
    co_await sleep_for(host_process_, 10ms);
  client_.add_excluded_time(start_time, context_.get_elapsed_time(), attachment_id);
}

bool FrontEndMachine::must_serve_nvme(uint64_t instance_id) const {
  const pb::DaemonReply status = daemon_.describe_exports();
  return std::ranges::any_of(status.exports(), [&](const pb::ExportDescription& description) {
    const pb::ExportRecord* record = find_record(description.volume_name());
    return record != nullptr && record->instance_id() == instance_id &&
           (contains_frontend(record->frontends(), pb::FRONTEND_NVME_TCP) ||
            !volumes_started_without_nvme_.contains(record->volume_name()));
  });
}

void FrontEndMachine::handle_daemon_start(int64_t start_ns) {
  if (restart_time_) {
    // Known defect: G5 may count only the end of a longer drain. See
    // journal/defects/front-end.md#a-request-during-a-planned-restart-took-two-timeouts.
    const Duration start_time = *std::exchange(restart_time_, std::nullopt);
    const Duration counted_time =
        daemon_.get_drain_end_time() - (OperationGate::kRequestTimeout - HeldRequests::kMinRemainingTime);
    if (start_time < counted_time) client_.add_excluded_time(start_time, counted_time);
    exclude_time_since(daemon_.get_drain_end_time());
    for (const pb::ExportRecord& record : daemon_.get_saved_state().exports()) {
      if (is_export_resuming(record.volume_name()))
        resumptions_.spawn(observe_resumption(record.volume_name(), identify_export(record).attachment_id));
    }
  }
  connect_new_exports(start_ns);
}

void FrontEndMachine::handle_device_removal(uint64_t instance_id) {
  const auto session = std::ranges::find(sessions_, instance_id, &HostSession::get_instance_id);
  if (session == sessions_.end()) return;
  (*session)->get_host().handle_device_removal();
  (*session)->end_session(false);
}

void FrontEndMachine::connect_new_exports(int64_t invoke_ns) {
  const pb::DaemonReply status = daemon_.describe_exports();
  for (const pb::ExportDescription& description : status.exports()) {
    const bool has_endpoint = !description.nbd_socket_path().empty() ||
                              !description.subsystem_nqn().empty() || !description.device_path().empty();
    if (description.failure().empty() && has_endpoint) connect_export(description, invoke_ns);
  }
}

void FrontEndMachine::connect_export(const pb::ExportDescription& description, int64_t invoke_ns) {
  const pb::ExportRecord& record = *find_record(description.volume_name());
  const uint64_t instance_id = record.instance_id();
  if (!connected_instance_ids_.insert(instance_id).second) return;
  HostTarget target{.address = description.nvme_address(),
                    .export_name = description.subsystem_nqn(),
                    .volume = cluster_.volumes.at(record.volume_name()),
                    .identity = identify_export(record),
                    .observer = *this};
  context_.add_attach({target.volume.volume_id(), to_integer(target.identity.attachment_id),
                       client_.get_name(), history::convert_mode(record.mode()), invoke_ns,
                       context_.get_time_ns()});
  const bool uses_nbd = description.subsystem_nqn().empty();
  if (!description.device_path().empty()) {
    target.address = "unix:" + description.device_path();
    target.is_kernel_device = true;
  } else if (uses_nbd) {
    target.address = "unix:" + description.nbd_socket_path();
    target.export_name = description.nbd_export_name();
    // The empty name selects the only export of `serve VOLUME`.
    if (!options_.has_control_socket && target.export_name == record.volume_name() &&
        draw_boolean(context_.random))
      target.export_name.clear();
  }
  const auto create_host = uses_nbd ? create_nbd_host : create_nvme_host;
  sessions_.push_back(std::make_shared<HostSession>(
      context_, host_process_, create_host(context_, host_process_, sockets_, std::move(target))));
}

}  // namespace twinblock::sim
