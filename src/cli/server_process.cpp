#include "cli/server_process.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <cstring>

#include "cli/process_support.h"
#include "local_cluster/process_control.h"

namespace twinblock {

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
  command.add_flag("--check", *is_check_only, "Check the configuration and the credential, and exit");
}

void collect_credential_metrics(const Credential& credential, MetricsSink& sink) {
  sink.add_gauge("twinblock_credential_expiry_time_seconds",
                 "Expiry of the process's credential, since the Unix epoch.", {},
                 credential.expiry_time.time_since_epoch().count());
}

void announce_stop(int signal_number) {
  prctl(PR_SET_NAME, kStoppingThreadName);
  spdlog::info("stopping on SIG{}", sigabbrev_np(signal_number));
  notify_service_manager("STOPPING=1");
}

void exit_process(const Status& status) {
  if (!status.is_ok()) spdlog::error("{}", status);
  std::_Exit(status.is_ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace twinblock
