#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/status.h"
#include "io/connection_budget.h"
#include "io/environment.h"
#include "io/network.h"
#include "protocol/control.pb.h"

namespace twinblock {

// Per attachment. The manager remembers this many, so that it executes a resent command only once.
constexpr int kMaxPendingReservationCommandCount = 4;

constexpr uint32_t kMinControlProtocolVersion = 2;
constexpr uint32_t kMaxControlProtocolVersion = 5;
constexpr uint32_t kMaxControlMessageBytes = 64 << 20;

// Returns "<role>:<name>", such as "client:node-1".
std::string format_principal(const PeerIdentity& identity);
std::string_view get_role_name(Role role);

pb::ControlError encode_error(const Status& status);
Status decode_error(const pb::ControlError& error);

// Frames ControlMessages on a stream.
class ControlChannel final : private StreamHandler, private Runnable {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Either callback may destroy the channel.
    virtual void on_message(pb::ControlMessage& message) = 0;
    // The stream closed, a message was malformed, or the peer left too much unread (kTimeout). The last
    // callback.
    virtual void on_close(const Status& status) = 0;
  };

  ControlChannel(Environment& environment, std::unique_ptr<Stream> stream, Handler& handler);
  ~ControlChannel() override;

  // For a server: counts the unsent messages against `budget`, and reads no request while the peer leaves
  // its replies unread. `budget` must outlive the channel.
  void join_budget(ConnectionBudget& budget);
  void send(const pb::ControlMessage& message);
  const PeerIdentity& get_peer() const { return peer_; }
  size_t get_queued_bytes() const { return stream_ ? stream_->get_queued_bytes() : 0; }
  uint64_t get_sent_bytes() const { return sent_bytes_; }
  uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  size_t on_receive(ByteSpan bytes) override;
  void on_close(const Status& status) override;
  void on_drain() override { resume_if_possible(); }
  bool can_start_request() const;
  void resume_if_possible();
  void schedule_close(const Status& reason);
  // Closes the channel with close_reason_.
  void run() override;

  Environment& environment_;
  std::unique_ptr<Stream> stream_;
  PeerIdentity peer_;
  Handler& handler_;
  std::optional<ConnectionBudget::Account> account_;
  Status close_reason_;
  bool is_paused_ = false;
  bool* is_destroyed_ = nullptr;
  uint64_t sent_bytes_ = 0;
  uint64_t received_bytes_ = 0;
};

}  // namespace twinblock
