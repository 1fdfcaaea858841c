#pragma once

#include <map>

#include "client/io/attachment.h"
#include "frontend/resend/write_table.h"
#include "protocol/frontend.pb.h"

namespace twinblock {

// G5 for the requests of an export that wait for the drain of a planned restart, and start in the next
// process. Their wait counts towards their timeout. But the drain can take a whole timeout because of another
// group, so a request keeps kMinRemainingTime unless its own group was unavailable too.
class HeldRequests {
 public:
  static constexpr Duration kSampleInterval = 20ms;
  // For the fence of the previous attachment, and a failover.
  static constexpr Duration kMinRemainingTime = 5s;

  HeldRequests(Environment& environment, Attachment& attachment)
      : environment_(environment), attachment_(attachment) {}

  // Measures the outages of the volume's groups, from the start of the drain until it is cancelled.
  Task<> monitor_groups();
  // For ublk, which reissues its requests in any order. A connection has a HeldInput instead.
  void add_request(const ByteRange& range) { arrivals_.emplace_back(range, get_running_time()); }
  void save_state(pb::ExportRecord& record) const;

  // Removes the state from `record`.
  void restore_state(pb::ExportRecord& record);
  // Returns how long a request of add_request() has waited, or 0.
  Duration take_wait_time(const ByteRange& range);
  // Between these two, the export has no attachment, for which it has waited since `start_time`.
  void begin_attachment_wait(TimePoint start_time, bool is_planned_restart) {
    attachment_wait_start_ = start_time;
    is_planned_restart_ = is_planned_restart;
  }
  void end_attachment_wait() { attachment_wait_start_.reset(); }
  bool is_waiting_for_attachment() const { return attachment_wait_start_.has_value(); }
  // Returns the part of `wait_time` that counts. Precondition: the volume contains `range`.
  Duration get_used_time(const ByteRange& range, Duration wait_time) const;

 private:
  TimePoint get_running_time() const { return attachment_.get_running_time(environment_); }
  Task<> monitor_group(GroupId group_id);

  Environment& environment_;
  Attachment& attachment_;
  // For the next process, on the scale of get_running_time():
  std::map<GroupId, TimePoint> answer_times_;
  std::vector<std::pair<ByteRange, TimePoint>> arrivals_;
  // From the previous process:
  std::map<GroupId, Duration> outages_;
  std::multimap<std::pair<uint64_t, uint64_t>, Duration> wait_times_;  // By offset and size.
  TimePoint reissue_deadline_ = kNoDeadline;
  std::optional<TimePoint> attachment_wait_start_;
  bool is_planned_restart_ = false;
};

}  // namespace twinblock
