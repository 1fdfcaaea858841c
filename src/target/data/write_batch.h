#pragma once

#include <vector>

#include "target/data/admitted_request.h"

namespace twinblock {

// The one-block writes to one drive that arrive together on one connection. They share one task, one wait for
// their commit and one reading of the clock. A shard has one batch, which is open only while it parses.
class WriteBatch {
 public:
  class Scope {
   public:
    explicit Scope(WriteBatch& batch) : batch_(batch) {
      TWINBLOCK_CHECK(!std::exchange(batch.is_open_, true));
    }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() {
      batch_.is_open_ = false;
      batch_.submit_writes();
    }

   private:
    WriteBatch& batch_;
  };

  // Returns false, and changes nothing, if the write needs its own task.
  bool try_start_write(const AdmittedRequest& request, RunSpan runs, ByteSpan data);
  // Starts the task that answers the writes so far.
  void submit_writes();

 private:
  Task<> complete_writes(std::vector<AdmittedRequest> requests);

  bool is_open_ = false;
  std::vector<AdmittedRequest> requests_;
  std::vector<std::vector<AdmittedRequest>> spare_lists_;
};

}  // namespace twinblock
