#include "config/local_cluster.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/file_descriptor.h"
#include "base/files.h"

namespace twinblock {
namespace {

constexpr std::array<std::string_view, 3> kIdPrefixes = {"etcd-", "manager-", "target-"};

}  // namespace

LocalProcess get_local_process(const std::filesystem::path& cluster_directory, ProcessKind kind,
                               uint32_t number) {
  LocalProcess process{.kind = kind, .number = number};
  process.id = fmt::format("{}{}", kIdPrefixes[static_cast<size_t>(kind)], number);
  process.directory = cluster_directory / process.id;
  const FileDescriptor pid_file(
      open((process.directory / kProcessPidFileName).c_str(), O_RDONLY | O_CLOEXEC));
  if (!pid_file.is_valid()) return process;
  char text[16];
  std::from_chars(text, text + std::max<ssize_t>(read(pid_file.get(), text, sizeof(text)), 0), process.pid);
  struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET};
  process.is_running =
      process.pid > 0 && fcntl(pid_file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  return process;
}

std::string get_loopback_host(const LocalProcess& process) {
  const int subnet = process.kind == ProcessKind::kManager ? 1 : process.kind == ProcessKind::kEtcd ? 2 : 3;
  return fmt::format("127.{}.{}.{}", subnet, process.number / 256, process.number % 256);
}

std::vector<LocalProcess> list_local_processes(const std::filesystem::path& cluster_directory) {
  std::vector<LocalProcess> processes;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(cluster_directory, error)) {
    const std::string name = entry.path().filename();
    for (size_t index = 0; index < kIdPrefixes.size(); ++index) {
      if (!name.starts_with(kIdPrefixes[index]) || !is_existing_path(entry.path() / kProcessConfigFileName))
        continue;
      uint32_t number = 0;
      std::from_chars(name.data() + kIdPrefixes[index].size(), name.data() + name.size(), number);
      LocalProcess process = get_local_process(cluster_directory, static_cast<ProcessKind>(index), number);
      if (process.id == name) processes.push_back(std::move(process));
    }
  }
  std::ranges::sort(processes, {},
                    [](const LocalProcess& process) { return std::pair(process.kind, process.number); });
  return processes;
}

}  // namespace twinblock
