#pragma once

#include <map>

#include "base/file_descriptor.h"
#include "frontend/resend/write_table.h"

namespace twinblock {

// Removes the abandoned writes of clients that have exited, and so can resend nothing.
class ClientProcessWatcher {
 public:
  // Continues with the processes that `writes` has from an earlier daemon or export.
  ClientProcessWatcher(Environment& environment, WriteTable& writes);

  // Returns false if the process cannot be watched. Otherwise remove_session() must follow.
  bool add_session(int process_id);
  void remove_session(int process_id);
  // Precondition: the process has a session.
  bool has_exited(int process_id) const;
  void remove_writes_of_exited_clients();
  // The next export may take the storage of `writes` over while this one still exists.
  void stop_polling();

 private:
  struct Process {
    FileDescriptor descriptor;  // A pidfd. It is invalid if the process had exited.
    size_t session_count = 0;
  };

  bool watch_process(int process_id);
  void schedule_poll(Duration delay);

  Environment& environment_;
  WriteTable& writes_;
  std::map<int, Process> processes_;
  bool is_polling_ = true;
  Callback poll_callback_{[this] { remove_writes_of_exited_clients(); }};
  Timer poll_timer_{poll_callback_};
};

}  // namespace twinblock
