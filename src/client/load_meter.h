#pragma once

#include "base/ids.h"
#include "base/status.h"
#include "protocol/peer_report.pb.h"

namespace twinblock {

// Counts the IO of one attachment between two reports to the manager.
class LoadMeter {
 public:
  void record_failure(const Status& error) {
    ++error_count_;
    last_error_ = error;
  }
  // Starts a new interval.
  void add_to_report(VolumeId volume_id, pb::PeerReport& report);

 private:
  uint64_t error_count_ = 0;
  Status last_error_;
};

}  // namespace twinblock
