// How `serve`, `attach` and `daemon status` print exports.
#pragma once

#include "protocol/frontend.pb.h"
#include "tools/cli/command.h"

namespace twinblock {

// Prints a table with the state of each export.
void print_exports(const GlobalOptions& global, const pb::DaemonReply& reply);
// Prints the device, the NBD URI and the `nvme connect` command of each export, and flushes stdout.
void print_endpoints(const GlobalOptions& global, const pb::DaemonReply& reply);
std::string format_endpoint_list(const GlobalOptions& global, const pb::DaemonReply& reply);

}  // namespace twinblock
