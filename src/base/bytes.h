#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/check.h"
#include "base/memory_pool.h"

namespace twinblock {

using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;

template <typename Object>
  requires std::is_trivially_copyable_v<Object>
ByteSpan get_object_bytes(const Object& object) {
  return std::as_bytes(std::span(&object, 1));
}

// Copies an object from the start of `bytes`, which need not be aligned.
template <typename Object>
  requires std::is_trivially_copyable_v<Object>
Object load_object(ByteSpan bytes) {
  TWINBLOCK_CHECK(bytes.size() >= sizeof(Object));
  Object object;
  std::memcpy(&object, bytes.data(), sizeof(Object));
  return object;
}

inline ByteSpan to_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }
inline std::string_view to_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// A growable, move-only byte array from the memory pool. New bytes are uninitialized. A buffer of 4,096
// bytes or more is aligned for direct IO.
class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(size_t size_bytes) { resize(size_bytes); }
  explicit Buffer(ByteSpan bytes) { append(bytes); }
  Buffer(Buffer&& other) noexcept { swap(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    Buffer(std::move(other)).swap(*this);
    return *this;
  }
  ~Buffer() {
    if (data_ != nullptr) free_pooled(data_, capacity_);
  }

  std::byte* data() { return data_; }
  const std::byte* data() const { return data_; }
  size_t size() const { return size_; }
  size_t capacity() const { return capacity_; }
  bool empty() const { return size_ == 0; }
  std::byte* begin() { return data_; }
  std::byte* end() { return data_ + size_; }
  const std::byte* begin() const { return data_; }
  const std::byte* end() const { return data_ + size_; }

  void clear() { size_ = 0; }
  void reserve(size_t capacity) {
    if (capacity <= capacity_) return;
    Buffer larger;
    larger.capacity_ = std::max(capacity, 2 * capacity_);
    larger.data_ = static_cast<std::byte*>(allocate_pooled(larger.capacity_));
    larger.size_ = size_;
    std::copy_n(data_, size_, larger.data_);
    swap(larger);
  }
  void resize(size_t size_bytes) {
    reserve(size_bytes);
    size_ = size_bytes;
  }
  // Precondition: `bytes` does not point into this buffer.
  void append(ByteSpan bytes) {
    reserve(size_ + bytes.size());
    std::copy_n(bytes.data(), bytes.size(), data_ + size_);
    size_ += bytes.size();
  }
  void swap(Buffer& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
  }

 private:
  std::byte* data_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace twinblock
