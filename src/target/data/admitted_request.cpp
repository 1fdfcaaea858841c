#include "target/data/admitted_request.h"

#include "target/replica.h"

namespace twinblock {

BlockStore& AdmittedRequest::get_store() const { return replica_->get_drive().get_store(); }

FairQueue& AdmittedRequest::get_queue() const { return replica_->get_drive().get_scheduler().get_queue(); }

Status AdmittedRequest::check_admission() const {
  return admit_request(get_shard(), connection_.get_peer(), header_, replica_);
}

Status AdmittedRequest::check_store_result(const Status& status) const {
  if (replica_->get_drive().check_result(status) && replica_->is_serving(header_.epoch)) return {};
  // After a failure or damage the client waits for the next epoch. A result that is merely late is discarded
  // too, because it cannot be told from one that saw the damage.
  TWINBLOCK_RETURN_IF_ERROR(check_admission());
  return status;
}

}  // namespace twinblock
