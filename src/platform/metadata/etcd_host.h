#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "io/environment.h"

namespace twinblock {

// `url` is "SCHEME://HOST:PORT".
Result<HostAndPort> parse_etcd_url(std::string_view url);

// The last known addresses of an endpoint's host, so that a DNS outage blocks no connection. Thread-safe.
class EtcdHost : public std::enable_shared_from_this<EtcdHost> {
 public:
  explicit EtcdHost(const std::string& url);

  const std::string& get_name() const { return name_; }
  // Has no value before the first successful lookup. Starts the next one in the background when it is due.
  std::optional<std::string> get_address();
  // Selects the host's next address, if `address` is the current one.
  void record_connection_failure(const std::string& address);

 private:
  void resolve_name();

  std::string name_;
  std::mutex mutex_;
  std::vector<std::string> addresses_;  // The current one is first.
  TimePoint next_lookup_time_;
};

}  // namespace twinblock
