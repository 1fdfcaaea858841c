#include "manager/status/manager_problems.h"

#include "base/address.h"
#include "base/quoted_text.h"
#include "base/version.h"

namespace twinblock::manager {
namespace {

pb::Problem describe_fault(const StoreFault& fault, const std::string& manager_name) {
  const std::string description =
      fmt::format("manager {} cannot write the metadata: {}", manager_name, fault.message);
  switch (fault.kind) {
    case StoreFault::Kind::kMemberDown:
      return make_problem(pb::PROBLEM_CAUSE_ETCD_MEMBER_DOWN,
                          fmt::format("etcd member {} is down or unusable: {}", fault.subject, fault.message),
                          "start it and check its network; if its data is lost, run `twinblock cluster "
                          "replace-etcd-member`");
    case StoreFault::Kind::kDiskFull:
      return make_problem(pb::PROBLEM_CAUSE_METADATA_STORE_FULL, description,
                          "free space in the file system of that database; the manager then leads again");
    case StoreFault::Kind::kQuotaExceeded:
      return make_problem(
          pb::PROBLEM_CAUSE_METADATA_STORE_FULL, description,
          "the managers compact and defragment etcd; if this remains, delete other keys, or raise "
          "ETCD_QUOTA_BACKEND_BYTES and run `etcdctl alarm disarm`");
    case StoreFault::Kind::kFailed:
      break;
  }
  return make_problem(
      pb::PROBLEM_CAUSE_METADATA_STORE_FAILED, description,
      "repair the drive of its database, or restore its access to a majority of the etcd members");
}

// The reports of all targets about one manager.
struct ManagerReports {
  const pb::ManagerLink* working_link = nullptr;
  const pb::ManagerLink* failed_link = nullptr;
  NameSet failed_targets;
};

std::map<std::string, ManagerReports> group_reports_by_manager(const ClusterState& state,
                                                               const Observations& observations) {
  // A target that started after a manager stopped knows only its address.
  std::map<std::string_view, std::string> names_by_address;
  for (const auto& [id, session] : observations.sessions) {
    for (const pb::ManagerLink& link : session.manager_links) {
      std::string& name = names_by_address.try_emplace(link.address(), link.address()).first->second;
      if (!link.manager_name().empty()) name = link.manager_name();
    }
  }
  std::map<std::string, ManagerReports> managers;
  for (const auto& [id, shard] : state.shards) {
    const auto session = observations.sessions.find(id);
    if (shard.is_unresponsive || session == observations.sessions.end()) continue;
    for (const pb::ManagerLink& link : session->second.manager_links) {
      if (link.error_message().empty() && link.manager_name().empty()) continue;
      ManagerReports& reports = managers[names_by_address.at(link.address())];
      (link.error_message().empty() ? reports.working_link : reports.failed_link) = &link;
      if (!link.error_message().empty()) reports.failed_targets.insert(shard.target->get_name());
    }
  }
  return managers;
}

void add_link_problem(const std::string& name, const ManagerReports& reports, ProblemList& problems) {
  const pb::ManagerLink& link = *reports.failed_link;
  const std::string failure =
      fmt::format("{} cannot reach manager {} at {}: {}", format_names("target", reports.failed_targets),
                  name, quote_text(link.address()), quote_text(link.error_message()));
  if (is_resolution_error(link.error_message())) {
    problems.add_problem(pb::PROBLEM_CAUSE_DNS_FAILURE, "a DNS lookup fails, so " + failure,
                         "repair the DNS record or the resolver, or correct `managers` on those targets",
                         {.key = name, .targets = reports.failed_targets});
  } else if (reports.working_link != nullptr) {
    problems.add_problem(pb::PROBLEM_CAUSE_MANAGER_UNREACHABLE, failure,
                         "check the route and firewall between them, and `managers` on those targets",
                         {.key = name, .targets = reports.failed_targets});
  } else {
    problems.add_problem(
        pb::PROBLEM_CAUSE_MANAGER_DOWN,
        fmt::format("standby manager {} is down: {}", name, quote_text(link.error_message())),
        fmt::format("start it, or remove {} from `managers` on the targets and nodes",
                    quote_text(link.address())),
        {.key = name});
  }
}

}  // namespace

std::optional<pb::Problem> find_store_problem(const MetadataStore& store, const std::string& manager_name) {
  for (const StoreFault& fault : store.list_faults()) {
    if (fault.kind != StoreFault::Kind::kMemberDown) return describe_fault(fault, manager_name);
  }
  return std::nullopt;
}

void add_store_problems(const MetadataStore& store, const std::string& manager_name, ProblemList& problems) {
  for (const StoreFault& fault : store.list_faults())
    problems.add_problem(describe_fault(fault, manager_name), {.key = fault.subject});
  if (const auto description = store.describe_slow_writes()) {
    problems.add_problem(pb::PROBLEM_CAUSE_ETCD_SLOW, *description,
                         "check the drives and the network of the etcd members");
  }
  for (const std::string& description : store.list_foreign_members()) {
    problems.add_problem(pb::PROBLEM_CAUSE_ETCD_MEMBER_FOREIGN, description + ", and is not used",
                         "stop it, and add it again with `twinblock cluster replace-etcd-member`",
                         {.key = description});
  }
}

void add_managers(const ClusterState& state, const Observations& observations, pb::ClusterStatus& status,
                  ProblemList& problems) {
  std::map<std::string, ManagerReports> managers = group_reports_by_manager(state, observations);
  const pb::ManagerLink*& leader_link = managers[state.options.manager_name].working_link;
  pb::ManagerLink own_link;
  own_link.set_address(leader_link != nullptr ? leader_link->address() : state.options.listen_address);
  own_link.set_version(get_version());
  leader_link = &own_link;
  for (const auto& [name, reports] : managers) {
    const pb::ManagerLink& link =
        *(reports.working_link != nullptr ? reports.working_link : reports.failed_link);
    pb::ManagerStatus& manager = *status.add_managers();
    manager.set_id(name);
    manager.set_address(link.address());
    manager.set_state(reports.working_link != nullptr ? "up" : "down");
    manager.set_leader(&link == &own_link);
    manager.set_version(link.version());
    if (reports.failed_link != nullptr) add_link_problem(name, reports, problems);
    if (reports.working_link == nullptr || !link.has_store_problem()) continue;
    const pb::Problem& problem = link.store_problem();
    const bool is_full = problem.cause() == pb::PROBLEM_CAUSE_METADATA_STORE_FULL;
    problems.add_problem(is_full ? problem.cause() : pb::PROBLEM_CAUSE_METADATA_STORE_FAILED,
                         problem.description(), problem.action(), {.key = name});
  }
}

}  // namespace twinblock::manager
