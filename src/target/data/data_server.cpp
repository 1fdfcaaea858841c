#include "target/data/data_server.h"

#include <spdlog/spdlog.h>

#include "protocol/control_channel.h"
#include "protocol/manager_connection.h"
#include "target/data/data_connection.h"
#include "target/data/write_batch.h"

namespace twinblock {

namespace {

// Enough for every node to reconnect at once.
constexpr size_t kClosedConnectionCount = 8192;
constexpr Duration kBusyNoticeInterval = 200ms;
constexpr Duration kOverloadReportTime = 3s;

}  // namespace

DataServer::DataServer(ShardContext& shard, const std::vector<std::unique_ptr<TargetDrive>>& drives)
    : shard_(shard),
      drives_(drives),
      admitted_memory_(drives.size()),
      write_batch_(std::make_unique<WriteBatch>()),
      closed_request_times_(kClosedConnectionCount),
      connection_cleanup_([this] { destroy_finished_connections(); }) {
  scheduler_.set_backlog_callback([this] { schedule_busy_notices(); });
  add_drives();
}

DataServer::~DataServer() = default;

void DataServer::add_drives() {
  while (scheduler_.get_drive_count() < drives_.size())
    scheduler_.add_drive(drives_[scheduler_.get_drive_count()]->get_scheduler().get_queue());
  admitted_memory_.set_drive_count(drives_.size());
  for (const auto& [connection_id, connection] : connections_) connection->set_drive_count(drives_.size());
}

Status DataServer::listen(Network& network) {
  auto listener = network.listen(shard_.options.listen_address,
                                 [this](std::unique_ptr<Stream> stream) { accept(std::move(stream)); });
  if (listener.is_ok()) listener_ = std::move(*listener);
  return listener.get_status();
}

void DataServer::accept(std::unique_ptr<Stream> stream) {
  const PeerIdentity& peer = stream->get_peer();
  if (peer.role == Role::kAnonymous || revoked_serials_.contains(peer.certificate_serial)) {
    spdlog::debug("refused a data connection from {}", format_principal(peer));
    count_refusal(ErrorCode::kPermissionDenied);
    return;
  }
  const uint64_t connection_id = ++last_connection_id_;
  connections_[connection_id] =
      std::make_unique<DataConnection>(shard_, *this, connection_id, std::move(stream));
}

size_t DataServer::sum_healthy_drive_bytes(const AdmittedMemory& memory) const {
  size_t size_bytes = 0;
  for (const auto& drive : drives_) {
    if (drive->is_healthy()) size_bytes += memory.get_drive_bytes(drive->get_index());
  }
  return size_bytes;
}

void DataServer::remove_connection(uint64_t connection_id) {
  finished_connection_ids_.push_back(connection_id);
  shard_.environment.schedule(connection_cleanup_);
}

void DataServer::destroy_finished_connections() {
  for (const uint64_t connection_id : std::exchange(finished_connection_ids_, {})) {
    if (const auto entry = connections_.extract(connection_id)) {
      closed_request_times_.push_front({connection_id, entry.mapped()->get_peer().last_request_time});
    }
  }
}

std::optional<TimePoint> DataServer::find_last_request_time(uint64_t connection_id) const {
  if (const auto entry = connections_.find(connection_id); entry != connections_.end()) {
    const DataConnection& connection = *entry->second;
    return connection.has_unread_input() ? shard_.environment.get_time()
                                         : connection.get_peer().last_request_time;
  }
  for (const auto& [closed_id, time] : closed_request_times_) {
    if (closed_id == connection_id) return time;
  }
  return std::nullopt;
}

void DataServer::update_revoked_serials(const pb::CredentialRevocations& revocations) {
  apply_revocations(revocations, revoked_serials_);
  for (const auto& [connection_id, connection] : connections_) {
    if (revoked_serials_.contains(connection->get_peer().identity.certificate_serial)) connection->close();
  }
}

void DataServer::schedule_busy_notices() {
  if (!notice_timer_.is_armed())
    shard_.environment.arm_timer(notice_timer_, shard_.environment.get_time() + kBusyNoticeInterval);
}

void DataServer::send_busy_notices() {
  for (const auto& [connection_id, connection] : connections_) {
    if (connection->send_busy_notice())
      shard_.agent.overloaded_until = shard_.environment.get_time() + kOverloadReportTime;
  }
}

void DataServer::resume_connections() {
  for (const auto& drive : drives_) {
    if (!drive->is_healthy()) drive->get_scheduler().get_queue().release_entries();
  }
  for (const auto& [connection_id, connection] : connections_) connection->resume_if_possible();
}

void DataServer::collect_metrics(MetricsSink& sink, const MetricsSink::Labels& labels) const {
  sink.add_gauge("twinblock_target_connections", "Open data connections.", labels,
                 static_cast<double>(connections_.size()));
  sink.add_gauge("twinblock_target_admitted_bytes", "Memory charged to unfinished requests.", labels,
                 static_cast<double>(admitted_memory_.get_total_bytes()));
  MetricsSink::Labels reason_labels = labels;
  for (const auto& [code, count] : refusal_counts_) {
    reason_labels["reason"] = get_error_name(code);
    sink.add_counter("twinblock_target_refused_requests_total", "Data requests that ended with an error.",
                     reason_labels, static_cast<double>(count));
  }
}

}  // namespace twinblock
