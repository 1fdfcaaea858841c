// A history file is a header and then 128-byte little-endian records. It is written through a shared memory
// mapping, and each operation is recorded before it is submitted, so it is complete after a SIGKILL.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>

#include "base/status.h"
#include "tools/history/recorder.h"

namespace twinblock::history {

enum class ClockKind : uint32_t {
  kMonotonic,  // Exact, but comparable only within one boot of one machine.
  kRealtime,
};

// Fails if `path` exists. The recorder aborts if the file cannot grow, because the history would be
// incomplete.
Result<std::unique_ptr<Recorder>> create_history_file(const std::string& path, ClockKind clock);

// Merges the files. Fails if their clocks are not comparable. `clock_offsets_ns` maps one of `paths` to the
// time by which its host's clock was ahead, which is subtracted in all files of that host.
Result<History> read_history_files(std::span<const std::string> paths,
                                   const std::map<std::string, int64_t>& clock_offsets_ns = {});

}  // namespace twinblock::history
