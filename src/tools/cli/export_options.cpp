#include "tools/cli/export_options.h"

#include "base/size.h"
#include "client/io/io_timeout.h"

namespace twinblock {
namespace {

// Indexed by pb::AttachmentMode and by pb::Frontend.
const std::vector<std::string> kModeNames{"exclusive", "shared", "read-only"};
const std::vector<std::string> kFrontendNames{"nbd", "nvme-tcp", "ublk", "nbd-device"};

int find_index(const std::vector<std::string>& names, const std::string& name) {
  return static_cast<int>(std::ranges::find(names, name) - names.begin());
}

// The other time limits of a front end assume at least the default.
uint32_t parse_io_timeout_ms(const std::string& text) {
  if (text == "never") return kNoIoTimeoutMs;
  const Result<std::chrono::seconds> timeout = parse_duration(text);
  if (!timeout.is_ok() || *timeout < kDefaultIoTimeout || *timeout > std::chrono::days(30))
    throw CLI::ValidationError("--io-timeout",
                               "expected a duration from 10s to 30d, such as 90s or 10m, or never");
  return *timeout / 1ms;
}

}  // namespace

const std::string& get_mode_name(pb::AttachmentMode mode) { return kModeNames.at(mode); }

void add_export_options(CLI::App& command, ExportOptions& options) {
  command.add_option("--mode", options.mode_name, "Attachment mode")
      ->check(CLI::IsMember(kModeNames))
      ->capture_default_str();
  command.add_flag("--preempt", options.preempt, "Fence conflicting attachments at once");
  command
      .add_option(
          "--frontend", options.frontend_names,
          "Comma-separated front ends. Default: serve's --frontend, or its --nbd and --nvme-tcp; else the "
          "first available of ublk, nbd-device and nbd")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(kFrontendNames));
  command
      .add_option_function<std::string>(
          "--io-timeout",
          [&options](const std::string& text) { options.io_timeout_ms = parse_io_timeout_ms(text); },
          "How long IO waits for an unavailable volume before it fails. Default: serve's --io-timeout, or "
          "10s")
      ->type_name("DURATION|never");
}

pb::DaemonAttachRequest make_attach_request(const std::string& volume_name, const ExportOptions& options) {
  pb::DaemonAttachRequest request;
  request.set_volume_name(volume_name);
  request.set_mode(static_cast<pb::AttachmentMode>(find_index(kModeNames, options.mode_name)));
  request.set_io_timeout_ms(options.io_timeout_ms);
  request.set_preempt(options.preempt);
  for (const std::string& name : options.frontend_names) {
    request.add_frontends(static_cast<pb::Frontend>(find_index(kFrontendNames, name)));
  }
  return request;
}

}  // namespace twinblock
