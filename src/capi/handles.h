#pragma once

#include <twinblock/twinblock.h>

#include <atomic>
#include <list>
#include <memory>

#include "capi/node_loop.h"

// Only the atomic members may be used outside the thread of the event loop.
struct twinblock_volume {
  twinblock_volume(twinblock_node& owner, twinblock::Environment& environment)
      : node(owner), idle_notification(environment) {}

  twinblock_node& node;
  std::unique_ptr<twinblock::Attachment> attachment;
  twinblock::WaitQueue idle_notification;
  std::atomic<uint64_t> size_bytes = 0;
  std::atomic<uint32_t> pending_request_count = 0;
  std::atomic<bool> is_fenced = false;
  std::atomic<bool> is_detaching = false;
};

struct twinblock_node {
  std::unique_ptr<twinblock::NodeLoop> loop;
  std::list<twinblock_volume> volumes;
};

namespace twinblock {

// Converts `status`, and keeps its message for twinblock_get_last_error.
twinblock_status report_status(const Status& status);
twinblock_status report_null_argument(std::string_view parameter_names);

// A C caller can store any integer in an enumeration, which C++ must not load as one.
template <typename Enum>
int load_enumerator(const Enum& value) {
  static_assert(sizeof(Enum) == sizeof(int));
  return load_object<int>(get_object_bytes(value));
}

}  // namespace twinblock
