#include "manager/status/problem_list.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/checksum.h"

namespace twinblock::manager {
namespace {

constexpr size_t kMaxListedVolumeCount = 20;
constexpr size_t kMaxFormattedNameCount = 3;

std::vector<const Volume*> list_volumes(const ProblemScope& scope) {
  boost::unordered_flat_set<VolumeId> ids;
  std::vector<const Volume*> volumes;
  for (const Volume* volume : scope.volumes) {
    if (ids.insert(volume->get_id()).second) volumes.push_back(volume);
  }
  for (const Group* group : scope.groups) {
    for (const auto& [id, volume] : group->volumes) {
      if (ids.insert(id).second) volumes.push_back(volume);
    }
  }
  return volumes;
}

}  // namespace

ProblemScope make_drive_scope(const Drive& drive) {
  ProblemScope scope{.key = drive.get_uuid(), .targets = {drive.target->get_name()}};
  for (const auto& [id, group] : drive.groups) scope.groups.push_back(group);
  return scope;
}

ProblemScope make_target_scope(const Target& target) {
  ProblemScope scope{.key = target.get_name(), .targets = {target.get_name()}};
  for (const auto& [uuid, drive] : target.drives) {
    for (const auto& [id, group] : drive->groups) scope.groups.push_back(group);
  }
  return scope;
}

std::string format_names(std::string_view noun, const NameSet& names) {
  if (names.size() == 1) return fmt::format("{} {}", noun, *names.begin());
  const auto end = std::ranges::next(names.begin(), kMaxFormattedNameCount, names.end());
  return fmt::format("{} {}s ({}{})", names.size(), noun, fmt::join(names.begin(), end, ", "),
                     end == names.end() ? "" : ", ...");
}

void ProblemList::add_problem(pb::Problem problem, ProblemScope scope) {
  const std::string identity = fmt::format("{} {} {}", static_cast<int>(problem.cause()),
                                           static_cast<int>(problem.wait_cause()), scope.key);
  problem.set_id(std::max(compute_crc32c(to_bytes(identity)), 1U));
  entries_.push_back({std::move(problem), std::move(scope)});
}

void ProblemList::replace_waits(pb::Problem problem) {
  std::erase_if(entries_,
                [](const Entry& entry) { return entry.problem.wait_cause() != pb::WAIT_CAUSE_NONE; });
  add_problem(std::move(problem));
  std::ranges::rotate(entries_, entries_.end() - 1);
}

void ProblemList::remove_other_problems(const std::string& volume_name) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return std::ranges::count(list_volumes(entry.scope), volume_name, &Volume::get_name) == 0;
  });
}

void ProblemList::add_to_status(pb::ClusterStatus& status) const {
  for (const Entry& entry : entries_) {
    pb::Problem& problem = *status.add_problems() = entry.problem;
    problem.mutable_targets()->Add(entry.scope.targets.begin(), entry.scope.targets.end());
    problem.mutable_nodes()->Add(entry.scope.nodes.begin(), entry.scope.nodes.end());
    const std::vector<const Volume*> volumes = list_volumes(entry.scope);
    problem.set_volume_count(volumes.size());
    for (const Volume* volume : std::span(volumes).first(std::min(volumes.size(), kMaxListedVolumeCount)))
      problem.add_volumes(volume->get_name());
    std::ranges::sort(*problem.mutable_volumes());
  }
  summarize_problems(status);
}

std::vector<const Volume*> ProblemList::list_affected_volumes(uint32_t problem_id) const {
  for (const Entry& entry : entries_) {
    if (entry.problem.id() == problem_id) return list_volumes(entry.scope);
  }
  return {};
}

}  // namespace twinblock::manager
