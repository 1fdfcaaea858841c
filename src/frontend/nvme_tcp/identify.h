// The data structures that describe a controller, its namespace and the discoverable subsystems.
#pragma once

#include "frontend/export.h"
#include "frontend/nvme_tcp/nvme_protocol.h"

namespace twinblock::nvme {

constexpr std::string_view kSubsystemNqnPrefix = "nqn.2027-01.io.twinblock:";
constexpr size_t kIdentifySizeBytes = 4096;
constexpr uint32_t kNamespaceChangeEvents = 1U << 8;

// The name contains the export's instance id. A host that reconnects after the user has attached the volume
// again therefore finds no subsystem, and fails its queued IO instead of replaying it (F3).
std::string make_subsystem_nqn(std::string_view export_name, uint64_t instance_id);
inline std::string get_subsystem_nqn(const Export& exported) {
  return make_subsystem_nqn(exported.get_name(), exported.get_instance_id());
}

// `exported` is null for a discovery controller, and for a subsystem whose export has ended.
CommandResult execute_identify(const Command& command, std::string_view subsystem_nqn, const Export* exported,
                               uint16_t controller_id);

// `address` is "HOST:PORT".
Buffer build_discovery_log(const ExportTable& exports, std::string_view address);

}  // namespace twinblock::nvme
