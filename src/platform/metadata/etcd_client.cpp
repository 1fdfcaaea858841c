#include "platform/metadata/etcd_client.h"

#include <httplib.h>

#include <thread>

#include "base/base64.h"

namespace twinblock {
namespace {

using nlohmann::json;

constexpr Duration kProbeTimeout = 100ms;
constexpr Duration kFirstAttemptTimeout = 500ms;
constexpr Duration kRetryInterval = 20ms;
constexpr int kGrpcOutOfRange = 11;

const json& find_field(const json& reply, const std::string& pointer) {
  static const json kNull;
  const json::json_pointer parsed_pointer(pointer);
  return reply.contains(parsed_pointer) ? reply.at(parsed_pointer) : kNull;
}

}  // namespace

Result<std::unique_ptr<EtcdClient>> EtcdClient::create(const EtcdConfig& config) {
  std::unique_ptr<EtcdClient> result(new EtcdClient);
  result->endpoints_ = std::make_shared<EtcdEndpoints>(config.endpoints);
  for (const std::string& endpoint : config.endpoints) {
    auto client = std::make_unique<httplib::Client>(endpoint, config.certificate_path, config.key_path);
    if (!client->is_valid()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cannot use etcd endpoint {} with certificate {:?} and key {:?}", endpoint,
                        config.certificate_path, config.key_path);
    }
    if (!config.authority_path.empty()) client->set_ca_cert_path(config.authority_path);
    if (!config.source_host.empty()) client->set_interface(config.source_host);
    client->enable_server_certificate_verification(true);
    client->set_keep_alive(true);
    client->set_tcp_nodelay(true);
    result->clients_.push_back(std::move(client));
  }
  return result;
}

EtcdClient::~EtcdClient() = default;

Status retry_etcd_call(const std::stop_token& stop, const std::function<Status(Duration timeout)>& attempt) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  const auto get_elapsed_time = [&] { return std::chrono::steady_clock::now() - start_time; };
  while (!stop.stop_requested()) {
    Status status = attempt(std::max(kFirstAttemptTimeout, get_elapsed_time() / 2));
    if (status.get_code() != ErrorCode::kUnavailable || get_elapsed_time() > kEtcdUnreachableTimeout)
      return status;
    std::this_thread::sleep_for(kRetryInterval);
  }
  return {ErrorCode::kUnavailable, "the etcd call was cancelled"};
}

Result<json> EtcdClient::send_request(const std::string& method, const json& request, Duration timeout) {
  const size_t index = *current_index_;
  const Status verification = verify_member(index, timeout);
  Result<json> reply = verification.is_ok() ? send_to_member(index, method, request, timeout) : verification;
  // The HTTP library reconnects silently.
  if (reply.is_ok() && !endpoints_->has_cluster_id(index, get_etcd_integer(*reply, "/header/cluster_id"))) {
    reply = make_error(ErrorCode::kUnavailable, "etcd member {} has changed its cluster id",
                       endpoints_->get_url(index));
  }
  if (reply.get_code() == ErrorCode::kUnavailable) leave_member(index);
  return reply;
}

Result<json> EtcdClient::send_with_retries(const std::string& method, const json& request,
                                           const std::stop_token& stop) {
  Result<json> reply = json();
  TWINBLOCK_RETURN_IF_ERROR(retry_etcd_call(stop, [&](Duration timeout) {
    reply = send_request(method, request, timeout);
    return reply.get_status();
  }));
  return reply;
}

Status EtcdClient::stream_replies(const std::string& method, const json& request, Duration timeout,
                                  const std::function<bool(const json&)>& handle_message) {
  httplib::Request post;
  post.method = "POST";
  post.path = "/v3/" + method;
  post.body = request.dump();
  post.set_header("Content-Type", "application/json");
  std::string line;
  bool is_complete = false;
  post.content_receiver = [&](const char* data, size_t size, uint64_t /*offset*/, uint64_t /*total_size*/) {
    for (std::string_view chunk(data, size); !chunk.empty() && !is_complete;) {
      const size_t end_offset = chunk.find('\n');
      line += chunk.substr(0, end_offset);
      if (end_offset == std::string_view::npos) break;
      chunk.remove_prefix(end_offset + 1);
      const json message = json::parse(std::exchange(line, {}), nullptr, false);
      if (!message.contains("result")) return false;
      is_complete = !handle_message(message);
    }
    return !is_complete;
  };
  const size_t index = *current_index_;
  if (Status verification = verify_member(index, timeout); !verification.is_ok()) {
    leave_member(index);
    return verification;
  }
  const httplib::Result response = prepare_client(index, timeout).send(post);
  if (is_complete) return {};
  leave_member(index);
  return make_error(ErrorCode::kUnavailable, "etcd {} at {} ended early: {}", method,
                    endpoints_->get_url(index), httplib::to_string(response.error()));
}

httplib::Client& EtcdClient::prepare_client(size_t index, Duration timeout) {
  httplib::Client& client = *clients_[index];
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
  return client;
}

Status EtcdClient::identify_member(size_t index, Duration timeout) {
  const Result<json> reply = send_to_member(index, "cluster/member/list", json::object(), timeout);
  if (!reply.is_ok()) return reply.get_status();
  EtcdMemberIdentity identity{.cluster_id = get_etcd_integer(*reply, "/header/cluster_id"),
                              .member_id = get_etcd_integer(*reply, "/header/member_id")};
  for (const json& member : get_etcd_array(*reply, "/members"))
    identity.listed_member_ids.insert(get_etcd_integer(member, "/ID"));
  endpoints_->set_identity(index, std::move(identity));
  return {};
}

void EtcdClient::identify_members() {
  for (size_t index = 0; index < clients_.size(); ++index) (void)identify_member(index, kFirstAttemptTimeout);
}

Status EtcdClient::verify_member(size_t index, Duration timeout) {
  if (verified_index_ != index) TWINBLOCK_RETURN_IF_ERROR(identify_member(index, timeout));
  verified_index_ = index;
  Status status = endpoints_->check_majority(index);
  for (size_t distance = 1; distance < clients_.size() && !status.is_ok(); ++distance) {
    if (identify_member((index + distance) % clients_.size(), timeout).is_ok())
      status = endpoints_->check_majority(index);
  }
  return status;
}

void EtcdClient::leave_member(size_t failed_index) {
  verified_index_.reset();
  if (*current_index_ == failed_index)
    current_index_->compare_exchange_strong(failed_index, choose_next_member(failed_index));
}

size_t EtcdClient::choose_next_member(size_t failed_index) {
  for (size_t distance = 1; distance < clients_.size(); ++distance) {
    const size_t index = (failed_index + distance) % clients_.size();
    if (verify_member(index, kProbeTimeout).is_ok()) return index;
  }
  return (failed_index + 1) % clients_.size();
}

Result<json> EtcdClient::send_to_member(size_t index, const std::string& method, const json& request,
                                        Duration timeout) {
  const httplib::Result response =
      prepare_client(index, timeout).Post("/v3/" + method, request.dump(), "application/json");
  std::string cause = httplib::to_string(response.error());
  if (response) {
    json reply = json::parse(response->body, nullptr, false);
    if (response->status == 200 && reply.is_object()) return reply;
    if (reply.is_object() && reply.value("code", json()) == kGrpcOutOfRange)
      return Status(ErrorCode::kOutOfRange, get_etcd_string(reply, "/message"));
    cause = fmt::format("HTTP status {} {}", response->status, get_etcd_string(reply, "/message"));
  }
  return make_error(ErrorCode::kUnavailable, "etcd {} at {} failed: {}", method, endpoints_->get_url(index),
                    cause);
}

std::string get_etcd_string(const json& reply, const std::string& pointer) {
  const json& field = find_field(reply, pointer);
  return field.is_string() ? field.get<std::string>() : "";
}

std::string get_etcd_bytes(const json& reply, const std::string& pointer) {
  return decode_base64(get_etcd_string(reply, pointer)).value_or("");
}

uint64_t get_etcd_integer(const json& reply, const std::string& pointer) {
  return std::strtoull(get_etcd_string(reply, pointer).c_str(), nullptr, 10);
}

bool get_etcd_boolean(const json& reply, const std::string& pointer) {
  return find_field(reply, pointer) == true;
}

const json& get_etcd_array(const json& reply, const std::string& pointer) {
  static const json kEmptyArray = json::array();
  const json& field = find_field(reply, pointer);
  return field.is_array() ? field : kEmptyArray;
}

json make_etcd_put(const std::string& key, const std::string& value) {
  return {{"request_put", {{"key", encode_base64(key)}, {"value", encode_base64(value)}}}};
}

json make_etcd_delete(const std::string& key) {
  return {{"request_delete_range", {{"key", encode_base64(key)}}}};
}

json make_etcd_get(const std::string& key) { return {{"request_range", {{"key", encode_base64(key)}}}}; }

json make_etcd_local_get(const std::string& key) {
  json operation = make_etcd_get(key);
  operation["request_range"]["serializable"] = true;
  return operation;
}

json make_etcd_value_comparison(const std::string& key, const std::string& expected_value) {
  return {{"key", encode_base64(key)},
          {"target", "VALUE"},
          {"result", "EQUAL"},
          {"value", encode_base64(expected_value)}};
}

}  // namespace twinblock
