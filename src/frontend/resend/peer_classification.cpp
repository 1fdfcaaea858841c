#include "frontend/resend/peer_classification.h"

#include <future>
#include <thread>

#include "io/synchronization.h"

namespace twinblock {
namespace {

constexpr Duration kInspectionTimeout = 2s;

// Uses a new thread, because the inspection takes a lock that the peer may hold while it waits for this
// daemon's IO. Returns `process` unchanged after the timeout, or if the thread cannot start.
Task<PeerProcess> inspect_process(Environment& environment, PeerProcess process) {
  // The future of std::async would wait for the thread when it is destroyed.
  std::packaged_task<PeerProcess()> task([process]() mutable {
    process.inspect();
    return process;
  });
  std::future<PeerProcess> result = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error&) {
    co_return process;
  }
  // The intervals are added up, so that a pause of this process takes only one.
  for (Duration elapsed{}; elapsed < kInspectionTimeout;) {
    const Duration interval = 1ms + elapsed / 4;
    elapsed += interval;
    co_await sleep_for(environment, interval);
    if (result.wait_for(0s) == std::future_status::ready) co_return result.get();
  }
  co_return process;
}

}  // namespace

Task<PeerProcess> classify_peer(Environment& environment, int process_id, NbdPeerPolicy policy) {
  PeerProcess process(process_id);
  // The NBD_CMD_DISC of a relay counts, and that of nbdkit must not.
  if (policy == NbdPeerPolicy::kRelay && !is_nbdkit(process.get_kind()))
    co_return PeerProcess(process_id, PeerKind::kPossibleRelay);
  if (process.needs_inspection()) process = co_await inspect_process(environment, process);
  if (policy != NbdPeerPolicy::kDirect) co_return process;
  co_return PeerProcess(
      process_id, is_direct_client(process.get_kind()) ? process.get_kind() : PeerKind::kDeclaredClient);
}

}  // namespace twinblock
