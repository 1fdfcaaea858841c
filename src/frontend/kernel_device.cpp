#include "frontend/kernel_device.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>

namespace twinblock {

Task<bool> LinuxDevice::is_in_use() const {
  bool is_busy = false;
  co_await environment_.run_blocking([&, path = get_path()] {
    const FileDescriptor device(open(path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
    is_busy = !device.is_valid() && errno == EBUSY;
  });
  co_return is_busy;
}

uint64_t LinuxDevice::read_size_bytes() const {
  uint64_t sector_count = 0;
  std::ifstream(fmt::format("/sys/block/{}/size", get_name())) >> sector_count;
  return sector_count * kSectorSize;
}

Task<> LinuxDevice::shorten_request_timeout() const {
  co_await environment_.run_blocking([path = fmt::format("/sys/block/{}/queue/io_timeout", get_name())] {
    if (!(std::ofstream(path) << kRequestTimeout / 1ms << std::flush)) {
      spdlog::warn("cannot write {}: IO may stall for 30 s when the daemon restarts", path);
    }
  });
}

}  // namespace twinblock
