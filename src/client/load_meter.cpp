#include "client/load_meter.h"

#include <utility>

namespace twinblock {

void LoadMeter::add_to_report(VolumeId volume_id, pb::PeerReport& report) {
  if (error_count_ > 0) {
    pb::IoFailure& failure = *report.add_io_failures();
    failure.set_volume_id(to_integer(volume_id));
    failure.set_error_count(std::exchange(error_count_, 0));
    failure.set_error_code(to_integer(last_error_.get_code()));
    failure.set_error_message(std::string(last_error_.get_message()));
  }
}

}  // namespace twinblock
