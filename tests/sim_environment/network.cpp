// Stream, Listener and Network on top of Pipe.
#include "io/receive_pacer.h"
#include "io/synchronization.h"
#include "sim_environment/pipe.h"
#include "sim_environment/simulation.h"

namespace twinblock::sim {
namespace {

class SimulatedStream final : public Stream {
 public:
  SimulatedStream(std::shared_ptr<Pipe> input, std::shared_ptr<Pipe> output, PeerIdentity peer)
      : process_(output->source),
        input_(std::move(input)),
        output_(std::move(output)),
        peer_(std::move(peer)) {
    input_->receive_callback = [this](Segment segment) { receive_segment(std::move(segment)); };
    output_->window_callback = [this] {
      if (!queued_.empty()) process_.schedule_when_idle(flush_callback_);
    };
  }

  ~SimulatedStream() override {
    if (is_destroyed_ != nullptr) *is_destroyed_ = true;
    output_->window_callback = nullptr;
    if (process_.is_powered()) {
      transmit_queued_bytes();
      output_->send_segment(Segment::Kind::kClose);
      input_->receive_callback = nullptr;
    } else {
      // The restarted machine answers the next segment with a reset.
      input_->receive_callback = [weak_output = std::weak_ptr(output_)](Segment) {
        if (const std::shared_ptr<Pipe> output = weak_output.lock())
          output->send_segment(Segment::Kind::kClose);
      };
    }
  }

  void set_handler(StreamHandler& handler) override {
    handler_ = &handler;
    present_again();
  }
  void send(ByteSpan bytes) override {
    if (is_closed_) return;
    queued_.append(bytes);
    process_.schedule_when_idle(flush_callback_);
  }
  size_t get_unread_bytes() const override { return unconsumed_.size(); }
  size_t get_queued_bytes() const override { return queued_.size(); }
  void set_receiving(bool is_receiving) override {
    if (std::exchange(is_receiving_, is_receiving) != is_receiving && is_receiving) present_again();
  }
  void set_receive_pacer(ReceivePacer& pacer) override { pacer_ = &pacer; }
  bool has_peer_closed() const override { return is_closed_; }
  const PeerIdentity& get_peer() const override { return peer_; }

  Task<Status> wait_until_open(std::string address, TimePoint deadline) {
    if (!co_await state_changes_.wait(deadline)) {
      co_return make_error(ErrorCode::kTimeout, "connect to {}: timed out", address);
    }
    co_return is_open_ ? Status() : make_error(ErrorCode::kUnavailable, "connect to {}: refused", address);
  }
  void set_peer(PeerIdentity peer) { peer_ = std::move(peer); }
  void receive_segment(Segment segment) {
    if (segment.kind == Segment::Kind::kOpen) is_open_ = true;
    if (segment.kind == Segment::Kind::kClose) {
      is_closed_ = true;
      queued_.clear();
      output_->send_segment(Segment::Kind::kClose);
    }
    append_bytes(arrived_, std::move(segment.bytes));
    state_changes_.notify_all();
    if (!receive_callback_.is_linked()) process_.schedule(receive_callback_);
  }

 private:
  static void append_bytes(Buffer& destination, Buffer source) {
    if (destination.empty()) {
      destination = std::move(source);
    } else {
      destination.append(source);
    }
  }

  void present_again() {
    must_present_again_ = true;
    if (!receive_callback_.is_linked()) process_.schedule(receive_callback_);
  }

  void transmit_queued_bytes() {
    Simulation& simulation = process_.get_simulation();
    const Fabric& fabric = simulation.get_fabric();
    const size_t window_bytes = std::max(fabric.options.window_bytes, output_->unread_bytes);
    const size_t size_bytes = std::min(queued_.size(), window_bytes - output_->unread_bytes);
    if (size_bytes == 0) return;
    Buffer bytes = std::exchange(queued_, Buffer(ByteSpan(queued_).subspan(size_bytes)));
    bytes.resize(size_bytes);
    if (fabric.send_observer) fabric.send_observer(process_, output_->destination, bytes, is_open_);
    Random& random = simulation.get_random();
    if (size_bytes > 1 && random.draw_fraction() < fabric.options.fragment_probability) {
      const size_t split_offset = 1 + random.draw_below(size_bytes - 1);
      output_->send_segment(Segment::Kind::kData, Buffer(ByteSpan(bytes).first(split_offset)));
      bytes = Buffer(ByteSpan(bytes).subspan(split_offset));
    }
    output_->send_segment(Segment::Kind::kData, std::move(bytes));
  }

  void flush_queue() {
    transmit_queued_bytes();
    if (queued_.empty() && handler_ != nullptr && !is_closed_) handler_->on_drain();
  }

  bool can_deliver() const { return handler_ != nullptr && is_receiving_ && !has_reported_close_; }

  void receive_bytes() {
    if (!can_deliver()) return;
    if (pacer_ == nullptr || arrived_.empty()) return deliver_bytes(arrived_.size());
    pacer_->schedule_receive(read_callback_);
    if (must_present_again_) deliver_bytes(0);
  }

  void read_paced_bytes() {
    if (!can_deliver() || arrived_.empty()) return;
    const size_t size_bytes = std::min(arrived_.size(), pacer_->get_receive_limit_bytes());
    const bool has_more_input = size_bytes < arrived_.size();
    pacer_->record_receive(size_bytes, has_more_input);
    if (has_more_input && !receive_callback_.is_linked()) process_.schedule(receive_callback_);
    deliver_bytes(size_bytes);
  }

  // Reads `size_bytes` of arrived_.
  void deliver_bytes(size_t size_bytes) {
    const bool has_new_bytes = std::exchange(must_present_again_, false) || size_bytes > 0;
    input_->unread_bytes -= size_bytes;
    if (input_->window_callback) input_->window_callback();
    Buffer new_bytes = std::exchange(arrived_, Buffer(ByteSpan(arrived_).subspan(size_bytes)));
    new_bytes.resize(size_bytes);
    append_bytes(unconsumed_, std::move(new_bytes));
    if (has_new_bytes && !unconsumed_.empty()) {
      // A local owns the bytes, because the handler may destroy this stream.
      const Buffer bytes = std::move(unconsumed_);
      bool is_destroyed = false;
      is_destroyed_ = &is_destroyed;
      const size_t consumed_bytes = handler_->on_receive(bytes);
      if (is_destroyed) return;
      is_destroyed_ = nullptr;
      TWINBLOCK_CHECK(consumed_bytes <= bytes.size());
      unconsumed_.append(ByteSpan(bytes).subspan(consumed_bytes));
    }
    if (is_closed_ && arrived_.empty() && is_receiving_ && !must_present_again_) {
      has_reported_close_ = true;
      handler_->on_close(Status(ErrorCode::kUnavailable, "the connection was closed"));
    }
  }

  Process& process_;
  std::shared_ptr<Pipe> input_;
  std::shared_ptr<Pipe> output_;
  PeerIdentity peer_;
  StreamHandler* handler_ = nullptr;
  ReceivePacer* pacer_ = nullptr;
  Buffer queued_;
  Buffer arrived_;
  Buffer unconsumed_;
  bool is_open_ = false;  // The reply to connect() has arrived. Never set in an accepted stream.
  bool is_closed_ = false;
  bool is_receiving_ = true;
  bool must_present_again_ = false;
  bool has_reported_close_ = false;
  bool* is_destroyed_ = nullptr;
  WaitQueue state_changes_{process_};
  Callback flush_callback_{[this] { flush_queue(); }};
  Callback receive_callback_{[this] { receive_bytes(); }};
  Callback read_callback_{[this] { read_paced_bytes(); }};
};

}  // namespace

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(Process& process, PeerIdentity identity, std::string address,
                    Network::AcceptCallback callback)
      : process_(process),
        identity_(std::move(identity)),
        address_(std::move(address)),
        callback_(std::move(callback)) {
    process_.get_simulation().get_fabric().bindings_[address_] = {&process_, this};
  }
  ~SimulatedListener() override {
    process_.get_simulation().get_fabric().bindings_[address_].listener = nullptr;
  }

  std::string get_address() const override { return address_; }
  const PeerIdentity& get_identity() const { return identity_; }

  void queue_connection(std::shared_ptr<Pipe> input, const std::shared_ptr<Pipe>& output, PeerIdentity peer) {
    backlog_.emplace_back(std::make_unique<SimulatedStream>(std::move(input), output, std::move(peer)),
                          output);
    process_.schedule(accept_callback_);
  }

 private:
  // As with an authenticating handshake, a connection opens only once the process runs.
  void accept_connection() {
    auto [stream, output] = std::move(backlog_.front());
    backlog_.pop_front();
    if (!backlog_.empty()) process_.schedule(accept_callback_);
    output->send_segment(Segment::Kind::kOpen);
    callback_(std::move(stream));
  }

  Process& process_;
  PeerIdentity identity_;
  std::string address_;
  Network::AcceptCallback callback_;
  std::deque<std::pair<std::unique_ptr<SimulatedStream>, std::shared_ptr<Pipe>>> backlog_;
  Callback accept_callback_{[this] { accept_connection(); }};
};

class SimulatedNetwork final : public Network {
 public:
  SimulatedNetwork(Process& process, PeerIdentity identity)
      : process_(process), identity_(std::move(identity)) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address, AcceptCallback callback) override {
    Fabric& fabric = process_.get_simulation().get_fabric();
    const std::string bound_address =
        address.ends_with(":0") ? address.substr(0, address.size() - 1) + std::to_string(fabric.next_port_++)
                                : address;
    if (fabric.bindings_[bound_address].listener != nullptr) {
      return make_error(ErrorCode::kAlreadyExists, "listen on {}: the address is in use", bound_address);
    }
    return std::make_unique<SimulatedListener>(process_, identity_, bound_address, std::move(callback));
  }

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address, TimePoint deadline) override {
    Fabric& fabric = process_.get_simulation().get_fabric();
    const Fabric::Binding& binding = fabric.bindings_[address];
    Process& server = binding.process == nullptr ? process_ : *binding.process;
    const auto output = std::make_shared<Pipe>(process_, server);
    const auto input = std::make_shared<Pipe>(server, process_);
    fabric.register_pipe(output);
    fabric.register_pipe(input);
    auto stream = std::make_unique<SimulatedStream>(input, output, PeerIdentity{});
    const auto server_identity = std::make_shared<PeerIdentity>();
    // The pipes must not own each other. If `input` is gone, then so is the client's stream.
    output->receive_callback = [&binding, identity = identity_, server_identity, request_pipe = output.get(),
                                weak_input = std::weak_ptr(input)](Segment segment) {
      request_pipe->receive_callback = nullptr;
      const std::shared_ptr<Pipe> reply_pipe = weak_input.lock();
      if (!reply_pipe) return;
      if (segment.kind != Segment::Kind::kOpen || binding.listener == nullptr ||
          binding.process != &request_pipe->destination) {
        reply_pipe->send_segment(Segment::Kind::kClose);
        return;
      }
      *server_identity = binding.listener->get_identity();
      binding.listener->queue_connection(request_pipe->shared_from_this(), reply_pipe, identity);
    };
    output->send_segment(Segment::Kind::kOpen);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await stream->wait_until_open(address, deadline));
    stream->set_peer(*server_identity);
    co_return std::move(stream);
  }

 private:
  Process& process_;
  PeerIdentity identity_;
};

std::unique_ptr<Network> create_network(Process& process, PeerIdentity identity) {
  return std::make_unique<SimulatedNetwork>(process, std::move(identity));
}

}  // namespace twinblock::sim
