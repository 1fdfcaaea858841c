// The drive images in tests/fixtures/drives, which the store of each release has written.
#pragma once

#include "sim_environment/simulation.h"

namespace twinblock::sim {

// `archive_name` is that of a file there, without ".tar.xz". It takes virtual time.
std::shared_ptr<Disk> load_stored_disk(Simulation& simulation, Process& process,
                                       std::string_view archive_name, std::string_view image_name);

}  // namespace twinblock::sim
