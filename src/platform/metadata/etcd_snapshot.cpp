#include "platform/metadata/etcd_snapshot.h"

#include "base/base64.h"

namespace twinblock {
namespace {

using nlohmann::json;

constexpr int kMaxPageKeyCount = 2000;

// The code with which EtcdClient reports a compacted or future revision.
Status make_history_error(std::string_view cause) {
  return make_error(ErrorCode::kOutOfRange, "the copy of the metadata does not match etcd: {}", cause);
}

// Returns the lowest key above all keys that start with `prefix`.
std::string get_prefix_end(std::string prefix) {
  ++prefix.back();
  return prefix;
}

}  // namespace

Status EtcdSnapshot::update_entries(EtcdClient& client, const std::stop_token& stop) {
  Status status = continue_update(client, stop);
  if (status.get_code() != ErrorCode::kOutOfRange) return status;
  take_entries();
  return continue_update(client, stop);
}

EtcdSnapshot::Entries EtcdSnapshot::take_entries() {
  position_ = {};
  next_page_key_ = "";
  return std::exchange(entries_, {});
}

Status EtcdSnapshot::continue_update(EtcdClient& client, const std::stop_token& stop) {
  for (;;) {
    const json reads = {make_etcd_get(prefix_ + "sequence"), make_etcd_get(prefix_ + "heartbeat")};
    const Result<json> reply = client.send_with_retries("kv/txn", {{"success", reads}}, stop);
    if (!reply.is_ok()) return reply.get_status();
    const uint64_t last_revision =
        std::max(get_etcd_integer(*reply, "/responses/0/response_range/kvs/0/mod_revision"),
                 get_etcd_integer(*reply, "/responses/1/response_range/kvs/0/mod_revision"));
    if (position_.revision == 0) {
      position_ = {get_etcd_integer(*reply, "/header/revision"),
                   get_etcd_bytes(*reply, "/responses/0/response_range/kvs/0/value")};
    }
    if (next_page_key_) {
      TWINBLOCK_RETURN_IF_ERROR(read_pages(client, stop));
      continue;
    }
    TWINBLOCK_RETURN_IF_ERROR(verify_position(client, stop, false));
    TWINBLOCK_RETURN_IF_ERROR(replay_changes(client, stop, last_revision));
    TWINBLOCK_RETURN_IF_ERROR(verify_position(client, stop, has_uncounted_changes_));
    has_uncounted_changes_ = false;
    return {};
  }
}

json EtcdSnapshot::make_data_range(const std::string& first_key) const {
  return {{"key", encode_base64(prefix_ + "data/" + first_key)},
          {"range_end", encode_base64(get_prefix_end(prefix_ + "data/"))}};
}

Status EtcdSnapshot::read_pages(EtcdClient& client, const std::stop_token& stop) {
  for (int page_key_count = kMaxPageKeyCount; next_page_key_;) {
    json request = make_data_range(*next_page_key_);
    request["limit"] = page_key_count;
    const Result<json> page = client.send_with_retries("kv/range", request, stop);
    if (page.get_code() == ErrorCode::kNoSpace && page_key_count > 1) {
      page_key_count = (page_key_count + 3) / 4;
      continue;
    }
    if (!page.is_ok()) return page.get_status();
    page_key_count = std::min(page_key_count + page_key_count / 4 + 1, kMaxPageKeyCount);
    for (const json& key_value : get_etcd_array(*page, "/kvs")) apply_change(key_value, false);
    next_page_key_.reset();
    if (get_etcd_boolean(*page, "/more") && !entries_.empty())
      next_page_key_ = entries_.rbegin()->first + '\0';
  }
  return {};
}

Status EtcdSnapshot::replay_changes(EtcdClient& client, const std::stop_token& stop, uint64_t last_revision) {
  bool is_cancelled = false;
  // One message holds all events of a revision.
  const auto apply_message = [&](const json& message) {
    is_cancelled = get_etcd_boolean(message, "/result/canceled");
    for (const json& event : get_etcd_array(message, "/result/events")) {
      const json key_value = event.value("kv", json());
      apply_change(key_value, get_etcd_string(event, "/type") == "DELETE");
      position_.revision = get_etcd_integer(key_value, "/mod_revision");
    }
    return !is_cancelled && position_.revision < last_revision;
  };
  const Status status = client.retry_call(stop, [&](Duration timeout) {
    if (position_.revision >= last_revision) return Status();
    const json watch = {{"key", encode_base64(prefix_)},
                        {"range_end", encode_base64(get_prefix_end(prefix_))},
                        {"start_revision", std::to_string(position_.revision + 1)}};
    return client.stream_replies("watch", {{"create_request", watch}}, timeout, apply_message);
  });
  // Unlike a message of the watch, a page can be made smaller.
  if (status.get_code() == ErrorCode::kNoSpace) return make_history_error(status.get_message());
  TWINBLOCK_RETURN_IF_ERROR(status);
  return is_cancelled ? make_history_error("the watch was cancelled") : Status();
}

void EtcdSnapshot::apply_change(const json& key_value, bool is_deletion) {
  const std::string key = get_etcd_bytes(key_value, "/key");
  if (key == prefix_ + "sequence") position_.sequence_value = get_etcd_bytes(key_value, "/value");
  const std::string data_prefix = prefix_ + "data/";
  if (!key.starts_with(data_prefix)) return;
  has_uncounted_changes_ = true;
  if (is_deletion) {
    entries_.erase(key.substr(data_prefix.size()));
  } else {
    entries_.insert_or_assign(key.substr(data_prefix.size()), get_etcd_bytes(key_value, "/value"));
  }
}

Status EtcdSnapshot::verify_position(EtcdClient& client, const std::stop_token& stop,
                                     bool verifies_count) const {
  json reads = json::array({make_etcd_get(prefix_ + "sequence")});
  if (verifies_count) {
    reads.push_back({{"request_range", make_data_range("")}});
    reads.back()["request_range"]["count_only"] = true;
  }
  for (json& read : reads) read["request_range"]["revision"] = std::to_string(position_.revision);
  const Result<json> reply = client.send_with_retries("kv/txn", {{"success", reads}}, stop);
  if (!reply.is_ok()) return reply.get_status();
  if (get_etcd_bytes(*reply, "/responses/0/response_range/kvs/0/value") != position_.sequence_value)
    return make_history_error("the sequence differs");
  if (verifies_count && get_etcd_integer(*reply, "/responses/1/response_range/count") != entries_.size())
    return make_history_error("the number of keys differs");
  return {};
}

}  // namespace twinblock
