#pragma once

#include "io/task_scope.h"
#include "protocol/control_channel.h"

namespace twinblock {

// Detects the exit of a manager that reports no process id, by the end of one connection. The event loop
// must keep running, because a manager also closes an idle connection.
class ManagerExitMonitor final : private ControlChannel::Handler {
 public:
  ManagerExitMonitor(Environment& environment, std::unique_ptr<Stream> stream);

  bool has_exited() const { return has_exited_; }

 private:
  void on_message(pb::ControlMessage& /*message*/) override {}
  void on_close(const Status& /*status*/) override { has_exited_ = true; }
  Task<> send_pings();

  Environment& environment_;
  bool has_exited_ = false;
  ControlChannel channel_;
  TaskScope tasks_{environment_};
};

}  // namespace twinblock
