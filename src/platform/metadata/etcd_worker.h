#pragma once

#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <memory>
#include <stop_token>

#include "platform/metadata/etcd_client.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {

// Runs blocking etcd jobs in order on a thread of its own. Unlike run_blocking(), cancelling does not wait
// for the job, so an unreachable member never stalls the event loop. A job therefore owns all that it uses.
class EtcdWorker {
 public:
  // The stop token is set when the caller has been cancelled.
  using Job = std::function<Status(EtcdClient&, std::stop_token)>;

  EtcdWorker(UringEnvironment& environment, std::unique_ptr<EtcdClient> client)
      : environment_(environment), client_(std::move(client)) {}

  Task<Status> run_job(Job job);

 private:
  UringEnvironment& environment_;
  std::unique_ptr<EtcdClient> client_;
  boost::asio::thread_pool thread_{1};
};

}  // namespace twinblock
