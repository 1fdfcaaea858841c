#include "target/data/write_batch.h"

#include "target/replica.h"

namespace twinblock {
namespace {

// The limits of the connection and the drive count a batch only once it is submitted.
constexpr size_t kMaxBatchWriteCount = 16;
constexpr size_t kMaxSpareListCount = 256;

}  // namespace

bool WriteBatch::try_start_write(const AdmittedRequest& request, RunSpan runs, ByteSpan data) {
  if (!is_open_ || data.size() != kBlockSize) return false;
  BlockStore& store = request.get_store();
  if (!requests_.empty() && &requests_.front().get_store() != &store) submit_writes();
  if (!store.try_start_write(request.get_header().range.segment, runs, data)) return false;
  requests_.push_back(request);
  if (requests_.size() == kMaxBatchWriteCount) submit_writes();
  return true;
}

void WriteBatch::submit_writes() {
  if (requests_.empty()) return;
  DataConnection& connection = requests_.front().get_connection();
  std::vector<AdmittedRequest> requests;
  if (!spare_lists_.empty()) {
    requests.swap(spare_lists_.back());
    spare_lists_.pop_back();
  }
  requests.swap(requests_);
  connection.spawn_task(complete_writes(std::move(requests)));
}

Task<> WriteBatch::complete_writes(std::vector<AdmittedRequest> requests) {
  const AdmittedRequest& first = requests.front();
  const auto reservation = first.reserve_memory(requests.size() * kBlockSize);
  const FairQueue::Slot slot(first.get_queue(), kBlockSize, requests.size());
  const TimePoint start_time = first.get_connection().get_execution_time();
  TargetDrive& drive = first.get_replica().get_drive();
  const Status commit_status = co_await drive.get_store().wait_for_started_writes();
  const Duration latency = first.get_shard().environment.get_time() - start_time;
  for (const AdmittedRequest& request : requests) {
    if (const Status status = request.check_store_result(commit_status); !status.is_ok()) {
      request.send_error(status);
      continue;
    }
    ReplyHeader reply;
    if (request.has_flag(kRequestRangeLock)) reply.flags = kReplyRangeLock;
    request.add_stage_times(latency, reply);
    request.send_reply(reply);
    drive.record_latency(RequestKind::kWrite, latency, kBlockSize);
  }
  if (commit_status.is_ok()) slot.record_latency(latency, drive.get_mean_commit_latency());
  requests.clear();
  if (spare_lists_.size() < kMaxSpareListCount) spare_lists_.push_back(std::move(requests));
}

}  // namespace twinblock
