#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/task_scope.h"
#include "platform/uring/loop_context.h"
#include "platform/uring/socket_address.h"

namespace twinblock {

// Resolves host names on other threads. If the lookup of a host that was resolved before fails or is slow,
// the result is the last known addresses, so a DNS outage blocks no connection to that host.
class NameResolver {
 public:
  using Resolution = Result<std::vector<SocketAddress>>;

  explicit NameResolver(LoopContext& context) : context_(context) {}

  // Precondition: `address` is a valid "HOST:PORT".
  Task<Resolution> resolve_name(std::string address, TimePoint deadline);
  // As Network::prefetch_host. The lookups run one at a time.
  void prefetch_host(const std::string& host);

 private:
  struct HostEntry;

  std::shared_ptr<HostEntry> get_entry(const std::string& host);
  Task<> run_prefetches();

  LoopContext& context_;
  std::map<std::string, std::shared_ptr<HostEntry>> entries_;
  std::map<std::string, TimePoint> prefetch_times_;  // Of the next lookup, by host.
  WaitQueue prefetch_additions_{context_.environment};
  TaskScope prefetch_task_{context_.environment};
};

}  // namespace twinblock
