#pragma once

#include <memory>
#include <optional>
#include <string>

#include "frontend/export.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {

// A Linux block device that this process serves. The device outlives the object and the process: the kernel
// holds its IO until another process recovers or removes it. It is marked with the export's instance id, so a
// device index that has been reused is never touched.
class KernelDevice {
 public:
  virtual ~KernelDevice() = default;

  // Empty until the device has been created.
  std::optional<uint32_t> get_index() const { return is_starting_ ? std::nullopt : index_; }
  std::string get_path() const { return "/dev/" + get_name(); }

  virtual Task<Status> create(std::shared_ptr<Export> exported) = 0;
  // Continues the device of an earlier process. Fails with kNotFound if it no longer exists.
  virtual Task<Status> recover(std::shared_ptr<Export> exported, bool is_planned_restart) = 0;
  // Fails the IO that the kernel holds. Succeeds if the device no longer exists.
  virtual Task<Status> remove() = 0;
  // Starts no further request, and completes the started ones. A device on a Connection drains with that.
  virtual Task<> drain() { co_return; }
  virtual Task<> update_size(std::shared_ptr<Export> exported) = 0;
  // Whether a file system, a loop device or another exclusive user has the device open.
  virtual Task<Result<bool>> is_in_use() const = 0;
  // The size that the kernel knows.
  virtual uint64_t read_size_bytes() const = 0;

 protected:
  KernelDevice(uint64_t instance_id, std::optional<uint32_t> index)
      : instance_id_(instance_id), index_(index) {}

  // As under /dev and /sys/block.
  virtual std::string get_name() const = 0;

  uint64_t instance_id_;
  std::optional<uint32_t> index_;
  // Keeps index_ out of the saved state. After a crash during its start, any command to a ublk device blocks.
  bool is_starting_ = false;
};

// What the ublk and NBD drivers share.
class LinuxDevice : public KernelDevice {
 public:
  Task<Result<bool>> is_in_use() const override;
  uint64_t read_size_bytes() const override;

 protected:
  static constexpr Duration kRequestTimeout = 2s;

  LinuxDevice(UringEnvironment& environment, uint64_t instance_id, std::optional<uint32_t> index)
      : KernelDevice(instance_id, index), environment_(environment) {}

  // Both drivers requeue the requests of a dead process only when the block layer's timeout expires, and
  // otherwise just restart that timer. This shortens it from 30 s to kRequestTimeout.
  Task<> shorten_request_timeout() const;
  // Applies to later requests only.
  Task<Status> set_request_timeout(Duration timeout) const;
  Task<Duration> read_request_timeout() const;
  // On Linux 6.12, waits for the requests in flight and holds new ones meanwhile. `freeze_callback` runs
  // once it holds them.
  Task<Status> drain_queue(std::function<void()> freeze_callback = {}) const;

  UringEnvironment& environment_;

 private:
  std::string get_attribute_path(const char* name) const {
    return "/sys/block/" + get_name() + "/queue/" + name;
  }
  Task<Status> write_attribute(const char* name, int64_t value,
                               std::function<void()> freeze_callback = {}) const;
};

}  // namespace twinblock
