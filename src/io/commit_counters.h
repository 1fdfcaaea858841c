// E6: commit sequences that a host keeps outside its drives. They survive the crash of a process, and a
// reboot erases them, so a counter that exists is exact.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "base/status.h"

namespace twinblock {

// A drive proves nothing about an incarnation that is followed by this many others.
constexpr int kMaxWitnessedIncarnationCount = 16;

// The counter of one drive in one incarnation. It is final once this object or its process is gone.
class CommitCounter {
 public:
  virtual ~CommitCounter() = default;
  // Makes no system call.
  virtual void store_sequence(uint64_t commit_sequence) = 0;
};

class CommitCounters {
 public:
  virtual ~CommitCounters() = default;

  // The final counters of the drive, by incarnation.
  virtual std::map<uint64_t, uint64_t> read_counters(const std::string& drive_uuid) = 0;
  virtual Result<std::unique_ptr<CommitCounter>> create_counter(const std::string& drive_uuid,
                                                                const std::string& drive_path,
                                                                uint64_t incarnation) = 0;
  // Also those in use, whose CommitCounter stays valid.
  virtual void erase_counters(const std::string& drive_uuid) = 0;
};

}  // namespace twinblock
