#pragma once

#include <algorithm>

#include "base/checksum.h"
#include "protocol/target_control.pb.h"

namespace twinblock {

// Drives do not store every id and version that was issued. Each metadata recovery therefore moves all 64-bit
// counters to a later multiple of 2^40, and the 32-bit ones ahead by a margin.
constexpr int kGenerationShift = 40;

// Covers the part of `state` that drives store: the volume record and the reservation.
inline uint32_t compute_descriptor_checksum(const pb::VolumeState& state) {
  return compute_crc32c(to_bytes(state.reservation().SerializeAsString()),
                        compute_crc32c(to_bytes(state.volume().SerializeAsString())));
}

// See VolumeRecord.content_checksum.
inline uint32_t compute_content_checksum(const pb::VolumeState& state) {
  pb::VolumeState content;
  *content.mutable_reservation() = state.reservation();
  *content.mutable_volume() = state.volume();
  content.mutable_volume()->clear_content_checksum();
  return compute_descriptor_checksum(content);
}

// M5. Orders the descriptors of a volume. Any state version at which the content was current can stand for
// that of its last change, but a metadata recovery raises the state version of outdated content too.
inline uint64_t get_content_version(const pb::VolumeState& state) {
  const pb::VolumeRecord& record = state.volume();
  if (record.content_version() == 0) return state.state_version();
  if (!record.has_content_checksum()) return record.content_version();
  if (record.content_checksum() != compute_content_checksum(state)) return state.state_version();
  // An earlier release may have changed the content and changed it back.
  const bool is_recovered =
      state.state_version() >> kGenerationShift != record.content_version() >> kGenerationShift;
  return is_recovered ? record.content_version() : std::max(record.content_version(), state.state_version());
}

// Keeps the newest of the descriptors that it is called with.
inline void report_stored_descriptor(const pb::VolumeState& descriptor, pb::VolumeVersion& entry) {
  if (descriptor.state_version() <= entry.stored_version()) return;
  entry.set_stored_version(descriptor.state_version());
  entry.set_stored_checksum(compute_descriptor_checksum(descriptor));
}

}  // namespace twinblock
