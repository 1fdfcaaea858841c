#include "manager/volumes/node_records.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "io/metadata_store.h"

namespace twinblock::manager {
namespace {

constexpr size_t kMaxRecordBytes = kMaxMetadataValueBytes - 4096;
constexpr Duration kContactPollInterval = 100ms;

// The session of a process that has lost its power or network stays for a while, so only a later message
// counts. One that has waited in its socket does not.
Task<bool> has_running_writer(ClusterState& state, SessionId reader_id, const pb::NodeRecord& record,
                              TimePoint start_time) {
  for (;; co_await sleep_for(state.environment, kContactPollInterval)) {
    bool has_session = false;
    for (const uint64_t id : record.attachment_ids()) {
      const Attachment* attachment = state.find_attachment(id);
      if (attachment == nullptr || attachment->node == nullptr || attachment->node->id == reader_id) continue;
      const TimePoint contact_time = attachment->node->last_contact_time;
      if (contact_time > start_time + kContactPollInterval) co_return true;
      has_session |= state.get_time() - contact_time < 2 * kNodeSilenceThreshold;
    }
    if (!has_session) co_return false;
  }
}

std::string make_record_path(const std::string& prefix, uint64_t key) {
  return fmt::format("{}{:016x}", prefix, key);
}

auto list_records(ClusterState& state, const std::string& prefix) {
  return std::ranges::subrange(state.node_records.lower_bound(prefix),
                               state.node_records.lower_bound(prefix + '~')) |
         std::views::values;
}

void remove_record(ClusterState& state, const std::string& path) {
  pb::NodeRecord removal;
  removal.set_path(path);
  state.set_node_record(std::move(removal));
}

Task<pb::NodeRecordReply> read_related_records(ClusterState& state, SessionId reader_id, std::string prefix,
                                               uint64_t key) {
  const std::string suffix = fmt::format("{:08x}", static_cast<uint32_t>(key));
  std::vector<pb::NodeRecord> records;
  for (const NodeRecord& record : list_records(state, prefix)) {
    if (record.stored->path().ends_with(suffix)) records.push_back(*record.stored);
  }
  const TimePoint start_time = state.get_time();
  pb::NodeRecordReply reply;
  for (const pb::NodeRecord& record : records) {
    pb::RelatedNodeRecord& related = *reply.add_records();
    related.set_key(std::strtoull(record.path().substr(prefix.size()).c_str(), nullptr, 16));
    related.set_value(record.value());
    related.set_has_running_writer(co_await has_running_writer(state, reader_id, record, start_time));
  }
  co_return reply;
}

void limit_record_count(ClusterState& state, const std::string& prefix) {
  auto records = list_records(state, prefix);
  if (std::cmp_less(std::ranges::distance(records), kMaxRecordCountPerNode)) return;
  const auto get_rank = [&](const NodeRecord& record) {
    const auto has_session = [&](uint64_t id) {
      const Attachment* attachment = state.find_attachment(id);
      return attachment != nullptr && attachment->node != nullptr;
    };
    return std::pair(std::ranges::any_of(record.stored->attachment_ids(), has_session),
                     record.stored->revision());
  };
  const std::string path = (*std::ranges::min_element(records, {}, get_rank)).stored->path();
  spdlog::warn("removing the node record {}: its node has {} of them", path, kMaxRecordCountPerNode);
  remove_record(state, path);
}

}  // namespace

Task<Result<pb::ControlMessage>> access_node_record(ClusterState& state, SessionId session_id,
                                                    pb::NodeRecordRequest request) {
  const auto node = state.nodes.find(session_id);
  if (node == state.nodes.end())
    co_return Status(ErrorCode::kNotLeader, "the node has not registered with this leader");
  const std::string prefix = node->second.name + '/';
  pb::ControlMessage message;
  pb::NodeRecordReply& reply = *message.mutable_node_record_reply();
  if (!request.has_replacement())
    reply = co_await read_related_records(state, session_id, prefix, request.key());
  // A recovery by an earlier release has left no key.
  const uint64_t recovery_key = state.cluster->recovery_key();
  reply.set_recovery_id(recovery_key != 0 ? recovery_key : state.cluster->recovery_base_id());
  if (!request.has_replacement()) co_return message;
  pb::NodeRecord& record = *request.mutable_replacement();
  if (const size_t size_bytes = record.ByteSizeLong(); size_bytes > kMaxRecordBytes) {
    co_return make_error(ErrorCode::kInvalidArgument, "the node record has {} bytes, and the limit is {}",
                         size_bytes, kMaxRecordBytes);
  }
  for (const pb::RelatedNodeRecord& removal : request.removals()) {
    const std::string path = make_record_path(prefix, removal.key());
    const auto entry = state.node_records.find(path);
    if (entry != state.node_records.end() && entry->second.stored->value() == removal.value())
      remove_record(state, path);
  }
  const std::string path = make_record_path(prefix, request.key());
  const auto entry = state.node_records.find(path);
  const bool exists = entry != state.node_records.end();
  if (!exists && record.value().empty()) co_return message;
  // Each node repeats its records to a new leader.
  if (exists && record.value() == entry->second.stored->value() &&
      std::ranges::equal(record.attachment_ids(), entry->second.stored->attachment_ids()))
    co_return message;
  if (!exists) limit_record_count(state, prefix);
  record.set_path(path);
  record.set_revision(state.cluster->revision());
  state.set_node_record(std::move(record));
  co_return message;
}

}  // namespace twinblock::manager
