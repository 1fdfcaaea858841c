#include "tools/cli/export_output.h"

#include "base/address.h"
#include "base/size.h"
#include "client/io/io_timeout.h"
#include "tools/cli/export_options.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

// One line for each front end: what an application opens, or the command that creates the device.
std::vector<std::string> format_endpoints(const pb::ExportDescription& description) {
  std::vector<std::string> endpoints;
  if (!description.device_path().empty()) endpoints.push_back(description.device_path());
  if (!description.nbd_socket_path().empty()) {
    endpoints.push_back(fmt::format("nbd+unix:///{}?socket={}", description.nbd_export_name(),
                                    description.nbd_socket_path()));
  }
  if (const Result<HostAndPort> address = parse_address(description.nvme_address()); address.is_ok()) {
    endpoints.push_back(
        fmt::format("nvme connect --transport tcp --traddr {} --trsvcid {} --nqn {} --hostnqn {}",
                    address->host, address->port, description.subsystem_nqn(), description.host_nqn()));
  }
  return endpoints;
}

// A read-only attachment can have a writer beside it too.
void warn_of_page_cache(const pb::ExportDescription& description) {
  const bool has_kernel_device = !description.device_path().empty() || !description.nvme_address().empty();
  if (!has_kernel_device || description.mode() == pb::ATTACHMENT_MODE_EXCLUSIVE) return;
  fmt::print(stderr,
             "note: other nodes can write to volume {}, so open its device with O_DIRECT. Buffered IO "
             "returns old data from this node's page cache{}\n",
             description.volume_name(),
             description.mode() == pb::ATTACHMENT_MODE_SHARED ? ", and can undo their writes" : "");
}

const char* get_state_name(const pb::ExportDescription& description) {
  if (!description.failure().empty()) return "failed";
  return description.is_resuming() ? "resuming" : "ok";
}

nlohmann::ordered_json to_json(const pb::ExportDescription& description) {
  nlohmann::ordered_json value{{"volume", description.volume_name()},
                               {"mode", get_mode_name(description.mode())},
                               {"size_bytes", description.size_bytes()},
                               {"state", get_state_name(description)}};
  value["io_timeout_seconds"] = nullptr;
  if (description.io_timeout_ms() != kNoIoTimeoutMs)
    value["io_timeout_seconds"] = decode_io_timeout(description.io_timeout_ms()) / 1s;
  const std::pair<const char*, const std::string&> optional_fields[] = {
      {"failure", description.failure()},
      {"device", description.device_path()},
      {"nbd_socket", description.nbd_socket_path()},
      {"nbd_export", description.nbd_export_name()},
      {"nvme_address", description.nvme_address()},
      {"subsystem_nqn", description.subsystem_nqn()},
      {"host_nqn", description.host_nqn()}};
  for (const auto& [name, text] : optional_fields) {
    if (!text.empty()) value[name] = text;
  }
  return value;
}

}  // namespace

void print_exports(const GlobalOptions& global, const pb::DaemonReply& reply) {
  nlohmann::ordered_json exports = nlohmann::ordered_json::array();
  std::vector<std::vector<std::string>> rows{{"VOLUME", "MODE", "SIZE", "STATE", "ENDPOINT"}};
  for (const pb::ExportDescription& description : reply.exports()) {
    exports.push_back(to_json(description));
    const bool has_failed = !description.failure().empty();
    std::vector<std::string> details =
        has_failed ? std::vector{description.failure()} : format_endpoints(description);
    if (details.empty()) details.emplace_back();
    for (const std::string& detail : details) {
      rows.push_back({description.volume_name(), get_mode_name(description.mode()),
                      format_size(description.size_bytes()), get_state_name(description), detail});
    }
  }
  if (global.is_json) {
    print_json({{"node", reply.node_name()}, {"exports", exports}});
  } else {
    print_table(rows);
  }
}

std::string format_endpoint_list(const GlobalOptions& global, const pb::DaemonReply& reply) {
  std::string text;
  for (const pb::ExportDescription& description : reply.exports()) {
    if (global.is_json) {
      text += to_json(description).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
    } else {
      for (const std::string& endpoint : format_endpoints(description)) text += endpoint + '\n';
    }
  }
  return text;
}

void print_endpoints(const GlobalOptions& global, const pb::DaemonReply& reply) {
  for (const pb::ExportDescription& description : reply.exports()) warn_of_page_cache(description);
  std::fputs(format_endpoint_list(global, reply).c_str(), stdout);
}

}  // namespace twinblock
