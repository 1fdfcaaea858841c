#include "frontend/daemon/reference_clock.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <filesystem>
#include <fstream>
#include <set>

#if defined(__x86_64__)
#include <cpuid.h>
#endif

#include "base/file_descriptor.h"

namespace twinblock {
namespace {

using ReferenceClock = HiddenPauseMeter::ReferenceClock;

constexpr const char* kRtcSecondsPath = "/sys/class/rtc/rtc0/since_epoch";

// Other architectures have no such flag.
bool may_be_virtual_machine() {
#if defined(__x86_64__)
  constexpr unsigned kHypervisorBit = 1U << 31;
  std::array<unsigned, 4> registers{};
  __get_cpuid(1, registers.data(), &registers[1], &registers[2], &registers[3]);
  return (registers[2] & kHypervisorBit) != 0;
#else
  return true;
#endif
}

// The clock of a network adapter may be emulated, and stop with the guest.
std::optional<std::string> find_hypervisor_ptp_device() {
  const std::set<std::string> hypervisor_names{"KVM virtual PTP", "hyperv", "ptp_vmw"};
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/class/ptp", ignored_error)) {
    std::string name;
    std::getline(std::ifstream(entry.path() / "clock_name"), name);
    if (hypervisor_names.contains(name)) return "/dev" / entry.path().filename();
  }
  return std::nullopt;
}

std::optional<Duration> read_posix_clock(clockid_t clock_id) {
  timespec time{};
  if (clock_gettime(clock_id, &time) != 0) return std::nullopt;
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

std::optional<Duration> read_ptp_device(const FileDescriptor& device) {
  // FD_TO_CLOCKID of clock_gettime(2).
  return read_posix_clock(static_cast<clockid_t>(~static_cast<unsigned>(device.get()) << 3 | 3));
}

std::optional<Duration> read_seconds_file(const FileDescriptor& file) {
  std::array<char, 32> text{};
  const ssize_t size_bytes = pread(file.get(), text.data(), text.size(), 0);
  uint32_t seconds = 0;
  if (size_bytes <= 0 || std::from_chars(text.data(), text.data() + size_bytes, seconds).ec != std::errc())
    return std::nullopt;
  return seconds * 1s;
}

// `read_time` rounds down to `resolution`.
ReferenceClock make_reference_clock(const std::string& name, Duration resolution,
                                    std::function<std::optional<Duration>()> read_time) {
  auto read_sample = [name, resolution, read_time = std::move(read_time),
                      has_failed = false]() mutable -> std::optional<HiddenPauseMeter::Sample> {
    const TimePoint start_time = std::chrono::steady_clock::now();
    const std::optional<Duration> time = read_time();
    if (time) return {{TimePoint(*time), resolution, start_time, std::chrono::steady_clock::now()}};
    if (!std::exchange(has_failed, true))
      spdlog::error("cannot read the reference clock {}; only the targets' clocks reveal a pause", name);
    return std::nullopt;
  };
  return {name, std::move(read_sample)};
}

Result<ReferenceClock> open_clock_file(const std::string& path) {
  const auto file = std::make_shared<FileDescriptor>(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status{};
  if (!file->is_valid() || fstat(file->get(), &status) != 0)
    return make_system_error(errno, "cannot open the reference clock " + path);
  const bool is_device = S_ISCHR(status.st_mode);
  const auto read_time = [file, is_device] {
    return is_device ? read_ptp_device(*file) : read_seconds_file(*file);
  };
  if (!read_time()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the reference clock {} is no PTP device, and no file that starts with seconds", path);
  }
  return make_reference_clock(path, is_device ? Duration(1ns) : 1s, read_time);
}

}  // namespace

Result<SelectedReferenceClock> open_reference_clock(const std::string& choice) {
  if (choice == "none") return SelectedReferenceClock();
  if (choice != "auto") {
    Result<ReferenceClock> clock = open_clock_file(choice);
    if (!clock.is_ok()) return clock.get_status();
    return SelectedReferenceClock{std::move(*clock)};
  }
  if (!may_be_virtual_machine()) {
    // Unlike the monotonic clock, it counts a suspend.
    return SelectedReferenceClock{
        make_reference_clock("CLOCK_BOOTTIME", 1ns, [] { return read_posix_clock(CLOCK_BOOTTIME); })};
  }
  if (const std::optional<std::string> path = find_hypervisor_ptp_device()) {
    if (Result<ReferenceClock> clock = open_clock_file(*path); clock.is_ok())
      return SelectedReferenceClock{std::move(*clock)};
  }
  Result<ReferenceClock> rtc = open_clock_file(kRtcSecondsPath);
  return SelectedReferenceClock{rtc.is_ok() ? std::move(*rtc) : ReferenceClock(), false};
}

}  // namespace twinblock
