#pragma once

#include "target/data/data_connection.h"
#include "target/data/lock_table.h"

namespace twinblock {

// Valid until the first suspension.
struct RequestPayload {
  RunList& runs;
  ByteSpan data;
};

// A request that has passed the admit stage, and its way to the reply stage. Each task holds a copy.
class AdmittedRequest {
 public:
  AdmittedRequest(DataConnection& connection, const RequestHeader& header, Replica& replica)
      : connection_(connection), header_(header), replica_(&replica) {}

  const RequestHeader& get_header() const { return header_; }
  DataConnection& get_connection() const { return connection_; }
  ShardContext& get_shard() const { return connection_.get_shard(); }
  Replica& get_replica() const { return *replica_; }
  BlockStore& get_store() const;
  FairQueue& get_queue() const;
  LockHolder get_lock_holder() const { return {header_.attachment_id, header_.lock_id}; }
  bool has_flag(RequestFlag flag) const { return (header_.flags & flag) != 0; }
  void clear_flag(RequestFlag flag) { header_.flags &= ~flag; }

  [[nodiscard]] DataConnection::MemoryReservation reserve_memory(size_t size_bytes) const {
    return {connection_, *replica_, size_bytes};
  }

  // Every wait that precedes a store operation or a grant goes through this function. A fence or an install
  // waits only for the store, so it may have completed meanwhile.
  template <typename Awaitable>
  Task<Status> wait_and_readmit(Awaitable&& awaitable) {
    co_await awaitable;
    if (connection_.is_closed()) co_return ErrorCode::kUnavailable;
    // If the group has moved to another drive, the refusal carries the record of the new replica.
    if (Replica* replica = get_shard().find_replica(header_)) replica_ = replica;
    co_return check_admission();
  }
  // For a request with several store operations, between two of them.
  Status check_admission() const;
  // Turns the result of a store operation into that of the request.
  Status check_store_result(const Status& status) const;

  void send_reply(const ReplyHeader& reply, RunSpan runs = {}, ByteSpan data = {}) const {
    connection_.send_reply(header_, replica_, reply, runs, data);
  }
  void add_queue_time(Duration duration) { queue_time_ += duration; }
  void add_stage_times(Duration store_time, ReplyHeader& reply) const {
    reply.queue_time_us = std::min<int64_t>(queue_time_ / 1us, UINT32_MAX);
    reply.store_time_us = std::min<int64_t>(store_time / 1us, UINT32_MAX);
  }
  void send_error(const Status& error) const { connection_.send_error(header_, replica_, error); }

 private:
  DataConnection& connection_;
  RequestHeader header_;
  Replica* replica_;
  Duration queue_time_{};
};

}  // namespace twinblock
