#pragma once

#include <linux/ublk_cmd.h>

#include "frontend/ublk/ublk_ring.h"

namespace twinblock {

// The ring and the mappings through which a process receives and completes the requests of a ublk device.
class UblkChannel {
 public:
  static constexpr uint16_t kDepth = 128;
  static constexpr uint32_t kMaxRequestBytes = 512 << 10;

  explicit UblkChannel(UringEnvironment& environment) : ring_(environment) {}
  // Unless the device has been deleted, the ring and the buffers remain until exec or exit, because the
  // driver keeps delivering requests to them for as long as this thread exists.
  ~UblkChannel();

  // Opens /dev/ublkc<device_index> and fetches a request for each tag.
  Status open_device(uint32_t device_index);
  void mark_device_deleted() { is_device_deleted_ = true; }

  UblkRing& get_ring() { return ring_; }
  ublksrv_io_desc get_request(uint16_t tag) const {
    return load_object<ublksrv_io_desc>(descriptors_.subspan(tag * sizeof(ublksrv_io_desc)));
  }
  std::byte* get_buffer(uint16_t tag) const { return buffers_.data() + size_t{tag} * kMaxRequestBytes; }
  // `result` is the number of bytes or a negative errno value. It also fetches the next request of `tag`.
  void queue_completion(uint16_t tag, int32_t result);

 private:
  void queue_command(uint32_t opcode, uint16_t tag, int32_t result);

  UblkRing ring_;
  bool is_device_deleted_ = false;
  FileDescriptor character_device_;
  MutableByteSpan descriptors_;
  MutableByteSpan buffers_;
};

}  // namespace twinblock
