// Structures that begin with struct_size, and so may be longer in the program than in the library.
#pragma once

#include "base/bytes.h"
#include "base/status.h"

namespace twinblock {

constexpr size_t kMaxStructSizeBytes = 4096;

// When a structure gets more members, specialize this with its first size.
template <typename Struct>
constexpr size_t kMinStructSizeBytes = sizeof(Struct);

template <typename Struct>
Status check_sized_struct(const Struct* value, std::string_view parameter_name) {
  static_assert(std::has_unique_object_representations_v<Struct>, "a new member could occupy the padding");
  if (value == nullptr) return make_error(ErrorCode::kInvalidArgument, "{} must not be NULL", parameter_name);
  if (value->struct_size >= kMinStructSizeBytes<Struct> && value->struct_size <= kMaxStructSizeBytes)
    return {};
  return make_error(ErrorCode::kInvalidArgument, "{}->struct_size={} is invalid; set it to sizeof(*{})",
                    parameter_name, value->struct_size, parameter_name);
}

// Members that the program lacks are zero.
template <typename Struct>
Result<Struct> load_sized_struct(const Struct* source, std::string_view parameter_name) {
  TWINBLOCK_RETURN_IF_ERROR(check_sized_struct(source, parameter_name));
  const ByteSpan bytes(reinterpret_cast<const std::byte*>(source), source->struct_size);
  const size_t known_size_bytes = std::min(bytes.size(), sizeof(Struct));
  if (std::ranges::any_of(bytes.subspan(known_size_bytes),
                          [](std::byte value) { return value != std::byte{0}; })) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} sets a member beyond the {} bytes that this library supports; upgrade libtwinblock",
                      parameter_name, sizeof(Struct));
  }
  Struct value{};
  std::memcpy(&value, bytes.data(), known_size_bytes);
  return value;
}

// Precondition: check_sized_struct() accepts `destination`. Members that the library lacks become zero.
template <typename Struct>
void store_sized_struct(Struct value, Struct* destination) {
  value.struct_size = std::min(destination->struct_size, sizeof(Struct));
  std::memset(destination, 0, destination->struct_size);
  std::memcpy(destination, &value, value.struct_size);
}

}  // namespace twinblock
