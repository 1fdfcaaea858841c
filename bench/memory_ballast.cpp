// Preloaded into the target that B9 kills. Linux frees the memory of a dead process before it closes its
// sockets, and a target of the deployment has gigabytes.
#include <sys/mman.h>

#include <cstddef>
#include <cstdlib>

namespace {

constexpr size_t kBallastBytes = size_t{4} << 30;

// A real target allocates its memory after it has forked its exit sentinel.
[[gnu::constructor]] void allocate_ballast() {
  void* memory =
      mmap(nullptr, kBallastBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  if (memory == MAP_FAILED || madvise(memory, kBallastBytes, MADV_DONTFORK) != 0) std::abort();
}

}  // namespace
