#include "scale/plan.h"

#include <cmath>

#include "protocol/volume_layout.h"
#include "scale/parallel.h"

namespace twinblock::scale {
namespace {

// A Pareto distribution with a mean of about 115 GB.
uint64_t draw_size_bytes(size_t volume_index) {
  const double size_bytes = 50e9 / std::pow(1 - Random(volume_index).draw_fraction(), 1 / 1.65);
  return static_cast<uint64_t>(std::min(size_bytes, 2e12)) / kBlockSize * kBlockSize + kBlockSize;
}

Task<Status> create_volume(ManagerConnection& manager, Plan& plan, size_t index) {
  PlannedVolume& volume = plan.volumes[index];
  volume = {fmt::format("volume-{}", index),
            index % 100 == 0,
            {},
            std::vector<int64_t>(plan.fault_targets.size(), -1)};
  pb::AdminRequest request;
  request.mutable_create_volume()->set_name(volume.name);
  request.mutable_create_volume()->set_size_bytes(draw_size_bytes(index));
  request.mutable_create_volume()->set_copy_count(2);
  auto reply = co_await manager.call_admin(request, kNoDeadline);
  if (!reply.is_ok()) co_return reply.get_status();

  const VolumeLayout layout(reply->volume().volume());
  for (const pb::GroupRecord& group : reply->groups()) {
    const std::vector<BlockRange> segments = layout.list_segments(GroupId{group.group_id()});
    volume.group_blocks.push_back(layout.get_volume_block(segments.front().segment, 0));
    for (const pb::Replica& replica : group.replicas()) {
      const size_t fault_target =
          std::ranges::find(plan.fault_targets, replica.target_name()) - plan.fault_targets.begin();
      if (fault_target == plan.fault_targets.size()) continue;
      volume.fault_target_blocks[fault_target] = static_cast<int64_t>(volume.group_blocks.back());
      plan.fault_target_segment_counts[fault_target] += segments.size();
    }
  }
  co_return Status();
}

}  // namespace

Task<Result<Plan>> create_volumes(Environment& environment, ManagerConnection& manager, size_t volume_count,
                                  std::vector<std::string> fault_targets) {
  Plan plan{std::vector<PlannedVolume>(volume_count), fault_targets,
            std::vector<uint64_t>(fault_targets.size())};
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await run_in_parallel(
      environment, volume_count, 256, [&](size_t index) { return create_volume(manager, plan, index); }));
  co_return plan;
}

}  // namespace twinblock::scale
