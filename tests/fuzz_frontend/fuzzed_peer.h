#pragma once

#include <spdlog/spdlog.h>

#include "frontend/connection.h"
#include "initiator/memory_attachment.h"

namespace twinblock {

// An event loop with a manual clock, and one export named "volume".
class FuzzEnvironment final : public Environment {
 public:
  FuzzEnvironment() : Environment(1) {
    spdlog::set_level(spdlog::level::off);
    exports["volume"] = std::make_shared<Export>(
        *this, "volume",
        std::make_unique<MemoryAttachment>(*this, "volume", 64 << 10, pb::ATTACHMENT_MODE_EXCLUSIVE), 1);
  }

  TimePoint get_time() const override { return now_; }
  void run_for(Duration duration) {
    run_ready_work();
    now_ += duration;
    run_ready_work();
  }

  ExportTable exports;

 private:
  TimePoint now_;
};

// The remote end of a connection. It must outlive the server.
class FuzzedPeer {
 public:
  std::unique_ptr<Stream> open_stream() { return std::make_unique<PeerStream>(*this); }
  bool is_open() const { return handler_ != nullptr; }
  size_t get_received_bytes() const { return received_bytes_; }

  void send_bytes(ByteSpan bytes) {
    unconsumed_.insert(unconsumed_.end(), bytes.begin(), bytes.end());
    if (handler_ == nullptr || !is_receiving_) return;
    // A copy of the exact size, so that the sanitizer reports a read past its end or after the call.
    const std::vector<std::byte> presented = unconsumed_;
    const size_t consumed_bytes = handler_->on_receive(presented);
    TWINBLOCK_CHECK(consumed_bytes <= presented.size());
    unconsumed_.erase(unconsumed_.begin(), unconsumed_.begin() + consumed_bytes);
  }

 private:
  class PeerStream final : public Stream {
   public:
    explicit PeerStream(FuzzedPeer& peer) : peer_(peer) {}
    ~PeerStream() override { peer_.handler_ = nullptr; }
    void set_handler(StreamHandler& handler) override { peer_.handler_ = &handler; }
    void send(ByteSpan bytes) override { peer_.received_bytes_ += Buffer(bytes).size(); }
    size_t get_queued_bytes() const override { return 0; }
    void set_receiving(bool is_receiving) override { peer_.is_receiving_ = is_receiving; }
    const PeerIdentity& get_peer() const override { return identity_; }

   private:
    FuzzedPeer& peer_;
    PeerIdentity identity_;
  };

  StreamHandler* handler_ = nullptr;
  bool is_receiving_ = true;
  size_t received_bytes_ = 0;
  std::vector<std::byte> unconsumed_;
};

}  // namespace twinblock
