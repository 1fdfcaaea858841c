#include "base/memory_pool.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>

#include "base/memory_shortage.h"

namespace twinblock {
namespace {

constexpr size_t kPageSize = 4096;
constexpr size_t kMinimumSize = 64;
constexpr size_t kClassCount = 22;  // Up to 2 MiB.
#ifdef TWINBLOCK_SANITIZED
constexpr size_t kMaxCachedBytesPerClass = 0;  // Reuse would hide use-after-free errors.
#else
constexpr size_t kMaxCachedBytesPerClass = 16 << 20;
#endif

struct FreeNode {
  FreeNode* next;
};

struct FreeList {
  FreeNode* head = nullptr;
  size_t cached_bytes = 0;

  ~FreeList() {
    while (head != nullptr) {
      FreeNode* node = head;
      head = node->next;
      std::free(node);
    }
    cached_bytes = kMaxCachedBytesPerClass;  // Later destructors of this thread free directly.
  }
};

thread_local std::array<FreeList, kClassCount> free_lists;

size_t get_size_class(size_t size_bytes) { return std::bit_width(std::max(size_bytes, kMinimumSize) - 1); }

}  // namespace

void* allocate_pooled(size_t size_bytes) {
  const size_t size_class = get_size_class(size_bytes);
  if (size_class < kClassCount) {
    size_bytes = size_t{1} << size_class;
    FreeList& list = free_lists[size_class];
    if (FreeNode* node = list.head) {
      list.head = node->next;
      list.cached_bytes -= size_bytes;
      return node;
    }
  }
  void* pointer = nullptr;
  while (posix_memalign(&pointer, size_bytes >= kPageSize ? kPageSize : 16, size_bytes) != 0)
    wait_for_memory();
  return pointer;
}

void free_pooled(void* pointer, size_t size_bytes) {
  const size_t size_class = get_size_class(size_bytes);
  if (size_class >= kClassCount || free_lists[size_class].cached_bytes >= kMaxCachedBytesPerClass) {
    std::free(pointer);
    return;
  }
  FreeList& list = free_lists[size_class];
  list.head = new (pointer) FreeNode{list.head};
  list.cached_bytes += size_t{1} << size_class;
}

}  // namespace twinblock
