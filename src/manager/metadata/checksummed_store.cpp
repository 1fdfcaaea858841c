#include "manager/metadata/checksummed_store.h"

#include "base/checksum.h"

namespace twinblock::manager {
namespace {

// The tag of fixed32 field 2047, padded to five bytes. An earlier release keeps the unknown field when it
// changes the record, but writes the shortest tag, so its outdated checksum is ignored.
constexpr std::string_view kChecksumTag("\xfd\xff\x80\x80\x00", 5);
constexpr size_t kTrailerBytes = kChecksumTag.size() + sizeof(uint32_t);
constexpr size_t kMaxRewrittenBytesPerCommit = 64 << 10;

std::string make_trailer(std::string_view key, std::string_view value) {
  const uint32_t checksum = compute_crc32c(to_bytes(value), compute_crc32c(to_bytes(key)));
  return std::string(kChecksumTag).append(to_text(get_object_bytes(checksum)));
}

}  // namespace

MetadataSnapshot verify_checksums(MetadataSnapshot& snapshot) {
  MetadataSnapshot unchecked_records;
  for (auto& [key, value] : snapshot) {
    if (key == kMetadataOwnerKey) continue;
    const std::string trailer = value.substr(value.size() - std::min(value.size(), kTrailerBytes));
    if (!trailer.starts_with(kChecksumTag)) {
      if (value.size() + kTrailerBytes <= kMaxMetadataValueBytes)
        unchecked_records.emplace_hint(unchecked_records.end(), key, value);
      continue;
    }
    value.resize(value.size() - trailer.size());
    if (trailer != make_trailer(key, value)) value = kDamagedValue;
  }
  return unchecked_records;
}

Task<Result<MetadataSnapshot>> ChecksummedStore::load_all() {
  auto snapshot = co_await store_.load_all();
  if (snapshot.is_ok()) unchecked_records_ = verify_checksums(*snapshot);
  co_return snapshot;
}

Task<Status> ChecksummedStore::commit(std::vector<Mutation> mutations) {
  for (const Mutation& mutation : mutations) unchecked_records_.erase(mutation.key);
  for (size_t size_bytes = 0;
       !mutations.empty() && !unchecked_records_.empty() && size_bytes < kMaxRewrittenBytesPerCommit;) {
    auto record = unchecked_records_.extract(unchecked_records_.begin());
    size_bytes += record.key().size() + record.mapped().size();
    mutations.push_back({std::move(record.key()), std::move(record.mapped())});
  }
  for (auto& [key, value] : mutations) {
    if (value && key != kMetadataOwnerKey) *value += make_trailer(key, *value);
  }
  return store_.commit(std::move(mutations));
}

}  // namespace twinblock::manager
