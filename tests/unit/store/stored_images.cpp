#include "unit/store/stored_images.h"

#include "sim_environment/stored_disk.h"

namespace twinblock {

void load_image(StoreHarness& harness, std::string_view release, std::string_view name) {
  harness.stop();
  harness.disk = sim::load_stored_disk(harness.simulation, harness.process, release, name);
}

}  // namespace twinblock
