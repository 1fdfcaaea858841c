#include "manager/status/load_table.h"

#include <cmath>
#include <numeric>

namespace twinblock::manager {
namespace {

constexpr size_t kReportCount = 5;
constexpr Duration kLoadReportLifetime = 3s;
constexpr size_t kMaxSlowRequestBytes = 512;

uint64_t round_rate(double rate) { return static_cast<uint64_t>(std::round(std::min(rate, 1e15))); }

}  // namespace

void LoadSum::add_rates(const pb::VolumeLoad& load, uint32_t interval_ms) {
  const double interval_seconds = std::max(interval_ms, 1U) / 1e3;
  read_iops_ += load.read_count() / interval_seconds;
  write_iops_ += load.write_count() / interval_seconds;
  read_bytes_per_second_ += static_cast<double>(load.read_bytes()) / interval_seconds;
  write_bytes_per_second_ += static_cast<double>(load.written_bytes()) / interval_seconds;
}

void LoadSum::add_latencies(const pb::VolumeLoad& load) {
  max_latency_us_ = std::max(max_latency_us_, load.max_latency_us());
  size_t index = load.first_latency_bucket();
  TWINBLOCK_CHECK(index + load.latency_counts_size() <= kLatencyBucketCount);
  for (const uint32_t count : load.latency_counts()) bucket_counts_[index++] += count;
  for (const char bucket : load.lower_latency_buckets())
    ++bucket_counts_[std::min<size_t>(static_cast<uint8_t>(bucket), kLatencyBucketCount - 1)];
}

void LoadSum::add_sum(const LoadSum& other) {
  read_iops_ += other.read_iops_;
  write_iops_ += other.write_iops_;
  read_bytes_per_second_ += other.read_bytes_per_second_;
  write_bytes_per_second_ += other.write_bytes_per_second_;
  max_latency_us_ = std::max(max_latency_us_, other.max_latency_us_);
  for (size_t index = 0; index < kLatencyBucketCount; ++index)
    bucket_counts_[index] += other.bucket_counts_[index];
}

pb::Load LoadSum::get_load() const {
  pb::Load load;
  load.set_read_iops(round_rate(read_iops_));
  load.set_write_iops(round_rate(write_iops_));
  load.set_read_bytes_per_second(round_rate(read_bytes_per_second_));
  load.set_write_bytes_per_second(round_rate(write_bytes_per_second_));
  load.set_bytes_per_second(load.read_bytes_per_second() + load.write_bytes_per_second());
  load.set_max_latency_us(max_latency_us_);
  const uint64_t tail_count =
      std::accumulate(bucket_counts_.begin(), bucket_counts_.end(), uint64_t{0}) / 100;
  size_t index = kLatencyBucketCount;
  for (uint64_t count = 0; index > 0 && count <= tail_count;) count += bucket_counts_[--index];
  load.set_p99_us(std::min<uint64_t>(get_latency_bucket_end(index) / 1us, max_latency_us_));
  return load;
}

LoadTable::LoadTable(const ClusterState& state) : state_(state) {
  for (const auto& [id, group] : state_.groups) {
    if (!group.volumes.empty()) unreported_group_ids_.insert(id);
  }
}

void LoadTable::record_report(SessionId id, const pb::PeerReport& report) {
  if (const auto node = state_.nodes.find(id); node != state_.nodes.end()) {
    if (!report.volume_loads().empty() || sessions_.contains(id)) record_loads(node->second, report);
    record_slow_requests(node->second, report);
  } else if (const auto shard = state_.shards.find(id); shard != state_.shards.end()) {
    for (const pb::VolumeUsage& usage : report.volume_usages()) record_usage(shard->second, usage);
  }
}

void LoadTable::record_loads(const Node& node, const pb::PeerReport& report) {
  SessionLoad& session = sessions_[node.id];
  if (session.reports.size() == kReportCount) session.reports.pop_front();
  Report& latest = session.reports.emplace_back();
  latest.time = state_.get_time();
  latest.interval_ms = report.interval_ms();
  latest.loads.reserve(std::min<size_t>(report.volume_loads_size(), node.attachments.size()));
  session.sum = {};
  for (const pb::VolumeLoad& load : report.volume_loads()) {
    if (!node.attachments.contains(AttachmentId{load.attachment_id()}) ||
        size_t{load.first_latency_bucket()} + load.latency_counts_size() > kLatencyBucketCount)
      continue;
    latest.loads.emplace(AttachmentId{load.attachment_id()}, load);
    session.sum.add_rates(load, latest.interval_ms);
  }
  bool is_idle = true;
  for (const Report& entry : session.reports) {
    is_idle &= entry.loads.empty();
    for (const auto& [id, load] : entry.loads) session.sum.add_latencies(load);
  }
  if (is_idle) sessions_.erase(node.id);
}

void LoadTable::record_slow_requests(const Node& node, const pb::PeerReport& report) {
  if (std::cmp_greater(report.slow_requests_size(), kMaxReportedSlowRequestCount)) return;
  for (pb::SlowRequest request : report.slow_requests()) {
    if (request.ByteSizeLong() > kMaxSlowRequestBytes || request.age_ms() > SlowRequestLog::kLifetime / 1ms)
      continue;
    // A node of release 1.2.0 reports only the name.
    const auto volume = state_.volumes_by_name.find(request.volume());
    if (request.volume_id() == 0 && volume != state_.volumes_by_name.end())
      request.set_volume_id(to_integer(volume->second->get_id()));
    const TimePoint completion_time = state_.get_time() - static_cast<int64_t>(request.age_ms()) * 1ms;
    slow_requests_[node.name].add_request(std::move(request), completion_time);
  }
}

void LoadTable::record_usage(const Shard& shard, const pb::VolumeUsage& usage) {
  const auto entry = state_.groups.find(GroupId{usage.group_id()});
  if (entry == state_.groups.end() || usage.volume_ids_size() != usage.used_bytes_size()) return;
  const Group& group = entry->second;
  const ReplicaAssignment* assignment = group.find_assignment(usage.drive_uuid());
  if (assignment == nullptr || assignment->drive->shard != &shard || !group.is_eligible(*assignment)) return;
  unreported_group_ids_.erase(group.get_id());
  auto& bytes_by_volume = used_bytes_[group.get_id()];
  bytes_by_volume.clear();
  for (int index = 0; index < usage.volume_ids_size(); ++index) {
    const VolumeId id{usage.volume_ids(index)};
    if (group.volumes.contains(id)) bytes_by_volume[id] = usage.used_bytes(index);
  }
}

void LoadTable::remove_expired_entries() {
  std::erase_if(slow_requests_,
                [&](const auto& entry) { return !entry.second.has_requests(state_.get_time()); });
  std::erase_if(sessions_, [&](const auto& entry) {
    return !state_.nodes.contains(entry.first) ||
           state_.get_time() - entry.second.reports.back().time > kLoadReportLifetime;
  });
}

pb::Load LoadTable::get_cluster_load() const {
  LoadSum sum;
  for (const auto& [id, session] : sessions_) sum.add_sum(session.sum);
  return sum.get_load();
}

std::map<std::string, pb::Load> LoadTable::get_node_loads() const {
  std::map<std::string, LoadSum> sums;
  for (const auto& [id, session] : sessions_) {
    if (const auto node = state_.nodes.find(id); node != state_.nodes.end())
      sums[node->second.name].add_sum(session.sum);
  }
  std::map<std::string, pb::Load> loads;
  for (const auto& [name, sum] : sums) loads[name] = sum.get_load();
  return loads;
}

std::optional<pb::Load> LoadTable::find_volume_load(const Volume& volume) const {
  std::optional<LoadSum> sum;
  for (const Attachment* attachment : volume.attachments) {
    const auto session = attachment->node == nullptr ? sessions_.end() : sessions_.find(attachment->node->id);
    if (session == sessions_.end()) continue;
    for (const Report& report : session->second.reports) {
      const auto load = report.loads.find(attachment->id);
      if (load == report.loads.end()) continue;
      if (!sum) sum.emplace();
      sum->add_latencies(load->second);
      if (&report == &session->second.reports.back()) sum->add_rates(load->second, report.interval_ms);
    }
  }
  return sum ? std::optional(sum->get_load()) : std::nullopt;
}

std::optional<uint64_t> LoadTable::get_used_bytes(const Volume& volume) const {
  uint64_t used_bytes = 0;
  for (const Group* group : volume.groups) {
    if (unreported_group_ids_.contains(group->get_id())) return std::nullopt;
    const auto usage = used_bytes_.find(group->get_id());
    if (usage == used_bytes_.end()) continue;
    if (const auto entry = usage->second.find(volume.get_id()); entry != usage->second.end())
      used_bytes += entry->second;
  }
  return std::min(used_bytes, volume.get_record().size_bytes());
}

}  // namespace twinblock::manager
