#pragma once

#include <vector>

#include "client/io/attachment.h"
#include "io/synchronization.h"

namespace twinblock {

// A volume in memory, for testing the front ends alone. It aborts on a request that breaks Attachment's
// preconditions, which the front ends must have refused.
class MemoryAttachment final : public Attachment {
 public:
  MemoryAttachment(Environment& environment, const std::string& name, size_t size_bytes,
                   pb::AttachmentMode mode)
      : environment_(environment), mode_(mode) {
    if (mode == pb::ATTACHMENT_MODE_SHARED) state_.set_total_attachment_count(2);  // Another node may write.
    state_.mutable_volume()->set_name(name);
    state_.mutable_volume()->set_uuid("0123456789abcdef");
    resize(size_bytes);
  }

  void resize(size_t size_bytes) {
    content.resize(size_bytes);
    state_.mutable_volume()->set_size_bytes(size_bytes);
    if (change_callback_) change_callback_();
  }
  void deny_writes() { state_.add_attachments()->set_attachment_id(to_integer(get_id())); }
  void increment_attach_count() { state_.set_attach_count(state_.attach_count() + 1); }
  void fence() {
    is_fenced_ = true;
    change_callback_();
  }

  AttachmentId get_id() const override { return AttachmentId{1}; }
  pb::AttachmentMode get_mode() const override { return mode_; }
  const pb::VolumeState& get_volume_state() const override { return state_; }
  Duration get_io_timeout() const override { return io_timeout; }
  bool is_fenced() const override { return is_fenced_; }
  void set_change_callback(std::function<void()> callback) override {
    change_callback_ = std::move(callback);
  }
  uint32_t get_access_generation() const override { return access_generation; }
  void abort_io() override { is_fenced_ = true; }

  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) override {
    if (offset_bytes >= available_bytes) co_return co_await wait_for_timeout();
    co_await sleep_for(environment_, latency);
    std::ranges::copy(get_range(offset_bytes, data.size()), data.begin());
    co_return {};
  }
  Task<Status> write(uint64_t offset_bytes, ByteSpan data, WriteOptions options) override {
    if (!options.approve_transmission()) co_return ErrorCode::kUnavailable;
    if (offset_bytes >= available_bytes) co_return co_await wait_for_timeout();
    const Buffer copy(data);
    ++started_write_count;
    co_await sleep_for(environment_, latency);
    if (is_fenced_) co_return ErrorCode::kFenced;
    std::ranges::copy(copy, get_range(offset_bytes, copy.size()).begin());
    co_return {};
  }
  Task<Status> write_zeroes(uint64_t offset_bytes, uint64_t size_bytes, WriteOptions options) override {
    if (!options.approve_transmission()) co_return ErrorCode::kUnavailable;
    std::ranges::fill(get_range(offset_bytes, size_bytes), std::byte{0});
    co_return {};
  }
  Task<Status> compare_and_write(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                 WriteOptions options) override {
    TWINBLOCK_CHECK(expected.size() == data.size() && offset_bytes % kBlockSize + data.size() <= kBlockSize);
    if (!std::ranges::equal(expected, get_range(offset_bytes, data.size()))) co_return ErrorCode::kMiscompare;
    co_return co_await write(offset_bytes, data, options);
  }
  Task<Status> compare_and_exchange(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                    MutableByteSpan current, WriteOptions options) override {
    std::ranges::copy(get_range(offset_bytes, data.size()).first(current.size()), current.begin());
    return compare_and_write(offset_bytes, expected, data, options);
  }
  Task<Status> flush() override { co_return {}; }
  Task<Result<pb::Reservation>> change_reservation(pb::ReservationRequest request) override {
    if (environment_.get_time() < manager_return_time)
      co_await sleep_for(environment_, manager_return_time - environment_.get_time());
    last_reservation_request = std::move(request);
    co_return reservation;
  }
  Task<Status> detach() override { co_return {}; }

  std::vector<std::byte> content;
  Duration io_timeout = kDefaultIoTimeout;
  Duration latency = 100us;
  uint64_t available_bytes = UINT64_MAX;  // A read or write that starts at or beyond it times out.
  TimePoint manager_return_time = TimePoint::min();
  size_t started_write_count = 0;
  uint32_t access_generation = 0;
  pb::Reservation reservation;
  pb::ReservationRequest last_reservation_request;

 private:
  Task<Status> wait_for_timeout() {
    co_await sleep_for(environment_, 10s);
    co_return ErrorCode::kTimeout;
  }
  MutableByteSpan get_range(uint64_t offset_bytes, uint64_t size_bytes) {
    TWINBLOCK_CHECK(size_bytes > 0 && (offset_bytes | size_bytes) % kSectorSize == 0);
    TWINBLOCK_CHECK(offset_bytes <= content.size() && size_bytes <= content.size() - offset_bytes);
    return std::span(content).subspan(offset_bytes, size_bytes);
  }

  Environment& environment_;
  pb::AttachmentMode mode_;
  pb::VolumeState state_;
  bool is_fenced_ = false;
  std::function<void()> change_callback_;
};

}  // namespace twinblock
