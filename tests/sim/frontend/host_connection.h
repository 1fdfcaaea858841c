// A socket between a simulated host and its daemon. Unlike the connections of Fabric, each can be stalled or
// reset alone, and its daemon end can pass from one process to the next.
#pragma once

#include <map>

#include "sim/run_context.h"

namespace twinblock::sim {

class HostConnection : public std::enable_shared_from_this<HostConnection> {
 public:
  enum class Side : uint8_t { kHost, kDaemon };
  enum class Transport : uint8_t {
    kUnix,         // The daemon can see the host's close at once.
    kLoopbackTcp,  // A close arrives after the bytes that precede it, and a stall delays it.
    kRemoteTcp,    // The same, and the daemon cannot see how much the host has read.
  };

  // Closes its end of the connection when it is destroyed.
  class Endpoint final : public Stream {
   public:
    Endpoint(std::shared_ptr<HostConnection> connection, Side side, Process& process);
    ~Endpoint() override;

    void set_handler(StreamHandler& handler) override;
    void send(ByteSpan bytes) override;
    size_t get_queued_bytes() const override { return queued_.size(); }
    void set_receiving(bool is_receiving) override;
    bool has_peer_closed() const override;
    size_t get_unread_bytes() const override;
    std::optional<size_t> get_undelivered_bytes() const override;
    const PeerIdentity& get_peer() const override { return peer_; }

    // Stops the callbacks, and returns the bytes that were read but not consumed.
    std::string release_input();
    // Presents `input` to the next handler before any other bytes.
    void restore_input(ByteSpan input);

   private:
    friend class HostConnection;

    void transmit_queued_bytes();
    void flush_queue();
    void schedule_read();
    void read_bytes();

    std::shared_ptr<HostConnection> connection_;
    Side side_;
    Process& process_;
    PeerIdentity peer_;
    StreamHandler* handler_ = nullptr;
    std::string queued_;
    std::string unconsumed_;
    bool is_receiving_ = true;
    Callback flush_callback_{[this] { flush_queue(); }};
    Callback read_callback_{[this] { read_bytes(); }};
  };

  HostConnection(RunContext& context, Transport transport);

  bool is_open(Side side) const { return ends_.at(to_integer(side)).endpoint != nullptr; }
  // The daemon has closed its end, or a system call would show it that the host has.
  bool is_close_visible() const {
    return !is_open(Side::kDaemon) || (transport_ == Transport::kUnix && !is_open(Side::kHost));
  }
  // How many planned restarts the connection has passed through.
  size_t get_restart_count() const { return restart_count_; }
  // The same at the time at which the daemon last consumed input.
  size_t get_restart_count_at_last_read() const { return restart_count_at_last_read_; }
  // Nothing reaches `receiver` for `duration`.
  void stall_delivery(Side receiver, Duration duration);
  // The daemon's next read fails, and the bytes in flight to it are lost.
  void reset_daemon_end();
  // A killed process does not flush its send queue.
  void drop_daemon_output();
  // Calls `callback` once the daemon has consumed everything that the host has sent so far.
  void observe_consumption(std::function<void()> callback);

 private:
  // One end, with the bytes on their way to it.
  struct End {
    Endpoint* endpoint = nullptr;
    std::string in_flight;
    std::string arrived;
    uint64_t sent_bytes = 0;
    uint64_t read_bytes = 0;
    Duration stall_end_time{};
    bool is_close_in_flight = false;
    bool has_close_arrived = false;
  };

  static Side get_opposite_side(Side side) { return side == Side::kHost ? Side::kDaemon : Side::kHost; }
  End& get_end(Side side) { return ends_.at(to_integer(side)); }
  void schedule_delivery(Side receiver);
  void deliver_bytes(Side receiver);
  void close_end(Side side);
  void report_consumption(uint64_t consumed_bytes);

  RunContext& context_;
  Transport transport_;
  size_t window_bytes_;
  size_t restart_count_ = 0;
  size_t restart_count_at_last_read_ = 0;
  std::array<End, 2> ends_;
  std::multimap<uint64_t, std::function<void()>> consumption_callbacks_;  // By offset in the host's output.
};

}  // namespace twinblock::sim
