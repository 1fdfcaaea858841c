#pragma once

#include <pthread.h>

#include <cstddef>

#include "base/check.h"

namespace twinblock {

// No thread can be created while it exists, because no stack of the default size can be mapped.
class ScopedThreadLimit {
 public:
  ScopedThreadLimit() = default;
  ScopedThreadLimit(const ScopedThreadLimit&) = delete;
  ScopedThreadLimit& operator=(const ScopedThreadLimit&) = delete;
  ~ScopedThreadLimit() { exchange_default_stack_size(previous_size_bytes_); }

 private:
  static size_t exchange_default_stack_size(size_t size_bytes) {
    pthread_attr_t attributes;
    size_t previous_size_bytes = 0;
    pthread_getattr_default_np(&attributes);
    pthread_attr_getstacksize(&attributes, &previous_size_bytes);
    pthread_attr_setstacksize(&attributes, size_bytes);
    TWINBLOCK_CHECK(pthread_setattr_default_np(&attributes) == 0);
    pthread_attr_destroy(&attributes);
    return previous_size_bytes;
  }

  size_t previous_size_bytes_ = exchange_default_stack_size(size_t{1} << 60);
};

}  // namespace twinblock
