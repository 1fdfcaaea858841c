#include "platform/metadata/etcd_worker.h"

#include <boost/asio/post.hpp>

#include "io/synchronization.h"

namespace twinblock {

Task<Status> EtcdWorker::run_job(Job job) {
  struct Call {
    ~Call() { cancellation.request_stop(); }
    WaitQueue completion;
    Status result;
    std::stop_source cancellation;
  } call{WaitQueue(environment_)};

  boost::asio::post(thread_, [this, job = std::move(job), &call, stop = call.cancellation.get_token()] {
    if (stop.stop_requested()) return;
    // The token is set on the thread of the event loop, so there it tells whether `call` still exists.
    environment_.post([&call, stop, result = job(*client_, stop)] {
      if (stop.stop_requested()) return;
      call.result = result;
      call.completion.notify_one();
    });
  });
  co_await call.completion.wait();
  co_return call.result;
}

}  // namespace twinblock
