#include "tools/cli/manager_exit_monitor.h"

namespace twinblock {
namespace {

constexpr Duration kPingInterval = 1s;

}  // namespace

ManagerExitMonitor::ManagerExitMonitor(Environment& environment, std::unique_ptr<Stream> stream)
    : environment_(environment), channel_(environment, std::move(stream), *this) {
  tasks_.spawn(send_pings());
}

Task<> ManagerExitMonitor::send_pings() {
  pb::ControlMessage message;
  message.mutable_hello()->set_protocol_version(kMinControlProtocolVersion);
  while (!has_exited_) {
    channel_.send(message);
    message.mutable_ping();
    co_await sleep_for(environment_, kPingInterval);
  }
}

}  // namespace twinblock
