#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "manager/state/cluster_state.h"
#include "protocol/problem.h"

namespace twinblock::manager {

using GroupList = std::vector<const Group*>;
using NameSet = std::set<std::string>;

// What a problem concerns.
struct ProblemScope {
  std::string key{};  // Distinguishes the problems of one cause.
  NameSet targets{};
  NameSet nodes{};
  GroupList groups{};                    // All their volumes are affected,
  std::vector<const Volume*> volumes{};  // and these.
};

ProblemScope make_drive_scope(const Drive& drive);
// Includes groups that have failed over, until they are whole again.
ProblemScope make_target_scope(const Target& target);

// Such as "node a" or "12 nodes (a, b, c, ...)".
std::string format_names(std::string_view noun, const NameSet& names);

// Valid until the cluster state changes.
class ProblemList {
 public:
  void add_problem(pb::Problem problem, ProblemScope scope = {});
  void add_problem(pb::ProblemCause cause, std::string description, std::string action,
                   ProblemScope scope = {}) {
    add_problem(make_problem(cause, std::move(description), std::move(action)), std::move(scope));
  }
  // Puts `problem` first, and removes those with a wait cause.
  void replace_waits(pb::Problem problem);
  void remove_other_problems(const std::string& volume_name);

  void add_to_status(pb::ClusterStatus& status) const;
  // Empty if no problem has this Problem.id.
  std::vector<const Volume*> list_affected_volumes(uint32_t problem_id) const;

 private:
  struct Entry {
    pb::Problem problem;
    ProblemScope scope;
  };

  std::vector<Entry> entries_;
};

}  // namespace twinblock::manager
