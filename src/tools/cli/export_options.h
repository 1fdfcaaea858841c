// The options that `serve` and `attach` share.
#pragma once

#include "protocol/frontend.pb.h"
#include "tools/cli/command.h"

namespace twinblock {

struct ExportOptions {
  std::string mode_name = "exclusive";
  bool preempt = false;
  std::vector<std::string> frontend_names;
  uint32_t io_timeout_ms = 0;  // See pb::DaemonAttachRequest.
};

const std::string& get_mode_name(pb::AttachmentMode mode);
void add_export_options(CLI::App& command, ExportOptions& options);
pb::DaemonAttachRequest make_attach_request(const std::string& volume_name, const ExportOptions& options);

}  // namespace twinblock
