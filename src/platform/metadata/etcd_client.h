#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <stop_token>
#include <string>
#include <vector>

#include "config/process_config.h"
#include "io/metadata_store.h"
#include "platform/metadata/etcd_certificate.h"
#include "platform/metadata/etcd_endpoints.h"
#include "platform/metadata/etcd_host.h"

namespace httplib {
class ClientImpl;
enum class Error;
}  // namespace httplib

namespace twinblock {

constexpr Duration kEtcdUnreachableTimeout = 5s;
constexpr Duration kSlowEtcdWriteLatency = 250ms;
// etcd fails a request after about 5 s, but may still apply it.
constexpr Duration kMaxEtcdWriteLatency = 30s;
constexpr int kEtcdTimeoutExtensionFactor = 3;

// A blocking client of etcd's JSON gateway, with one persistent connection per member. It uses only the
// members that EtcdEndpoints accepts. After a failed request it loads its certificate, key and authority
// again if they have changed. Not thread-safe.
class EtcdClient {
 public:
  // Fails if the certificate or the key cannot be loaded.
  static Result<std::unique_ptr<EtcdClient>> create(const EtcdConfig& config);
  ~EtcdClient();

  // Makes the two clients use the same member from now on, so that a failure costs only one of them a
  // timeout.
  void share_member_choice(const EtcdClient& other) {
    current_index_ = other.current_index_;
    endpoints_ = other.endpoints_;
    hosts_ = other.hosts_;
    write_latency_ = other.write_latency_;
    last_write_time_ = other.last_write_time_;
  }
  // A maximum that decays with each sample, shared like the member choice.
  void record_write_latency(Duration latency);
  std::shared_ptr<const std::atomic<Duration>> get_write_latency() const { return write_latency_; }
  // To add to each timeout. Zero unless etcd is slow.
  Duration get_timeout_extension() const;
  // Whether calls that have failed since `start_time` exceed the extended kEtcdUnreachableTimeout. While etcd
  // only waits for its drives, that wait counts as write latency, which extends the timeout.
  bool has_timed_out(TimePoint start_time);
  // Calls `attempt` with growing timeouts while it fails with kUnavailable, until has_timed_out().
  Status retry_call(const std::stop_token& stop, const std::function<Status(Duration timeout)>& attempt);
  std::shared_ptr<const EtcdEndpoints> get_endpoints() const { return endpoints_; }
  // Asks every member for its identity and its alarms.
  std::vector<StoreFault> check_members();
  // Defragments the accepted members that answer, one at a time.
  void defragment_members(Duration timeout);

  // Sends one request, such as "kv/txn", to the current member. After a failure, whose effect is unknown, the
  // next member that answers becomes the current one. A compacted or future revision fails with kOutOfRange,
  // and a "kv/range" whose reply is too large for the gateway with kNoSpace.
  Result<nlohmann::json> send_request(const std::string& method, const nlohmann::json& request,
                                      Duration timeout);

  // As send_request(), for an idempotent request, with retry_call().
  Result<nlohmann::json> send_with_retries(const std::string& method, const nlohmann::json& request,
                                           const std::stop_token& stop);
  // Passes each message of a streamed reply to `handle_message` until that returns false. `timeout` limits
  // the silence. A message that is too large for the gateway fails with kNoSpace.
  Status stream_replies(const std::string& method, const nlohmann::json& request, Duration timeout,
                        const std::function<bool(const nlohmann::json&)>& handle_message);

 private:
  explicit EtcdClient(EtcdConfig config);

  // Replaces clients_ if the TLS files have changed. Keeps them on an error, such as a half-renewed pair.
  Status load_credentials();
  // Returns the cause of a request that got no response, and calls load_credentials().
  std::string handle_transport_error(size_t index, httplib::Error error, TimePoint start_time,
                                     Duration timeout);
  std::string describe_transport_error(size_t index, httplib::Error error) const;
  Result<nlohmann::json> send_to_member(size_t index, const std::string& method,
                                        const nlohmann::json& request, Duration timeout);
  httplib::ClientImpl& prepare_client(size_t index, Duration timeout);
  bool is_any_member_stalled();
  void leave_member(size_t failed_index);
  Status identify_member(size_t index, Duration timeout);
  // Identifies the member, and as many others as its acceptance needs.
  Status verify_member(size_t index, Duration timeout);
  size_t choose_next_member(size_t failed_index);

  EtcdConfig config_;
  std::optional<size_t> credentials_hash_;  // Of the TLS files that clients_ use.
  std::optional<CertificateValidity> certificate_validity_;
  std::shared_ptr<EtcdEndpoints> endpoints_;
  std::optional<size_t> verified_index_;  // Reset by a failure, during which the member may be replaced.
  std::vector<std::unique_ptr<httplib::ClientImpl>> clients_;
  std::vector<std::shared_ptr<EtcdHost>> hosts_;  // Parallel to clients_.
  std::optional<std::string> request_address_;    // From EtcdHost, for the last request.
  std::shared_ptr<std::atomic<size_t>> current_index_ = std::make_shared<std::atomic<size_t>>();
  std::shared_ptr<std::atomic<Duration>> write_latency_ = std::make_shared<std::atomic<Duration>>();
  std::shared_ptr<std::atomic<TimePoint>> last_write_time_ = std::make_shared<std::atomic<TimePoint>>();
};

// The gateway writes bytes in base64 and 64-bit integers as strings, and omits default values. These
// accessors take a JSON pointer, and return the default value for a field that is absent or malformed.
std::string get_etcd_string(const nlohmann::json& reply, const std::string& pointer);
std::string get_etcd_bytes(const nlohmann::json& reply, const std::string& pointer);
uint64_t get_etcd_integer(const nlohmann::json& reply, const std::string& pointer);
bool get_etcd_boolean(const nlohmann::json& reply, const std::string& pointer);
const nlohmann::json& get_etcd_array(const nlohmann::json& reply, const std::string& pointer);

// The parts of a transaction.
nlohmann::json make_etcd_put(const std::string& key, const std::string& value);
nlohmann::json make_etcd_delete(const std::string& key);
nlohmann::json make_etcd_get(const std::string& key);
// Needs no quorum, and may return an old value.
nlohmann::json make_etcd_local_get(const std::string& key);
nlohmann::json make_etcd_value_comparison(const std::string& key, const std::string& expected_value);

}  // namespace twinblock
