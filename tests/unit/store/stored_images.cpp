#include "unit/store/stored_images.h"

#include <fstream>

namespace twinblock {

void load_image(StoreHarness& harness, std::string_view release, std::string_view name) {
  std::ifstream file(fmt::format("{}/{}/{}.img", IMAGE_DIRECTORY, release, name), std::ios::binary);
  const auto read_object = [&](auto& object) {
    return static_cast<bool>(file.read(reinterpret_cast<char*>(&object), sizeof(object)));
  };
  uint64_t size_bytes = 0;
  uint64_t sector_size_bytes = 0;
  TWINBLOCK_CHECK(read_object(size_bytes) && read_object(sector_size_bytes));
  harness.stop();
  harness.disk = harness.simulation.create_disk("image", size_bytes, sector_size_bytes);
  const std::unique_ptr<Drive> drive = harness.disk->open(harness.process);
  std::array<std::byte, kBlockSize> page{};
  for (uint64_t offset_bytes = 0; read_object(offset_bytes) && read_object(page);) {
    TWINBLOCK_CHECK(harness.simulation.run_task(drive->allocate(offset_bytes, kBlockSize)).is_ok());
    harness.disk->write_bytes(offset_bytes, page);
  }
}

}  // namespace twinblock
