#include "platform/metadata/etcd_client.h"

#include <httplib.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/base64.h"
#include "base/files.h"
#include "base/quoted_text.h"

namespace twinblock {
namespace {

using nlohmann::json;

constexpr Duration kProbeTimeout = 100ms;
constexpr Duration kFirstAttemptTimeout = 500ms;
constexpr Duration kRetryInterval = 20ms;
// However slow etcd has been, a member that is silent for this long may be down while the others work.
// Above etcd's own request timeout with default settings (7 s), and below the IO timeout.
constexpr Duration kMaxRequestTimeout = 8s;
constexpr int kGrpcOutOfRange = 11;
constexpr size_t kMaxErrorTextBytes = 200;

const json& find_field(const json& reply, const std::string& pointer) {
  static const json kNull;
  const json::json_pointer parsed_pointer(pointer);
  return reply.contains(parsed_pointer) ? reply.at(parsed_pointer) : kNull;
}

// httplib::Client would take an IPv6 address that has a letter for a host name. Returns null for an invalid
// URL.
std::unique_ptr<httplib::ClientImpl> create_http_client(const std::string& url, const EtcdConfig& config) {
  const Result<HostAndPort> address = parse_etcd_url(url);
  if (!address.is_ok()) return nullptr;
  if (url.starts_with("http://")) return std::make_unique<httplib::ClientImpl>(address->host, address->port);
  return std::make_unique<httplib::SSLClient>(address->host, address->port, config.certificate_path,
                                              config.key_path);
}

// Before etcd 3.4.17, the gateway refuses a reply of over 4 MiB.
bool is_size_limit_error(const std::string& message) {
  return message.find("larger than max") != std::string::npos;
}

std::string describe_http_error(const httplib::Response& response, const json& reply) {
  const std::string message =
      reply.is_object()
          ? get_etcd_string(reply, "/message")
          : quote_text(response.body.substr(0, std::min(response.body.find('\n'), kMaxErrorTextBytes)));
  std::string_view advice;
  if (response.status == 404 && !reply.is_object()) {
    advice =
        "; the member has no JSON gateway: it needs etcd 3.4 or later, and `enable-grpc-gateway: true` if it "
        "has a configuration file";
  } else if (response.status == 503 && reply.is_object() && !message.starts_with("etcdserver:")) {
    advice =
        "; the member's JSON gateway cannot connect to the member: with TLS, its certificate must also allow "
        "client authentication";
  }
  return fmt::format("HTTP status {} {}{}", response.status, message, advice);
}

}  // namespace

Result<std::unique_ptr<EtcdClient>> EtcdClient::create(const EtcdConfig& config) {
  std::unique_ptr<EtcdClient> result(new EtcdClient(config));
  result->endpoints_ = std::make_shared<EtcdEndpoints>(config.endpoints);
  for (const std::string& url : config.endpoints) result->hosts_.push_back(std::make_shared<EtcdHost>(url));
  TWINBLOCK_RETURN_IF_ERROR(result->load_credentials());
  return result;
}

Status EtcdClient::load_credentials() {
  std::string contents;
  for (const std::string& path : {config_.certificate_path, config_.key_path, config_.authority_path}) {
    if (const Result<std::string> content = read_small_file(path); content.is_ok()) contents += *content;
  }
  const size_t hash = std::hash<std::string>()(contents);
  if (credentials_hash_ == hash) return {};
  std::vector<std::unique_ptr<httplib::ClientImpl>> clients;
  for (const std::string& endpoint : config_.endpoints) {
    auto client = create_http_client(endpoint, config_);
    if (!client || !client->is_valid()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cannot use etcd endpoint {} with certificate {} and key {}", endpoint,
                        quote_text(config_.certificate_path), quote_text(config_.key_path));
    }
    if (!config_.authority_path.empty()) client->set_ca_cert_path(config_.authority_path);
    if (!config_.source_host.empty()) client->set_interface(config_.source_host);
    client->enable_server_certificate_verification(true);
    client->set_keep_alive(true);
    client->set_tcp_nodelay(true);
    clients.push_back(std::move(client));
  }
  clients_ = std::move(clients);
  if (const auto validity = read_certificate_validity(config_.certificate_path); validity.is_ok())
    certificate_validity_ = *validity;
  if (std::exchange(credentials_hash_, hash)) spdlog::info("reloaded the changed TLS files for etcd");
  return {};
}

std::string EtcdClient::describe_transport_error(size_t index, httplib::Error error) const {
  if (error == httplib::Error::Connection) return "cannot connect";
  if (error == httplib::Error::SSLServerVerification) {
    const long result = static_cast<const httplib::SSLClient&>(*clients_[index]).get_openssl_verify_result();
    if (result == X509_V_OK) return "the member's certificate does not name the host of this endpoint";
    return fmt::format("the member's certificate is refused: {}; this machine's clock shows {}",
                       X509_verify_cert_error_string(result), format_utc_time(get_wall_clock_time()));
  }
  if (error != httplib::Error::Read && error != httplib::Error::Write &&
      error != httplib::Error::SSLConnection)
    return httplib::to_string(error);
  if (!certificate_validity_) return "the member closed the connection";
  // In TLS 1.3 the client's handshake completes before the server refuses its certificate.
  return certificate_validity_->describe_problem(get_wall_clock_time())
      .value_or(
          "the member closed the connection; if it is running, check its clock and that it trusts the "
          "authority of etcd.certificate");
}

std::string EtcdClient::handle_transport_error(size_t index, httplib::Error error, TimePoint start_time,
                                               Duration timeout) {
  if (request_address_ &&
      (error == httplib::Error::Connection || error == httplib::Error::ConnectionTimeout ||
       error == httplib::Error::BindIPAddress))
    hosts_[index]->record_connection_failure(*request_address_);
  // The HTTP library reports a timeout as a failed read, write or handshake, and truncates it to
  // milliseconds.
  const auto timeout_ms = timeout / 1ms;
  const bool is_timeout = error != httplib::Error::SSLServerVerification &&
                          (std::chrono::steady_clock::now() - start_time) / 1ms >= timeout_ms;
  std::string cause =
      is_timeout ? fmt::format("timeout after {} ms", timeout_ms) : describe_transport_error(index, error);
  if (const Status status = load_credentials(); !status.is_ok()) cause += fmt::format("; {}", status);
  return cause;
}

EtcdClient::EtcdClient(EtcdConfig config) : config_(std::move(config)) {}

EtcdClient::~EtcdClient() = default;

void EtcdClient::record_write_latency(Duration latency) {
  *write_latency_ = std::clamp(latency, write_latency_->load() / 2, kMaxEtcdWriteLatency);
  *last_write_time_ = std::chrono::steady_clock::now();
}

Duration EtcdClient::get_timeout_extension() const {
  const Duration latency = *write_latency_;
  return latency < kSlowEtcdWriteLatency ? Duration::zero() : kEtcdTimeoutExtensionFactor * latency;
}

// The member list comes from memory, while the status waits for a sync. It names a missing leader or an
// alarm. A majority that runs without a leader counts too, because slow syncs make etcd's elections time out.
bool EtcdClient::is_any_member_stalled() {
  size_t leaderless_count = 0;
  for (size_t index = 0; index < clients_.size(); ++index) {
    if (!identify_member(index, kFirstAttemptTimeout).is_ok() || !endpoints_->check_majority(index).is_ok())
      continue;
    const Result<json> reply = send_to_member(index, "maintenance/status", json::object(), kProbeTimeout);
    if (!reply.is_ok() || get_etcd_array(*reply, "/errors").empty()) return true;
    if (get_etcd_string(*reply, "/errors/0").find("no leader") == std::string::npos) return false;
    if (++leaderless_count > clients_.size() / 2) return true;
  }
  return false;
}

bool EtcdClient::has_timed_out(TimePoint start_time) {
  const TimePoint now = std::chrono::steady_clock::now();
  const auto is_expired = [&] {
    return now - start_time > kEtcdUnreachableTimeout + get_timeout_extension();
  };
  // If other writes complete, the cause lies with this request or this manager, which then has to yield.
  if (is_expired() && now - last_write_time_->load() > kEtcdUnreachableTimeout / 2 && is_any_member_stalled())
    *write_latency_ = std::min<Duration>(now - start_time, kMaxEtcdWriteLatency);
  return is_expired();
}

Status EtcdClient::retry_call(const std::stop_token& stop,
                              const std::function<Status(Duration timeout)>& attempt) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  const auto get_elapsed_time = [&] { return std::chrono::steady_clock::now() - start_time; };
  while (!stop.stop_requested()) {
    Status status = attempt(std::max(kFirstAttemptTimeout + get_timeout_extension(), get_elapsed_time() / 2));
    if (status.get_code() != ErrorCode::kUnavailable || has_timed_out(start_time)) return status;
    std::this_thread::sleep_for(kRetryInterval);
  }
  return {ErrorCode::kUnavailable, "the etcd call was cancelled"};
}

Result<json> EtcdClient::send_request(const std::string& method, const json& request, Duration timeout) {
  timeout = std::min(timeout, kMaxRequestTimeout);
  const size_t index = *current_index_;
  const Status verification = verify_member(index, timeout);
  Result<json> reply = verification.is_ok() ? send_to_member(index, method, request, timeout) : verification;
  // The HTTP library reconnects silently. In etcd 3.4, the reply to an alarm request has no header.
  if (reply.is_ok() && method != "maintenance/alarm" &&
      !endpoints_->has_cluster_id(index, get_etcd_integer(*reply, "/header/cluster_id"))) {
    reply = make_error(ErrorCode::kUnavailable, "etcd member {} has changed its cluster id",
                       endpoints_->get_url(index));
  }
  if (reply.get_code() == ErrorCode::kUnavailable) leave_member(index);
  return reply;
}

Result<json> EtcdClient::send_with_retries(const std::string& method, const json& request,
                                           const std::stop_token& stop) {
  Result<json> reply = json();
  TWINBLOCK_RETURN_IF_ERROR(retry_call(stop, [&](Duration timeout) {
    reply = send_request(method, request, timeout);
    return reply.get_status();
  }));
  return reply;
}

Status EtcdClient::stream_replies(const std::string& method, const json& request, Duration timeout,
                                  const std::function<bool(const json&)>& handle_message) {
  timeout = std::min(timeout, kMaxRequestTimeout);
  httplib::Request post;
  post.method = "POST";
  post.path = "/v3/" + method;
  post.body = request.dump();
  post.set_header("Content-Type", "application/json");
  std::string line;
  std::string error_message;
  bool is_complete = false;
  TimePoint last_activity_time;
  post.content_receiver = [&](const char* data, size_t size, uint64_t /*offset*/, uint64_t /*total_size*/) {
    last_activity_time = std::chrono::steady_clock::now();
    for (std::string_view chunk(data, size); !chunk.empty() && !is_complete;) {
      const size_t end_offset = chunk.find('\n');
      line += chunk.substr(0, end_offset);
      if (end_offset == std::string_view::npos) break;
      chunk.remove_prefix(end_offset + 1);
      const json message = json::parse(std::exchange(line, {}), nullptr, false);
      if (!message.contains("result")) {
        error_message = get_etcd_string(message, "/error/message");
        return false;
      }
      is_complete = !handle_message(message);
    }
    return !is_complete;
  };
  const size_t index = *current_index_;
  if (Status verification = verify_member(index, timeout); !verification.is_ok()) {
    leave_member(index);
    return verification;
  }
  last_activity_time = std::chrono::steady_clock::now();
  const httplib::Result response = prepare_client(index, timeout).send(post);
  if (is_complete) return {};
  if (is_size_limit_error(error_message)) return {ErrorCode::kNoSpace, error_message};
  const std::string cause = handle_transport_error(index, response.error(), last_activity_time, timeout);
  leave_member(index);
  return make_error(ErrorCode::kUnavailable, "etcd {} at {} ended early: {}", method,
                    endpoints_->get_url(index), cause);
}

httplib::ClientImpl& EtcdClient::prepare_client(size_t index, Duration timeout) {
  httplib::ClientImpl& client = *clients_[index];
  request_address_ = hosts_[index]->get_address();
  if (request_address_) client.set_hostname_addr_map({{hosts_[index]->get_name(), *request_address_}});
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

std::vector<StoreFault> EtcdClient::check_members() {
  std::vector<StoreFault> faults;
  bool is_over_quota = false;
  for (size_t index = 0; index < clients_.size(); ++index) {
    std::string error_message;
    if (const Status status = identify_member(
            index, std::min(kFirstAttemptTimeout + get_timeout_extension(), kMaxRequestTimeout));
        !status.is_ok()) {
      error_message = status.get_message();
    } else if (const auto reply =
                   send_to_member(index, "maintenance/status", json::object(), kFirstAttemptTimeout);
               reply.is_ok()) {
      for (const json& error : get_etcd_array(*reply, "/errors")) {
        const std::string text = get_etcd_string(error, "");
        const bool is_quota_alarm = text.find("NOSPACE") != std::string::npos;
        is_over_quota |= is_quota_alarm;
        if (!is_quota_alarm) error_message = text;
      }
    }
    if (!error_message.empty())
      faults.push_back({StoreFault::Kind::kMemberDown, endpoints_->get_url(index), error_message});
  }
  if (is_over_quota)
    faults.push_back({StoreFault::Kind::kQuotaExceeded, "", "etcd is over its space quota (alarm NOSPACE)"});
  return faults;
}

void EtcdClient::defragment_members(Duration timeout) {
  for (size_t index = 0; index < clients_.size(); ++index) {
    verified_index_.reset();
    Status status = verify_member(index, kFirstAttemptTimeout);
    if (status.is_ok())
      status = send_to_member(index, "maintenance/defragment", json::object(), timeout).get_status();
    if (!status.is_ok()) spdlog::warn("cannot defragment an etcd member: {}", status);
  }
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
  const TimePoint start_time = std::chrono::steady_clock::now();
  const httplib::Result response =
      prepare_client(index, timeout).Post("/v3/" + method, request.dump(), "application/json");
  std::string cause;
  if (response) {
    json reply = json::parse(response->body, nullptr, false);
    if (response->status == 200 && reply.is_object()) return reply;
    if (reply.is_object() && reply.value("code", json()) == kGrpcOutOfRange)
      return Status(ErrorCode::kOutOfRange, get_etcd_string(reply, "/message"));
    if (method == "kv/range" && is_size_limit_error(get_etcd_string(reply, "/message")))
      return Status(ErrorCode::kNoSpace, get_etcd_string(reply, "/message"));
    cause = describe_http_error(*response, reply);
  } else {
    cause = handle_transport_error(index, response.error(), start_time, timeout);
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
