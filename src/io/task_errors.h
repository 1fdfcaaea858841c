#pragma once

#include "base/status.h"
#include "io/synchronization.h"

namespace twinblock {

inline Task<> store_first_error(Task<Status> task, Status& first_error, WaitQueue* completion = nullptr) {
  Status status = co_await task;
  if (first_error.is_ok()) first_error = std::move(status);
  if (completion != nullptr) completion->notify_one();
}

}  // namespace twinblock
