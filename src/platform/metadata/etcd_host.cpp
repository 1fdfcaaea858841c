#include "platform/metadata/etcd_host.h"

#include <netdb.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <thread>

#include "platform/uring/socket_address.h"

namespace twinblock {
namespace {

constexpr Duration kLookupInterval = 2s;

std::vector<std::string> list_numeric_hosts(const std::string& host) {
  std::vector<std::string> hosts;
  const auto addresses = resolve_address(format_address({host, 0}), NameLookup::kBlocking);
  if (!addresses.is_ok()) return hosts;
  for (const SocketAddress& address : *addresses) {
    std::array<char, NI_MAXHOST> text{};
    if (getnameinfo(address.get_pointer(), address.size_bytes, text.data(), text.size(), nullptr, 0,
                    NI_NUMERICHOST) == 0)
      hosts.emplace_back(text.data());
  }
  return hosts;
}

}  // namespace

Result<HostAndPort> parse_etcd_url(std::string_view url) {
  const size_t separator_index = url.find("://");
  return parse_address(separator_index == std::string_view::npos ? url : url.substr(separator_index + 3));
}

EtcdHost::EtcdHost(const std::string& url) {
  const Result<HostAndPort> address = parse_etcd_url(url);
  if (address.is_ok()) name_ = address->host;
  if (name_.empty() || resolve_address(format_address(*address), NameLookup::kNumericOnly).is_ok())
    next_lookup_time_ = kNoDeadline;
}

std::optional<std::string> EtcdHost::get_address() {
  const std::scoped_lock lock(mutex_);
  if (std::chrono::steady_clock::now() >= next_lookup_time_) {
    try {
      std::thread(&EtcdHost::resolve_name, shared_from_this()).detach();
      next_lookup_time_ = kNoDeadline;
    } catch (const std::system_error& error) {
      spdlog::warn("cannot create a thread to resolve {}: {}", name_, error.what());
      next_lookup_time_ = std::chrono::steady_clock::now() + kLookupInterval;
    }
  }
  return addresses_.empty() ? std::nullopt : std::optional(addresses_.front());
}

void EtcdHost::record_connection_failure(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  if (!addresses_.empty() && addresses_.front() == address)
    std::ranges::rotate(addresses_, addresses_.begin() + 1);
}

void EtcdHost::resolve_name() {
  std::vector<std::string> addresses = list_numeric_hosts(name_);
  const std::scoped_lock lock(mutex_);
  next_lookup_time_ = std::chrono::steady_clock::now() + kLookupInterval;
  if (addresses.empty()) return;
  if (!addresses_.empty()) std::ranges::rotate(addresses, std::ranges::find(addresses, addresses_.front()));
  addresses_ = std::move(addresses);
}

}  // namespace twinblock
