// Numbered locks that the target processes of one host can see, and that end with their process.
#pragma once

#include <cstdint>
#include <string>

namespace twinblock {

// Thread-safe. Several processes can hold one lock.
class HostLocks {
 public:
  virtual ~HostLocks() = default;

  // Equal for the processes of one host that see each other's locks.
  virtual std::string get_namespace_id() const = 0;
  virtual void set_lock(uint64_t lock_id, bool is_held) = 0;
  virtual bool is_held_by_other_process(uint64_t lock_id) = 0;
};

}  // namespace twinblock
