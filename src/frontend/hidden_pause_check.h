#pragma once

#include "client/io/attachment.h"
#include "io/task_scope.h"

namespace twinblock {

// F4: obtains the reply of any target, after which Attachment::get_hidden_pause() is current.
class HiddenPauseCheck {
 public:
  HiddenPauseCheck(Environment& environment, Attachment& attachment)
      : environment_(environment), attachment_(attachment), probes_(environment) {}

  // Returns whether the pauses before `time` are known. If not, it probes the targets.
  bool poll_check(TimePoint time);
  // The same for the current time. Fails with kTimeout at `deadline`, or with kFenced.
  Task<Status> run_check(TimePoint deadline);
  // Also renews the bounds of all targets, and takes at most 1 s.
  Task<> probe_all_groups() { return attachment_.probe_all_groups(); }

 private:
  Environment& environment_;
  Attachment& attachment_;
  TimePoint probe_time_ = TimePoint::min();
  TimePoint round_time_ = TimePoint::min();  // Of the last probe of all groups.
  TaskScope probes_;
};

}  // namespace twinblock
