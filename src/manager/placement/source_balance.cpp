#include "manager/placement/source_balance.h"

#include "manager/placement/drive_ranking.h"

namespace twinblock::manager {
namespace {

// A drive should share at most this multiple of its mean with one mirror,
constexpr double kMaxSourceFactor = 1.1;
// or this fraction of the mean that it has when it is full. A lower one opens a group with every mirror
// early, and leaves none with room for a large column.
constexpr double kMinSourceLimitFraction = 0.9;
constexpr double kSecondGroupScore = kGroupScore;
// Above the tolerance with which a column reuses a group.
constexpr double kExcessSourceScore = 2.2 * kGroupScore;
constexpr double kExcessBytesWeight = 2;
// Both directions together stay below the score of a pair beyond mirror_target_limit.
constexpr double kMaxSourceScore = 3.9 * kGroupScore;

// The groups keep a lost drive as an assignment until they are fully replicated.
boost::container::flat_set<const Target*> list_sources(const Target& target) {
  boost::container::flat_set<const Target*> sources;
  for (const auto& [uuid, drive] : target.drives) {
    if (drive->is_reachable()) continue;
    for (const auto& [id, group] : drive->groups) {
      for (const ReplicaAssignment& assignment : group->assignments) {
        if (assignment.is_running() && is_in_sync(*assignment.replica))
          sources.insert(assignment.drive->target);
      }
    }
  }
  return sources;
}

}  // namespace

double get_source_penalty(const ClusterState& state, const Drive& source, const Target& mirror,
                          uint64_t added_bytes, Pairing pairing) {
  if (!balances_sources(source)) return 0;
  const auto entry = source.mirrored_bytes.find(&mirror);
  if (entry == source.mirrored_bytes.end()) return 0;
  const auto capacity_bytes = static_cast<double>(get_provisionable_bytes(state, source));
  const double limit_bytes = std::max(kMaxSourceFactor * static_cast<double>(source.provisioned_bytes),
                                      kMinSourceLimitFraction * capacity_bytes) /
                             static_cast<double>(source.target->shared_group_counts.size());
  const double excess_bytes = static_cast<double>(entry->second + added_bytes) - limit_bytes;
  const double penalty =
      (pairing == Pairing::kNew ? kSecondGroupScore : 0) +
      (excess_bytes > 0 ? kExcessSourceScore + kExcessBytesWeight * excess_bytes / capacity_bytes : 0);
  return std::min(penalty, kMaxSourceScore);
}

double get_source_penalty(const ClusterState& state, std::span<const Drive* const> drives,
                          uint64_t added_bytes, Pairing pairing) {
  double penalty = 0;
  for (const Drive* source : drives) {
    for (const Drive* mirror : drives) {
      if (mirror != source)
        penalty += get_source_penalty(state, *source, *mirror->target, added_bytes, pairing);
    }
  }
  return penalty;
}

bool RebuildSources::contains(const Group& group, const Target& target) {
  for (const ReplicaAssignment& lost : group.assignments) {
    if (lost.drive->is_reachable()) continue;
    const auto [entry, is_new] = sources_.try_emplace(lost.drive->target);
    if (is_new) entry->second = list_sources(*lost.drive->target);
    if (entry->second.contains(&target)) return true;
  }
  return false;
}

}  // namespace twinblock::manager
