#include "tools/history/foreign_data.h"

#include "tools/history/history.h"
#include "tools/history/sector_pattern.h"

namespace twinblock::history {
namespace {

Task<Status> check_range(Attachment& attachment, ByteRange range, bool accepts_unreadable_blocks) {
  const pb::VolumeRecord volume = attachment.get_volume_state().volume();
  Buffer data;
  for (uint64_t offset_bytes = range.offset_bytes; offset_bytes < range.get_end();
       offset_bytes += data.size()) {
    data.resize(std::min<uint64_t>(range.get_end() - offset_bytes, kStripeUnitBlockCount * kBlockSize));
    const Status status = co_await attachment.read(offset_bytes, data);
    if (status.get_code() == ErrorCode::kDataLoss) {
      // An overwrite frees the versions that a salvage has preserved, and ends the repair of a damaged block.
      if (!accepts_unreadable_blocks) {
        co_return make_error(ErrorCode::kDataLoss,
                             "volume {} has an unreadable block in the {} bytes at offset {}, which may be "
                             "recoverable data of an application; --overwrite-unreadable-blocks destroys it",
                             volume.name(), data.size(), offset_bytes);
      }
      for (size_t position = 0; data.size() > kBlockSize && position < data.size(); position += kBlockSize)
        TWINBLOCK_CO_RETURN_IF_ERROR(
            co_await check_range(attachment, {offset_bytes + position, kBlockSize}, true));
      continue;
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(status);
    for (size_t index = 0; index < data.size() / kSectorSize; ++index) {
      const SectorAddress address{volume.volume_id(), offset_bytes / kSectorSize + index};
      if (identify_sector(address, ByteSpan(data).subspan(index * kSectorSize, kSectorSize)) != kCorruptValue)
        continue;
      co_return make_error(
          ErrorCode::kAlreadyExists,
          "volume {} has data at offset {} that no recorder wrote; the recorder overwrites its "
          "volumes, so create a new one",
          volume.name(), address.sector_index * kSectorSize);
    }
  }
  co_return Status();
}

}  // namespace

Task<Status> check_data_blocks(Attachment& attachment, bool accepts_unreadable_blocks) {
  const uint64_t size_bytes = attachment.get_volume_state().volume().size_bytes();
  for (uint64_t offset_bytes = 0; offset_bytes < size_bytes;) {
    const auto status = co_await attachment.get_block_status({offset_bytes, size_bytes - offset_bytes});
    if (!status.is_ok()) co_return status.get_status();
    for (const ByteRange& range : status->data_ranges)
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await check_range(attachment, range, accepts_unreadable_blocks));
    offset_bytes = status->end_bytes;
  }
  co_return Status();
}

Task<Result<VolumeInspection>> check_no_foreign_data(ClientNode& node, std::string volume_name,
                                                     bool accepts_unreadable_blocks) {
  const AttachOptions options{.volume_name = std::move(volume_name), .mode = pb::ATTACHMENT_MODE_READ_ONLY};
  const auto attachment = co_await node.attach(options);
  if (!attachment.is_ok()) co_return attachment.get_status();
  const VolumeInspection inspection{(*attachment)->get_volume_state().volume().volume_id(),
                                    (*attachment)->get_id()};
  const Status status = co_await check_data_blocks(**attachment, accepts_unreadable_blocks);
  const Status detach_status = co_await (*attachment)->detach();
  TWINBLOCK_CO_RETURN_IF_ERROR(status);
  TWINBLOCK_CO_RETURN_IF_ERROR(detach_status);
  co_return inspection;
}

}  // namespace twinblock::history
