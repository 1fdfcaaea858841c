// F4: the clock that keeps running while this machine is paused or suspended. See HiddenPauseMeter.
#pragma once

#include <string>

#include "base/status.h"
#include "client/control/hidden_pause_meter.h"

namespace twinblock {

struct SelectedReferenceClock {
  HiddenPauseMeter::ReferenceClock clock;  // Its `read` is empty if there is none.
  // False in a virtual machine without a PTP clock, because a hypervisor can stop the RTC with its guest.
  bool is_trusted = true;
};

// `choice` is "auto", "none", a PTP device, or a file that starts with a number of seconds. Any choice but
// "auto" is the operator's statement, and so is trusted.
Result<SelectedReferenceClock> open_reference_clock(const std::string& choice);

}  // namespace twinblock
