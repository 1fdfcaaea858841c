#pragma once

#include <future>

#include "frontend/peer_process.h"
#include "io/environment.h"

namespace twinblock {

// Identifies a peer on a new thread. That takes a lock which the peer may hold while it waits for IO, even
// for this daemon's.
class PeerQuery {
 public:
  // It gets nothing after about 2 s, or if the thread cannot start.
  using ResultCallback = std::function<void(std::optional<PeerProcess>)>;

  explicit PeerQuery(Environment& environment) : environment_(environment) {}

  // `identify` can outlive this object.
  void start_query(std::function<PeerProcess()> identify, ResultCallback callback);
  bool is_pending() const { return callback_ != nullptr; }

 private:
  void poll_result();

  Environment& environment_;
  ResultCallback callback_;
  std::future<PeerProcess> result_;
  Duration elapsed_{};
  Callback poll_callback_{[this] { poll_result(); }};
  Timer poll_timer_{poll_callback_};
};

}  // namespace twinblock
