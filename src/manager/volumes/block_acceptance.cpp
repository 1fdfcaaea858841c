#include "manager/volumes/block_acceptance.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "manager/groups/lost_blocks.h"

namespace twinblock::manager {
namespace {

using RangeList = google::protobuf::RepeatedPtrField<pb::LostRange>;
using Requests = std::vector<std::pair<Group*, std::shared_ptr<Group::AcceptanceRequest>>>;

// Fails if a serving epoch that was planned for `request` omits the acceptance.
Status check_acceptance_started(const Group& group, const Group::AcceptanceRequest& request) {
  const pb::GroupRecord& record = group.get_active();
  if (request.has_result() || record.epoch() <= request.previous_epoch ||
      record.phase() != pb::GROUP_PHASE_SERVING || record.has_block_acceptance())
    return {};
  const Drive* drive = find_unread_version_holder(group, record);
  return make_error(
      ErrorCode::kBusy,
      "group {} cannot read its replica on {} yet, which may have newer versions, so only other "
      "groups may have accepted blocks; repeat the command after the rebuild, or stop that "
      "target to give up those versions",
      record.group_id(), drive == nullptr ? "a returned target" : drive->target->get_name());
}

Status check_groups(const Volume& volume, const Requests& requests) {
  if (volume.is_deleted) return make_error(ErrorCode::kNotFound, "volume {} was deleted", volume.get_name());
  for (const auto& [group, request] : requests) {
    TWINBLOCK_RETURN_IF_ERROR(check_acceptance_started(*group, *request));
    if (group->health != Health::kUnavailable) continue;
    return make_error(ErrorCode::kBusy,
                      "group {} is unavailable, so only some blocks may have been accepted; check `twinblock "
                      "cluster status`, and repeat the command",
                      to_integer(group->get_id()));
  }
  return {};
}

// Returns the bytes that `ranges` stand for.
uint64_t append_ranges(const RangeList& ranges, RangeList& list) {
  list.MergeFrom(ranges);
  uint64_t size_bytes = 0;
  for (const pb::LostRange& range : ranges)
    size_bytes += range.may_include_intact_blocks() ? range.lost_bytes() : range.size_bytes();
  return size_bytes;
}

Status add_results(const Volume& volume, const Requests& requests, pb::AdminReply& reply) {
  uint64_t accepted_bytes = 0;
  uint64_t lost_bytes = 0;
  uint64_t deferred_bytes = 0;
  for (const auto& [group, request] : requests) {
    const pb::AcceptanceResult& result = request->result;
    accepted_bytes += append_ranges(result.accepted_ranges(), *reply.mutable_accepted_ranges());
    lost_bytes += append_ranges(result.lost_ranges(), *reply.mutable_lost_ranges());
    deferred_bytes += result.deferred_block_count() * kBlockSize;
  }
  for (RangeList* ranges : {reply.mutable_accepted_ranges(), reply.mutable_lost_ranges()})
    std::ranges::sort(*ranges, {}, &pb::LostRange::offset_bytes);
  std::string message =
      fmt::format("accepted {} bytes of volume {}, which may be old data", accepted_bytes, volume.get_name());
  spdlog::warn("{}", message);
  for (const auto& [group, request] : requests) {
    if (!request->result.is_out_of_space()) continue;
    return make_error(
        ErrorCode::kNoSpace,
        "{}; a drive of group {} is too full for the rest, so free space or add drives, and repeat "
        "the command",
        message, to_integer(group->get_id()));
  }
  if (lost_bytes > 0) {
    message +=
        fmt::format("; {} bytes have no acceptable version, and `twinblock volume verify {}` lists them",
                    lost_bytes, volume.get_name());
  }
  if (deferred_bytes > 0) {
    message +=
        fmt::format("; {} bytes may have a write in flight, so detach the writers and repeat the command",
                    deferred_bytes);
  }
  reply.set_message(std::move(message));
  return {};
}

}  // namespace

Status check_acceptance_support(const ClusterState& state) {
  if (state.get_feature_level() >= FeatureLevel::kLevel3) return {};
  return {ErrorCode::kBusy,
          "--accept-unproven-blocks needs feature level 3; upgrade all managers and targets, and remove the "
          "lost targets"};
}

void record_acceptance_start(const Volume& volume, CommandExecution execution) {
  if (execution.is_resumed) return;
  for (const Group* group : volume.groups)
    (*execution.record.mutable_acceptance_epochs())[group->get_active().group_id()] =
        group->stored->last_epoch + 1;
}

Task<Status> accept_unproven_blocks(ClusterState& state, std::shared_ptr<Volume> volume,
                                    pb::StoredCommand command, pb::AdminReply& reply) {
  // A record names one volume, so the commands for volumes that share a group run in turn.
  const auto is_busy = [](const Group* group) { return !group->acceptance_request.expired(); };
  while (std::ranges::any_of(volume->groups, is_busy))
    co_await state.group_changes.wait(state.environment.get_time() + 1s);
  Requests requests;
  for (Group* group : volume->groups) {
    const auto first_epoch = command.acceptance_epochs().find(group->get_active().group_id());
    if (first_epoch == command.acceptance_epochs().end() || !group->has_data()) continue;
    const auto request = std::make_shared<Group::AcceptanceRequest>();
    request->acceptance.set_volume_id(to_integer(volume->get_id()));
    request->acceptance.set_first_epoch(first_epoch->second);
    request->previous_epoch = group->stored->last_epoch;
    group->acceptance_request = request;
    group->is_epoch_requested = true;
    state.wake_group(*group);
    requests.emplace_back(group, request);
  }
  const auto is_complete = [](const auto& entry) {
    const auto& [group, request] = entry;
    return request->has_result() && group->is_serving() && !group->get_active().has_block_acceptance();
  };
  while (!std::ranges::all_of(requests, is_complete)) {
    TWINBLOCK_CO_RETURN_IF_ERROR(check_groups(*volume, requests));
    co_await state.group_changes.wait();
  }
  co_return add_results(*volume, requests, reply);
}

}  // namespace twinblock::manager
