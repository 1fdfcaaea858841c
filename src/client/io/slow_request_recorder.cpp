#include "client/io/slow_request_recorder.h"

namespace twinblock {
namespace {

pb::SlowRequest describe_request(const CompletedRequest& request) {
  const ReplicaWait wait = request.longest_wait.value_or(ReplicaWait());
  pb::SlowRequest description;
  description.set_volume(request.volume.name());
  description.set_volume_id(request.volume.volume_id());
  description.set_operation(request.is_write ? "write" : "read");
  description.set_offset_bytes(request.offset_bytes);
  description.set_size_bytes(request.size_bytes);
  description.set_latency_us(request.latency / 1us);
  description.set_target(wait.target_name);
  description.set_drive_uuid(wait.drive_uuid);
  description.set_message(request.status.is_ok() ? wait.message
                                                 : std::string(get_error_name(request.status.get_code())));
  // The target has another clock, so its stages may exceed the round trip.
  auto take_microseconds = [remaining_us = request.latency / 1us](Duration duration) mutable {
    const int64_t stage_us = std::clamp<int64_t>(duration / 1us, 0, remaining_us);
    remaining_us -= stage_us;
    return stage_us;
  };
  description.set_throttle_us(take_microseconds(request.throttle_time));
  description.set_store_us(take_microseconds(wait.store_time));
  description.set_queue_us(take_microseconds(wait.queue_time));
  description.set_network_us(take_microseconds(wait.duration - wait.queue_time - wait.store_time));
  description.set_other_us(take_microseconds(request.latency));
  return description;
}

}  // namespace

void SlowRequestRecorder::record_request(const CompletedRequest& request, TimePoint now) {
  if (!recent_.accepts_request(request.latency, now) && !unreported_.accepts_request(request.latency, now))
    return;
  const pb::SlowRequest description = describe_request(request);
  add_request(description, now);
  if (on_request_) on_request_(description);
}

void SlowRequestRecorder::add_request(const pb::SlowRequest& request, TimePoint now) {
  for (SlowRequestLog* log : {&recent_, &unreported_}) {
    if (log->accepts_request(request.latency_us() * 1us, now)) log->add_request(request, now);
  }
}

void SlowRequestRecorder::add_to_report(TimePoint now, pb::PeerReport& report) {
  for (pb::SlowRequest& request : unreported_.list_requests(now))
    *report.add_slow_requests() = std::move(request);
  unreported_.clear();
}

}  // namespace twinblock
