#include "tools/cli/drive_signatures.h"

#include <blkid.h>
#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <memory>

#include "base/file_descriptor.h"

namespace twinblock {

Status erase_signatures(const std::string& path) {
  const auto make_erase_error = [&] {
    const int error_number = errno != 0 ? errno : EIO;
    return make_system_error(error_number, "erase the signatures of " + path);
  };
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.is_valid()) return make_erase_error();
  const std::unique_ptr<blkid_struct_probe, decltype(&blkid_free_probe)> probe(blkid_new_probe(),
                                                                               blkid_free_probe);
  if (!probe || blkid_probe_set_device(probe.get(), file.get(), 0, 0) != 0) return make_erase_error();
  blkid_probe_enable_superblocks(probe.get(), 1);
  blkid_probe_set_superblocks_flags(probe.get(), BLKID_SUBLKS_MAGIC | BLKID_SUBLKS_BADCSUM);
  blkid_probe_enable_partitions(probe.get(), 1);
  blkid_probe_set_partitions_flags(probe.get(), BLKID_PARTS_MAGIC | BLKID_PARTS_FORCE_GPT);
  int result = 0;
  while ((result = blkid_do_probe(probe.get())) == 0) {
    if (blkid_do_wipe(probe.get(), 0) != 0) return make_erase_error();
  }
  return result < 0 || fsync(file.get()) != 0 ? make_erase_error() : Status();
}

}  // namespace twinblock
