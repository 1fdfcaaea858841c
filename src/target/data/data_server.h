// The data port of a shard, and the limits that its connections share.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "io/connection_budget.h"
#include "io/saturation_meter.h"
#include "protocol/topology.pb.h"
#include "target/data/admitted_memory.h"
#include "target/data/write_window.h"
#include "target/scheduler/shard_scheduler.h"
#include "target/shard_context.h"
#include "target/target_drive.h"

namespace twinblock {

class DataConnection;
class WriteBatch;

class DataServer {
 public:
  DataServer(ShardContext& shard, const std::vector<std::unique_ptr<TargetDrive>>& drives);
  ~DataServer();

  // Call when `drives` has grown.
  void add_drives();
  Status listen(Network& network);
  std::string get_address() const { return listener_->get_address(); }
  // Closes the connections that used one of these certificates, and refuses new ones.
  void update_revoked_serials(const pb::CredentialRevocations& revocations);
  // After a change of a drive's health, which changes what counts against the limit of a connection.
  void resume_connections();
  // F2. Empty for an unknown connection, or one that closed long ago.
  std::optional<TimePoint> find_last_request_time(uint64_t connection_id) const;
  void collect_metrics(MetricsSink& sink, const MetricsSink::Labels& labels) const;

  // For the connections.
  size_t get_drive_count() const { return drives_.size(); }
  AdmittedMemory& get_admitted_memory() { return admitted_memory_; }
  size_t sum_healthy_drive_bytes(const AdmittedMemory& memory) const;
  ShardScheduler& get_scheduler() { return scheduler_; }
  WriteBatch& get_write_batch() { return *write_batch_; }
  WriteWindow& get_write_window(TargetDrive& drive) {
    return write_windows_.try_emplace(drive.get_index(), shard_, drive).first->second;
  }
  SaturationMeter& get_saturation_meter() { return saturation_meter_; }
  ConnectionBudget& get_reply_budget() { return reply_budget_; }
  void count_refusal(ErrorCode code) { ++refusal_counts_[code]; }
  // Call whenever a connection may have begun to wait.
  void schedule_busy_notices();
  // Destroys the connection later, so its own tasks may call this.
  void remove_connection(uint64_t connection_id);

 private:
  void accept(std::unique_ptr<Stream> stream);
  void destroy_finished_connections();
  void send_busy_notices();

  ShardContext& shard_;
  const std::vector<std::unique_ptr<TargetDrive>>& drives_;
  std::set<uint64_t> revoked_serials_;
  AdmittedMemory admitted_memory_;
  ShardScheduler scheduler_{shard_.environment};
  std::unique_ptr<WriteBatch> write_batch_;
  std::map<size_t, WriteWindow> write_windows_;  // By drive index.
  Callback notice_callback_{[this] { send_busy_notices(); }};
  Timer notice_timer_{notice_callback_};
  ConnectionBudget reply_budget_{shard_.environment};
  SaturationMeter saturation_meter_{shard_.environment};
  std::map<ErrorCode, uint64_t> refusal_counts_;
  uint64_t last_connection_id_ = 0;
  std::vector<uint64_t> finished_connection_ids_;
  boost::circular_buffer_space_optimized<std::pair<uint64_t, TimePoint>> closed_request_times_;
  Callback connection_cleanup_;
  std::map<uint64_t, std::unique_ptr<DataConnection>> connections_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace twinblock
