#pragma once

#include "base/checksum.h"
#include "protocol/target_control.pb.h"

namespace twinblock {

// Covers the part of `state` that drives store: the volume record and the reservation.
inline uint32_t compute_descriptor_checksum(const pb::VolumeState& state) {
  return compute_crc32c(to_bytes(state.reservation().SerializeAsString()),
                        compute_crc32c(to_bytes(state.volume().SerializeAsString())));
}

// Keeps the newest of the descriptors that it is called with.
inline void report_stored_descriptor(const pb::VolumeState& descriptor, pb::VolumeVersion& entry) {
  if (descriptor.state_version() <= entry.stored_version()) return;
  entry.set_stored_version(descriptor.state_version());
  entry.set_stored_checksum(compute_descriptor_checksum(descriptor));
}

}  // namespace twinblock
