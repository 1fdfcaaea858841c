#pragma once

#include "base/status.h"

namespace twinblock::bench {

// Makes the first SIGINT or SIGTERM a request to clean up and stop. The second one ends the process.
void defer_interruption();
// Fails once such a request has arrived.
Status check_interruption();

}  // namespace twinblock::bench
