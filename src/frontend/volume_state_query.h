#pragma once

#include "client/io/attachment.h"
#include "io/task_scope.h"

namespace twinblock {

// Asks the manager for the volume state of an attachment. Each query costs a metadata commit, so one runs at
// a time, and its answer serves all calls that preceded it.
class VolumeStateQuery {
 public:
  VolumeStateQuery(Environment& environment, Attachment& attachment)
      : environment_(environment),
        attachment_(attachment),
        completions_(environment),
        queries_(environment) {}

  // Succeeds once the attachment has a state that the manager built after this call. Fails with kTimeout at
  // `deadline`, or with the manager's error.
  Task<Status> refresh_state(TimePoint deadline);
  // The same without a task. It returns the number of the query, for get_status().
  uint64_t request_state();
  // Empty while the query is in progress.
  std::optional<Status> get_status(uint64_t query_number) const {
    return completed_count_ < query_number ? std::nullopt : std::optional(last_status_);
  }
  // The start of the query in progress, or the current time.
  TimePoint get_start_time() const { return queries_.is_empty() ? environment_.get_time() : start_time_; }

 private:
  Task<> run_queries();

  Environment& environment_;
  Attachment& attachment_;
  uint64_t completed_count_ = 0;
  uint64_t required_count_ = 0;
  TimePoint start_time_;
  Status last_status_;
  WaitQueue completions_;
  TaskScope queries_;
};

}  // namespace twinblock
