#include "frontend/volume_state_query.h"

namespace twinblock {

uint64_t VolumeStateQuery::request_state() {
  required_count_ = completed_count_ + (queries_.is_empty() ? 1 : 2);
  if (queries_.is_empty()) queries_.spawn(run_queries());
  return required_count_;
}

Task<Status> VolumeStateQuery::refresh_state(TimePoint deadline) {
  const uint64_t query_number = request_state();
  while (completed_count_ < query_number) {
    if (environment_.get_time() >= deadline) co_return ErrorCode::kTimeout;
    co_await completions_.wait(deadline);
  }
  co_return last_status_;
}

Task<> VolumeStateQuery::run_queries() {
  while (completed_count_ < required_count_) {
    start_time_ = environment_.get_time();
    // The reply to a reservation report has the whole volume state.
    last_status_ = (co_await attachment_.change_reservation({})).get_status();
    ++completed_count_;
    completions_.notify_all();
  }
}

}  // namespace twinblock
