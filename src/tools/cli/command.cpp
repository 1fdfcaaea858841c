#include "tools/cli/command.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <charconv>
#include <cmath>
#include <iostream>
#include <numeric>

#include "base/logging.h"
#include "base/quoted_text.h"
#include "base/size.h"
#include "config/toml_reader.h"
#include "protocol/names.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

constexpr int kFailureExitStatus = 1;
constexpr int kUsageExitStatus = 2;

std::vector<void (*)(CommandLine&)>& get_registrations() {
  static std::vector<void (*)(CommandLine&)> registrations;
  return registrations;
}

void configure_logging(const std::string& level) {
  install_default_logger();
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
  spdlog::set_level(spdlog::level::from_str(level));
}

// CLI11 would read "010" as 8, an empty value as 0, "-1" as the largest unsigned number, and accept "nan".
template <typename Number>
CLI::Validator make_decimal_normalizer(const char* expected_kind) {
  const auto normalize_number = [expected_kind](std::string& text) -> std::string {
    const std::string trimmed = CLI::detail::trim_copy(text);
    const char* const end = trimmed.data() + trimmed.size();
    Number number{};
    const auto [parsed_end, error] =
        std::from_chars(trimmed.data() + (trimmed.starts_with('+') ? 1 : 0), end, number);
    if (error == std::errc::result_out_of_range) return fmt::format("{} is out of range", quote_text(text));
    if (error != std::errc() || parsed_end != end || !std::isfinite(number))
      return fmt::format("expected {} in decimal digits, not {}", expected_kind, quote_text(text));
    text = fmt::to_string(number);
    return "";
  };
  return {normalize_number, ""};
}

void require_decimal_numbers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("UINT")) {
      option->transform(make_decimal_normalizer<uint64_t>("a non-negative integer"));
    } else if (type_name.starts_with("INT")) {
      option->transform(make_decimal_normalizer<int64_t>("an integer"));
    } else if (type_name.starts_with("FLOAT") || type_name.starts_with("SECONDS")) {
      option->transform(make_decimal_normalizer<double>("a number"));
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) require_decimal_numbers(*subcommand);
}

// An empty value, as from an unset shell variable, would otherwise select the option's default.
void require_nonempty_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_min() > 0) option->check(make_nonempty_validator());
  }
  for (CLI::App* subcommand : command.get_subcommands({})) require_nonempty_values(*subcommand);
}

// Returns the exit status.
int report_result(const Status& status) {
  const Status output_status = check_standard_output();
  if (status.is_ok() && output_status.is_ok()) return 0;
  write_fatal_message(fmt::format("error: {}\n", status.is_ok() ? output_status : status));
  return kFailureExitStatus;
}

size_t compute_edit_distance(std::string_view first, std::string_view second) {
  std::vector<size_t> distances(second.size() + 1);
  std::iota(distances.begin(), distances.end(), 0);
  for (const char character : first) {
    size_t diagonal = distances[0]++;
    for (size_t index = 1; index < distances.size(); ++index) {
      const size_t substitution = diagonal + (character == second[index - 1] ? 0 : 1);
      diagonal = std::exchange(distances[index],
                               std::min({substitution, distances[index] + 1, distances[index - 1] + 1}));
    }
  }
  return distances.back();
}

// Names the command with the nearest spelling. Of equally near ones, it prefers that of the given group.
void suggest_command(CLI::App& root, const std::string& word) {
  const CLI::App* given_group = root.get_subcommands().empty() ? &root : root.get_subcommands().front();
  std::tuple<size_t, bool, std::string> nearest(word.size() / 2 + 1, false, "");
  const auto compare_command = [&](const CLI::App& command, const std::string& path) {
    if (command.get_group().empty()) return;  // Hidden.
    nearest = std::min(nearest, std::tuple(compute_edit_distance(word, command.get_name()),
                                           command.get_parent() != given_group, path));
  };
  for (CLI::App* group : root.get_subcommands({})) {
    compare_command(*group, group->get_name());
    for (const CLI::App* command : group->get_subcommands({}))
      compare_command(*command, group->get_name() + " " + command->get_name());
  }
  if (const std::string& path = std::get<std::string>(nearest); !path.empty())
    std::cerr << "The nearest command is `twinblock " << path << "`.\n";
}

}  // namespace

CommandRegistration::CommandRegistration(void (*register_commands)(CommandLine&)) {
  get_registrations().push_back(register_commands);
}

CLI::App& CommandLine::get_group(const std::string& name) {
  const auto groups = root_.get_subcommands([&](CLI::App* group) { return group->get_name() == name; });
  if (!groups.empty()) return *groups.front();
  CLI::App& group = *root_.add_subcommand(name)->require_subcommand(1);
  add_global_options(group);
  return group;
}

CLI::App& CommandLine::add_command(const std::string& path, const std::string& description, Action action) {
  const size_t space_index = path.find(' ');
  CLI::App& parent = space_index == std::string::npos ? root_ : get_group(path.substr(0, space_index));
  CLI::App& command = *parent.add_subcommand(path.substr(space_index + 1), description);
  if (command.get_name() == "list") command.alias("ls");
  add_global_options(command);
  command.callback([this, action = std::move(action)] { selected_action_ = action; });
  return command;
}

void CommandLine::add_global_options(CLI::App& command) {
  command
      .add_option("--cluster", global_options_.cluster_path,
                  "Local cluster directory or client configuration file (default: $TWINBLOCK_CLUSTER)")
      ->type_name("PATH")
      ->group(kGlobalOptionGroup);
  command.add_flag("--json", global_options_.is_json, "Print the result as JSON")->group(kGlobalOptionGroup);
  command.add_option("--log-level", log_level_, "Lowest level of log messages (default: info)")
      ->check(CLI::IsMember({"trace", "debug", "info", "warning", "error"}))
      ->envname(&command == &root_ ? "TWINBLOCK_LOG_LEVEL" : "")
      ->group(kGlobalOptionGroup);
}

int CommandLine::run_command(int argument_count, char** arguments) {
  root_.require_subcommand(1);
  add_global_options(root_);
  for (const auto register_commands : get_registrations()) register_commands(*this);
  require_decimal_numbers(root_);
  require_nonempty_values(root_);
  try {
    root_.parse(argument_count, arguments);
    configure_logging(log_level_);
    return report_result(selected_action_(global_options_));
  } catch (const CLI::RequiredError& error) {
    // CLI11 reports a mistyped subcommand as a missing one.
    const std::vector<std::string> unknown_arguments = root_.remaining(true);
    unknown_arguments.empty() ? root_.exit(error)
                              : root_.exit(CLI::ExtrasError(std::vector{unknown_arguments.front()}));
    if (!unknown_arguments.empty() && !unknown_arguments.front().starts_with('-'))
      suggest_command(root_, unknown_arguments.front());
    return kUsageExitStatus;
  } catch (const CLI::ParseError& error) {
    return root_.exit(error) == 0 ? report_result({}) : kUsageExitStatus;
  }
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& size_bytes,
                             const std::string& description) {
  const auto store_size = [&size_bytes, name](const std::string& text) {
    const Result<uint64_t> size = parse_size(text);
    if (!size.is_ok()) throw CLI::ValidationError(name, std::string(size.get_status().get_message()));
    size_bytes = *size;
  };
  CLI::Option* option =
      command.add_option_function<std::string>(name, store_size, description)->type_name("SIZE");
  return size_bytes == 0 ? option : option->default_str(format_size(size_bytes));
}

void add_duration_option(CLI::App& command, const std::string& name,
                         std::optional<std::chrono::seconds>& duration, const std::string& description) {
  const auto store_duration = [&duration, name](const std::string& text) {
    const Result<std::chrono::seconds> parsed = parse_duration(text);
    if (!parsed.is_ok()) throw CLI::ValidationError(name, std::string(parsed.get_status().get_message()));
    duration = *parsed;
  };
  command.add_option_function<std::string>(name, store_duration, description)->type_name("DURATION");
}

void add_confirmation_flag(CLI::App& command, bool& is_confirmed) {
  command.add_flag("-y,--yes", is_confirmed, "Do not ask on a terminal");
}

bool is_on_terminal() { return isatty(STDIN_FILENO) != 0 && isatty(STDERR_FILENO) != 0; }

Status confirm_on_terminal(const std::string& question) {
  if (!is_on_terminal()) return {};
  std::cerr << question << " [y/N] ";
  std::string answer;
  std::getline(std::cin, answer);
  answer = CLI::detail::to_lower(CLI::detail::trim_copy(answer));
  if (answer == "y" || answer == "yes") return {};
  return {ErrorCode::kInvalidArgument, "not confirmed, so nothing was changed"};
}

void add_metrics_option(CLI::App& command, std::string& address) {
  command.add_option("--metrics", address, "Serve Prometheus metrics at this address")
      ->type_name("ADDRESS:PORT")
      ->check(make_address_validator());
}

CLI::Validator make_validator(std::function<Status(const std::string&)> validate) {
  const auto get_error_message = [validate = std::move(validate)](const std::string& text) {
    const Status status = validate(text);
    return status.is_ok() ? "" : std::string(status.get_message());
  };
  return {get_error_message, ""};
}

CLI::Validator make_address_validator() { return make_validator(validate_address); }

CLI::Validator make_nonempty_validator() {
  return make_validator([](const std::string& text) {
    return text.empty() ? Status(ErrorCode::kInvalidArgument, "must not be empty") : Status();
  });
}

CLI::Validator make_name_validator(const std::string& kind) {
  return make_validator(std::bind_front(validate_name, kind));
}

}  // namespace twinblock
