#include "tools/local_cluster/local_etcd.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <array>
#include <cstdio>
#include <sstream>

#include "base/files.h"
#include "config/credential_files.h"
#include "config/toml_reader.h"
#include "platform/metadata/etcd_membership.h"
#include "tools/local_cluster/process_control.h"

namespace twinblock {
namespace {

using std::filesystem::path;

constexpr Duration kQuorumTimeout = 30s;

struct Member {
  LocalProcess process;
  std::string client_url;
  std::string peer_url;

  path get_data_directory() const { return process.directory / "data"; }
  bool has_data() const { return is_existing_path(get_data_directory() / "member" / "wal"); }
};

Status issue_etcd_credential(const Credential& authority, const std::string& name, const path& file_path) {
  const Result<Credential> credential = issue_credential(authority, Role::kManager, name);
  return credential.is_ok() ? save_credential(*credential, file_path) : credential.get_status();
}

// etcd 3.6 renamed the flag, and 3.7 has only the new name.
std::string select_san_verification_flag() {
  std::pair version(0, 0);
  // NOLINTNEXTLINE(bugprone-command-processor): the command is a constant.
  if (FILE* output = popen("etcd --version 2>/dev/null", "re")) {
    std::array<char, 256> text{};
    std::ignore = std::fread(text.data(), 1, text.size() - 1, output);
    pclose(output);
    std::string word;
    char dot = 0;
    std::istringstream(text.data()) >> word >> word >> version.first >> dot >> version.second;
  }
  return fmt::format("--{}peer-skip-client-san-verification",
                     version < std::pair(3, 6) ? "experimental-" : "");
}

class LocalEtcd {
 public:
  explicit LocalEtcd(path directory) : directory_(std::move(directory)) {}

  Status load_members() {
    for (LocalProcess& process : list_local_processes(directory_)) {
      if (process.kind != ProcessKind::kEtcd) continue;
      wait_if_exiting(process);
      Member& member = members_.emplace_back(process);
      TomlReader reader(process.directory / kProcessConfigFileName);
      reader.require_keys({"client_url", "peer_url"});
      reader.read_string("client_url", member.client_url);
      reader.read_string("peer_url", member.peer_url);
      TWINBLOCK_RETURN_IF_ERROR(reader.finish());
    }
    return {};
  }

  Status start_members(const std::vector<LocalProcess>& selection) {
    std::vector<Member*> stopped_members;
    for (Member& member : members_) {
      if (!member.process.is_running &&
          std::ranges::count(selection, member.process.id, &LocalProcess::id) != 0)
        stopped_members.push_back(&member);
    }
    if (stopped_members.empty()) return {};
    // A running member may be a learner, which does not vote.
    if (!is_majority_running() || !wait_for_quorum().is_ok()) {
      TWINBLOCK_RETURN_IF_ERROR(start_on_own_data(stopped_members));
      if (!is_majority_running()) {
        spdlog::warn("etcd has no quorum: most members are stopped or have lost their data");
        return {};
      }
    }
    auto client = connect_to_running_members();
    if (!client.is_ok()) return client.get_status();
    const Result<std::optional<std::string>> learner_url = find_etcd_learner(**client, kQuorumTimeout);
    if (!learner_url.is_ok()) return learner_url.get_status();
    // An interrupted replacement is completed first, because etcd allows one learner.
    const auto learner = std::ranges::find(members_, *learner_url, &Member::peer_url);
    if (learner != members_.end() &&
        (learner->process.is_running || std::ranges::count(stopped_members, &*learner) > 0)) {
      std::erase(stopped_members, &*learner);
      stopped_members.insert(stopped_members.begin(), &*learner);
    }
    for (Member* member : stopped_members) {
      if (!member->process.is_running) TWINBLOCK_RETURN_IF_ERROR(replace_member(**client, *member));
      const Status status = promote_etcd_learner(**client, member->peer_url, kQuorumTimeout);
      TWINBLOCK_RETURN_IF_ERROR(check_child_running(member->process));
      TWINBLOCK_RETURN_IF_ERROR(status);
    }
    return {};
  }

  Status promote_running_learner() const {
    auto client = connect_to_running_members();
    if (!client.is_ok()) return client.get_status();
    const Result<std::optional<std::string>> learner_url = find_etcd_learner(**client, kQuorumTimeout);
    if (!learner_url.is_ok() || !*learner_url) return learner_url.get_status();
    const auto learner = std::ranges::find(members_, **learner_url, &Member::peer_url);
    if (learner == members_.end() || !learner->process.is_running) return {};
    return promote_etcd_learner(**client, learner->peer_url, kQuorumTimeout);
  }

 private:
  Status wait_for_quorum() const {
    auto client = connect_to_running_members();
    return client.is_ok() ? wait_for_etcd_quorum(**client, kQuorumTimeout) : client.get_status();
  }

  Status start_on_own_data(const std::vector<Member*>& stopped_members) const {
    const bool is_new = std::ranges::none_of(members_, &Member::has_data);
    std::vector<std::string> peers;
    peers.reserve(members_.size());
    for (const Member& member : members_) peers.push_back(member.process.id + "=" + member.peer_url);
    for (Member* member : stopped_members) {
      if (is_new || member->has_data())
        TWINBLOCK_RETURN_IF_ERROR(spawn_member(*member, fmt::to_string(fmt::join(peers, ",")), "new"));
    }
    return {};
  }

  bool is_majority_running() const {
    const size_t count =
        std::ranges::count_if(members_, [](const Member& member) { return member.process.is_running; });
    return 2 * count > members_.size();
  }

  Result<std::unique_ptr<EtcdClient>> connect_to_running_members() const {
    EtcdConfig config{.authority_path = directory_ / kEtcdAuthorityFileName,
                      .certificate_path = directory_ / kEtcdClientFileName,
                      .key_path = directory_ / kEtcdClientFileName};
    for (const Member& member : members_) {
      if (member.process.is_running) config.endpoints.push_back(member.client_url);
    }
    return EtcdClient::create(config);
  }

  Status replace_member(EtcdClient& client, Member& member) const {
    const Result<std::string> peers = add_etcd_learner(client, member.process.id, member.peer_url);
    if (!peers.is_ok()) return peers.get_status();
    std::error_code error;
    std::filesystem::remove_all(member.get_data_directory(), error);
    if (error)
      return make_system_error(error.value(), "cannot remove " + member.get_data_directory().string());
    return spawn_member(member, *peers, "existing");
  }

  Status spawn_member(Member& member, const std::string& peers, const std::string& state) const {
    const std::string credential_path = member.process.directory / kProcessCredentialFileName;
    std::vector<std::string> arguments = {
        "etcd", "--name=" + member.process.id, "--data-dir=" + member.get_data_directory().string(),
        "--listen-client-urls=" + member.client_url, "--advertise-client-urls=" + member.client_url,
        "--listen-peer-urls=" + member.peer_url, "--initial-advertise-peer-urls=" + member.peer_url,
        "--initial-cluster=" + peers, "--initial-cluster-state=" + state, "--logger=zap",
        // At "warn", etcd logs every gateway request because the certificate has a common name.
        "--log-level=error",
        // A member that returns from a pause or a partition does not force an election.
        "--pre-vote",
        // As in docs/guide/deployment.md: etcd replaces its leader before a standby manager takes over.
        "--heartbeat-interval=50", "--election-timeout=500",
        // etcd keeps this many requests in memory. Its default is 100,000.
        "--snapshot-count=5000",
        // Members connect from 127.0.0.1, which their certificates do not name.
        select_san_verification_flag(),
        // start_members() has checked the quorum; etcd would also wait until the members are 5 s old.
        "--strict-reconfig-check=false"};
    for (const std::string prefix : {"--", "--peer-"}) {
      arguments.push_back(prefix + "client-cert-auth");
      arguments.push_back(fmt::format("{}cert-file={}", prefix, credential_path));
      arguments.push_back(fmt::format("{}key-file={}", prefix, credential_path));
      arguments.push_back(prefix + "trusted-ca-file=" + (directory_ / kEtcdAuthorityFileName).string());
    }
    const Status status = spawn_process(member.process, arguments, "");
    if (status.is_ok()) return {};
    return make_error(status.get_code(), "{} (several managers require the package etcd-server)", status);
  }

  path directory_;
  std::vector<Member> members_;
};

}  // namespace

Result<std::vector<std::string>> create_local_etcd(const path& cluster_directory,
                                                   const std::vector<HostAndPort>& addresses) {
  const Result<Credential> authority = create_certificate_authority();
  if (!authority.is_ok()) return authority.get_status();
  TWINBLOCK_RETURN_IF_ERROR(
      write_file(cluster_directory / kEtcdAuthorityFileName, get_authority_certificate(*authority)));
  TWINBLOCK_RETURN_IF_ERROR(
      issue_etcd_credential(*authority, "etcd-client", cluster_directory / kEtcdClientFileName));
  std::vector<std::string> endpoints;
  for (const auto& [host, port] : addresses) {
    const path directory =
        get_local_process(cluster_directory, ProcessKind::kEtcd, endpoints.size() + 1).directory;
    endpoints.push_back(fmt::format("https://{}:{}", host, port));
    TWINBLOCK_RETURN_IF_ERROR(create_private_directory(directory));
    TWINBLOCK_RETURN_IF_ERROR(
        issue_etcd_credential(*authority, host, directory / kProcessCredentialFileName));
    TWINBLOCK_RETURN_IF_ERROR(write_file(directory / kProcessConfigFileName,
                                         fmt::format("client_url = \"{}\"\npeer_url = \"https://{}:{}\"\n",
                                                     endpoints.back(), host, port + 1)));
  }
  return endpoints;
}

Status start_local_etcd(const std::vector<LocalProcess>& members) {
  if (members.empty()) return {};
  LocalEtcd etcd(members.front().directory.parent_path());
  TWINBLOCK_RETURN_IF_ERROR(etcd.load_members());
  return etcd.start_members(members);
}

Status restore_local_etcd_voters(const path& cluster_directory) {
  LocalEtcd etcd(cluster_directory);
  TWINBLOCK_RETURN_IF_ERROR(etcd.load_members());
  TWINBLOCK_RETURN_IF_ERROR(etcd.start_members(list_local_processes(cluster_directory)));
  return etcd.promote_running_learner();
}

}  // namespace twinblock
