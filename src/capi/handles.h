#pragma once

#include <twinblock/twinblock.h>

#include <atomic>
#include <list>
#include <memory>
#include <optional>

#include "capi/node_loop.h"

// Only the atomic members and shared_attachment may be used outside the thread of the event loop.
struct twinblock_volume {
  twinblock_volume(twinblock_node& owner, twinblock::Environment& environment)
      : node(owner), idle_notification(environment) {}

  twinblock_node& node;
  std::unique_ptr<twinblock::Attachment> attachment;
  std::shared_ptr<twinblock::SharedAttachment> shared_attachment;  // Null with TWINBLOCK_THREADING_CALLER.
  twinblock::WaitQueue idle_notification;
  twinblock_event_callback event_callback = nullptr;
  void* event_user_data = nullptr;
  bool is_fence_reported = false;
  std::optional<twinblock::Callback> initial_fence_event;  // For a fence during the attach.
  std::atomic<uint64_t> attachment_id = 0;
  std::atomic<uint64_t> size_bytes = 0;
  // F7: for the writes that are accepted now. -1 makes them fail.
  std::atomic<int64_t> access_generation = 0;
  std::atomic<uint32_t> pending_request_count = 0;
  std::atomic<bool> is_fenced = false;
  std::atomic<bool> is_detaching = false;
};

struct twinblock_node {
  std::unique_ptr<twinblock::NodeLoop> loop;
  std::list<twinblock_volume> volumes;
  twinblock::WaitQueue idle_notification{loop->get_environment()};
  std::atomic<uint32_t> pending_call_count = 0;  // Asynchronous attach and detach calls.
  std::atomic<uint32_t> open_queue_count = 0;
  std::atomic<bool> is_closing = false;
};

namespace twinblock {

// Converts `status`, and keeps its message for twinblock_get_last_error.
twinblock_status report_status(const Status& status);
twinblock_status report_null_argument(std::string_view parameter_names);

// See twinblock_poll and twinblock_get_poll_descriptor.
twinblock_status poll_loop(NodeLoop& loop, int64_t timeout_us, size_t* callback_count);
twinblock_status get_loop_descriptor(NodeLoop& loop, int& file_descriptor);

// Waits for the pending attach and detach calls first, and frees the volumes.
Task<Status> detach_all_volumes(twinblock_node& node);

// Returns false, and changes nothing, if `counter` has reached `limit`.
inline bool increment_below_limit(std::atomic<uint32_t>& counter, uint32_t limit) {
  for (uint32_t count = counter; count < limit;) {
    if (counter.compare_exchange_weak(count, count + 1)) return true;
  }
  return false;
}

// A C caller can store any integer in an enumeration, which C++ must not load as one.
template <typename Enum>
int load_enumerator(const Enum& value) {
  static_assert(sizeof(Enum) == sizeof(int));
  return load_object<int>(get_object_bytes(value));
}

}  // namespace twinblock
