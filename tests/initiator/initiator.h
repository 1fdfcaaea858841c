// What the userspace NBD and NVMe/TCP initiators share. They serve tests and measurements.
#pragma once

#include <algorithm>
#include <vector>

#include "io/network.h"
#include "io/synchronization.h"

namespace twinblock {

// The status of a request whose connection has closed.
constexpr uint32_t kConnectionLost = UINT32_MAX;

// Called right after the command of a request has been sent, and right after the last of its data.
struct RequestObserver {
  std::function<void(uint64_t tag)> on_command_sent;
  std::function<void()> on_data_sent;
};

class Initiator : public StreamHandler {
 public:
  Initiator(Environment& environment, std::unique_ptr<Stream> stream)
      : environment_(environment), stream_(std::move(stream)), close_waiters_(environment) {
    stream_->set_handler(*this);
  }

  // These return the protocol's status, which is 0 for success.
  virtual Task<uint32_t> read(uint64_t offset_bytes, MutableByteSpan data) = 0;
  virtual Task<uint32_t> write(uint64_t offset_bytes, ByteSpan data) = 0;

  void send_bytes(ByteSpan bytes) {
    if (stream_ != nullptr) stream_->send(bytes);
  }
  void observe_next_request(RequestObserver observer) { next_observer_ = std::move(observer); }
  // As in Linux, the high bits of each tag then hold a counter, so that a tag is rarely reused.
  void enable_tag_generations() { generation_step_ = kMaxRequestCount; }
  bool has_pending_requests() const { return std::ranges::any_of(requests_, std::identity()); }
  bool is_closed() const { return is_closed_; }
  // Closes the stream. Unanswered requests complete with kConnectionLost.
  void close() {
    stream_.reset();
    on_close({});
  }
  Task<> wait_until_closed() {
    if (!is_closed_) co_await close_waiters_.wait();
  }

 protected:
  static constexpr uint64_t kMaxRequestCount = 1 << 12;

  // Occupies the lowest free request id while it exists.
  struct PendingRequest {
    PendingRequest(Initiator& owner, ByteSpan output, MutableByteSpan input)
        : requests(owner.requests_),
          output(output),
          input(input),
          observer(std::exchange(owner.next_observer_, {})),
          completion(owner.environment_) {
      id = std::ranges::find(requests, nullptr) - requests.begin();
      if (id == requests.size()) requests.push_back(nullptr);
      TWINBLOCK_CHECK(id < kMaxRequestCount);
      requests[id] = this;
      tag = id + (owner.generation_ += owner.generation_step_);
    }
    ~PendingRequest() { requests[id] = nullptr; }

    std::vector<PendingRequest*>& requests;
    ByteSpan output;
    MutableByteSpan input;
    std::optional<RequestObserver> observer;
    WaitQueue completion;
    uint16_t id;
    uint64_t tag;  // The NBD cookie. Its low 16 bits are the NVMe command id.
    uint32_t status = kConnectionLost;
    uint64_t value = 0;
  };

  // Returns the number of bytes consumed, or 0 to wait for more.
  virtual size_t handle_message(ByteSpan bytes) = 0;

  PendingRequest& get_request(uint64_t tag) const {
    const size_t id = tag % kMaxRequestCount;
    TWINBLOCK_CHECK(id < requests_.size() && requests_[id] != nullptr);
    return *requests_[id];
  }
  void complete_request(uint64_t tag, uint32_t status, uint64_t value = 0) const {
    PendingRequest& request = get_request(tag);
    request.status = status;
    request.value = value;
    request.completion.notify_all();
  }

 private:
  size_t on_receive(ByteSpan bytes) override {
    size_t offset = 0;
    // NOLINTNEXTLINE(bugprone-infinite-loop): the condition itself updates consumed_bytes.
    while (const size_t consumed_bytes = handle_message(bytes.subspan(offset))) offset += consumed_bytes;
    return offset;
  }
  void on_close(const Status& /*status*/) override {
    is_closed_ = true;
    close_waiters_.notify_all();
    for (PendingRequest* request : requests_) {
      if (request != nullptr) request->completion.notify_all();
    }
  }

  Environment& environment_;
  std::unique_ptr<Stream> stream_;
  WaitQueue close_waiters_;
  std::vector<PendingRequest*> requests_;
  std::optional<RequestObserver> next_observer_;
  uint64_t generation_ = 0;
  uint64_t generation_step_ = 0;
  bool is_closed_ = false;
};

}  // namespace twinblock
