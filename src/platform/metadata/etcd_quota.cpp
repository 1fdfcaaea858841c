#include "platform/metadata/etcd_quota.h"

#include <spdlog/spdlog.h>

namespace twinblock {
namespace {

using nlohmann::json;

constexpr Duration kMaintenanceTimeout = 30s;
constexpr Duration kQuotaRetryInterval = 60s;

}  // namespace

Status EtcdSpaceReclaimer::reclaim_space(EtcdClient& client) {
  const Result<json> alarms =
      client.send_request("maintenance/alarm", {{"action", "GET"}}, kEtcdUnreachableTimeout);
  if (!alarms.is_ok()) return alarms.get_status();
  const Result<json> status =
      client.send_request("maintenance/status", json::object(), kEtcdUnreachableTimeout);
  if (!status.is_ok()) return status.get_status();
  const uint64_t revision = get_etcd_integer(*status, "/header/revision");
  if (revision == reclaimed_revision_ && std::chrono::steady_clock::now() < retry_time_) return {};
  spdlog::warn("etcd is over its space quota; compacting it to revision {} and defragmenting it", revision);
  const Result<json> compaction = client.send_request(
      "kv/compaction", {{"revision", std::to_string(revision)}, {"physical", true}}, kMaintenanceTimeout);
  // kOutOfRange: another manager has compacted it.
  if (!compaction.is_ok() && compaction.get_code() != ErrorCode::kOutOfRange) return compaction.get_status();
  client.defragment_members(kMaintenanceTimeout);
  for (json alarm : get_etcd_array(*alarms, "/alarms")) {
    if (get_etcd_string(alarm, "/alarm") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    TWINBLOCK_RETURN_IF_ERROR(
        client.send_request("maintenance/alarm", alarm, kEtcdUnreachableTimeout).get_status());
  }
  reclaimed_revision_ = revision;
  retry_time_ = std::chrono::steady_clock::now() + kQuotaRetryInterval;
  return {};
}

}  // namespace twinblock
