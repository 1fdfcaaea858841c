#pragma once

#include <string>

#include "base/log_rate_limiter.h"
#include "io/network.h"
#include "io/synchronization.h"
#include "io/task_scope.h"
#include "platform/uring/uring_environment.h"
#include "protocol/admin.pb.h"

namespace twinblock {

// Appends one JSON object per line to a file of mode 0600. The file is opened for each batch, so it can be
// rotated by renaming. Writes run on a worker thread: a slow disk must not delay a failover.
class AuditLog {
 public:
  AuditLog(UringEnvironment& environment, std::string path);

  Status check_writable() const;
  void append_entry(const PeerIdentity& peer, const pb::AdminRequest& request, const Status& result);
  // Waits until the entries so far are written, or one write has taken 5 s.
  Task<> wait_for_entries();
  Task<> flush_entries() { return tasks_.wait_for_all(); }
  // Entries that were lost to a write error or a full queue.
  uint64_t get_dropped_count() const { return dropped_count_; }

 private:
  Task<> write_queued_entries();

  UringEnvironment& environment_;
  std::string path_;
  std::string queued_lines_;
  uint64_t write_count_ = 0;  // Completed ones.
  TimePoint write_start_time_;
  WaitQueue write_completions_{environment_};
  uint64_t dropped_count_ = 0;
  LogRateLimiter refusal_limiter_;
  TaskScope tasks_;
};

}  // namespace twinblock
