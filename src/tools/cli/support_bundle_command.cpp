// The bundle gets only replies of the manager, metrics, and files that are named here. So it has no key and
// no block data, wherever those are stored.
#include <httplib.h>
#include <sys/stat.h>

#include <fstream>

#include "base/files.h"
#include "base/version.h"
#include "config/local_cluster.h"
#include "config/process_config.h"
#include "server/admin/admin_json.h"
#include "tools/cli/admin_session.h"

namespace twinblock {
namespace {

using std::filesystem::path;

constexpr Duration kQueryTimeout = 5s;
constexpr std::streamoff kMaxLogBytes = 8 << 20;
constexpr const char* kConfigDirectory = "/etc/twinblock";

// The paths reach the shell as variables, and never as command text.
bool run_shell(const char* command, const path& input_path, const path& output_path) {
  setenv("TWINBLOCK_INPUT", input_path.c_str(), 1);
  setenv("TWINBLOCK_OUTPUT", output_path.c_str(), 1);
  return std::system(command) == 0;  // NOLINT(bugprone-command-processor): `command` is a literal.
}

class SupportBundle {
 public:
  explicit SupportBundle(path directory) : directory_(std::move(directory)) {}
  SupportBundle(const SupportBundle&) = delete;
  SupportBundle& operator=(const SupportBundle&) = delete;
  ~SupportBundle() {
    std::error_code error;
    std::filesystem::remove_all(directory_, error);
  }

  void add_cluster(const std::string& cluster_path) {
    const auto session = AdminSession::open(cluster_path);
    if (!session.is_ok()) return add_file("status.json", session.get_status());
    add_replies(**session);
    const path local_directory = (*session)->get_config().local_directory;
    if (!local_directory.empty())
      add_file(kClientConfigFileName, read_small_file(local_directory / kClientConfigFileName));
    for (const LocalProcess& process : list_local_processes(local_directory)) {
      add_log(process.id + ".log", process.directory / kProcessLogFileName);
      add_process(process.id, process.kind, process.directory / kProcessConfigFileName);
    }
  }

  void add_installed_services() {
    if (!is_existing_path(kConfigDirectory)) return;
    add_process("manager", ProcessKind::kManager, path(kConfigDirectory) / "manager.toml");
    add_process("target", ProcessKind::kTarget, path(kConfigDirectory) / "target.toml");
    if (const path client_path = path(kConfigDirectory) / kClientConfigFileName;
        is_existing_path(client_path))
      add_file("node.toml", read_small_file(client_path));
    if (!run_shell(
            R"(journalctl --unit 'twinblock-*' --lines 50000 --output short-iso-precise >"$TWINBLOCK_OUTPUT" 2>&1)",
            {}, directory_ / "journal.log"))
      omissions_ += "journal.log: journalctl failed\n";
  }

  Status write_archive(const path& archive_path) {
    add_file("summary.txt",
             fmt::format("twinblock {} on {}\n{}", get_version(), get_host_name(), omissions_));
    if (run_shell(
            R"(set -C; tar --create --gzip --directory "$TWINBLOCK_INPUT" --file - . >"$TWINBLOCK_OUTPUT")",
            directory_, archive_path))
      return {};
    return make_error(ErrorCode::kIoError, "tar could not write {}", archive_path.string());
  }

  bool is_complete() const { return omissions_.empty(); }

 private:
  void add_file(const std::string& name, const Result<std::string>& content) {
    const Status status =
        content.is_ok() ? write_private_file(directory_ / name, *content) : content.get_status();
    if (!status.is_ok()) omissions_ += fmt::format("{}: {}\n", name, status);
  }

  void add_replies(AdminSession& session) {
    std::vector<std::pair<std::string, pb::AdminRequest>> queries;
    const auto add_query = [&](std::string name) -> pb::AdminRequest& {
      return queries.emplace_back(std::move(name), pb::AdminRequest()).second;
    };
    add_query("status.json").mutable_get_status();
    add_query("volumes.json").mutable_list_volumes();
    add_query("nodes.json").mutable_list_nodes();
    add_query("target-load.json").mutable_list_busiest()->set_by("target");
    add_query("slow-requests.json").mutable_list_slow_requests()->set_limit(1000);
    for (const auto& [name, request] : queries) {
      const Result<pb::AdminReply> reply = session.send_request(request, kQueryTimeout);
      if (!reply.is_ok()) return add_file(name, reply.get_status());
      add_file(name, format_json(convert_reply_to_json(request, *reply)));
    }
  }

  void add_log(const std::string& name, const path& log_path) {
    std::ifstream log(log_path, std::ios::binary | std::ios::ate);
    if (!log) return add_file(name, make_system_error(errno, "cannot open " + log_path.string()));
    std::string text(std::clamp<std::streamoff>(log.tellg(), 0, kMaxLogBytes), '\0');
    log.seekg(-std::ssize(text), std::ios::end).read(text.data(), std::ssize(text));
    text.resize(log.gcount());
    add_file(name, text);
  }

  void add_metrics(const std::string& name, const std::string& address) {
    const Result<HostAndPort> endpoint = parse_address(address);
    if (!endpoint.is_ok()) return;
    httplib::Client client(endpoint->host, endpoint->port);
    client.set_connection_timeout(kQueryTimeout);
    client.set_read_timeout(kQueryTimeout);
    if (const httplib::Result response = client.Get("/metrics")) return add_file(name, response->body);
    add_file(name, make_error(ErrorCode::kUnavailable, "{} does not answer", address));
  }

  void add_process(const std::string& id, ProcessKind kind, const path& config_path) {
    if (!is_existing_path(config_path)) return;
    add_file(id + ".toml", read_small_file(config_path));
    if (kind == ProcessKind::kManager) {
      const Result<ManagerConfig> config = load_manager_config(config_path);
      if (!config.is_ok()) return add_file(id + ".metrics", config.get_status());
      add_log(id + ".audit.log", config->audit_log_path);
      add_metrics(id + ".metrics", config->metrics_address);
    } else if (kind == ProcessKind::kTarget) {
      const Result<TargetConfig> config = load_target_config(config_path);
      if (!config.is_ok()) return add_file(id + ".metrics", config.get_status());
      add_metrics(id + ".metrics", config->metrics_address);
    }
  }

  path directory_;
  std::string omissions_;
};

Status write_bundle(const GlobalOptions& global, const std::string& archive_path) {
  if (is_existing_path(archive_path))
    return make_error(ErrorCode::kAlreadyExists, "{} already exists", archive_path);
  umask(077);
  std::string directory = archive_path + ".XXXXXX";
  if (mkdtemp(directory.data()) == nullptr)
    return make_system_error(errno, "cannot create a directory beside " + archive_path);
  SupportBundle bundle(directory);
  bundle.add_cluster(global.cluster_path);
  bundle.add_installed_services();
  TWINBLOCK_RETURN_IF_ERROR(bundle.write_archive(archive_path));
  print_message(global, fmt::format("wrote {}{}", archive_path,
                                    bundle.is_complete() ? "" : "; its summary.txt lists what is missing"));
  return {};
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto archive_path = std::make_shared<std::string>();
  command_line
      .add_command(
          "support-bundle",
          "Collect the status, and this machine's configuration, logs and metrics, without keys or block "
          "data",
          [archive_path](const GlobalOptions& global) { return write_bundle(global, *archive_path); })
      .add_option("FILE", *archive_path, "The .tar.gz file to create")
      ->required()
      ->check(make_nonempty_validator());
});

}  // namespace
}  // namespace twinblock
