#pragma once

#include <map>

#include "client/io/attachment.h"
#include "frontend/operation_gate.h"

namespace twinblock {

// G5 for an NBD client whose own timeout is shorter than the export's: it closes the connection and resends,
// and would never receive an error. So the attempts at one range share a timeout. An NVMe host limits its
// retries itself.
class CancelledRequests {
  using Key = std::tuple<uint64_t, uint64_t, uint32_t>;  // Offset, size and checksum.
  struct History {
    Duration total_duration{};
    Duration last_duration{};
    Duration previous_duration{};  // Of the attempt before the last.
  };

 public:
  // One read or write. It counts as cancelled unless mark_complete() is called.
  class Attempt {
   public:
    // `checksum` is 0 for a read.
    Attempt(CancelledRequests& owner, WriteRecord::Protocol protocol, const ByteRange& range,
            uint32_t checksum);
    Attempt(const Attempt&) = delete;
    ~Attempt();

    // The part of the IO timeout that it must do without.
    Duration get_used_time() const;
    void mark_complete() { is_tracked_ = false; }

   private:
    CancelledRequests& owner_;
    Key key_;
    TimePoint start_time_ = owner_.get_running_time();
    History history_;
    bool is_tracked_;
  };

  CancelledRequests(Environment& environment, const Attachment& attachment)
      : environment_(environment), attachment_(attachment) {}

  // Call it before requests are cancelled.
  void prepare_cancellation() { is_rate_limited_ = attachment_.get_rate_limited_count() > 0; }

 private:
  TimePoint get_running_time() const { return attachment_.get_running_time(environment_); }

  Environment& environment_;
  const Attachment& attachment_;
  bool is_rate_limited_ = false;
  TimePoint last_cancellation_time_;
  // Equal requests can be cancelled together. The Duration is -total_duration, so the longest comes first.
  std::multimap<std::pair<Key, Duration>, History> histories_;
};

}  // namespace twinblock
