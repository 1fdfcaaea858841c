#pragma once

#include "client/queues/multi_queue_node.h"

namespace twinblock {

// Runs IO of a node's attachments on another event loop, with its own target connections. Blocks are
// linearizable across the node and all of its queues. Single-threaded. Complete or cancel all of its
// operations before destroying it.
class ClientQueue {
 public:
  virtual ~ClientQueue() = default;

  // Returns this queue's view of the attachment, with the changes that other threads have published. Start an
  // operation on it before the next suspension. Only the node's own Attachment changes reservations.
  virtual Attachment& get_attachment(const std::shared_ptr<SharedAttachment>& shared) = 0;
};

// `post` reaches the thread of `environment`, which must have the same clock as the node's.
std::unique_ptr<ClientQueue> create_client_queue(Environment& environment, Network& data_network,
                                                 PostFunction post, std::shared_ptr<SharedNode> node);

}  // namespace twinblock
