#include "client/token_source.h"

#include "base/simulation_hooks.h"
#include "client/step.h"

namespace twinblock {
namespace {

// Bounds the quadratic search for overlaps.
constexpr size_t kMaxRoundSize = 32;

Task<Result<uint64_t>> request_token(const EpochContext& context, SegmentId segment) {
  const BlockRange range{.segment = segment};
  if (!context.members.is_serving) co_return co_await wait_for_next_epoch(context, range);
  const int owner = context.members.get_lock_owner();
  Step step(context, range);
  step.send(to_mask(owner), Opcode::kToken);
  if (is_rule_enabled("token_probe")) step.send(context.members.all & ~to_mask(owner), Opcode::kProbe);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await step);
  co_return step.get_reply(owner).token;
}

}  // namespace

struct TokenSource::Request : AutoUnlinkHook {
  Request(Environment& environment, const BlockRange& blocks) : range(blocks), completion(environment) {}

  BlockRange range;
  WaitQueue completion;
  std::optional<Result<uint64_t>> result;
};

Task<Result<uint64_t>> TokenSource::acquire_token(const IoContext& io, BlockRange range) {
  Request request(io.get_environment(), range);
  waiting_requests_.push_back(request);
  io.get_environment().schedule_when_idle(*this);
  while (!request.result) {
    if (!co_await request.completion.wait(io.get_deadline()) && !request.result && io.has_expired()) {
      co_return group_.make_timeout_error("not every replica has confirmed a token");
    }
  }
  co_return std::move(*request.result);
}

void TokenSource::run() {
  while (!waiting_requests_.empty()) author_.background_tasks.spawn(run_round());
}

Task<> TokenSource::run_round() {
  IntrusiveList<AutoUnlinkHook> requests;
  const SegmentId segment = static_cast<Request&>(waiting_requests_.front()).range.segment;
  for (size_t size = 0; size < kMaxRoundSize && !waiting_requests_.empty(); ++size) {
    auto& candidate = static_cast<Request&>(waiting_requests_.front());
    const bool has_overlap = std::ranges::any_of(requests, [&](const AutoUnlinkHook& member) {
      return is_overlapping(static_cast<const Request&>(member).range, candidate.range);
    });
    if (has_overlap) break;
    candidate.unlink();
    requests.push_back(candidate);
  }

  const IoContext io(author_.requester, author_.clock, author_.clock.observe_time() + author_.io_timeout);
  while (!requests.empty()) {
    const EpochContext context(io, group_);
    const Result<uint64_t> token = co_await request_token(context, segment);
    if (token.get_code() == ErrorCode::kStaleEpoch) continue;
    for (; !requests.empty(); requests.pop_front()) {
      auto& request = static_cast<Request&>(requests.front());
      request.result = token;
      request.completion.notify_one();
    }
  }
}

}  // namespace twinblock
