#pragma once

#include <compare>
#include <cstdint>
#include <type_traits>

namespace twinblock {

// Distinct integer types. Zero means "none". Volume and attachment ids are never reused.
enum class VolumeId : uint64_t {};
enum class NamespaceId : uint64_t {};  // The key under which a store keeps the blocks of a volume.
enum class AttachmentId : uint64_t {};
enum class GroupId : uint32_t {};
enum class Epoch : uint32_t {};
enum class Token : uint64_t {};
enum class LockId : uint64_t {};       // Unique and increasing within one attachment and process.
enum class LayerNumber : uint32_t {};  // S1. Zero is the first layer of a volume.

template <typename Enum>
constexpr auto to_integer(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

constexpr uint32_t kSectorSize = 512;
constexpr uint32_t kBlockSize = 4096;
constexpr uint32_t kStripeUnitBlockCount = 32;
constexpr uint32_t kMaxSegmentBlockCount = 1U << 19;

// T5: a token is epoch << kTokenCounterBits | counter, so it exceeds every exclusive write sequence.
constexpr int kTokenCounterBits = 40;
constexpr uint32_t kMaxEpoch = (1U << (64 - kTokenCounterBits)) - 1;
constexpr Token make_token(Epoch epoch, uint64_t counter) {
  return Token{uint64_t{to_integer(epoch)} << kTokenCounterBits | counter};
}
constexpr Epoch get_token_epoch(Token token) {
  return static_cast<Epoch>(to_integer(token) >> kTokenCounterBits);
}
constexpr Token operator+(Token token, uint64_t count) { return Token{to_integer(token) + count}; }
constexpr Token operator-(Token token, uint64_t count) { return Token{to_integer(token) - count}; }

// T2. The zero version means "never written".
struct Version {
  uint64_t major = 0;
  uint64_t minor = 0;
  constexpr Token get_token() const { return Token{major}; }
  auto operator<=>(const Version&) const = default;
};

constexpr Version make_version(Token token, uint64_t minor) { return {to_integer(token), minor}; }

// The higher bits of a namespace id select other versions of the volume's blocks (R12).
// See target/recovery/version_namespaces.h.
constexpr int kVolumeIdBitCount = 56;

// The namespace of a volume's own blocks has the id of that volume.
constexpr NamespaceId get_volume_namespace_id(VolumeId volume_id) {
  return NamespaceId{to_integer(volume_id)};
}

// A segment belongs to one group for life. The index is unique within the namespace.
struct SegmentId {
  GroupId group_id{};
  uint32_t index = 0;
  NamespaceId namespace_id{};
  // For authorization, layouts and fairness.
  constexpr VolumeId get_volume_id() const {
    return VolumeId{to_integer(namespace_id) & ((uint64_t{1} << kVolumeIdBitCount) - 1)};
  }
  auto operator<=>(const SegmentId&) const = default;
};

inline uint64_t hash_value(const SegmentId& segment) {
  return to_integer(segment.namespace_id) * 0x9e3779b97f4a7c15 + segment.index;
}

struct BlockRange {
  SegmentId segment;
  uint32_t first_block = 0;  // Relative to the segment.
  uint32_t block_count = 0;
  uint32_t get_end_block() const { return first_block + block_count; }
  auto operator<=>(const BlockRange&) const = default;
};

}  // namespace twinblock
