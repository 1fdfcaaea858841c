#include "frontend/daemon/local_devices.h"

#include <spdlog/spdlog.h>

#include "base/files.h"
#include "frontend/device_helper.h"
#include "frontend/device_stack.h"

namespace twinblock {
namespace {

bool may_use_endpoint(const std::string& device_name, const LocalEndpoints& endpoints) {
  const std::string directory = "/sys/block/" + device_name;
  if (std::ranges::count(endpoints.device_paths, "/dev/" + device_name) > 0) return true;
  if (device_name.starts_with("nvme"))
    return endpoints.subsystem_nqns.contains(read_attribute(directory + "/device/subsysnqn"));
  // The kernel does not show the server of an NBD device.
  return device_name.starts_with("nbd") && endpoints.has_nbd_client &&
         !read_attribute(directory + "/pid").empty();
}

Task<> run_device_call(UringEnvironment& environment, pb::DeviceCall call) {
  const Status status = co_await call_device_helper(environment, std::move(call));
  if (!status.is_ok()) spdlog::error("{}", status);
}

}  // namespace

std::vector<pb::DeviceCall> make_flush_calls(const LocalEndpoints& endpoints) {
  std::vector<pb::DeviceCall> calls;
  for (const std::string& name : list_entry_names("/sys/block")) {
    if (may_use_endpoint(name, endpoints)) calls.emplace_back().set_flushed_device_name(name);
  }
  if (calls.empty()) return calls;
  // The file of a loop device may be on an export, and a query of its file system can stall.
  for (const std::string& name : list_entry_names("/sys/block")) {
    if (is_existing_path("/sys/block/" + name + "/loop")) calls.emplace_back().set_flushed_device_name(name);
  }
  // For the file systems that no device leads to, such as one of FUSE.
  calls.emplace_back().set_sync_file_systems(true);
  return calls;
}

std::vector<pb::DeviceCall> make_controller_deletions(const LocalEndpoints& endpoints) {
  std::vector<pb::DeviceCall> calls;
  for (const std::string& name : list_entry_names("/sys/class/nvme")) {
    const std::string directory = "/sys/class/nvme/" + name;
    if (!endpoints.subsystem_nqns.contains(read_attribute(directory + "/subsysnqn"))) continue;
    pb::DeviceCall::SysfsWrite& deletion = *calls.emplace_back().mutable_sysfs_write();
    deletion.set_path(directory + "/delete_controller");
    deletion.set_value(1);
  }
  return calls;
}

Task<> run_device_calls(UringEnvironment& environment, std::vector<pb::DeviceCall> calls) {
  TaskScope helpers(environment);
  for (pb::DeviceCall& call : calls) helpers.spawn(run_device_call(environment, std::move(call)));
  co_await helpers.wait_for_all();
}

}  // namespace twinblock
