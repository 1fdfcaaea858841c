#include "frontend/kernel_device.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "frontend/device_helper.h"
#include "frontend/device_stack.h"

namespace twinblock {

Task<Result<bool>> LinuxDevice::is_in_use() const {
  if (!list_loop_devices(get_name()).empty()) co_return true;
  pb::DeviceCall call;
  call.set_exclusive_open_path(get_path());
  const Status status = co_await call_device_helper(environment_, std::move(call));
  if (status.is_ok() || status.get_code() == ErrorCode::kBusy) co_return !status.is_ok();
  co_return status;
}

uint64_t LinuxDevice::read_size_bytes() const {
  uint64_t sector_count = 0;
  std::ifstream(fmt::format("/sys/block/{}/size", get_name())) >> sector_count;
  return sector_count * kSectorSize;
}

Task<> LinuxDevice::shorten_request_timeout() const {
  const Status status = co_await set_request_timeout(kRequestTimeout);
  if (!status.is_ok()) spdlog::warn("{}; IO may stall for 30 s when the daemon restarts", status);
}

Task<Status> LinuxDevice::set_request_timeout(Duration timeout) const {
  return write_attribute("io_timeout", timeout / 1ms);
}

// The kernel freezes the queue to store any of its limits. This one keeps its default.
Task<Status> LinuxDevice::drain_queue(std::function<void()> freeze_callback) const {
  return write_attribute("add_random", 0, std::move(freeze_callback));
}

Task<Status> LinuxDevice::write_attribute(const char* name, int64_t value,
                                          std::function<void()> freeze_callback) const {
  pb::DeviceCall call;
  call.mutable_sysfs_write()->set_path(get_attribute_path(name));
  call.mutable_sysfs_write()->set_value(value);
  if (freeze_callback) call.set_freeze_reply("");
  return call_device_helper(environment_, std::move(call), {}, std::move(freeze_callback));
}

Task<Duration> LinuxDevice::read_request_timeout() const {
  int64_t timeout_ms = 0;
  const std::string path = get_attribute_path("io_timeout");
  co_await environment_.run_blocking([&] { std::ifstream(path) >> timeout_ms; });
  co_return timeout_ms * 1ms;
}

}  // namespace twinblock
