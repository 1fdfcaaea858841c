#pragma once

#include <optional>

#include "io/metadata_store.h"
#include "manager/status/observations.h"
#include "manager/status/problem_list.h"

namespace twinblock::manager {

// The fault of its store that keeps this manager from leading, if any.
std::optional<pb::Problem> find_store_problem(const MetadataStore& store, const std::string& manager_name);
void add_store_problems(const MetadataStore& store, const std::string& manager_name, ProblemList& problems);

// Adds the leader, and the standbys as the targets see them.
void add_managers(const ClusterState& state, const Observations& observations, pb::ClusterStatus& status,
                  ProblemList& problems);

}  // namespace twinblock::manager
