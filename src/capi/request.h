// An IO request of the C API, from its validation to its operation on an attachment.
#pragma once

#include <vector>

#include "capi/handles.h"

namespace twinblock {

struct Request : twinblock_request {
  void* current = nullptr;
  std::vector<iovec> buffers;     // In place of `output` or `data`, if there are several. None is empty.
  int64_t access_generation = 0;  // That of the volume when the caller's thread accepted the request.
  Addition addition;
  uint64_t* previous_value = nullptr;  // Set exactly for a fetch-and-add.
};

Result<Request> convert_io_request(const twinblock_io_request* pointer);
// The attachment checks offsets and sizes.
Status check_request(const Request& request);
// `request` must outlive the task.
Task<Status> create_operation(Attachment& attachment, const Request& request);

// F7: for the writes that are accepted now. -1 makes them fail.
inline int64_t get_accepted_generation(const Attachment& attachment) {
  return attachment.is_excluded_by_preemption() ? -1 : int64_t{attachment.get_access_generation()};
}

// Only such a request can complete without suspending, and so inside the call that submits it.
inline bool may_complete_inline(const Request& request, const Status& status) {
  return !status.is_ok() || request.size_bytes == 0;
}

}  // namespace twinblock
