#pragma once

#include "protocol/peer_report.pb.h"
#include "target/target_drive.h"

namespace twinblock {

// Reports the data of each volume on one drive, after a change. A drive with many volumes reports less
// often.
class VolumeUsageReporter {
 public:
  void add_to_report(TargetDrive& drive, TimePoint now, pb::PeerReport& report);

 private:
  TimePoint last_report_time_;
  TimePoint next_report_time_;
  uint64_t reported_commit_sequence_ = 0;
};

}  // namespace twinblock
