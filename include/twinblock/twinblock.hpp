// Owning C++20 handles over twinblock.h, which documents the operations. A function that does not return the
// status throws twinblock::Error.
#pragma once

#include <twinblock/twinblock.h>

#include <cstddef>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>

namespace twinblock {
inline namespace v1 {

class Error : public std::runtime_error {
 public:
  explicit Error(twinblock_status status) : std::runtime_error(twinblock_get_last_error()), status_(status) {}
  twinblock_status get_status() const { return status_; }

 private:
  twinblock_status status_;
};

inline void throw_if_error(twinblock_status status) {
  if (status != TWINBLOCK_OK) throw Error(status);
}

// Must outlive its volumes and queues.
class Node {
 public:
  explicit Node(const twinblock_node_options& options = {}) {
    twinblock_node* node = nullptr;
    throw_if_error(twinblock_open_node(&options, &node));
    handle_.reset(node);
  }

  twinblock_node* get_handle() const { return handle_.get(); }
  // Returns how many callbacks ran.
  size_t poll(int64_t timeout_us) {
    size_t callback_count = 0;
    throw_if_error(twinblock_poll(get_handle(), timeout_us, &callback_count));
    return callback_count;
  }
  int get_poll_descriptor() {
    int file_descriptor = -1;
    throw_if_error(twinblock_get_poll_descriptor(get_handle(), &file_descriptor));
    return file_descriptor;
  }
  twinblock_statistics get_statistics() {
    twinblock_statistics statistics{};
    statistics.struct_size = sizeof(statistics);
    throw_if_error(twinblock_get_statistics(get_handle(), &statistics));
    return statistics;
  }

 private:
  std::unique_ptr<twinblock_node, decltype(&twinblock_close_node)> handle_{nullptr, twinblock_close_node};
};

// The destructor detaches.
class Volume {
 public:
  Volume(Node& node, const std::string& name, const twinblock_attach_options& options = {}) {
    twinblock_volume* volume = nullptr;
    throw_if_error(twinblock_attach(node.get_handle(), name.c_str(), &options, &volume));
    handle_.reset(volume);
  }
  // Sets request.struct_size.
  Volume(Node& node, twinblock_attach_request request) {
    request.struct_size = sizeof(request);
    twinblock_volume* volume = nullptr;
    throw_if_error(twinblock_attach_volume(node.get_handle(), &request, &volume));
    handle_.reset(volume);
  }
  // Takes ownership of the result of twinblock_submit_attach.
  explicit Volume(twinblock_volume* volume) { handle_.reset(volume); }

  twinblock_volume* get_handle() const { return handle_.get(); }
  // Gives up ownership, for twinblock_submit_detach.
  [[nodiscard]] twinblock_volume* release_handle() { return handle_.release(); }
  uint64_t get_attachment_id() const { return twinblock_get_attachment_id(get_handle()); }
  uint64_t get_size_bytes() const { return twinblock_get_size_bytes(get_handle()); }
  bool is_fenced() const { return twinblock_is_fenced(get_handle()); }

  [[nodiscard]] twinblock_status read(uint64_t offset_bytes, std::span<std::byte> output) {
    return twinblock_read(get_handle(), offset_bytes, output.data(), output.size());
  }
  [[nodiscard]] twinblock_status write(uint64_t offset_bytes, std::span<const std::byte> data) {
    return twinblock_write(get_handle(), offset_bytes, data.data(), data.size());
  }
  [[nodiscard]] twinblock_status write_zeroes(uint64_t offset_bytes, uint64_t size_bytes) {
    return twinblock_write_zeroes(get_handle(), offset_bytes, size_bytes);
  }
  [[nodiscard]] twinblock_status compare_and_write(uint64_t offset_bytes, std::span<const std::byte> expected,
                                                   std::span<const std::byte> data) {
    if (expected.size() != data.size()) return TWINBLOCK_INVALID_ARGUMENT;
    return twinblock_compare_and_write(get_handle(), offset_bytes, expected.data(), data.data(), data.size());
  }
  // A miscompare replaces `expected` with the current bytes.
  [[nodiscard]] twinblock_status compare_and_exchange(uint64_t offset_bytes, std::span<std::byte> expected,
                                                      std::span<const std::byte> data) {
    if (expected.size() != data.size()) return TWINBLOCK_INVALID_ARGUMENT;
    return twinblock_compare_and_exchange(get_handle(), offset_bytes, expected.data(), data.data(),
                                          data.size(), expected.data());
  }
  [[nodiscard]] twinblock_status fetch_and_add(uint64_t offset_bytes, uint64_t addend, uint32_t flags,
                                               uint64_t& previous_value) {
    return twinblock_fetch_and_add(get_handle(), offset_bytes, addend, flags, &previous_value);
  }
  [[nodiscard]] twinblock_status read_vectored(uint64_t offset_bytes, std::span<const iovec> buffers) {
    return twinblock_read_vectored(get_handle(), offset_bytes, buffers.data(), buffers.size());
  }
  [[nodiscard]] twinblock_status write_vectored(uint64_t offset_bytes, std::span<const iovec> buffers) {
    return twinblock_write_vectored(get_handle(), offset_bytes, buffers.data(), buffers.size());
  }
  [[nodiscard]] twinblock_status flush() { return twinblock_flush(get_handle()); }
  [[nodiscard]] twinblock_status change_reservation(const twinblock_reservation_change& change) {
    return twinblock_change_reservation(get_handle(), &change);
  }

  // Calls `on_completion(status)` in place of request.callback. It must not throw.
  template <typename Function>
  [[nodiscard]] twinblock_status submit(twinblock_request request, Function on_completion) {
    request.user_data = new Function(std::move(on_completion));
    request.callback = [](twinblock_status status, void* user_data) noexcept {
      (*std::unique_ptr<Function>(static_cast<Function*>(user_data)))(status);
    };
    const twinblock_status status = twinblock_submit(get_handle(), &request);
    if (status != TWINBLOCK_OK) delete static_cast<Function*>(request.user_data);
    return status;
  }

  [[nodiscard]] twinblock_status detach() {
    const twinblock_status status = twinblock_detach(get_handle());
    static_cast<void>(handle_.release());  // Only now, because callbacks may use this object until here.
    return status;
  }

 private:
  std::unique_ptr<twinblock_volume, decltype(&twinblock_detach)> handle_{nullptr, twinblock_detach};
};

// Only the thread that constructs it may use and destroy it. The destructor runs the pending callbacks.
class Queue {
 public:
  explicit Queue(Node& node) {
    twinblock_queue* queue = nullptr;
    throw_if_error(twinblock_open_queue(node.get_handle(), &queue));
    handle_.reset(queue);
  }

  twinblock_queue* get_handle() const { return handle_.get(); }
  // Sets request.struct_size.
  [[nodiscard]] twinblock_status submit(Volume& volume, twinblock_io_request request) {
    request.struct_size = sizeof(request);
    return twinblock_submit_queue_io(get_handle(), volume.get_handle(), &request);
  }
  // Returns how many callbacks ran.
  size_t poll(int64_t timeout_us) {
    size_t callback_count = 0;
    throw_if_error(twinblock_poll_queue(get_handle(), timeout_us, &callback_count));
    return callback_count;
  }
  int get_descriptor() {
    int file_descriptor = -1;
    throw_if_error(twinblock_get_queue_descriptor(get_handle(), &file_descriptor));
    return file_descriptor;
  }

 private:
  std::unique_ptr<twinblock_queue, decltype(&twinblock_close_queue)> handle_{nullptr, twinblock_close_queue};
};

}  // namespace v1
}  // namespace twinblock
