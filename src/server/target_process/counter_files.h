// Commit counters as memory-mapped files on tmpfs, one for each drive and incarnation. The process that
// writes a counter holds a lock on it, so an unlocked counter is final.
#pragma once

#include <filesystem>

#include "io/commit_counters.h"

namespace twinblock {

// Below $RUNTIME_DIRECTORY, which systemd sets, or else in /dev/shm.
std::filesystem::path get_counter_directory();

// Creates `directory` if necessary, and erases the counters of drives whose own directory has been removed.
// Fails unless `directory` is on tmpfs and only this user can access it. The result is thread-safe.
Result<std::unique_ptr<CommitCounters>> open_counter_files(const std::filesystem::path& directory);

}  // namespace twinblock
