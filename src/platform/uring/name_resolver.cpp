#include "platform/uring/name_resolver.h"

#include <algorithm>
#include <mutex>

#include "base/address.h"

namespace twinblock {
namespace {

constexpr Duration kKnownHostLookupTimeout = 50ms;
constexpr size_t kMaxHostCount = 16384;
constexpr Duration kPrefetchRetryDelay = 10s;
constexpr Duration kPrefetchInterval = 10min;

}  // namespace

// Shared with the lookup threads, so that an answer after the timeout still serves the next connection.
struct NameResolver::HostEntry {
  std::vector<SocketAddress> get_addresses() {
    const std::lock_guard lock(mutex);
    return addresses;
  }

  std::mutex mutex;
  std::vector<SocketAddress> addresses;
  // Only the loop's thread uses these.
  std::weak_ptr<Resolution> pending_lookup;
  TimePoint last_use_time;
};

std::shared_ptr<NameResolver::HostEntry> NameResolver::get_entry(const std::string& host) {
  if (entries_.size() >= kMaxHostCount && !entries_.contains(host)) {
    entries_.erase(std::ranges::min_element(entries_, {},
                                            [](const auto& entry) { return entry.second->last_use_time; }));
  }
  std::shared_ptr<HostEntry>& entry = entries_[host];
  if (!entry) entry = std::make_shared<HostEntry>();
  entry->last_use_time = context_.environment.get_time();
  return entry;
}

void NameResolver::prefetch_host(const std::string& host) {
  if (prefetch_times_.size() >= kMaxHostCount ||
      !prefetch_times_.try_emplace(host, context_.environment.get_time()).second)
    return;
  if (prefetch_task_.is_empty()) prefetch_task_.spawn(run_prefetches());
  prefetch_additions_.notify_one();
}

Task<> NameResolver::run_prefetches() {
  while (true) {
    auto& [host, lookup_time] =
        *std::ranges::min_element(prefetch_times_, {}, [](const auto& entry) { return entry.second; });
    if (lookup_time > context_.environment.get_time()) {
      co_await prefetch_additions_.wait(lookup_time);
      continue;
    }
    const Resolution resolution = co_await resolve_name(host + ":0", kNoDeadline);
    lookup_time =
        context_.environment.get_time() + (resolution.is_ok() ? kPrefetchInterval : kPrefetchRetryDelay);
    // The lookup of a known host continues after its timeout, and holds a thread.
    while (!get_entry(host)->pending_lookup.expired())
      co_await sleep_for(context_.environment, kKnownHostLookupTimeout);
  }
}

Task<NameResolver::Resolution> NameResolver::resolve_name(std::string address, TimePoint deadline) {
  const size_t separator = address.rfind(':');
  const std::shared_ptr<HostEntry> entry = get_entry(address.substr(0, separator));
  const bool is_known = !entry->get_addresses().empty();
  Status failure;
  if (!is_known || entry->pending_lookup.expired()) {
    if (is_known) deadline = std::min(deadline, context_.environment.get_time() + kKnownHostLookupTimeout);
    const auto result = std::make_shared<Resolution>(ErrorCode::kTimeout);
    entry->pending_lookup = result;
    std::function<void()> look_up = [entry, result, address] {
      *result = resolve_address(address, NameLookup::kBlocking);
      const std::lock_guard lock(entry->mutex);
      if (result->is_ok()) entry->addresses = **result;
    };
    const bool is_complete =
        co_await run_on_thread(context_, std::move(look_up), OnCancel::kDetach, deadline);
    failure = is_complete
                  ? result->get_status()
                  : make_error(ErrorCode::kTimeout, "{} '{}': timeout", kResolutionErrorPrefix, address);
  }
  std::vector<SocketAddress> addresses = entry->get_addresses();
  if (addresses.empty()) co_return failure;
  const auto port = static_cast<uint16_t>(std::stoul(address.substr(separator + 1)));
  for (SocketAddress& resolved : addresses) set_port(resolved, port);
  co_return addresses;
}

}  // namespace twinblock
