#include "sim_environment/stored_disk.h"

#include <fstream>

#include "base/ids.h"

namespace twinblock::sim {

std::shared_ptr<Disk> load_stored_disk(Simulation& simulation, Process& process,
                                       std::string_view archive_name, std::string_view image_name) {
  std::ifstream file(fmt::format("{}/{}/{}.img", IMAGE_DIRECTORY, archive_name, image_name),
                     std::ios::binary);
  const auto read_object = [&](auto& object) {
    return static_cast<bool>(file.read(reinterpret_cast<char*>(&object), sizeof(object)));
  };
  uint64_t size_bytes = 0;
  uint64_t sector_size_bytes = 0;
  TWINBLOCK_CHECK(read_object(size_bytes) && read_object(sector_size_bytes));
  std::shared_ptr<Disk> disk = simulation.create_disk("image", size_bytes, sector_size_bytes);
  const std::unique_ptr<Drive> drive = disk->open(process);
  std::array<std::byte, kBlockSize> page{};
  for (uint64_t offset_bytes = 0; read_object(offset_bytes) && read_object(page);) {
    TWINBLOCK_CHECK(simulation.run_task(drive->allocate(offset_bytes, kBlockSize)).is_ok());
    disk->write_bytes(offset_bytes, page);
  }
  return disk;
}

}  // namespace twinblock::sim
