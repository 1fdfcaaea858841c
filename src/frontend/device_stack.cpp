#include "frontend/device_stack.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <memory>

#include "base/file_descriptor.h"

namespace twinblock {
namespace {

// Empty unless the device belongs to a mounted Btrfs.
std::vector<std::string> list_btrfs_members(const std::string& device_name) {
  for (const std::string& uuid : list_entry_names("/sys/fs/btrfs")) {
    std::vector<std::string> names = list_entry_names("/sys/fs/btrfs/" + uuid + "/devices");
    if (std::ranges::count(names, device_name) > 0) return names;
  }
  return {};
}

// A second mount shares the superblock of the first, whatever namespace that is in. It is in none itself, and
// is read-only so that it cannot make the superblock writable.
Status sync_btrfs_by_new_mount(const std::string& device_name) {
  const std::string path = "/dev/" + device_name;
  const auto make_sync_error = [&] { return make_system_error(errno, "sync the Btrfs on " + path); };
  const FileDescriptor context(fsopen("btrfs", FSOPEN_CLOEXEC));
  if (!context.is_valid() || fsconfig(context.get(), FSCONFIG_SET_STRING, "source", path.c_str(), 0) != 0 ||
      fsconfig(context.get(), FSCONFIG_SET_FLAG, "ro", nullptr, 0) != 0 ||
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0)
    return make_sync_error();
  const FileDescriptor mount(fsmount(context.get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_RDONLY));
  if (!mount.is_valid()) return make_sync_error();
  const FileDescriptor directory(openat(mount.get(), ".", O_RDONLY | O_CLOEXEC));
  return directory.is_valid() && syncfs(directory.get()) == 0 ? Status() : make_sync_error();
}

// BLKFLSBUF does not reach Btrfs, and sync() waits for each earlier file system, which may be stalled.
Status sync_btrfs(const std::string& device_name) {
  const std::vector<std::string> member_names = list_btrfs_members(device_name);
  if (member_names.empty()) return {};
  const std::unique_ptr<FILE, int (*)(FILE*)> mounts(setmntent("/proc/self/mounts", "re"), endmntent);
  bool is_synced = false;
  while (const mntent* mount = mounts ? getmntent(mounts.get()) : nullptr) {
    if (std::string_view(mount->mnt_type) != "btrfs") continue;
    std::error_code error;
    const std::string source_name = std::filesystem::canonical(mount->mnt_fsname, error).filename();
    if (std::ranges::count(member_names, source_name) == 0) continue;
    const FileDescriptor directory(open(mount->mnt_dir, O_RDONLY | O_CLOEXEC));
    if (!directory.is_valid() || syncfs(directory.get()) != 0)
      return make_system_error(errno, std::string("sync ") + mount->mnt_dir);
    is_synced = true;
  }
  return is_synced ? Status() : sync_btrfs_by_new_mount(device_name);
}

}  // namespace

std::string read_attribute(const std::filesystem::path& path) {
  std::string value;
  std::getline(std::ifstream(path), value);
  return value;
}

std::vector<std::string> list_entry_names(const std::filesystem::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error))
    names.push_back(entry->path().filename());
  return names;
}

std::vector<std::string> list_loop_devices(const std::string& device_name) {
  const std::string device_path = "/dev/" + device_name;
  std::vector<std::string> names = list_entry_names("/sys/block");
  std::erase_if(names, [&](const std::string& name) {
    const std::string backing_path = read_attribute("/sys/block/" + name + "/loop/backing_file");
    return backing_path != device_path && !backing_path.starts_with(device_path + 'p');
  });
  return names;
}

Status flush_device_stack(const std::string& device_name) {
  const std::string directory = "/sys/class/block/" + device_name;
  std::vector<std::string> upper_names = list_loop_devices(device_name);
  std::ranges::move(list_entry_names(directory + "/holders"), std::back_inserter(upper_names));
  std::ranges::copy_if(list_entry_names(directory), std::back_inserter(upper_names),
                       [&](const std::string& name) { return name.starts_with(device_name); });
  Status status;
  for (const std::string& name : upper_names) {
    if (Status upper_status = flush_device_stack(name); status.is_ok()) status = std::move(upper_status);
  }
  if (Status btrfs_status = sync_btrfs(device_name); status.is_ok()) status = std::move(btrfs_status);
  const std::string path = "/dev/" + device_name;
  const FileDescriptor device(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  // The paths of a multipath NVMe namespace have no device file.
  if (!device.is_valid() && errno == ENOENT) return status;
  // The ioctl also syncs the file system on the device, but only fsync reports a failed write.
  if (device.is_valid() && ioctl(device.get(), BLKFLSBUF) == 0 && fsync(device.get()) == 0) return status;
  return make_system_error(errno, "flush " + path);
}

}  // namespace twinblock
