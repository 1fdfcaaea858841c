#pragma once

#include <memory>

#include "io/drive.h"
#include "io/environment.h"

namespace twinblock {

// Delays the completions of `medium`, a file in memory, to those of an NVMe drive: 20 us for a write and 80
// us for a read, behind one queue that serves 200,000 writes/s, 800,000 reads/s or 3 GB/s.
std::unique_ptr<Drive> create_modelled_nvme_drive(Environment& environment, std::unique_ptr<Drive> medium);

}  // namespace twinblock
