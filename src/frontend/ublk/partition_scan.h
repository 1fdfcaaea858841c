// The start of a ublk device holds the device's mutex while it reads the partition table. If the server dies
// meanwhile, nothing can recover or delete the device. So the device helper, which starts it, denies
// itself the open of that scan, and the daemon scans afterwards. If the system does not allow that, the
// helper forwards the scan's reads to the daemon over NBD, and fails them if the daemon has died.
#pragma once

#include "frontend/ublk/ublk_channel.h"

namespace twinblock {

// Runs until it is cancelled. It leaves all other requests for the driver to reissue to the daemon.
Task<> forward_reads(UblkChannel& channel, int nbd_socket);

}  // namespace twinblock
