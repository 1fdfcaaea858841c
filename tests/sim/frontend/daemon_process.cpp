#include "sim/frontend/daemon_process.h"

#include "frontend/daemon/socket_state.h"
#include "sim/cluster.h"
#include "sim/frontend/nbd_device.h"

namespace twinblock::sim {
namespace {

struct MappedWriteRecords final : WriteRecordStorage {
  explicit MappedWriteRecords(std::shared_ptr<WriteRecordStorage> mapped_file)
      : file(std::move(mapped_file)) {}
  std::span<WriteRecord> get_records() override { return file->get_records(); }
  Status grow_to(size_t record_count) override { return file->grow_to(record_count); }

  std::shared_ptr<WriteRecordStorage> file;
};

}  // namespace

pb::DaemonReply DaemonProcess::describe_exports() const {
  return daemon_ ? daemon_->describe_exports() : pb::DaemonReply();
}

void DaemonProcess::start(DaemonOptions options) {
  TWINBLOCK_CHECK(state_ == State::kExited);
  options_ = std::move(options);
  tasks_.spawn(run_start(get_directory().state));
}

void DaemonProcess::stop() {
  if (state_ == State::kReady) tasks_.spawn(run_stop());
}

void DaemonProcess::restart() {
  if (state_ == State::kReady) tasks_.spawn(run_restart());
}

void DaemonProcess::kill() {
  sockets_.kill_daemon([this] {
    // A killed process runs no destructor, so what these save is discarded.
    const pb::DaemonState saved_state = get_directory().state;
    for (auto& [volume_uuid, file] : get_directory().write_records) {
      file = std::make_shared<VolatileWriteRecordStorage>(std::as_bytes(file->get_records()));
    }
    tasks_.cancel_all();
    exit_process();
    get_directory().state = saved_state;
  });
}

void DaemonProcess::remove_sockets_and_state() {
  sockets_.remove_socket_files();
  for (auto& [path, directory] : directories_) directory = {};
}

void DaemonProcess::destroy_daemon() {
  manager_check_.cancel_all();
  daemon_.reset();
  node_.reset();
}

void DaemonProcess::exit_process() {
  destroy_daemon();
  released_sockets_.clear();
  state_ = State::kExited;
}

Task<> DaemonProcess::run_start(pb::DaemonState previous_state) {
  state_ = State::kStarting;
  start_status_ = {};
  const int64_t start_ns = context_.get_time_ns();
  co_await sleep_for(process_, draw_duration(context_.random, 1ms, 50ms));
  start_status_ = select_resumed_state(options_, *this, previous_state);
  if (start_status_.is_ok()) {
    node_ = create_client_node(process_, process_.get_networks(),
                               {options_.node_name, list_manager_addresses(context_.scenario)});
    daemon_ = std::make_unique<Daemon>(process_, static_cast<DaemonPlatform&>(*this), *node_, options_);
    if (previous_state.is_drained()) manager_check_.spawn(wait_for_manager());
    start_status_ = co_await daemon_->start(previous_state);
    if (!start_status_.is_ok() && previous_state.exports().empty()) std::ignore = co_await daemon_->stop();
  }
  spdlog::info("the start of the daemon has ended: {}", start_status_);
  if (!start_status_.is_ok()) co_return exit_process();
  state_ = State::kReady;
  if (!previous_state.is_drained()) check_read_only_exports();
  callbacks_.on_ready(start_ns);
}

// A leader executes a node's requests in order, and a resume that stale metadata refused is repeated after 1
// s.
Task<> DaemonProcess::wait_for_manager() {
  for (int success_count = 0; success_count < 2;) {
    success_count = (co_await node_->check_manager(1h)).is_ok() ? success_count + 1 : 0;
    co_await sleep_for(process_, 1100ms);
  }
}

void DaemonProcess::check_read_only_exports() {
  const pb::DaemonReply status = describe_exports();
  for (const pb::DaemonAttachRequest& request : options_.initial_exports) {
    if (request.mode() != pb::ATTACHMENT_MODE_READ_ONLY) continue;
    for (const pb::ExportDescription& description : status.exports()) {
      if (description.volume_name() == request.volume_name() && description.failure().empty() &&
          description.mode() != request.mode()) {
        context_.report_violation("read_only", "a start with --mode read-only has a writable export: " +
                                                   description.ShortDebugString());
      }
    }
  }
}

Task<> DaemonProcess::run_stop() {
  state_ = State::kStopping;
  co_await sleep_for(process_, 0s);
  const Status status = co_await daemon_->stop();
  spdlog::info("the daemon exits: {}", status);
  exit_process();
}

Task<> DaemonProcess::run_restart() {
  state_ = State::kRestarting;
  co_await sleep_for(process_, 0s);
  pb::DaemonState state = co_await daemon_->suspend();
  drain_end_time_ = context_.get_elapsed_time();
  spdlog::info("the daemon restarts with {} connections", state.connections_size());
  destroy_daemon();
  co_await run_start(std::move(state));
}

Status DaemonProcess::save_state(const pb::DaemonState& state) {
  get_directory().state = state;
  return {};
}

Result<std::unique_ptr<WriteRecordStorage>> DaemonProcess::open_write_records(
    const pb::ExportRecord& record) {
  std::shared_ptr<WriteRecordStorage>& file = get_directory().write_records[record.volume_uuid()];
  if (file == nullptr) file = std::make_shared<VolatileWriteRecordStorage>();
  return std::make_unique<MappedWriteRecords>(file);
}

Task<Status> DaemonProcess::release_socket(std::unique_ptr<Stream> stream, TimePoint deadline,
                                           pb::ConnectionState& state) {
  state.mutable_unread_input()->append(static_cast<HostConnection::Endpoint&>(*stream).release_input());
  while (stream->get_queued_bytes() > 0) {
    if (process_.get_time() >= deadline) co_return ErrorCode::kTimeout;
    co_await sleep_for(process_, 1ms);
  }
  state.set_file_descriptor(static_cast<int>(released_sockets_.size()));
  released_sockets_.push_back(std::move(stream));
  co_return Status();
}

std::unique_ptr<Stream> DaemonProcess::adopt_socket(const pb::ConnectionState& state) {
  context_.count_event("front_end.connection_kept_by_restart");
  std::unique_ptr<Stream> stream = std::move(released_sockets_.at(state.file_descriptor()));
  static_cast<HostConnection::Endpoint&>(*stream).restore_input(to_bytes(state.unread_input()));
  return stream;
}

std::unique_ptr<KernelDevice> DaemonProcess::make_device(const pb::ExportRecord& record,
                                                         ConnectionSet& nbd_connections) {
  if (!contains_frontend(record.frontends(), pb::FRONTEND_NBD_DEVICE)) return nullptr;
  return create_nbd_device(process_, sockets_, nbd_connections, record.instance_id(),
                           std::bind_front(callbacks_.on_device_removal, record.instance_id()));
}

}  // namespace twinblock::sim
