#include "protocol/problem.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/erase.hpp>
#include <map>

namespace twinblock {

pb::Severity get_severity(pb::ProblemCause cause) {
  switch (cause) {
    case pb::PROBLEM_CAUSE_NO_LEADER:
    case pb::PROBLEM_CAUSE_METADATA_UNUSABLE:
    case pb::PROBLEM_CAUSE_METADATA_STORE_FULL:
    case pb::PROBLEM_CAUSE_METADATA_STORE_FAILED:
    case pb::PROBLEM_CAUSE_NO_QUORUM:
    case pb::PROBLEM_CAUSE_CLUSTER_STOPPED:
    case pb::PROBLEM_CAUSE_GROUPS_UNAVAILABLE:
    case pb::PROBLEM_CAUSE_GROUPS_UNWRITABLE:
    case pb::PROBLEM_CAUSE_TORN_BLOCKS:
    case pb::PROBLEM_CAUSE_LOST_BLOCKS:
    case pb::PROBLEM_CAUSE_FILE_SYSTEM_FULL:
    case pb::PROBLEM_CAUSE_WRITES_OUT_OF_SPACE:
    case pb::PROBLEM_CAUSE_IO_ERRORS:
      return pb::SEVERITY_CRITICAL;
    case pb::PROBLEM_CAUSE_PLANNED_STOP:
    case pb::PROBLEM_CAUSE_REBUILD_DEFERRED:
      return pb::SEVERITY_NOTICE;
    default:
      return pb::SEVERITY_WARNING;
  }
}

pb::Problem make_problem(pb::ProblemCause cause, std::string description, std::string action) {
  pb::Problem problem;
  problem.set_cause(cause);
  problem.set_description(std::move(description));
  problem.set_action(std::move(action));
  return problem;
}

void summarize_problems(pb::ClusterStatus& status) {
  auto& problems = *status.mutable_problems();
  std::multimap<pb::Severity, pb::Problem, std::greater<>> sorted_problems;
  for (pb::Problem& problem : problems) {
    const pb::Severity severity = std::max(problem.severity(), get_severity(problem.cause()));
    problem.set_severity(severity);
    sorted_problems.emplace(severity, std::move(problem));
  }
  problems.Clear();
  for (auto& [severity, problem] : sorted_problems) problems.Add(std::move(problem));
  status.set_problem_count(problems.size());
  status.set_worst_severity(problems.empty() ? pb::SEVERITY_NONE : problems[0].severity());
}

std::string get_cause_name(pb::ProblemCause cause) {
  return boost::to_lower_copy(boost::erase_first_copy(pb::ProblemCause_Name(cause), "PROBLEM_CAUSE_"));
}

std::string get_severity_name(pb::Severity severity) {
  return boost::to_lower_copy(boost::erase_first_copy(pb::Severity_Name(severity), "SEVERITY_"));
}

}  // namespace twinblock
