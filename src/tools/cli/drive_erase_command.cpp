// `drive erase`: overwrites drives that no target has open.
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/file_descriptor.h"
#include "base/files.h"
#include "base/quoted_text.h"
#include "platform/uring/admin_environment.h"
#include "store/erasure.h"
#include "store/medium_nonce.h"
#include "tools/cli/drive_aliases.h"
#include "tools/cli/drive_guards.h"
#include "tools/cli/maintenance.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

struct EraseOptions {
  std::string config_path;
  std::vector<std::string> paths;
  bool skips_last_copy_check = false;
  bool is_confirmed = false;
};

bool has_target_config(const EraseOptions& options) {
  return !options.config_path.empty() || is_existing_path(kDefaultTargetConfigPath);
}

// A removed drive can be on a machine without a target. The cluster is then that of --cluster.
Result<TargetConfig> load_erase_config(const EraseOptions& options, const GlobalOptions& global) {
  if (has_target_config(options))
    return load_target_config(options.config_path.empty() ? kDefaultTargetConfigPath : options.config_path);
  TargetConfig config;
  config.credential_path = kDefaultTargetConfigPath;  // The keys are in its directory.
  Result<ClusterConfig> cluster = load_cluster_config(global.cluster_path);
  if (!cluster.is_ok() && !options.skips_last_copy_check) return cluster.get_status();
  if (cluster.is_ok()) config.cluster = std::move(*cluster);
  return config;
}

// Also requires the role of an administrator.
Status record_erasure(const TargetConfig& config, const std::string& path, const std::string& drive_uuid,
                      const GlobalOptions& global) {
  const auto session = AdminSession::open(global.cluster_path);
  if (!session.is_ok()) return session.get_status();
  pb::AdminRequest request;
  pb::LocalErasure& erasure = *request.mutable_record_erasure();
  const PeerIdentity& identity = config.cluster.credential.identity;
  if (identity.role == Role::kTarget) erasure.set_target_name(identity.name);
  const std::string full_path = normalize_path(path);
  erasure.set_path(google::protobuf::internal::IsStructurallyValidUTF8(full_path) ? full_path
                                                                                  : quote_text(full_path));
  erasure.set_drive_uuid(drive_uuid);
  const Status status = (*session)->send_request(request).get_status();
  // A manager before release 1.4.0 checks the role, but does not know the command.
  return status.get_code() == ErrorCode::kInvalidArgument ? Status() : status;
}

Task<> show_erasure_progress(ProgressBar& progress, const ErasureMarker& marker, uint64_t total_bytes) {
  progress.update_progress(static_cast<double>(marker.erased_bytes) / static_cast<double>(total_bytes),
                           fmt::format("{} of {} MiB", marker.erased_bytes >> 20, total_bytes >> 20));
  co_return;
}

// erase_content() keeps the slots of the lease, into which another program may have written since.
Task<Status> clear_nonce_slots(Drive& drive) {
  Buffer zeros(kBlockSize);
  std::ranges::fill(zeros, std::byte{});
  for (uint8_t index = to_integer(NonceSlot::kTarget); index < kErasureHeaderBytes / kBlockSize; ++index) {
    const NonceSlot slot{index};
    const Result<LabeledNonce> content = co_await read_labeled_nonce(drive, slot);
    auto write = content.is_ok() && content->nonce != 0
                     ? write_nonce(drive, slot, content->nonce, content->label)
                     : drive.write_durably(uint64_t{index} * kBlockSize, zeros);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await write);
  }
  co_return Status();
}

// A Drive ends at the last whole sector of a file.
Status clear_partial_sector(const Drive& drive) {
  std::error_code error;
  const uint64_t file_bytes = std::filesystem::file_size(drive.get_path(), error);
  if (error || file_bytes <= drive.get_size_bytes()) return {};
  const std::string zeros(std::min<uint64_t>(file_bytes - drive.get_size_bytes(), kBlockSize), '\0');
  const FileDescriptor file(open(drive.get_path().c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
  const auto offset_bytes = static_cast<off_t>(drive.get_size_bytes());
  if (file.is_valid() && pwrite(file.get(), zeros.data(), zeros.size(), offset_bytes) == std::ssize(zeros))
    return {};
  return make_system_error(errno, "cannot erase the end of " + drive.get_path());
}

Status erase_path(const TargetConfig& config, const std::string& path, const EraseOptions& options,
                  const GlobalOptions& global) {
  const auto environment = create_admin_environment();
  if (!environment.is_ok()) return environment.get_status();
  const auto opened_drive = (*environment)->open_drive(path, {.is_buffered = config.is_buffered});
  if (!opened_drive.is_ok()) return opened_drive.get_status();
  Drive& drive = **opened_drive;
  const Result<DriveIdentity> identity = run_task(**environment, read_drive_identity(drive));
  if (identity.get_code() == ErrorCode::kInvalidArgument) return identity.get_status();  // It is too small.
  const bool is_foreign = identity.is_ok() && identity->cluster_id != config.cluster.credential.cluster_id;
  // A wrong --cluster alone must not switch off the last-copy check.
  if (is_foreign && !has_target_config(options) && !options.skips_last_copy_check) {
    return make_error(ErrorCode::kBusy,
                      "{} belongs to cluster {}, which --cluster does not select; --skip-last-copy-check "
                      "destroys it regardless",
                      path, quote_text(identity->cluster_id));
  }
  TWINBLOCK_RETURN_IF_ERROR(
      check_overwrite(**environment, drive, config, options.skips_last_copy_check, global));
  const std::optional<ErasureMarker> earlier_marker = run_task(**environment, read_erasure_marker(drive));
  // It starts over, because anything may have written to the drive since.
  ErasureMarker marker;
  if (identity.is_ok()) marker.identity = *identity;
  if (earlier_marker) marker.identity = earlier_marker->identity;
  if (!is_foreign && !earlier_marker && !options.skips_last_copy_check)
    TWINBLOCK_RETURN_IF_ERROR(record_erasure(config, path, marker.identity.drive_uuid, global));
  ProgressBar progress("erasing");
  const Status status =
      run_task(**environment, erase_content(**environment, drive, marker, [&](uint64_t /*size_bytes*/) {
        return show_erasure_progress(progress, marker, drive.get_size_bytes());
      }));
  if (status.is_ok()) {
    TWINBLOCK_RETURN_IF_ERROR(run_task(**environment, clear_nonce_slots(drive)));
    return clear_partial_sector(drive);
  }
  return make_error(status.get_code(), "data may remain on {} from offset {} on: {}", path,
                    marker.erased_bytes, status);
}

Status erase_paths(const EraseOptions& options, const GlobalOptions& global) {
  const Result<TargetConfig> config = load_erase_config(options, global);
  if (!config.is_ok()) return config.get_status();
  const std::string path_list = fmt::to_string(fmt::join(options.paths, ", "));
  if (!options.is_confirmed)
    TWINBLOCK_RETURN_IF_ERROR(confirm_on_terminal(fmt::format("Destroy all data on {}?", path_list)));
  for (auto path = options.paths.begin(); path != options.paths.end(); ++path) {
    const Status status = erase_path(*config, *path, options, global);
    if (!status.is_ok() && path != options.paths.begin())
      return make_error(status.get_code(), "erased only {}: {}", fmt::join(options.paths.begin(), path, ", "),
                        status);
    TWINBLOCK_RETURN_IF_ERROR(status);
  }
  print_message(global, "erased " + path_list);
  return {};
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto options = std::make_shared<EraseOptions>();
  CLI::App& command = command_line.add_command(
      "drive erase", "Overwrite drives that no target has open with zeros, and read them back",
      [options](const GlobalOptions& global) { return erase_paths(*options, global); });
  command.add_option("PATH", options->paths, "Block device or file")
      ->required()
      ->check(make_nonempty_validator());
  command
      .add_option("--config", options->config_path,
                  fmt::format("Configuration file of the target (default: {}, if it exists)",
                              kDefaultTargetConfigPath))
      ->type_name("FILE");
  command.add_flag("--skip-last-copy-check", options->skips_last_copy_check,
                   "Do not ask the manager whether the drive may hold a group's last in_sync copy");
  add_confirmation_flag(command, options->is_confirmed);
});

}  // namespace
}  // namespace twinblock
