#include "manager/placement/extent_builder.h"

#include <limits>
#include <numeric>

#include "manager/placement/drive_ranking.h"
#include "manager/placement/free_space.h"
#include "manager/placement/source_balance.h"
#include "manager/placement/stripe_positions.h"

namespace twinblock::manager {
namespace {

// Even a nearly empty drive gets this many groups, so that its load spreads out when it fails.
constexpr uint32_t kMinGroupsPerDrive = 4;
// Groups are never deleted, so without this limit each replaced drive would add kMinGroupsPerDrive
// permanently.
constexpr size_t kMaxEmptyGroupCount = 16;
constexpr uint64_t kMaxColumnCount = 16384;
// Unless its user has set the width, a stripe position continues on other drives after this many full groups.
// One drive is the source of their rebuild.
constexpr uint64_t kMaxDefaultPositionGroupCount = 4;

uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

struct ExtentShape {
  uint64_t column_count = 0;
  uint64_t column_bytes = 0;
};

ExtentShape choose_shape(const ClusterState& state, const PoolCapacity& capacity,
                         const pb::VolumeRecord& volume, uint64_t size_bytes) {
  const uint64_t unit_count = divide_rounding_up(size_bytes, kStripeUnitBytes);
  const uint64_t width = get_stripe_width(state, volume);
  uint64_t column_count = std::max(divide_rounding_up(size_bytes, capacity.get_group_limit_bytes()), width);
  // A multiple of the width gives each stripe position the same load. It also adds groups, and a large
  // discard takes space in each, so it is not the default.
  if (volume.stripe_width() != 0) column_count = divide_rounding_up(column_count, width) * width;
  column_count = std::min(column_count, unit_count);
  return {column_count, divide_rounding_up(unit_count, column_count) * kStripeUnitBytes};
}

bool accepts_volumes(const Group& group) {
  if (group.stored->is_missing || group.stored->move_source != nullptr ||
      std::ssize(group.allocations) != group.get_copy_count()) {
    return false;
  }
  // The pending epoch of an empty group may call blank drives in_sync, so data must wait for its activation.
  return group.get_active().epoch() == 0 ||
         (!group.needs_epoch() && group.count_running_copies() == group.get_copy_count());
}

// Places the columns of one extent, and takes them back unless commit() is called.
class ExtentBuilder {
 public:
  ExtentBuilder(ClusterState& state, const ExtentContext& context, const pb::VolumeRecord& volume,
                uint64_t column_bytes)
      : state_(state),
        volume_(volume),
        group_limit_bytes_(context.capacity.get_group_limit_bytes()),
        column_bytes_(column_bytes),
        copy_count_(volume.copy_count()),
        filter_(context.capacity.make_column_filter(column_bytes, copy_count_)),
        ranking_(state, volume.affinity(), &context),
        last_group_id_(state.cluster->last_group_id()),
        positions_(get_stripe_width(state, volume)) {
    for (const pb::VolumeExtent& extent : volume.extents()) {
      for (size_t index = 0; const uint32_t group_id : extent.group_ids())
        positions_[index++ % positions_.size()].add_column(*state.find_group(group_id),
                                                           get_column_bytes(extent));
    }
    for (const Position& position : positions_) add_used_drives(position);
  }
  ExtentBuilder(const ExtentBuilder&) = delete;
  ExtentBuilder& operator=(const ExtentBuilder&) = delete;

  ~ExtentBuilder() {
    for (Group* group : columns_) {
      charge_group(*group, -static_cast<int64_t>(column_bytes_));
      if (is_new(*group)) state_.discard_new_group(*group);
    }
  }

  bool add_column(bool keeps_width) {
    const Position& position = get_next_position();
    Group* group = keeps_width && can_continue(position) ? choose_group_on(position.drives) : nullptr;
    return add_column_to(group == nullptr ? choose_group() : group);
  }

  bool add_column_on(const DriveList& drives) {
    return accepts_drives(drives) && add_column_to(choose_group_on(drives));
  }

  pb::VolumeExtent commit() {
    pb::VolumeExtent extent;
    extent.set_column_block_count(column_bytes_ / kBlockSize);
    for (Group* group : columns_) {
      extent.add_group_ids(to_integer(group->get_id()));
      if (is_new(*group)) state_.wake_group(*group);
    }
    state_.edit_cluster().set_last_group_id(last_group_id_);
    columns_.clear();
    return extent;
  }

 private:
  // The last drives of a stripe position, and the bytes that it has on them.
  struct Position {
    DriveList drives;
    uint64_t size_bytes = 0;

    // Returns whether the drives have changed.
    bool add_column(const Group& group, uint64_t column_bytes) {
      const bool is_changed = drives.empty() || !is_allocated_on(group, drives);
      if (is_changed) *this = {list_allocated_drives(group)};
      size_bytes += column_bytes;
      return is_changed;
    }
  };

  Position& get_next_position() { return positions_[columns_.size() % positions_.size()]; }

  bool add_column_to(Group* group) {
    if (group == nullptr) return false;
    Position& position = get_next_position();
    charge_group(*group, static_cast<int64_t>(column_bytes_));
    columns_.push_back(group);
    used_groups_.insert(group->get_id());
    if (position.add_column(*group, column_bytes_)) add_used_drives(position);
    return true;
  }

  void charge_group(Group& group, int64_t size_bytes) {
    state_.add_provisioned_bytes(group, size_bytes);
    charge_lagging_drives(state_, group, size_bytes);
  }

  void add_used_drives(const Position& position) {
    for (const Drive* drive : position.drives) {
      ranking_.add_used_drive(*drive, 1);
      ranking_.add_affinity_target(*drive);
    }
  }

  bool can_continue(const Position& position) const {
    if (volume_.stripe_width() == 0 &&
        (position.size_bytes + column_bytes_ > kMaxDefaultPositionGroupCount * group_limit_bytes_ ||
         get_source_penalty(state_, position.drives, column_bytes_, Pairing::kExisting) > 0))
      return false;
    return accepts_drives(position.drives);
  }

  bool accepts_drives(const DriveList& drives) const {
    DestinationFilter filter = filter_;
    for (Drive* drive : drives) {
      if (!filter.accepts_drive(*drive, state_.get_time())) return false;
      filter.members.push_back(drive);
    }
    return filter.members.size() == copy_count_;
  }

  bool is_new(const Group& group) const {
    return to_integer(group.get_id()) > state_.cluster->last_group_id();
  }

  bool has_free_space(const Drive& drive) const { return filter_.accepts_drive(drive, state_.get_time()); }

  double get_score(const Drive& drive) const { return ranking_.get_score(drive); }

  // A move can follow only one affinity, so two share a group only on a drive that has too many groups.
  bool has_other_affinity(const Group& group) const {
    return !volume_.affinity().empty() &&
           group.allocations.front().drive->replica_count < 2 * kGroupsPerDrive &&
           std::ranges::any_of(
               sample_volumes(group),
               [&](const Volume* volume) {
                 const std::string& affinity = volume->get_record().affinity();
                 return !affinity.empty() && affinity != volume_.affinity();
               });
  }

  bool is_below_size_limit(const Group& group) const {
    return group.provisioned_bytes + column_bytes_ <= group_limit_bytes_;
  }

  bool can_hold_column(const Group& group) const {
    return is_below_size_limit(group) && group.get_active().copy_count() == copy_count_ &&
           !used_groups_.contains(group.get_id()) &&
           std::ranges::all_of(
               group.allocations,
               [&](const Group::DriveAllocation& allocation) { return has_free_space(*allocation.drive); }) &&
           (!filter_.needs_distinct_rack || count_racks(list_allocated_drives(group)) == copy_count_) &&
           accepts_volumes(group) && !has_other_affinity(group) &&
           // M6. A resize would reuse the segment indexes of the other history.
           group.get_active().retained_segments().empty();
  }

  double get_score(const Group& group) const {
    double score = std::numeric_limits<double>::lowest();
    for (const Group::DriveAllocation& allocation : group.allocations)
      score = std::max(score, get_score(*allocation.drive));
    return score + ranking_.get_affinity_penalty(group) +
           get_source_penalty(state_, list_allocated_drives(group), column_bytes_, Pairing::kExisting);
  }

  std::pair<Group*, double> choose_existing_group(const DriveList& drives) const {
    const Drive& first = *drives.front();
    std::pair<Group*, double> best{nullptr, 0};
    double best_rank = 0;
    for (const auto& [id, group] : first.groups) {
      if (!is_below_size_limit(*group) || !is_allocated_on(*group, drives) ||
          !std::ranges::all_of(group->allocations,
                               [](const auto& allocation) { return allocation.drive->load_key.has_value(); }))
        continue;
      const double score = get_score(*group);
      const double rank = score + std::max(get_physical_share(*group, first) - kGroupScore, 0.0) -
                          get_fit_bonus(*group, first);
      // The last condition costs a dozen cache misses, so only a group that would win gets to it.
      if ((best.first != nullptr && rank >= best_rank) || !can_hold_column(*group)) continue;
      best = {group, score};
      best_rank = rank;
    }
    return best;
  }

  // Filling the fullest group first keeps the others free for large columns.
  double get_fit_bonus(const Group& group, const Drive& drive) const {
    if (!balances_sources(drive)) return 0;
    return kGroupScore / 2 * static_cast<double>(group.provisioned_bytes) /
           static_cast<double>(group_limit_bytes_);
  }

  // The fraction of `drive` that the group can fill with one more column. It exceeds kGroupScore only with
  // overcommit, or on a small drive.
  double get_physical_share(const Group& group, const Drive& drive) const {
    return static_cast<double>(group.provisioned_bytes + column_bytes_) /
           static_cast<double>(drive.stored->capacity_bytes());
  }

  // Data moves in whole groups, so a drive gets kGroupsPerDrive of them before any outgrows its share.
  bool should_reuse(const Group& group, const Drive& first) const {
    const bool is_large = group.provisioned_bytes > 0 && get_physical_share(group, first) > kGroupScore;
    return first.replica_count >= (is_large ? kGroupsPerDrive : kMinGroupsPerDrive);
  }

  // Returns null unless the least provisioned drives have at least kMaxEmptyGroupCount usable empty groups.
  Group* choose_surplus_group() const {
    boost::container::flat_map<GroupId, Group*> empty_groups;
    size_t candidate_count = 0;
    for (const auto& [key, drive] : state_.placeable_drives) {
      for (const auto& [id, group] : drive->groups) {
        if (group->provisioned_bytes == 0 && can_hold_column(*group) &&
            ranking_.get_affinity_penalty(*group) == 0)
          empty_groups.emplace(id, group);
      }
      if (++candidate_count == kCandidateCount) break;
    }
    if (empty_groups.size() < kMaxEmptyGroupCount) return nullptr;
    return std::ranges::min_element(empty_groups, {},
                                    [&](const auto& entry) { return get_score(*entry.second); })
        ->second;
  }

  // Prefers targets that share few groups with `first`, so that a rebuild has many sources.
  DriveList choose_members(Drive& first) const {
    boost::container::flat_map<const Target*, int> shared_counts;  // Never iterated.
    for (const auto& [id, group] : first.groups) {
      for (const Group::DriveAllocation& allocation : group->allocations)
        ++shared_counts[allocation.drive->target];
    }
    DestinationFilter filter = filter_;
    filter.members = {&first};
    for (DriveRanking ranking = ranking_; filter.members.size() < copy_count_;) {
      ranking.add_affinity_target(*filter.members.back());
      Drive* drive = ranking.choose_drive(filter, [&](const Drive& candidate) {
        return kGroupScore * shared_counts[candidate.target] + filter.get_rack_penalty(candidate);
      });
      if (drive == nullptr) return {};
      filter.members.push_back(drive);
    }
    return filter.members;
  }

  // Whether the drive can share the column with some mirror of its target without a source penalty.
  bool has_source_room(const Drive& drive) const {
    return !balances_sources(drive) ||
           drive.mirrored_bytes.size() < drive.target->shared_group_counts.size() ||
           std::ranges::any_of(
               drive.mirrored_bytes,
               [&](const auto& entry) {
                 return get_source_penalty(state_, drive, *entry.first, column_bytes_, Pairing::kExisting) ==
                        0;
               });
  }

  // An existing group wins unless a new one would be much better balanced.
  Group* choose_group() {
    Drive* const best_drive = ranking_.choose_drive(
        filter_, [&](const Drive& drive) { return has_source_room(drive) ? 0 : kGroupScore; });
    if (best_drive == nullptr) return nullptr;
    Drive& first = *best_drive;
    constexpr double kTolerance = 2 * kGroupScore;
    const auto [existing_group, existing_score] = choose_existing_group({&first});
    const bool can_reuse = existing_group != nullptr && should_reuse(*existing_group, first);
    if (can_reuse && existing_score <= get_score(first) + kTolerance) return existing_group;
    const DriveList members = choose_members(first);
    if (members.empty() ||
        (can_reuse &&
         existing_score <= get_score(*members.back()) +
                               get_source_penalty(state_, members, column_bytes_, Pairing::kNew) +
                               kTolerance)) {
      return existing_group;
    }
    if (Group* group = choose_surplus_group()) return group;
    return last_group_id_ == UINT32_MAX ? existing_group : create_group(members);
  }

  Group* choose_group_on(const DriveList& drives) {
    Group* group = choose_existing_group(drives).first;
    const bool can_reuse = group != nullptr && should_reuse(*group, *drives.front());
    return can_reuse || last_group_id_ == UINT32_MAX ? group : create_group(drives);
  }

  Group* create_group(const DriveList& members) {
    Group& group = state_.add_group(GroupId{++last_group_id_}, copy_count_);
    state_.edit_group(group).initial_copy_count = copy_count_;
    std::vector<Group::DriveAllocation> allocations;
    for (Drive* drive : members) {
      state_.add_assignment(group, *drive);
      allocations.push_back({drive, false});
    }
    state_.set_allocations(group, std::move(allocations), 0);
    return &group;
  }

  ClusterState& state_;
  const pb::VolumeRecord& volume_;
  uint64_t group_limit_bytes_;
  uint64_t column_bytes_;
  uint32_t copy_count_;
  DestinationFilter filter_;
  DriveRanking ranking_;
  uint32_t last_group_id_;
  std::vector<Position> positions_;
  std::vector<Group*> columns_;
  boost::container::flat_set<GroupId> used_groups_;
};

}  // namespace

std::optional<pb::VolumeExtent> build_extent(ClusterState& state, const PoolCapacity& capacity,
                                             PoolMedians& medians, const pb::VolumeRecord& volume,
                                             uint64_t size_bytes) {
  const auto [column_count, column_bytes] = choose_shape(state, capacity, volume, size_bytes);
  if (column_count > kMaxColumnCount) return std::nullopt;
  medians.prepare_extent(column_bytes, column_count * volume.copy_count());
  const ExtentContext context{
      capacity, medians.get_used_fraction(),
      std::min<uint64_t>(get_stripe_width(state, volume), column_count) * volume.copy_count()};
  // The columns of a stripe position can leave the last free space on too few targets.
  for (const bool keeps_width : {true, false}) {
    ExtentBuilder builder(state, context, volume, column_bytes);
    uint64_t placed_count = 0;
    while (placed_count < column_count && builder.add_column(keeps_width)) ++placed_count;
    if (placed_count == column_count) return builder.commit();
  }
  // So can the preferences of the ranking.
  FreeSpace space(state, capacity, volume.copy_count());
  if (!space.can_hold(column_count, column_bytes)) return std::nullopt;
  ExtentBuilder builder(state, context, volume, column_bytes);
  for (uint64_t index = 0; index < column_count; ++index) {
    if (!builder.add_column_on(space.take_drives(column_bytes))) return std::nullopt;
  }
  return builder.commit();
}

uint64_t find_largest_extent_bytes(const ClusterState& state, const PoolCapacity& capacity,
                                   const pb::VolumeRecord& volume, uint64_t max_bytes) {
  constexpr int kStepShift = 20;
  const FreeSpace space(state, capacity, volume.copy_count());
  uint64_t accepted_mib = 0;
  for (uint64_t refused_mib = (max_bytes >> kStepShift) + 1; refused_mib - accepted_mib > 1;) {
    const uint64_t size_mib = std::midpoint(accepted_mib, refused_mib);
    const auto [column_count, column_bytes] = choose_shape(state, capacity, volume, size_mib << kStepShift);
    (column_count <= kMaxColumnCount && space.can_hold(column_count, column_bytes) ? accepted_mib
                                                                                   : refused_mib) = size_mib;
  }
  return accepted_mib << kStepShift;
}

}  // namespace twinblock::manager
