// Translates the NVM command set to calls on an ExportRequest. Data from the host need only be valid until
// the task first suspends.
#pragma once

#include "frontend/export_request.h"
#include "frontend/nvme_tcp/nvme_protocol.h"

namespace twinblock::nvme {

struct IoContext {
  ExportRequest& request;
  std::string_view host_id;
  uint16_t controller_id;
};

// Whether executing the command a second time could overwrite another node's data.
bool is_data_modifying(const Command& command);

// Calls ExportRequest::record_held_write for each range that `command` would modify. `data` may be
// incomplete.
void record_held_command(ExportRequest& request, const Command& command, ByteSpan data);

Task<CommandResult> execute_io_command(IoContext context, Command command, ByteSpan data);

using FusedStatuses = std::pair<StatusCode, StatusCode>;  // Of the Compare and the Write command.
Task<FusedStatuses> execute_compare_and_write(ExportRequest& request, Command compare, ByteSpan expected,
                                              Command write, ByteSpan data);

}  // namespace twinblock::nvme
