#include <fmt/format.h>

#include "base/size.h"
#include "config/local_cluster.h"
#include "config/process_config.h"
#include "protocol/status_states.h"
#include "tools/cli/admin_session.h"
#include "tools/cli/drive_hardware.h"
#include "tools/cli/maintenance.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

struct ListOptions {
  std::string config_path;
  std::vector<std::string> paths;
};

class DriveTable {
 public:
  explicit DriveTable(Row headings) : rows_{std::move(headings)} {
    rows_.back().insert(rows_.back().end(), {"MODEL", "SERIAL", "WEAR", "WRITTEN"});
  }

  void add_drive(Json entry, Row row, const DriveHardware& hardware) {
    const auto to_json = [](const auto& value) { return value ? Json(*value) : Json(); };
    entry["model"] = to_json(hardware.model);
    entry["serial_number"] = to_json(hardware.serial_number);
    entry["wear_percent"] = to_json(hardware.wear_percent);
    entry["written_bytes"] = to_json(hardware.written_bytes);
    entries_.push_back(std::move(entry));
    row.insert(row.end(), {hardware.model.value_or("-"), hardware.serial_number.value_or("-"),
                           hardware.wear_percent ? fmt::format("{}%", *hardware.wear_percent) : "-",
                           hardware.written_bytes ? format_size(*hardware.written_bytes) : "-"});
    rows_.push_back(std::move(row));
  }
  void print_drives(const GlobalOptions& global) const {
    global.is_json ? print_json({{"drives", entries_}}) : print_table(rows_);
  }

 private:
  std::vector<Row> rows_;
  Json entries_ = Json::array();
};

// The targets whose paths refer to the devices of this server.
Result<std::set<std::string>> list_local_targets(const ListOptions& options, const ClusterConfig& cluster) {
  std::set<std::string> names;
  for (const LocalProcess& process : list_local_processes(cluster.local_directory)) names.insert(process.id);
  const Result<TargetConfig> target =
      load_target_config(options.config_path.empty() ? kDefaultTargetConfigPath : options.config_path);
  if (!target.is_ok() && !options.config_path.empty()) return target.get_status();
  if (target.is_ok() && target->cluster.credential.cluster_id == cluster.credential.cluster_id)
    names.insert(target->cluster.credential.identity.name);
  return names;
}

DriveHardware find_hardware(const pb::DriveStatus& drive) {
  const std::optional<DriveState> state = parse_drive_state(drive.state());
  // The path of an absent drive may by now name another device.
  if (state == DriveState::kDown || !drive.path().starts_with('/')) return {};
  const Result<DriveHardware> hardware = read_drive_hardware(drive.path(), state != DriveState::kHung);
  return hardware.is_ok() ? *hardware : DriveHardware();
}

Status list_cluster_drives(const ListOptions& options, const GlobalOptions& global) {
  const auto session = AdminSession::open(global.cluster_path);
  if (!session.is_ok()) return session.get_status();
  const auto local_names = list_local_targets(options, (*session)->get_config());
  if (!local_names.is_ok()) return local_names.get_status();
  const Result<pb::ClusterStatus> status = (*session)->fetch_status();
  if (!status.is_ok()) return status.get_status();
  DriveTable table({"TARGET", "DRIVE", "STATE", "USED", "CAPACITY"});
  for (const pb::TargetStatus& target : status->targets()) {
    for (const pb::DriveStatus& drive : target.drives()) {
      table.add_drive({{"target", target.id()},
                       {"path", drive.path()},
                       {"uuid", drive.uuid()},
                       {"state", drive.state()},
                       {"used_bytes", drive.used_bytes()},
                       {"capacity_bytes", drive.capacity_bytes()}},
                      {target.id(), drive.path(), drive.state(), format_size(drive.used_bytes()),
                       format_size(drive.capacity_bytes())},
                      local_names->contains(target.id()) ? find_hardware(drive) : DriveHardware());
    }
  }
  table.print_drives(global);
  return {};
}

Status list_devices(const ListOptions& options, const GlobalOptions& global) {
  DriveTable table({"DRIVE"});
  for (const std::string& path : options.paths) {
    const Result<DriveHardware> hardware = read_drive_hardware(path, true);
    if (!hardware.is_ok()) return hardware.get_status();
    table.add_drive({{"path", path}}, {path}, *hardware);
  }
  table.print_drives(global);
  return {};
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto options = std::make_shared<ListOptions>();
  CLI::App& command = command_line.add_command(
      "drive list", "List the drives, with the model, serial number and wear of those in this server",
      [options](const GlobalOptions& global) {
        return options->paths.empty() ? list_cluster_drives(*options, global)
                                      : list_devices(*options, global);
      });
  command
      .add_option(
          "--config", options->config_path,
          fmt::format("Configuration file of this server's target (default: {})", kDefaultTargetConfigPath))
      ->type_name("FILE");
  command.add_option("PATH", options->paths, "Describe only these devices, and ask no manager")
      ->check(make_nonempty_validator())
      ->excludes("--config");
});

}  // namespace
}  // namespace twinblock
