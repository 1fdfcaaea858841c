#include "target/volume_usage.h"

#include <map>

namespace twinblock {
namespace {

// Keeps the reports of a written drive well below its share of the heartbeats.
constexpr Duration kDelayPerReportByte = 15ms;
// Leaves time for the next ping within the documented age of 30 s.
constexpr Duration kMaxDelay = 25s;

}  // namespace

void VolumeUsageReporter::add_to_report(TargetDrive& drive, TimePoint now, pb::PeerReport& report) {
  if (!drive.is_open() || now < next_report_time_) return;
  const BlockStore& store = drive.get_store();
  const uint64_t commit_sequence = store.get_statistics().commit_sequence;
  // A checkpoint can lower the sizes without a commit.
  if (commit_sequence == reported_commit_sequence_ && now < last_report_time_ + kMaxDelay) return;
  int64_t report_bytes = 0;
  for (const auto& [group_id, replica] : drive.get_replicas()) {
    std::map<VolumeId, uint64_t> bytes_by_volume;
    for (const NamespaceUsage& usage : store.list_namespaces(group_id))
      bytes_by_volume[SegmentId{.namespace_id = usage.namespace_id}.get_volume_id()] += usage.used_bytes;
    pb::VolumeUsage& usage = *report.add_volume_usages();
    usage.set_drive_uuid(store.get_identity().drive_uuid);
    usage.set_group_id(to_integer(group_id));
    for (const auto& [volume_id, used_bytes] : bytes_by_volume) {
      usage.add_volume_ids(to_integer(volume_id));
      usage.add_used_bytes(used_bytes);
    }
    report_bytes += static_cast<int64_t>(usage.ByteSizeLong());
  }
  reported_commit_sequence_ = commit_sequence;
  last_report_time_ = now;
  next_report_time_ = now + std::min(report_bytes * kDelayPerReportByte, kMaxDelay);
}

}  // namespace twinblock
