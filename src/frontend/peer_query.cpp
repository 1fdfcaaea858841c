#include "frontend/peer_query.h"

#include <thread>
#include <utility>

namespace twinblock {
namespace {

constexpr Duration kQueryTimeout = 2s;

}  // namespace

void PeerQuery::start_query(std::function<PeerProcess()> identify, ResultCallback callback) {
  callback_ = std::move(callback);
  // The future of std::async would wait for the thread when it is destroyed.
  std::packaged_task<PeerProcess()> task(std::move(identify));
  result_ = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error&) {
    result_ = {};
  }
  environment_.arm_timer(poll_timer_, environment_.get_time());
}

// It adds the intervals up, so that a pause of this process takes only one.
void PeerQuery::poll_result() {
  std::optional<PeerProcess> process;
  if (result_.valid() && result_.wait_for(0s) == std::future_status::ready) {
    process = result_.get();
  } else if (result_.valid() && elapsed_ < kQueryTimeout) {
    const Duration interval = 1ms + elapsed_ / 4;
    elapsed_ += interval;
    return environment_.arm_timer(poll_timer_, environment_.get_time() + interval);
  }
  std::exchange(callback_, nullptr)(std::move(process));
}

}  // namespace twinblock
