#include "platform/security/encrypted_stream.h"

#include "platform/uring/destruction_flag.h"

namespace twinblock {
namespace {

class EncryptedStream final : public Stream, private StreamHandler, private Runnable {
 public:
  EncryptedStream(Environment& environment, std::unique_ptr<Stream> transport, PeerIdentity peer,
                  std::unique_ptr<TlsSession> session)
      : transport_(std::move(transport)),
        environment_(environment),
        session_(std::move(session)),
        peer_(std::move(peer)) {
    transport_->set_handler(*this);
  }
  ~EncryptedStream() override { encrypt_output(); }

  void set_pipeline_depth(size_t request_count) override { transport_->set_pipeline_depth(request_count); }
  const PeerIdentity& get_peer() const override { return peer_; }
  void set_handler(StreamHandler& handler) override {
    handler_ = &handler;
    set_receiving(is_receiving_);
  }
  void set_receiving(bool is_receiving) override {
    is_receiving_ = is_receiving;
    transport_->set_receiving(is_receiving_ && handler_ != nullptr);
    should_present_input_ = true;
    environment_.schedule(*this);
  }
  // Small messages share a record, which costs as much as about 2 KiB of encryption.
  void send(ByteSpan bytes) override {
    if (!close_status_.is_ok()) return;
    output_.reserve(kRecordBytes);
    if (output_.size() + bytes.size() > kRecordBytes) {
      const size_t fill_bytes = kRecordBytes - output_.size();
      output_.append(bytes.first(fill_bytes));
      encrypt_output();
      const size_t whole_record_bytes = (bytes.size() - fill_bytes) / kRecordBytes * kRecordBytes;
      encrypt(bytes.subspan(fill_bytes, whole_record_bytes));
      bytes = bytes.subspan(fill_bytes + whole_record_bytes);
      output_.reserve(kRecordBytes);
    }
    output_.append(bytes);
    environment_.schedule_when_idle(flush_call_);
  }
  size_t get_queued_bytes() const override { return output_.size() + transport_->get_queued_bytes(); }

 private:
  static constexpr size_t kRecordBytes = 16 << 10;

  void encrypt(ByteSpan bytes) {
    if (!close_status_.is_ok()) return;
    if (const Status status = session_->encrypt(bytes); !status.is_ok()) on_close(status);
  }
  void encrypt_output() { encrypt(Buffer(std::move(output_))); }

  size_t on_receive(ByteSpan bytes) override {
    if (!close_status_.is_ok()) return bytes.size();
    if (const Status status = session_->decrypt(bytes, input_); !status.is_ok()) on_close(status);
    std::ignore = present_input();
    return bytes.size();
  }
  void on_drain() override {
    if (handler_ != nullptr && output_.empty() && !is_close_reported_) handler_->on_drain();
  }
  // Reported from the run queue, because the user may have no handler yet or may be inside send().
  void on_close(const Status& status) override {
    if (close_status_.is_ok()) close_status_ = status.is_ok() ? ErrorCode::kUnavailable : status;
    environment_.schedule(*this);
  }
  void run() override {
    while (should_present_input_ && is_receiving_ && handler_ != nullptr && !is_close_reported_) {
      if (!present_input()) return;
    }
    if (handler_ == nullptr || close_status_.is_ok() || std::exchange(is_close_reported_, true)) return;
    const Status status = close_status_;
    handler_->on_close(status);
  }

  // Returns false if the handler destroyed the stream.
  bool present_input() {
    should_present_input_ = false;
    Buffer input = std::move(input_);
    if (input.empty()) return true;
    size_t consumed_bytes = 0;
    if (!destruction_flag_.invoke([&] { consumed_bytes = handler_->on_receive(input); })) return false;
    input_ = keep_unconsumed(std::move(input), consumed_bytes);
    return true;
  }

  static Buffer keep_unconsumed(Buffer input, size_t consumed_bytes) {
    return consumed_bytes == 0 ? std::move(input) : Buffer(ByteSpan(input).subspan(consumed_bytes));
  }

  std::unique_ptr<Stream> transport_;
  Environment& environment_;
  std::unique_ptr<TlsSession> session_;
  StreamHandler* handler_ = nullptr;
  Buffer input_;
  Buffer output_;
  bool is_receiving_ = true;
  bool should_present_input_ = false;
  bool is_close_reported_ = false;
  Status close_status_;
  PeerIdentity peer_;
  DestructionFlag destruction_flag_;
  Callback flush_call_{[this] { encrypt_output(); }};
};

}  // namespace

std::unique_ptr<Stream> create_encrypted_stream(Environment& environment, std::unique_ptr<Stream> transport,
                                                PeerIdentity peer, std::unique_ptr<TlsSession> session) {
  return std::make_unique<EncryptedStream>(environment, std::move(transport), std::move(peer),
                                           std::move(session));
}

}  // namespace twinblock
