#include "platform/uring/acknowledgement_queue.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

namespace twinblock {
namespace {

// The kernel's timeout is 40 ms, less up to one tick.
constexpr Duration kDelay = 30ms;
constexpr Duration kKernelDelay = 40ms;
// An even value sends the pending acknowledgement and keeps delaying later ones.
constexpr int kAcknowledgeOnce = 2;

}  // namespace

void AcknowledgementQueue::add_socket(Entry& entry, int socket, TimePoint now) {
  if (entry.is_linked()) return;
  entry.socket = socket;
  entry.due_time = now + kDelay;
  entries_.push_back(entry);
}

bool AcknowledgementQueue::send_due_acknowledgement(TimePoint now) {
  while (!entries_.empty() && entries_.front().due_time <= now) {
    Entry& entry = entries_.front();
    entry.unlink();
    if (now - entry.due_time > kKernelDelay - kDelay) continue;
    setsockopt(entry.socket, IPPROTO_TCP, TCP_QUICKACK, &kAcknowledgeOnce, sizeof(kAcknowledgeOnce));
    return true;
  }
  return false;
}

}  // namespace twinblock
