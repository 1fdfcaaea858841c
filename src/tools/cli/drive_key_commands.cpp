#include "tools/cli/drive_key_commands.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <future>
#include <mutex>

#include "base/files.h"
#include "base/quoted_text.h"
#include "protocol/status_outage.h"
#include "tools/cli/drive_aliases.h"
#include "tools/cli/drive_encryption.h"
#include "tools/cli/drive_history.h"
#include "tools/cli/drive_mappings.h"
#include "tools/cli/maintenance.h"

namespace twinblock {
namespace {

struct KeyOptions {
  std::string config_path = kDefaultTargetConfigPath;
  std::string mapped_path;
  std::vector<std::string> accepted_paths;
  bool skips_last_copy_check = false;
  bool is_confirmed = false;
  bool waits_for_devices = false;
};

Status check_has_key(const DriveKeys& keys, const std::string& path) {
  if (keys.has_key(path)) return {};
  return make_error(ErrorCode::kNotFound,
                    "this server has no key for {}; expected /dev/mapper/twinblock-NAME", quote_text(path));
}

Status check_key_is_unlisted(const TargetConfig& config, const std::string& mapped_path) {
  for (const std::string& path : config.drive_paths) {
    if (resolve_mapped_path(path) == mapped_path)
      return make_error(ErrorCode::kBusy, "the configuration lists {} in `drives`", path);
  }
  return {};
}

// Without a reported UUID, a drive of any target may be on this server, and only its path is known.
Status check_key_unused(const pb::ClusterStatus& status, const std::string& mapped_path,
                        const Result<std::string>& luks_uuid) {
  for (const pb::TargetStatus& target : status.targets()) {
    for (const pb::DriveStatus& drive : target.drives()) {
      if (drive.has_luks_uuid() && luks_uuid.is_ok()) {
        if (drive.luks_uuid() != *luks_uuid) continue;
        return make_error(ErrorCode::kBusy, "the drive at {} of target {} uses this key",
                          quote_text(drive.path()), target.id());
      }
      if (drive.path().empty() || resolve_mapped_path(drive.path()) == mapped_path) {
        return make_error(ErrorCode::kBusy, "the drive at {} of target {} may use this key",
                          quote_text(drive.path()), target.id());
      }
    }
  }
  return {};
}

Status check_cluster_lacks_drive(AdminSession& session, const TargetConfig& config,
                                 const std::string& mapped_path) {
  TWINBLOCK_RETURN_IF_ERROR(check_same_cluster(session, config));
  const Result<pb::ClusterStatus> status = session.fetch_status();
  if (!status.is_ok()) return status.get_status();
  if (has_outage(*status) ||
      std::ranges::count(status->problems(), pb::PROBLEM_CAUSE_UNKNOWN_VOLUMES, &pb::Problem::cause) > 0)
    return {ErrorCode::kBusy,
            "the cluster is unavailable or has unknown volumes, so its metadata may be outdated"};
  const Result<pb::TargetStatus> target = get_target_status(*status, config.cluster.credential.identity.name);
  if (!target.is_ok()) return target.get_status();
  TWINBLOCK_RETURN_IF_ERROR(
      check_key_unused(*status, mapped_path, DriveKeys(config).read_luks_uuid(mapped_path)));
  return check_metadata_complete(session);
}

std::optional<std::string> find_key_of_drive(const DriveKeys& keys, const pb::DriveStatus& drive) {
  if (drive.has_luks_uuid())
    return drive.luks_uuid().empty() ? std::nullopt : keys.find_mapped_path(drive.luks_uuid());
  const std::optional<std::string> mapped_path = resolve_mapped_path(drive.path());
  return mapped_path && keys.has_key(*mapped_path) ? mapped_path : std::nullopt;
}

// A drive that is formatted through the mapping keeps the key, and need not be in this cluster.
Status check_not_reformatted(const pb::DriveStatus& drive, const std::string& mapped_path) {
  const std::optional<DriveState> state = parse_drive_state(drive.state());
  if (state == DriveState::kHung) return {};  // Its target has had the mapping open until now.
  const Result<DriveIdentity> identity = probe_drive_identity(mapped_path);
  if (!identity.is_ok() || identity->drive_uuid == drive.uuid()) return {};
  return make_error(ErrorCode::kBusy, "it has been formatted as drive {}", quote_text(identity->drive_uuid));
}

Status destroy_unused_key(const KeyOptions& options, const GlobalOptions& global) {
  const Result<TargetConfig> config = load_target_config(options.config_path);
  if (!config.is_ok()) return config.get_status();
  const DriveKeys keys(*config);
  const std::string& path = options.mapped_path;
  TWINBLOCK_RETURN_IF_ERROR(check_has_key(keys, path));
  if (!options.is_confirmed)
    TWINBLOCK_RETURN_IF_ERROR(confirm_on_terminal(fmt::format("Make all data of {} unreadable?", path)));
  TWINBLOCK_RETURN_IF_ERROR(check_key_is_unlisted(*config, path));
  // Targets can share the directory of keys.
  if (const Status claim = claim_device(path, O_RDONLY).get_status(); claim.get_code() == ErrorCode::kBusy)
    return claim;
  if (!options.skips_last_copy_check) {
    const auto session = AdminSession::open(global.cluster_path);
    const Status status =
        session.is_ok() ? check_cluster_lacks_drive(**session, *config, path) : session.get_status();
    if (!status.is_ok())
      return make_error(status.get_code(), "{}; --skip-last-copy-check destroys the key regardless", status);
  }
  TWINBLOCK_RETURN_IF_ERROR(keys.destroy_key(path, "drive destroy-key"));
  print_message(global, "destroyed the key of " + path);
  return {};
}

// One drive that is absent must not keep the others locked.
Status unlock_drives(const KeyOptions& options, const GlobalOptions& global) {
  const Result<TargetConfig> config = load_target_config(options.config_path);
  if (!config.is_ok()) return config.get_status();
  const DriveKeys keys(*config);
  for (const std::string& path : options.accepted_paths) TWINBLOCK_RETURN_IF_ERROR(check_has_key(keys, path));
  std::mutex mutex;
  const auto unlock_drive = [&](const std::string& mapped_path) {
    using enum DriveKeys::OtherDevice;
    const auto other_device = std::ranges::count(options.accepted_paths, mapped_path) > 0 ? kAccept : kRefuse;
    for (std::string last_error;; keys.wait_for_device(mapped_path)) {
      const std::scoped_lock lock(mutex);
      const Status status = keys.unlock_drive(mapped_path, other_device);
      if (status.is_ok()) return true;
      if (std::exchange(last_error, status.get_message()) != status.get_message())
        fmt::print(stderr, "cannot unlock {}: {}\n", mapped_path, status);
      if (!options.waits_for_devices || !keys.has_key(mapped_path) || is_existing_path(mapped_path))
        return false;
    }
  };
  const auto policy = options.waits_for_devices ? std::launch::async : std::launch::deferred;
  std::vector<std::future<bool>> results;
  for (const std::string& path : config->drive_paths) {
    if (const std::optional<std::string> mapped_path = resolve_mapped_path(path))
      results.push_back(std::async(policy, unlock_drive, *mapped_path));
  }
  const auto failure_count = std::ranges::count(results, false, &std::future<bool>::get);
  if (failure_count > 0) return make_error(ErrorCode::kIoError, "{} drives stay locked", failure_count);
  print_message(global, "no listed drive is locked");
  return {};
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto options = std::make_shared<KeyOptions>();
  CLI::App& unlock = command_line.add_command(
      "drive unlock", "Open the encrypted drives of this server's target; its unit runs this",
      [options](const GlobalOptions& global) { return unlock_drives(*options, global); });
  CLI::App& destruction = command_line.add_command(
      "drive destroy-key", "Destroy the key of an encrypted drive that is not in the cluster",
      [options](const GlobalOptions& global) { return destroy_unused_key(*options, global); });
  for (CLI::App* command : {&unlock, &destruction}) {
    command->add_option("--config", options->config_path, "Configuration file of the target")
        ->type_name("FILE")
        ->capture_default_str();
  }
  unlock.add_flag("--wait", options->waits_for_devices,
                  "Wait without a timeout for each device that is absent or hung");
  unlock
      .add_option("--accept-new-device", options->accepted_paths,
                  "State that the device with the UUID of this drive replaces its recorded device")
      ->type_name("MAPPING");
  destruction.add_option("PATH", options->mapped_path, "/dev/mapper/twinblock-NAME")
      ->required()
      ->check(make_nonempty_validator());
  destruction.add_flag("--skip-last-copy-check", options->skips_last_copy_check,
                       "Do not ask the manager whether the drive is in the cluster");
  add_confirmation_flag(destruction, options->is_confirmed);
});

}  // namespace

Result<bool> destroy_key_of_removed_drive(AdminSession& session, const TargetConfig& config,
                                          const pb::DriveStatus& drive, const MaintenanceOptions& options) {
  const DriveKeys keys(config);
  const std::optional<std::string> mapped_path = find_key_of_drive(keys, drive);
  if (!mapped_path) return false;
  Status status = check_key_is_unlisted(config, *mapped_path);
  if (status.is_ok()) status = check_cluster_lacks_drive(session, config, *mapped_path);
  if (status.is_ok()) status = check_not_reformatted(drive, *mapped_path);
  if (drive.has_diverged_replicas()) status = {ErrorCode::kBusy, "the drive has diverged replicas"};
  if (options.is_assumed_lost) status = {ErrorCode::kBusy, "the drive was only assumed lost"};
  if (options.keeps_data) status = {ErrorCode::kBusy, "the command has --keep-data"};
  if (!status.is_ok()) {
    fmt::print(stderr, "keeping the key of {}: {}; `twinblock drive destroy-key` destroys it\n", *mapped_path,
               status);
    return false;
  }
  TWINBLOCK_RETURN_IF_ERROR(keys.destroy_key(
      *mapped_path,
      fmt::format("{} has removed drive {}", session.get_config().credential.identity.name, drive.uuid())));
  fmt::print(stderr, "destroyed the key of {}\n", *mapped_path);
  return true;
}

}  // namespace twinblock
