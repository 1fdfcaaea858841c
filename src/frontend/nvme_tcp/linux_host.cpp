#include "frontend/nvme_tcp/linux_host.h"

#include <boost/algorithm/hex.hpp>
#include <filesystem>

#include "base/address.h"
#include "frontend/device_stack.h"

namespace twinblock {
namespace {

bool has_address(const std::filesystem::path& directory, const HostAndPort& address) {
  const std::string fields = read_attribute(directory / "address") + ',';
  const auto has_host = [&](std::string_view host) {
    return fields.starts_with(fmt::format("traddr={},trsvcid={},", host, address.port));
  };
  // A connection to a wildcard address goes to the loopback address.
  return has_host(address.host) || (address.host == "127.0.0.1" && has_host("0.0.0.0")) ||
         (address.host == "::1" && has_host("::"));
}

}  // namespace

bool is_connected_by_linux(const NvmeController& controller, const std::string& local_address) {
  const Result<HostAndPort> address = parse_address(local_address);
  if (!address.is_ok()) return false;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/sys/class/nvme", error), end; entry != end;
       entry.increment(error)) {
    const std::filesystem::path& directory = entry->path();
    if (read_attribute(directory / "subsysnqn") != controller.get_subsystem_nqn()) continue;
    std::string host_id = read_attribute(directory / "hostid");
    std::erase(host_id, '-');
    if (host_id == boost::algorithm::hex_lower(controller.get_state().host_id()) &&
        read_attribute(directory / "cntlid") == std::to_string(controller.get_id()) &&
        has_address(directory, *address))
      return true;
  }
  return false;
}

}  // namespace twinblock
