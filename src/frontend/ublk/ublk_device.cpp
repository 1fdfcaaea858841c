#include "frontend/ublk/ublk_device.h"

#include <fcntl.h>
#include <linux/ublk_cmd.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <bit>
#include <filesystem>

#include "base/file_descriptor.h"
#include "frontend/device_helper.h"
#include "frontend/nbd/nbd_connection.h"
#include "frontend/ublk/device_filter.h"
#include "frontend/ublk/partition_scan.h"
#include "frontend/ublk/ublk_queue.h"

namespace twinblock {
namespace {

// Debian 12's header predates the ioctl encoding of the opcodes, and the asynchronous deletion.
constexpr uint32_t kGetInformation = _IOR('u', UBLK_CMD_GET_DEV_INFO, ublksrv_ctrl_cmd);
constexpr uint32_t kAddDevice = _IOWR('u', UBLK_CMD_ADD_DEV, ublksrv_ctrl_cmd);
constexpr uint32_t kSetParameters = _IOWR('u', UBLK_CMD_SET_PARAMS, ublksrv_ctrl_cmd);
constexpr uint32_t kStartDevice = _IOWR('u', UBLK_CMD_START_DEV, ublksrv_ctrl_cmd);
constexpr uint32_t kStartRecovery = _IOWR('u', UBLK_CMD_START_USER_RECOVERY, ublksrv_ctrl_cmd);
constexpr uint32_t kEndRecovery = _IOWR('u', UBLK_CMD_END_USER_RECOVERY, ublksrv_ctrl_cmd);
constexpr uint32_t kDeleteDeviceAsynchronously = _IOR('u', 0x14, ublksrv_ctrl_cmd);

constexpr uint32_t kAnyIndex = UINT32_MAX;
// For the kernel to notice that the previous process has gone.
constexpr Duration kQuiesceTimeout = 60s;
constexpr Duration kInterruptedStartTimeout = 5s;
constexpr Duration kQuiescePollInterval = 10ms;

ublk_params make_parameters(const Export& exported) {
  constexpr uint8_t kBlockShift = std::countr_zero(kBlockSize);
  return {
      .len = sizeof(ublk_params),
      .types = UBLK_PARAM_TYPE_BASIC | UBLK_PARAM_TYPE_DISCARD,
      .basic = {.attrs = exported.is_read_only() ? UBLK_ATTR_READ_ONLY : 0U,
                .logical_bs_shift = static_cast<uint8_t>(std::countr_zero(exported.get_sector_size_bytes())),
                .physical_bs_shift = kBlockShift,
                .io_opt_shift = kBlockShift,
                .io_min_shift = kBlockShift,
                .max_sectors = UblkChannel::kMaxRequestBytes / kSectorSize,
                .dev_sectors = exported.get_size_bytes() / kSectorSize},
      .discard = {.discard_granularity = kBlockSize,
                  .max_discard_sectors = kMaxDiscardSectorCount,
                  .max_write_zeroes_sectors = kMaxDiscardSectorCount,
                  .max_discard_segments = 1}};
}

// Returns a negative errno value on failure. The kernel may write to `payload`.
Task<int> submit_control_command(UringEnvironment& environment, uint32_t opcode, uint32_t device_index,
                                 ByteSpan payload) {
  const FileDescriptor control(open(kUblkControlPath, O_RDWR | O_CLOEXEC));
  if (!control.is_valid()) co_return -errno;
  UblkRing ring(environment);
  if (const int result = ring.open(1, IORING_SETUP_SQE128); result < 0) co_return result;
  const ublksrv_ctrl_cmd command{.dev_id = device_index,
                                 .queue_id = UINT16_MAX,
                                 .len = static_cast<uint16_t>(payload.size()),
                                 .addr = reinterpret_cast<uintptr_t>(payload.data()),
                                 .data = {static_cast<uint64_t>(getpid())}};
  ring.queue_command(control, opcode, 0, get_object_bytes(command));
  if (const int result = ring.submit_commands(); result < 0) co_return result;
  while (true) {
    if (const auto completion = ring.take_completion()) co_return completion->result;
    co_await ring.wait_for_completion();
  }
}

std::vector<uint32_t> list_device_indexes() {
  std::vector<uint32_t> indexes;
  std::error_code ignored_error;
  for (const auto& device : std::filesystem::directory_iterator("/sys/class/ublk-char", ignored_error))
    indexes.push_back(std::stoul(device.path().filename().string().substr(std::string_view("ublkc").size())));
  return indexes;
}

class UblkDevice final : public LinuxDevice {
 public:
  UblkDevice(UringEnvironment& environment, uint64_t instance_id, std::optional<uint32_t> index)
      : LinuxDevice(environment, instance_id, index) {}

  Task<Status> create(std::shared_ptr<Export> exported) override {
    index_.reset();
    is_starting_ = true;
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await remove());
    index_.reset();
    information_ = {.nr_hw_queues = 1,
                    .queue_depth = UblkChannel::kDepth,
                    .max_io_buf_bytes = UblkChannel::kMaxRequestBytes,
                    .dev_id = kAnyIndex,
                    .flags = UBLK_F_USER_RECOVERY | UBLK_F_USER_RECOVERY_REISSUE,
                    .ublksrv_flags = instance_id_};
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await run_command("add", kAddDevice, get_object_bytes(information_)));
    index_ = information_.dev_id;
    parameters_ = make_parameters(*exported);
    TWINBLOCK_CO_RETURN_IF_ERROR(
        co_await run_command("configure", kSetParameters, get_object_bytes(parameters_)));
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await start_device_in_helper(exported));
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await recover(std::move(exported), false));
    co_await shorten_request_timeout();
    co_await scan_partitions();
    is_starting_ = false;
    co_return {};
  }

  Task<Status> recover(std::shared_ptr<Export> exported, bool /*is_planned_restart*/) override {
    const TimePoint deadline = environment_.get_time() + kQuiesceTimeout;
    while (true) {
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await read_information());
      // The driver cancels all commands just after it has set this state. It must not find the new ones.
      co_await sleep_for(environment_, kQuiescePollInterval);
      int result = -EBUSY;
      if (information_.state == UBLK_S_DEV_QUIESCED) result = co_await submit_command(kStartRecovery, {});
      // EINVAL: the previous process was killed after it had started a recovery.
      if (result == 0 || result == -EINVAL) break;
      if (result != -EBUSY || environment_.get_time() > deadline) {
        co_return make_system_error(-result, "recover " + get_path());
      }
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(start_queue(std::move(exported)));
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await run_command("recover", kEndRecovery));
    co_return {};
  }

  Task<Status> remove() override {
    if (!index_) co_await find_interrupted_device();
    Status status = co_await read_information();
    if (status.is_ok()) status = co_await run_command_in_helper(kDeleteDeviceAsynchronously);
    if (status.is_ok() && queue_ != nullptr) queue_->mark_device_deleted();
    queue_.reset();
    co_return status.get_code() == ErrorCode::kNotFound ? Status() : status;
  }

  Task<> drain() override {
    if (queue_ != nullptr) co_await queue_->drain();
  }

  Task<> update_size(std::shared_ptr<Export> /*exported*/) override {
    spdlog::warn("{} keeps its size until the volume is detached and attached again", get_path());
    co_return;
  }

 private:
  std::string get_name() const override { return fmt::format("ublkb{}", index_.value_or(0)); }

  Task<Status> start_device_in_helper(std::shared_ptr<Export> exported) {
    std::array<int, 2> descriptors{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0)
      co_return make_system_error(errno, "socketpair");
    ConnectionSet connections(environment_);
    connections.add(std::make_unique<NbdConnection>(
        environment_, environment_.adopt_socket(FileDescriptor(descriptors[0])), std::move(exported)));
    co_return co_await run_command_in_helper(kStartDevice, FileDescriptor(descriptors[1]));
  }

  Task<> scan_partitions() {
    pb::DeviceCall call;
    call.set_partition_scan_path(get_path());
    const Status status = co_await call_device_helper(environment_, std::move(call));
    // kBusy: a program that udev has started already uses the device or its partitions.
    if (!status.is_ok() && status.get_code() != ErrorCode::kBusy) spdlog::warn("{}", status);
  }

  // Sets index_ to a device that a crashed process added and did not save. One that stays live has lost its
  // helper in the partition scan, and any command that takes its mutex would block.
  Task<> find_interrupted_device() {
    is_starting_ = true;
    const TimePoint deadline = environment_.get_time() + kInterruptedStartTimeout;
    for (const uint32_t index : list_device_indexes()) {
      index_ = index;
      while ((co_await read_information()).is_ok() && environment_.get_time() < deadline) {
        if (information_.state != UBLK_S_DEV_LIVE) co_return;
        co_await sleep_for(environment_, kQuiescePollInterval);
      }
    }
    index_.reset();
  }

  Status start_queue(std::shared_ptr<Export> exported) {
    queue_ = std::make_unique<UblkQueue>(environment_, std::move(exported));
    return queue_->start(*index_);
  }

  Task<Status> read_information() {
    const int result =
        index_ ? co_await submit_command(kGetInformation, get_object_bytes(information_)) : -ENODEV;
    if (result == -ENODEV || result == -ENOENT ||
        (result == 0 && information_.ublksrv_flags != instance_id_)) {
      co_return make_error(ErrorCode::kNotFound, "{} no longer exists", get_path());
    }
    co_return result == 0 ? Status() : make_system_error(-result, "query " + get_path());
  }

  Task<Status> run_command(std::string action, uint32_t opcode, ByteSpan payload = {}) {
    const int result = co_await submit_command(opcode, payload);
    if (result >= 0) co_return {};
    co_return make_system_error(
        -result, fmt::format("{} a ublk device through {} (this needs root and the module ublk_drv)", action,
                             kUblkControlPath));
  }

  // For the commands that wait for IO: a start reads the partition table, and a deletion writes dirty pages.
  Task<Status> run_command_in_helper(uint32_t opcode, FileDescriptor input = {}) {
    pb::DeviceCall call;
    call.mutable_ublk_command()->set_opcode(opcode);
    call.mutable_ublk_command()->set_device_index(information_.dev_id);
    return call_device_helper(environment_, std::move(call), std::move(input));
  }

  Task<int> submit_command(uint32_t opcode, ByteSpan payload) {
    return submit_control_command(environment_, opcode, index_.value_or(kAnyIndex), payload);
  }

  ublksrv_ctrl_dev_info information_{};
  ublk_params parameters_{};
  std::unique_ptr<UblkQueue> queue_;
};

}  // namespace

Status execute_ublk_command(uint32_t opcode, uint32_t device_index) {
  const auto environment = create_uring_environment();
  if (!environment.is_ok()) return environment.get_status();
  UblkChannel channel(**environment);
  TaskScope reads(**environment);
  Result<FileDescriptor> device_filter = FileDescriptor();
  if (opcode == kStartDevice) {
    device_filter = deny_block_devices();  // See partition_scan.h.
    if (!device_filter.is_ok()) {
      fmt::print(stderr, "cannot defer the partition scan of /dev/ublkb{}: {}", device_index,
                 device_filter.get_status());
    }
    TWINBLOCK_RETURN_IF_ERROR(channel.open_device(device_index));
    reads.spawn(forward_reads(channel, STDIN_FILENO));
  }
  const int result = run_task(**environment, submit_control_command(**environment, opcode, device_index, {}));
  if (result >= 0) return {};
  return make_system_error(
      -result, fmt::format("{} /dev/ublkb{}", opcode == kStartDevice ? "start" : "delete", device_index));
}

std::unique_ptr<KernelDevice> make_ublk_device(UringEnvironment& environment, uint64_t instance_id,
                                               std::optional<uint32_t> index) {
  return std::make_unique<UblkDevice>(environment, instance_id, index);
}

}  // namespace twinblock
