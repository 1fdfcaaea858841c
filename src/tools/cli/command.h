// A command file registers its commands through a CommandRegistration at namespace scope:
//
//   const CommandRegistration kRegistration([](CommandLine& command_line) {
//     auto options = std::make_shared<ServeOptions>();
//     CLI::App& command = command_line.add_command("serve", "Export volumes",
//         [options](const GlobalOptions& global) { return run_serve(global, *options); });
//     command.add_option("--node", options->node_name, "Node name")->check(make_name_validator("node"));
//   });
//
// The exit status is 2 if parsing or a validator fails, 1 if the action returns an error, which is printed,
// and otherwise 0. Log messages (spdlog) go to stderr.
#pragma once

#include <CLI/CLI.hpp>
#include <chrono>
#include <functional>
#include <optional>
#include <string>

#include "base/status.h"

namespace twinblock {

constexpr const char* kGlobalOptionGroup = "Global options";

// Every command accepts these, before or after its name.
struct GlobalOptions {
  std::string cluster_path;  // For load_cluster_config() or load_node_config().
  bool is_json = false;
};

class CommandLine {
 public:
  using Action = std::function<Status(const GlobalOptions&)>;

  explicit CommandLine(CLI::App& root) : root_(root) {}

  // `path` is a command, such as "serve", or a group and a command, such as "volume create". An action that
  // finds a usage error throws CLI::ValidationError.
  CLI::App& add_command(const std::string& path, const std::string& description, Action action);
  CLI::App& get_group(const std::string& name);
  CLI::App& get_root() { return root_; }
  // Returns the exit status.
  int run_command(int argument_count, char** arguments);

 private:
  void add_global_options(CLI::App& command);

  CLI::App& root_;
  GlobalOptions global_options_;
  std::string log_level_ = "info";
  Action selected_action_;
};

struct CommandRegistration {
  explicit CommandRegistration(void (*register_commands)(CommandLine&));
};

// Accepts the syntax of parse_size().
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& size_bytes,
                             const std::string& description);
// Accepts the syntax of parse_duration().
void add_duration_option(CLI::App& command, const std::string& name,
                         std::optional<std::chrono::seconds>& duration, const std::string& description);
// Adds --yes, for a command that calls confirm_on_terminal().
void add_confirmation_flag(CLI::App& command, bool& is_confirmed);
// Fails unless the user agrees. Succeeds at once if the standard input or error is no terminal.
Status confirm_on_terminal(const std::string& question);
bool is_on_terminal();
// Adds --metrics ADDRESS:PORT, for start_metrics_server().
void add_metrics_option(CLI::App& command, std::string& address);
CLI::Validator make_validator(std::function<Status(const std::string&)> validate);
CLI::Validator make_address_validator();
CLI::Validator make_nonempty_validator();
// `kind` is as for validate_name().
CLI::Validator make_name_validator(const std::string& kind);

}  // namespace twinblock
