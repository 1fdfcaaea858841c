#include "server/manager_process/manager_process.h"
#include "server/target_process/target_process.h"
#include "tools/cli/command.h"

namespace twinblock {
namespace {

void add_server_command(CommandLine& command_line, const std::string& role,
                        Status (*run_process)(const std::string& config_path, bool is_check_only)) {
  auto config_path = std::make_shared<std::string>("/etc/twinblock/" + role + ".toml");
  auto is_check_only = std::make_shared<bool>();
  CLI::App& command = command_line.add_command(
      role + " run", "Run a " + role + " in the foreground",
      [=](const GlobalOptions&) { return run_process(*config_path, *is_check_only); });
  command.add_option("--config", *config_path, "Configuration file")
      ->type_name("FILE")
      ->capture_default_str();
  command.add_flag("--check", *is_check_only,
                   "Check the configuration and the files that it names, and exit");
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  command_line.get_group("manager").description("Run a manager");
  add_server_command(command_line, "manager", run_manager_process);
  add_server_command(command_line, "target", run_target_process);
});

}  // namespace
}  // namespace twinblock
