#pragma once

#include <string>

#include "protocol/admin.pb.h"

namespace twinblock {

// Each cause has one severity.
pb::Severity get_severity(pb::ProblemCause cause);
pb::Problem make_problem(pb::ProblemCause cause, std::string description, std::string action);
// Sorts the problems, worst first, and sets their count and the worst severity.
void summarize_problems(pb::ClusterStatus& status);

// As in JSON and metric labels, such as "target_down" and "warning".
std::string get_cause_name(pb::ProblemCause cause);
std::string get_severity_name(pb::Severity severity);

}  // namespace twinblock
