#include "tools/history/foreign_data.h"

#include "tools/history/history.h"
#include "tools/history/sector_pattern.h"

namespace twinblock::history {
namespace {

constexpr size_t kMaxListedBlockCount = 1 << 20;
// A volume with this much content of recorders has passed the check before.
constexpr size_t kSufficientSectorCount = 256;

Task<Status> check_data_blocks(Attachment& attachment) {
  const pb::VolumeRecord volume = attachment.get_volume_state().volume();
  const auto blocks = co_await attachment.list_data_blocks(kMaxListedBlockCount);
  if (!blocks.is_ok()) co_return blocks.get_status();
  const auto make_refusal = [&](uint64_t offset_bytes) {
    return make_error(ErrorCode::kAlreadyExists,
                      "volume {} has data at offset {} that no recorder wrote; the recorder overwrites its "
                      "volumes, so create a new one",
                      volume.name(), offset_bytes);
  };
  Buffer data(kBlockSize);
  size_t recorded_sector_count = 0;
  for (const uint64_t block : *blocks) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await attachment.read(block * kBlockSize, data));
    for (size_t index = 0; index < kSectorCount; ++index) {
      const SectorAddress address{volume.volume_id(), block * kSectorCount + index};
      const uint64_t write_id =
          identify_sector(address, ByteSpan(data).subspan(index * kSectorSize, kSectorSize));
      if (write_id == kCorruptValue) co_return make_refusal(address.sector_index * kSectorSize);
      if (write_id != kZeroValue && ++recorded_sector_count == kSufficientSectorCount) co_return Status();
    }
  }
  co_return blocks->size() < kMaxListedBlockCount ? Status() : make_refusal(blocks->front() * kBlockSize);
}

}  // namespace

Task<Status> check_no_foreign_data(ClientNode& node, std::string volume_name) {
  const AttachOptions options{.volume_name = std::move(volume_name), .mode = pb::ATTACHMENT_MODE_READ_ONLY};
  const auto attachment = co_await node.attach(options);
  if (!attachment.is_ok()) co_return attachment.get_status();
  Status status = co_await check_data_blocks(**attachment);
  Status detach_status = co_await (*attachment)->detach();
  co_return status.is_ok() ? detach_status : status;
}

}  // namespace twinblock::history
