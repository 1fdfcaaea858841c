#include "manager/volumes/attachment_evidence.h"

#include <fmt/format.h>

namespace twinblock::manager {
namespace {

std::set<std::string> list_unregistered_targets(const Volume& volume) {
  std::set<std::string> names;
  for (const Group* group : volume.groups) {
    for (const ReplicaAssignment& assignment : group->assignments) {
      if (assignment.replica != nullptr && !assignment.drive->has_been_reachable)
        names.insert(assignment.drive->target->get_name());
    }
  }
  return names;
}

}  // namespace

Task<Status> wait_for_complete_attachment_list(ClusterState& state, std::shared_ptr<Volume> volume,
                                               TimePoint deadline) {
  while (!volume->is_deleted) {
    const std::set<std::string> names = list_unregistered_targets(*volume);
    if (names.empty()) break;
    if (co_await state.group_changes.wait(deadline)) continue;
    co_return make_error(
        ErrorCode::kUnavailable,
        "volume {} may have an attachment that only {} know, which have not reported to this "
        "leader; bring them back, or run `twinblock volume salvage` if they are lost permanently",
        volume->get_name(), fmt::join(names, ", "));
  }
  co_return Status();
}

Task<Status> wait_for_all_attachments_of_node(ClusterState& state, std::string node_name,
                                              TimePoint deadline) {
  std::vector<std::shared_ptr<Volume>> volumes;
  for (const auto& [id, volume] : state.volumes) {
    const auto& allowed_nodes = volume->get_record().allowed_nodes();
    if (allowed_nodes.empty() || std::ranges::count(allowed_nodes, node_name) > 0) volumes.push_back(volume);
  }
  for (const std::shared_ptr<Volume>& volume : volumes)
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await wait_for_complete_attachment_list(state, volume, deadline));
  co_return Status();
}

}  // namespace twinblock::manager
