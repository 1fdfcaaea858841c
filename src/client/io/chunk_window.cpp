#include "client/io/chunk_window.h"

#include <array>

#include "base/check.h"

namespace twinblock {

struct ChunkWindow::Request {
  Request(ChunkWindow& owner, GroupId id, uint64_t count, Priority request_priority)
      : window(owner), group_id(id), unit_count(count), priority(request_priority) {
    TWINBLOCK_CHECK(get_queue().emplace(priority.rank, this).second);
    window.waiting_group_ids_.insert(group_id);
  }
  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;
  // The next request resumes through the run queue, so a caller that acquires again at once still precedes
  // it.
  ~Request() {
    get_queue().erase(priority.rank);
    if (group.small_requests.empty() && group.large_requests.empty())
      window.waiting_group_ids_.erase(group_id);
    window.notify_admissible_request();
  }

  std::map<uint64_t, Request*>& get_queue() {
    return priority.is_small ? group.small_requests : group.large_requests;
  }

  ChunkWindow& window;
  GroupId group_id;
  uint64_t unit_count;
  Priority priority;
  GroupWindow& group = window.groups_.at(group_id);
  WaitQueue notification{window.environment_};
};

ChunkWindow::Slot::Slot(ChunkWindow& window, GroupWindow& group, uint64_t unit_count, bool is_small)
    : window_(window),
      group_(group),
      unit_count_(unit_count),
      common_unit_count_(group.is_stalled() ? 0 : unit_count) {
  group.units.take_units(unit_count, is_small);
  if (common_unit_count_ > 0) window.common_units_.take_units(unit_count, is_small);
  group.slots.push_back(*this);
  group.has_recent_large_chunk |= !is_small;
}

ChunkWindow::Slot::~Slot() {
  unlink();
  group_.units.free_count += unit_count_;
  release_common_units();
  window_.notify_admissible_request();
}

void ChunkWindow::UnitPool::take_units(uint64_t unit_count, bool is_small) {
  TWINBLOCK_CHECK(unit_count <= free_count);
  free_count -= unit_count;
  small_turn_count = is_small ? small_turn_count - std::min(small_turn_count, unit_count) : unit_count;
}

ChunkWindow::Request* ChunkWindow::UnitPool::select_request(Request* small_request,
                                                            Request* large_request) const {
  return large_request == nullptr || (small_request != nullptr && small_turn_count > 0) ? small_request
                                                                                        : large_request;
}

ChunkWindow::Request* ChunkWindow::find_admissible_request() const {
  const auto find_oldest = [](const std::map<uint64_t, Request*>& requests) {
    return requests.empty() ? nullptr : requests.begin()->second;
  };
  Request* small_request = nullptr;
  Request* large_request = nullptr;
  for (const GroupId group_id : waiting_group_ids_) {
    const GroupWindow& group = groups_.at(group_id);
    const std::array oldest_requests = {
        find_oldest(group.small_requests),
        group.admits_large_chunk() ? find_oldest(group.large_requests) : nullptr};
    // The group's turn reserves its own units. While it has enough, both classes compete for the common ones.
    Request* const next_request = group.units.select_request(oldest_requests[0], oldest_requests[1]);
    if (next_request == nullptr || next_request->unit_count > group.units.free_count) continue;
    if (group.is_stalled()) return next_request;
    for (Request* const request : oldest_requests) {
      if (request == nullptr || request->unit_count > group.units.free_count) continue;
      Request*& oldest = request->priority.is_small ? small_request : large_request;
      if (oldest == nullptr || request->priority.rank < oldest->priority.rank) oldest = request;
    }
  }
  Request* const request = common_units_.select_request(small_request, large_request);
  return request != nullptr && request->unit_count <= common_units_.free_count ? request : nullptr;
}

void ChunkWindow::notify_admissible_request() const {
  if (Request* const request = find_admissible_request()) request->notification.notify_one();
}

Task<std::unique_ptr<ChunkWindow::Slot>> ChunkWindow::acquire_slot(GroupId group_id, uint64_t unit_count,
                                                                   TimePoint deadline, Priority priority) {
  GroupWindow& group = groups_[group_id];
  if (waiting_group_ids_.empty() && !group.is_stalled() &&
      unit_count <= std::min(group.units.free_count, common_units_.free_count))
    co_return std::make_unique<Slot>(*this, group, unit_count, priority.is_small);
  Request request(*this, group_id, unit_count, priority);
  while (find_admissible_request() != &request) {
    notify_admissible_request();  // This request may have changed whose turn it is.
    if (!co_await request.notification.wait(deadline)) co_return nullptr;
  }
  co_return std::make_unique<Slot>(*this, group, unit_count, priority.is_small);
}

void ChunkWindow::run_tick() {
  for (auto& [id, group] : groups_) {
    group.has_recent_large_chunk = false;
    if (!group.slots.empty()) ++group.tick_count;
    if (!group.is_stalled()) continue;
    for (Slot& slot : group.slots) slot.release_common_units();
  }
  notify_admissible_request();
}

}  // namespace twinblock
