#include <charconv>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/files.h"
#include "base/quoted_text.h"
#include "config/credential_files.h"
#include "config/local_cluster.h"
#include "config/process_config.h"
#include "config/toml_reader.h"
#include "protocol/revocation_reach.h"
#include "server/admin/access_token.h"
#include "server/transport/revocation_list.h"
#include "tools/cli/cluster_status.h"
#include "tools/cli/output.h"
#include "tools/local_cluster/provisioning.h"

namespace twinblock {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint16_t kDefaultApiPort = 7443;
constexpr uint32_t kMaxTokenHours = 366 * 24;

const std::map<std::string, Role> kRoles = {{"administrator", Role::kAdministrator},
                                            {"manager", Role::kManager},
                                            {"target", Role::kTarget},
                                            {"client", Role::kClient},
                                            {"reader", Role::kReader},
                                            {"viewer", Role::kViewer},
                                            {"provisioner", Role::kProvisioner}};

struct CredentialOptions {
  std::string directory;
  std::vector<std::string> manager_addresses;
  bool is_encrypted = true;
  std::string role;
  std::vector<std::string> names;
  std::string output_directory = ".";
  std::string selector;
  std::optional<std::chrono::seconds> lifetime;
  bool is_confirmed = false;
  uint32_t token_hours = 12;
  uint16_t api_port = kDefaultApiPort;
};

Result<std::string> find_authority_directory(const GlobalOptions& global) {
  const Result<ClusterConfig> config = load_cluster_config(global.cluster_path);
  if (!config.is_ok()) return config.get_status();
  if (!config->local_directory.empty()) return config->local_directory;
  return Status(ErrorCode::kInvalidArgument,
                "--cluster must name the directory that `cluster init` created, which holds the authority");
}

Status initialize_cluster(const CredentialOptions& options, const GlobalOptions& global) {
  TWINBLOCK_RETURN_IF_ERROR(
      initialize_cluster_directory(options.directory, options.manager_addresses, options.is_encrypted));
  print_message(global, fmt::format("created a certificate authority and an administrator credential in {}; "
                                    "back it up and keep it private",
                                    options.directory));
  return {};
}

Status issue_credentials(const CredentialOptions& options, const GlobalOptions& global) {
  const Result<std::string> directory = find_authority_directory(global);
  if (!directory.is_ok()) return directory.get_status();
  const auto issuer = CredentialIssuer::open(*directory);
  if (!issuer.is_ok()) return issuer.get_status();
  const auto get_path = [&](const std::string& name) {
    return std::filesystem::path(options.output_directory) / (name + ".pem");
  };
  for (const std::string& name : options.names) {
    if (is_existing_path(get_path(name)))
      return make_error(ErrorCode::kAlreadyExists, "{} already exists", get_path(name).string());
    if (std::ranges::count(options.names, name) > 1)
      throw CLI::ValidationError("NAME", name + " is listed twice");
  }
  TWINBLOCK_RETURN_IF_ERROR(create_private_directory(options.output_directory));
  TWINBLOCK_RETURN_IF_ERROR(
      record_revocations(options.output_directory, list_recorded_revocations(*directory)));
  Json entries = Json::array();
  std::vector<std::vector<std::string>> rows = {{"SERIAL", "PRINCIPAL", "FILE"}};
  for (const std::string& name : options.names) {
    const Result<Credential> credential =
        issuer->issue_file(kRoles.at(options.role), name, get_path(name), options.lifetime);
    if (!credential.is_ok()) return credential.get_status();
    rows.push_back({std::to_string(credential->identity.certificate_serial),
                    format_principal(credential->identity), get_path(name)});
    entries.push_back({{"serial", rows.back()[0]}, {"principal", rows.back()[1]}, {"path", rows.back()[2]}});
  }
  global.is_json ? print_json({{"credentials", entries}}) : print_table(rows);
  return {};
}

Result<std::vector<IssuedCredential>> read_issued_list(const GlobalOptions& global) {
  const Result<std::string> directory = find_authority_directory(global);
  return directory.is_ok() ? list_issued_credentials(*directory) : directory.get_status();
}

Status list_credentials(const CredentialOptions& /*options*/, const GlobalOptions& global) {
  const auto credentials = read_issued_list(global);
  if (!credentials.is_ok()) return credentials.get_status();
  const std::set<uint64_t> revoked_serials = list_recorded_revocations(*find_authority_directory(global));
  Json entries = Json::array();
  std::vector<std::vector<std::string>> rows = {{"SERIAL", "PRINCIPAL", "EXPIRES", "REVOKED"}};
  for (const auto& [serial, principal, expiry_date] : *credentials) {
    rows.push_back(
        {std::to_string(serial), principal, expiry_date, revoked_serials.contains(serial) ? "yes" : "no"});
    entries.push_back({{"serial", std::to_string(serial)},
                       {"principal", principal},
                       {"expiry_date", expiry_date},
                       {"revoked", revoked_serials.contains(serial)}});
  }
  global.is_json ? print_json({{"credentials", entries}}) : print_table(rows);
  return {};
}

Result<std::vector<uint64_t>> select_serials(const std::string& selector, const GlobalOptions& global) {
  if (selector.find(':') == std::string::npos) {
    uint64_t serial = 0;
    const char* end = selector.data() + selector.size();
    if (std::from_chars(selector.data(), end, serial).ptr != end || serial == 0)
      throw CLI::ValidationError("CREDENTIAL", "expected a serial number or ROLE:NAME");
    // Not an error, because a cluster directory from a backup lacks the later credentials.
    const auto issued = read_issued_list(global);
    if (issued.is_ok() && std::ranges::count(*issued, serial, &IssuedCredential::serial) == 0)
      spdlog::warn("serial {} is not in `twinblock credential list`; check it for a typing error", serial);
    return std::vector{serial};
  }
  const auto credentials = read_issued_list(global);
  if (!credentials.is_ok()) return credentials.get_status();
  std::vector<uint64_t> serials;
  for (const IssuedCredential& credential : *credentials) {
    if (credential.principal == selector) serials.push_back(credential.serial);
  }
  if (serials.empty())
    return make_error(ErrorCode::kNotFound, "no credential was issued to {}; see `twinblock credential list`",
                      quote_text(selector));
  return serials;
}

// Returns whether a connected process has one of them.
bool warn_if_in_use(AdminSession& session, const std::vector<uint64_t>& serials) {
  bool is_in_use = false;
  for (const uint64_t serial : serials) {
    pb::AdminRequest request;
    request.mutable_show_credential_use()->set_certificate_serial(serial);
    const Result<pb::AdminReply> reply = session.send_request(request);
    if (!reply.is_ok()) {
      spdlog::warn("cannot check whether serial {} is in use: {}", serial, reply.get_status());
      break;
    }
    if (reply->message().empty()) continue;
    spdlog::warn("serial {} is in use: {} is connected with it, and loses its access", serial,
                 reply->message());
    is_in_use = true;
  }
  return is_in_use;
}

Result<std::string> describe_disconnected_targets(AdminSession& session) {
  const Result<pb::ClusterStatus> status = session.fetch_status();
  if (!status.is_ok()) return std::string("; it is unknown which targets have received the revocation");
  const auto names = list_targets_without_revocation(*status);
  if (!names.is_ok()) return names.get_status();
  if (names->empty()) return std::string();
  return fmt::format("; it stays valid on {} until the manager reaches them", fmt::join(*names, ", "));
}

Status revoke_credentials(const CredentialOptions& options, const GlobalOptions& global) {
  const auto serials = select_serials(options.selector, global);
  if (!serials.is_ok()) return serials.get_status();
  auto session = AdminSession::open(global.cluster_path);
  if (!session.is_ok()) return session.get_status();
  if (std::ranges::count(*serials, (*session)->get_config().credential.identity.certificate_serial) != 0)
    return Status(ErrorCode::kInvalidArgument,
                  "this is the credential in use; issue another and revoke this one with it");
  if (warn_if_in_use(**session, *serials) && !options.is_confirmed)
    TWINBLOCK_RETURN_IF_ERROR(confirm_on_terminal(fmt::format("{} is in use. Revoke it?", options.selector)));
  Status shortfall;
  for (const uint64_t serial : *serials) {
    const Result<pb::AdminReply> reply = (*session)->revoke_credential(serial);
    if (!reply.is_ok()) return reply.get_status();
    if (!reply->status().problems().empty())
      shortfall = make_error(ErrorCode::kUnavailable, "{}", reply->message());
    const std::string& directory = (*session)->get_config().local_directory;
    if (!directory.empty()) TWINBLOCK_RETURN_IF_ERROR(record_revocations(directory, {serial}));
  }
  TWINBLOCK_RETURN_IF_ERROR(shortfall);
  const Result<std::string> remark = describe_disconnected_targets(**session);
  if (!remark.is_ok()) return remark.get_status();
  print_message(global, fmt::format("revoked serial {}{}", fmt::join(*serials, ", "), *remark));
  return {};
}

Result<std::string> create_token(const ClusterConfig& config, uint32_t hours) {
  return create_access_token(
      config.credential,
      std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) + std::chrono::hours(hours));
}

Status print_token(const CredentialOptions& options, const GlobalOptions& global) {
  const Result<ClusterConfig> config = load_cluster_config(global.cluster_path);
  if (!config.is_ok()) return config.get_status();
  const Result<std::string> token = create_token(*config, options.token_hours);
  if (!token.is_ok()) return token.get_status();
  global.is_json ? print_json({{"token", *token}}) : print_table({{*token}});
  return {};
}

Result<std::string> find_api_address(AdminSession& session, const std::string& leader, uint16_t api_port) {
  for (const LocalProcess& process : list_local_processes(session.get_config().local_directory)) {
    if (process.id != leader) continue;
    const Result<ManagerConfig> config = load_manager_config(process.directory / kProcessConfigFileName);
    if (!config.is_ok()) return config.get_status();
    return config->api_address;
  }
  for (const auto& [address, name] : probe_managers(session)) {
    if (name == leader) return format_address({parse_address(address)->host, api_port});
  }
  return make_error(ErrorCode::kUnavailable, "the leader {} did not answer", leader);
}

Status print_dashboard_url(const CredentialOptions& options, const GlobalOptions& global) {
  auto session = AdminSession::open(global.cluster_path);
  if (!session.is_ok()) return session.get_status();
  const Result<pb::ClusterStatus> status = (*session)->fetch_status();
  if (!status.is_ok()) return status.get_status();
  const Result<std::string> address = find_api_address(**session, status->leader(), options.api_port);
  if (!address.is_ok()) return address.get_status();
  const Result<std::string> token = create_token((*session)->get_config(), options.token_hours);
  if (!token.is_ok()) return token.get_status();
  const std::string url = fmt::format("https://{}/#{}", *address, *token);
  global.is_json ? print_json({{"url", url}}) : print_table({{url}});
  return {};
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  command_line.get_group("credential").description("Issue and revoke credentials");
  auto options = std::make_shared<CredentialOptions>();
  const auto add_command = [&](const std::string& path, const std::string& description,
                               auto action) -> CLI::App& {
    return command_line.add_command(path, description, [options, action](const GlobalOptions& global) {
      return action(*options, global);
    });
  };

  CLI::App& initialize = add_command(
      "cluster init", "Create the certificate authority and the first administrator of a new cluster",
      initialize_cluster);
  initialize.add_option("DIR", options->directory, "Directory to create")->required();
  initialize.add_option("--managers", options->manager_addresses, "Control addresses of the managers")
      ->type_name("HOST:PORT,...")
      ->required()
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(make_address_validator());
  initialize.add_flag("--encrypt,!--no-encrypt", options->is_encrypted,
                      "Whether clients that use DIR require encrypted block data (default: they do)");

  CLI::App& issue = add_command(
      "credential issue", "Write NAME.pem, a private key and certificate, for each name", issue_credentials);
  issue.add_option("ROLE", options->role, "Role")->required()->check(CLI::IsMember(kRoles));
  issue.add_option("NAME", options->names, "Names of people, tools, managers, targets or nodes")
      ->required()
      ->check(make_name_validator("credential"));
  issue.add_option("--output-directory", options->output_directory, "Where to write the files")
      ->type_name("DIR")
      ->capture_default_str();
  add_duration_option(issue, "--lifetime", options->lifetime,
                      "For administrators, viewers and provisioners: expire after this long");
  add_command("credential list", "List the credentials that have been issued", list_credentials);
  CLI::App& revoke =
      add_command("credential revoke", "Revoke a credential and close its connections", revoke_credentials);
  add_confirmation_flag(revoke, options->is_confirmed);
  revoke
      .add_option("CREDENTIAL", options->selector,
                  "A serial number, or ROLE:NAME for all credentials issued to that name")
      ->required();

  CLI::App& token =
      add_command("credential token", "Print a read-only bearer token for the HTTP API", print_token);
  CLI::App& dashboard = add_command(
      "cluster dashboard", "Print a link to the dashboard, with a read-only token", print_dashboard_url);
  for (CLI::App* command : {&token, &dashboard})
    command->add_option("--hours", options->token_hours, "Lifetime of the token")
        ->check(CLI::Range(1U, kMaxTokenHours))
        ->capture_default_str();
  dashboard.add_option("--api-port", options->api_port, "Port of the managers' api_listen")
      ->capture_default_str();
});

}  // namespace
}  // namespace twinblock
