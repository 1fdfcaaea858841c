#include "platform/uring/acknowledgement_queue.h"

#include <gtest/gtest.h>

#include <array>

namespace twinblock {
namespace {

constexpr TimePoint kStart{};

TEST(AcknowledgementQueue, SendsOneDueAcknowledgementPerCall) {
  AcknowledgementQueue queue;
  std::array<AcknowledgementQueue::Entry, 3> entries;
  for (auto& entry : entries) queue.add_socket(entry, -1, kStart);
  // More input does not postpone the acknowledgement, and a send replaces it.
  queue.add_socket(entries[0], -1, kStart + 20ms);
  entries[1].unlink();
  EXPECT_FALSE(queue.send_due_acknowledgement(kStart + 29ms));
  EXPECT_TRUE(queue.send_due_acknowledgement(kStart + 30ms));
  EXPECT_TRUE(entries[2].is_linked());
  EXPECT_TRUE(queue.send_due_acknowledgement(kStart + 30ms));
  EXPECT_FALSE(queue.send_due_acknowledgement(kStart + 30ms));
}

TEST(AcknowledgementQueue, SkipsWhatTheKernelHasAcknowledged) {
  AcknowledgementQueue queue;
  AcknowledgementQueue::Entry entry;
  queue.add_socket(entry, -1, kStart);
  EXPECT_FALSE(queue.send_due_acknowledgement(kStart + 41ms));
  EXPECT_FALSE(entry.is_linked());
}

}  // namespace
}  // namespace twinblock
