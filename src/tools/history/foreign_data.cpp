#include "tools/history/foreign_data.h"

#include "tools/history/history.h"
#include "tools/history/sector_pattern.h"

namespace twinblock::history {
namespace {

// The size of a first listing, so that a large volume of an application is refused without a complete one.
constexpr size_t kSampleBlockCount = 1 << 20;

Task<Status> check_blocks(Attachment& attachment, std::vector<uint64_t> blocks) {
  const pb::VolumeRecord volume = attachment.get_volume_state().volume();
  std::ranges::sort(blocks);
  for (std::span rest(blocks); !rest.empty();) {
    size_t block_count = 1;
    while (block_count < std::min<size_t>(rest.size(), kStripeUnitBlockCount) &&
           rest[block_count] == rest.front() + block_count)
      ++block_count;
    Buffer data(block_count * kBlockSize);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await attachment.read(rest.front() * kBlockSize, data));
    for (size_t index = 0; index < block_count * kSectorCount; ++index) {
      const SectorAddress address{volume.volume_id(), rest.front() * kSectorCount + index};
      if (identify_sector(address, ByteSpan(data).subspan(index * kSectorSize, kSectorSize)) != kCorruptValue)
        continue;
      co_return make_error(
          ErrorCode::kAlreadyExists,
          "volume {} has data at offset {} that no recorder wrote; the recorder overwrites its "
          "volumes, so create a new one",
          volume.name(), address.sector_index * kSectorSize);
    }
    rest = rest.subspan(block_count);
  }
  co_return Status();
}

Task<Status> check_data_blocks(Attachment& attachment) {
  for (const size_t max_count : {kSampleBlockCount, std::numeric_limits<size_t>::max()}) {
    const auto blocks = co_await attachment.list_data_blocks(max_count);
    if (!blocks.is_ok()) co_return blocks.get_status();
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await check_blocks(attachment, *blocks));
    if (blocks->size() < max_count) break;
  }
  co_return Status();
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
