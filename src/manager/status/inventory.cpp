#include "manager/status/inventory.h"

#include <cstring>
#include <locale>
#include <numeric>

#include <span>
#include "base/quoted_text.h"

#include "manager/groups/omitted_data.h"
#include "manager/status/damage_status.h"
#include "manager/status/status_service.h"
#include "protocol/fence_timeout.h"
#include "protocol/retention.h"
#include "protocol/sector_size.h"

namespace twinblock::manager {
namespace {

constexpr size_t kDefaultTopRowCount = 20;
constexpr size_t kMaxSlowRequestCount = 1000;

std::wstring decode_to_upper_case(const std::string& text) {
  static const std::locale kLocale("C.UTF-8");
  std::wstring characters(text.size(), 0);
  std::mbstate_t state{};
  const char* input_end = nullptr;
  wchar_t* output_end = nullptr;
  std::use_facet<std::codecvt<wchar_t, char, std::mbstate_t>>(kLocale).in(
      state, text.data(), text.data() + text.size(), input_end, characters.data(),
      characters.data() + characters.size(), output_end);
  std::use_facet<std::ctype<wchar_t>>(kLocale).toupper(characters.data(), output_end);
  characters.resize(output_end - characters.data());
  return characters;
}

// Ignores case.
bool contains_text(const std::string& text, const std::string& pattern) {
  if (std::ranges::all_of(pattern, isascii)) return strcasestr(text.c_str(), pattern.c_str()) != nullptr;
  return decode_to_upper_case(text).find(decode_to_upper_case(pattern)) != std::wstring::npos;
}

// Includes an outdated replica that its group has not replaced yet, as the problems of the target do.
bool has_replica_on(const Volume& volume, const std::string& target_name) {
  const auto is_on_target = [&](const ReplicaAssignment& assignment) {
    return assignment.drive->target->get_name() == target_name;
  };
  return std::ranges::any_of(volume.groups, [&](const Group* group) {
    return std::ranges::count(group->get_active().replicas(), target_name, &pb::Replica::target_name) > 0 ||
           std::ranges::any_of(group->assignments, is_on_target);
  });
}

bool matches_query(const Volume& volume, const pb::VolumeQuery& query) {
  const auto& labels = volume.get_record().labels();
  const auto matches_search = [&](const std::string& text) { return contains_text(text, query.search()); };
  return (volume.is_retained() || !query.deleted()) &&
         (query.volume_id() == 0 || volume.get_id() == VolumeId{query.volume_id()}) &&
         (matches_search(volume.get_name()) || std::ranges::any_of(labels, matches_search)) &&
         (query.node().empty() || std::ranges::count(volume.get_state().attachments(), query.node(),
                                                     &pb::AttachmentRecord::node_name) > 0) &&
         (query.target().empty() || has_replica_on(volume, query.target())) &&
         std::ranges::all_of(query.label(),
                             [&](const std::string& label) { return std::ranges::count(labels, label) > 0; });
}

// Returns whether the match belongs to the requested page.
bool count_match(const auto& query, pb::AdminReply& reply) {
  const uint32_t index = reply.total_count();
  reply.set_total_count(index + 1);
  return index >= query.offset() && (query.limit() == 0 || index - query.offset() < query.limit());
}

void add_confirmation(const ClusterState& state, const Volume& volume, pb::VolumeSummary& summary) {
  // M5. Until a recovered volume has served, an absent drive may have a newer record.
  const bool is_unconfirmed =
      volume.stored->unconfirmed_version() != 0 || volume.stored->recovered_version() != 0;
  // A leader of an earlier release does not mark its changes.
  const bool are_changes_marked =
      state.get_feature_level() >= FeatureLevel::kLevel4 && volume.get_record().content_version() != 0;
  if (is_unconfirmed || are_changes_marked || volume.stored_version >= volume.get_version())
    summary.set_is_confirmed(!is_unconfirmed);
}

pb::VolumeSettings get_volume_settings(const pb::VolumeRecord& record) {
  pb::VolumeSettings settings;
  settings.set_stripe_width(record.stripe_width());
  settings.set_affinity(record.affinity());
  *settings.mutable_allowed_nodes() = record.allowed_nodes();
  settings.set_sector_size_bytes(decode_sector_size(record.sector_size_bytes()));
  settings.set_iops_limit(record.iops_limit());
  settings.set_bytes_per_second_limit(record.bytes_per_second_limit());
  settings.set_fence_timeout_seconds(get_fence_timeout(record) / 1s);
  return settings;
}

}  // namespace

std::optional<pb::Load> Inventory::find_volume_load(const Volume& volume) const {
  std::optional<pb::Load> load = loads_.find_volume_load(volume);
  const auto& failures = observations_.io_failures;
  for (auto entry = failures.lower_bound({volume.get_id(), ""});
       entry != failures.end() && entry->first.first == volume.get_id(); ++entry) {
    if (!load) load.emplace();
    load->set_errors(load->errors() + entry->second.error_count);
  }
  return load;
}

pb::VolumeSummary Inventory::summarize_volume(const Volume& volume) const {
  const pb::VolumeRecord& record = volume.get_record();
  pb::VolumeSummary summary;
  summary.set_name(record.name());
  if (volume.is_retained()) {
    // The leader adds this interval in its next tick.
    const Duration uncounted_time = state_.get_time() - volume.retention_update_time;
    summary.set_remaining_retention_seconds(
        std::max<int64_t>((volume.get_remaining_retention() - uncounted_time) / 1s, 0));
    summary.set_requires_manual_purge(volume.requires_manual_purge());
  }
  summary.set_volume_id(record.volume_id());
  summary.set_size_bytes(record.size_bytes());
  summary.set_copy_count(record.copy_count());
  summary.set_attachment_count(volume.attachments.size());
  Health health = Health::kOk;
  for (const Group* group : volume.groups)
    health = std::max({health, group->health, has_omitted_data(*group) ? Health::kDegraded : Health::kOk});
  summary.set_health(get_health_name(health));
  if (const auto used_bytes = loads_.get_used_bytes(volume)) summary.set_used_bytes(*used_bytes);
  *summary.mutable_labels() = record.labels();
  summary.set_is_protected(record.is_protected());
  NameSet node_names;
  for (const pb::AttachmentRecord& attachment : volume.get_state().attachments())
    node_names.insert(attachment.node_name());
  summary.mutable_nodes()->Add(node_names.begin(), node_names.end());
  if (const std::optional<pb::Load> load = find_volume_load(volume)) *summary.mutable_load() = *load;
  return summary;
}

pb::AdminReply Inventory::list_volumes(const pb::VolumeQuery& query,
                                       const std::vector<const Volume*>& candidates) const {
  pb::AdminReply reply;
  const std::set<VolumeId> unreadable_ids = list_volumes_with_unreadable_blocks(state_);
  size_t page_bytes = 0;
  std::string_view last_name = query.page_token();
  for (const Volume* volume : candidates) {
    if (volume->get_name() <= last_name) continue;
    if (query.page_size_bytes() != 0 && page_bytes >= query.page_size_bytes()) {
      reply.set_next_page_token(std::string(last_name));
      break;
    }
    last_name = volume->get_name();
    if (!matches_query(*volume, query) || !count_match(query, reply)) continue;
    pb::VolumeSummary& summary = *reply.add_volumes() = summarize_volume(*volume);
    // In any other list, the suffix distinguishes it from the volume that has its name now.
    if (query.deleted()) summary.set_name(get_name_before_deletion(summary.name()));
    if (query.settings()) *summary.mutable_settings() = get_volume_settings(volume->get_record());
    if (query.settings()) add_confirmation(state_, *volume, summary);
    if (query.page_size_bytes() != 0) page_bytes += summary.ByteSizeLong();
    if (parse_health(summary.health()) == Health::kDegraded && unreadable_ids.contains(volume->get_id()))
      summary.set_health(get_health_name(Health::kUnavailable));
  }
  return reply;
}

std::map<std::string, pb::NodeSummary> Inventory::summarize_nodes() const {
  std::map<std::string, pb::NodeSummary> nodes;
  for (const auto& [id, node] : state_.nodes) {
    pb::NodeSummary& summary = nodes[node.name];
    summary.set_version(observations_.get_version(id));
    if (state_.get_time() - node.last_contact_time < kNodeDownTime) summary.set_state("up");
  }
  for (const auto& [id, attachment] : state_.attachments) {
    pb::NodeSummary& summary = nodes[attachment.volume->get_attachment_record(attachment).node_name()];
    summary.set_attachment_count(summary.attachment_count() + 1);
    if (!observations_.is_node_down(attachment)) summary.set_state("up");
  }
  for (const auto& [name, load] : loads_.get_node_loads()) *nodes[name].mutable_load() = load;
  for (const auto& [key, failure] : observations_.io_failures) {
    const auto node = nodes.find(key.second);
    if (node != nodes.end())
      node->second.mutable_load()->set_errors(node->second.load().errors() + failure.error_count);
  }
  for (auto& [name, summary] : nodes) {
    summary.set_name(name);
    if (summary.state().empty()) summary.set_state("down");
  }
  return nodes;
}

pb::AdminReply Inventory::list_nodes(const pb::NodeQuery& query) const {
  pb::AdminReply reply;
  for (const auto& [name, summary] : summarize_nodes()) {
    if (contains_text(name, query.search()) && count_match(query, reply)) *reply.add_nodes() = summary;
  }
  return reply;
}

pb::Load Inventory::get_target_load(const Target& target) const {
  pb::Load load;
  uint64_t traffic_bytes = 0;
  for (const auto& [index, shard] : target.shards) {
    if (shard->is_unresponsive) continue;
    load.set_read_iops(load.read_iops() + shard->reads_per_second);
    load.set_write_iops(load.write_iops() + shard->writes_per_second);
    load.set_p99_us(std::max<uint64_t>(load.p99_us(), shard->heartbeat.p99_latency_us()));
    for (const Drive* drive : shard->drives) traffic_bytes += drive->report.traffic_bytes_per_second();
  }
  // The traffic of a drive includes a block for the fixed cost of each request.
  load.set_bytes_per_second(traffic_bytes -
                            std::min(traffic_bytes, (load.read_iops() + load.write_iops()) * kBlockSize));
  if (const auto failures = observations_.link_failures.find(target.get_name());
      failures != observations_.link_failures.end())
    load.set_errors(failures->second.nodes.size());
  return load;
}

Result<pb::AdminReply> Inventory::list_busiest(const pb::TopQuery& query) const {
  std::vector<pb::Load> rows;
  const auto add_row = [&](const std::string& name, pb::Load load) {
    rows.emplace_back(std::move(load)).set_name(name);
  };
  if (query.by().empty() || query.by() == "volume") {
    rows.reserve(state_.volumes.size());
    for (const auto& [name, volume] : state_.volumes_by_name)
      add_row(name, find_volume_load(*volume).value_or(pb::Load()));
  } else if (query.by() == "node") {
    for (const auto& [name, summary] : summarize_nodes()) add_row(name, summary.load());
  } else if (query.by() == "target") {
    for (const auto& [name, target] : state_.targets) add_row(name, get_target_load(target));
  } else {
    return Status(ErrorCode::kInvalidArgument, "`by` must be volume, node or target");
  }
  std::vector<size_t> ranking(rows.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  const size_t row_count = std::min(query.limit() == 0 ? kDefaultTopRowCount : query.limit(), rows.size());
  // Equal rows keep the order of their names.
  const auto get_sort_key = [&](size_t index) {
    const pb::Load& row = rows[index];
    return std::tuple(row.read_iops() + row.write_iops(), row.errors(), row.p99_us(), rows.size() - index);
  };
  std::ranges::partial_sort(ranking, ranking.begin() + static_cast<ptrdiff_t>(row_count), std::greater(),
                            get_sort_key);
  pb::AdminReply reply;
  for (const size_t index : std::span(ranking).first(row_count)) *reply.add_rows() = rows[index];
  return reply;
}

Result<pb::AdminReply> Inventory::list_slow_requests(const pb::SlowRequestQuery& query) const {
  const auto selected_volume = state_.volumes_by_name.find(query.volume());
  if (!query.volume().empty() && selected_volume == state_.volumes_by_name.end())
    return make_error(ErrorCode::kNotFound, "volume {} does not exist", quote_text(query.volume()));
  if (query.limit() > kMaxSlowRequestCount)
    return make_error(ErrorCode::kInvalidArgument, "limit={} exceeds {}", query.limit(),
                      kMaxSlowRequestCount);
  struct Row {
    const pb::SlowRequest* request;
    const std::string* node_name;
    Duration age;
  };
  std::vector<Row> rows;
  for (const auto& entry : loads_.get_slow_requests()) {
    entry.second.visit_requests(state_.get_time(), [&](const pb::SlowRequest& request, Duration age) {
      if (query.volume().empty() || VolumeId{request.volume_id()} == selected_volume->second->get_id())
        rows.push_back({&request, &entry.first, age});
    });
  }
  const size_t row_count = std::min(query.limit() == 0 ? kDefaultTopRowCount : query.limit(), rows.size());
  std::ranges::partial_sort(rows, rows.begin() + static_cast<ptrdiff_t>(row_count), std::greater(),
                            [](const Row& row) { return row.request->latency_us(); });
  pb::AdminReply reply;
  for (const Row& row : std::span(rows).first(row_count)) {
    pb::SlowRequest& request = *reply.add_slow_requests() = *row.request;
    if (const auto volume = state_.volumes.find(VolumeId{request.volume_id()});
        volume != state_.volumes.end()) {
      request.set_volume(volume->second->get_name());
    } else if (request.volume_id() != 0) {
      request.set_volume(make_retained_name(request.volume(), request.volume_id()));
    }
    request.set_node(*row.node_name);
    request.set_age_ms(row.age / 1ms);
    const auto drive = state_.drives.find(request.drive_uuid());
    request.set_drive_path(drive == state_.drives.end() ? "" : drive->second.stored->path());
  }
  return reply;
}

}  // namespace twinblock::manager
