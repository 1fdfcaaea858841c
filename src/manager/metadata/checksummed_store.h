// Adds a checksum to each record, because neither SQLite nor etcd detects a damaged value.
#pragma once

#include "io/metadata_store.h"

namespace twinblock::manager {

using MetadataSnapshot = std::map<std::string, std::string>;

// Replaces a value that fails its checksum. It is no valid Protocol Buffers message.
constexpr std::string_view kDamagedValue = "\x07";

// Removes the checksums, and sets damaged values to kDamagedValue. Returns the records without a checksum.
MetadataSnapshot verify_checksums(MetadataSnapshot& snapshot);

// The calls are those of MetadataStore.
class ChecksummedStore {
 public:
  explicit ChecksummedStore(MetadataStore& store) : store_(store) {}

  const MetadataStore& get_backend() const { return store_; }
  Task<Result<MetadataSnapshot>> load_all();
  // Unless `mutations` is empty, it also adds checksums to some records of an earlier release.
  Task<Status> commit(std::vector<Mutation> mutations);

 private:
  MetadataStore& store_;
  MetadataSnapshot unchecked_records_;
};

}  // namespace twinblock::manager
