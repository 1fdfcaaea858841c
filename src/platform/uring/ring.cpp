#include "platform/uring/ring.h"

#include <array>
#include <cerrno>
#include <system_error>
#include <tuple>
#include <utility>

namespace twinblock {
namespace {

constexpr unsigned kSubmissionEntryCount = 256;
constexpr unsigned kCompletionEntryCount = 8192;
// Above the sum of the per-drive limits, so that hung drives cannot occupy every kernel worker.
constexpr unsigned kMaxKernelWorkerCount = 4096;
constexpr Duration kDetachedRequestTimeout = 1s;

bool is_expected_result(int result) {
  return result >= 0 || result == -ETIME || result == -EINTR || result == -EAGAIN || result == -EBUSY ||
         result == -ENOMEM;
}

}  // namespace

void Ring::Operation::submit(const io_uring_sqe& request) {
  TWINBLOCK_CHECK(!is_pending());
  id_ = ring_.allocate_slot(*this);
  ring_.enqueue(request, id_);
}

void Ring::Operation::cancel() {
  if (!is_pending()) return;
  io_uring_sqe request{};
  io_uring_prep_cancel64(&request, id_, 0);
  ring_.free_slot(std::exchange(id_, 0));
  ring_.enqueue(request, 0);
}

void Ring::Operation::detach(std::shared_ptr<void> resources) {
  TWINBLOCK_CHECK(is_pending());
  ring_.detached_resources_.emplace(id_, std::move(resources));
  ring_.free_slot(std::exchange(id_, 0));
}

Result<std::unique_ptr<Ring>> Ring::create() {
  std::unique_ptr<Ring> ring(new Ring);
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG |
                     IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE;
  parameters.cq_entries = kCompletionEntryCount;
  if (const int result = io_uring_queue_init_params(kSubmissionEntryCount, &ring->ring_, &parameters);
      result < 0) {
    ring->ring_.ring_fd = -1;
    return make_error(ErrorCode::kIoError,
                      "io_uring_setup: {} (Linux 6.1 or later with io_uring enabled is required)",
                      std::generic_category().message(-result));
  }
  std::array<unsigned, 2> worker_counts = {kMaxKernelWorkerCount, 0};
  io_uring_register_iowq_max_workers(&ring->ring_, worker_counts.data());
  return ring;
}

Result<std::unique_ptr<Ring>> Ring::create_emulated() {
  auto emulator = RingEmulator::create();
  if (!emulator.is_ok()) return emulator.get_status();
  std::unique_ptr<Ring> ring(new Ring);
  ring->emulator_ = std::move(*emulator);
  return ring;
}

Ring::~Ring() {
  if (ring_.ring_fd < 0 && !emulator_) return;
  // The kernel tears a ring down asynchronously. Pending cancellations release their sockets now.
  enter(0ns);
  const TimePoint deadline = std::chrono::steady_clock::now() + kDetachedRequestTimeout;
  while (!detached_resources_.empty() && std::chrono::steady_clock::now() < deadline) enter(10ms);
  // A hung drive may access these buffers at any later time, so they are never freed.
  if (!detached_resources_.empty())
    std::ignore = std::make_unique<decltype(detached_resources_)>(std::move(detached_resources_)).release();
  if (!emulator_) io_uring_queue_exit(&ring_);
}

void Ring::enter(Duration timeout) {
  if (emulator_) return dispatch_emulated_completions(timeout);
  if (timeout > 0ns) {
    const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
    __kernel_timespec time{.tv_sec = seconds.count(), .tv_nsec = (timeout - seconds).count()};
    io_uring_cqe* completion = nullptr;
    TWINBLOCK_CHECK(
        is_expected_result(io_uring_submit_and_wait_timeout(&ring_, &completion, 1, &time, nullptr)));
  } else if (has_unsubmitted_requests() || has_events()) {
    return collect_completions();
  }
  dispatch_completions();
}

void Ring::collect_completions() {
  if (emulator_) return dispatch_emulated_completions(0ns);
  TWINBLOCK_CHECK(is_expected_result(io_uring_submit_and_get_events(&ring_)));
  dispatch_completions();
}

Status Ring::register_event_descriptor(int file_descriptor) {
  TWINBLOCK_CHECK(!emulator_);
  const int result = io_uring_register_eventfd(&ring_, file_descriptor);
  return result < 0 ? make_system_error(-result, "io_uring_register_eventfd") : Status();
}

void Ring::enqueue(const io_uring_sqe& request, uint64_t id) {
  if (emulator_) return emulator_->start_request(request, id);
  io_uring_sqe* entry = nullptr;
  while ((entry = io_uring_get_sqe(&ring_)) == nullptr) {
    TWINBLOCK_CHECK(is_expected_result(io_uring_submit(&ring_)));
  }
  *entry = request;
  entry->user_data = id;
}

uint64_t Ring::allocate_slot(Operation& operation) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[index].operation = &operation;
  return uint64_t{slots_[index].generation} << 32 | index;
}

void Ring::free_slot(uint64_t id) {
  const auto index = static_cast<uint32_t>(id);
  Slot& slot = slots_[index];
  slot.operation = nullptr;
  if (++slot.generation == 0) slot.generation = 1;
  free_slot_indexes_.push_back(index);
}

void Ring::dispatch_completions() {
  unsigned head = 0;
  unsigned count = 0;
  io_uring_cqe* completion = nullptr;
  io_uring_for_each_cqe(&ring_, head, completion) {
    ++count;
    if (completion->user_data != 0)
      dispatch_completion(completion->user_data, completion->res, completion->flags);
  }
  io_uring_cq_advance(&ring_, count);
}

void Ring::dispatch_emulated_completions(Duration timeout) {
  for (const auto& [id, result, flags] : emulator_->take_completions(timeout))
    dispatch_completion(id, result, flags);
}

void Ring::dispatch_completion(uint64_t id, int result, unsigned flags) {
  const Slot slot = slots_[static_cast<uint32_t>(id)];
  if (slot.generation != id >> 32) {
    detached_resources_.erase(id);
    return;
  }
  if ((flags & IORING_CQE_F_MORE) == 0) free_slot(std::exchange(slot.operation->id_, 0));
  slot.operation->on_completion(result);
}

io_uring_sqe make_poll_request(int file_descriptor, unsigned event_mask, bool is_multishot) {
  io_uring_sqe request{};
  io_uring_prep_poll_add(&request, file_descriptor, event_mask);
  if (is_multishot) request.len = IORING_POLL_ADD_MULTI;
  return request;
}

}  // namespace twinblock
