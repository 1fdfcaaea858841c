#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "config/local_cluster.h"

namespace twinblock {

// Waits for a process that has been told to exit, and updates `process`.
void wait_if_exiting(LocalProcess& process);

// Starts a program in a session of its own, with its output appended to the log of `process`. `arguments[0]`
// is looked up in PATH. Fails with kBusy if the process is running.
Status spawn_process(LocalProcess& process, const std::vector<std::string>& arguments,
                     const std::string& notify_socket_name);
// For a child of this process: fails, with the end of its log, if it has exited.
Status check_child_running(const LocalProcess& process);

// Starts managers and targets, and waits until they listen. If `is_registration_required`, it fails unless
// the targets register too; otherwise it waits for that only while a manager is running and there is
// progress.
Status start_processes(std::vector<LocalProcess> processes, bool is_registration_required);

// Sends `signal_number`, and SIGKILL to those that have not exited after 5 s.
Status stop_processes(const std::vector<LocalProcess>& processes, int signal_number);

}  // namespace twinblock
