#include "client/mirror/token_source.h"

#include <ranges>

#include "base/simulation_hooks.h"
#include "client/mirror/replica_fan_out.h"

namespace twinblock {
namespace {

BlockRange merge_ranges(const BlockRange& left, const BlockRange& right) {
  const uint32_t first_block = std::min(left.first_block, right.first_block);
  return {left.segment, first_block, std::max(left.get_end_block(), right.get_end_block()) - first_block};
}

}  // namespace

struct TokenSource::Request : AutoUnlinkHook {
  Request(Environment& environment, const BlockRange& blocks) : range(blocks), completion(environment) {}

  BlockRange range;
  WaitQueue completion;
  std::optional<Result<TokenGrant>> result;
};

Task<Result<TokenGrant>> TokenSource::acquire_token(const IoContext& io, BlockRange range) {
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
  while (!waiting_requests_.empty()) io_state_.background_tasks.spawn(run_round());
}

Task<Result<TokenGrant>> TokenSource::request_token(const EpochContext& context, BlockRange range,
                                                    uint32_t token_count) {
  const Membership& members = context.members;
  if (!members.is_serving) co_return co_await wait_for_next_epoch(context, range);
  const int owner = members.get_lock_owner();
  const ReplicaMask probe_mask =
      is_rule_enabled(ProtocolRule::kTokenProbe) ? members.all & ~to_mask(owner) : 0;
  ReplicaFanOut fan_out(context, range);
  fan_out.get_header().argument = token_count;
  if (writes_ != nullptr) {
    writes_->remove_range_locks(range);
    fan_out.get_header().flags |= kRequestRevokesRangeLocks;
    if (members.all == members.in_sync && is_within_lock_unit(range)) {
      fan_out.get_header().flags |= kRequestRangeLock;
    }
  }
  fan_out.send(to_mask(owner), Opcode::kToken);
  fan_out.send(probe_mask, Opcode::kProbe);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);

  // L6: a lock that the owner has revoked may still be on its way to a replica that has answered the probe.
  const ReplyHeader& reply = fan_out.get_reply(owner);
  const bool has_early_probe =
      std::ranges::any_of(std::views::iota(0, members.get_replica_count()), [&](int index) {
        return has_replica(probe_mask, index) &&
               fan_out.get_reply(index).range_lock_token < reply.range_lock_token;
      });
  if (has_early_probe && is_rule_enabled(ProtocolRule::kL6SecondProbe)) {
    mark_coverage("l6_second_probe");
    fan_out.get_header().lock_id = LockId{to_integer(reply.range_lock_token)};
    fan_out.send(probe_mask, Opcode::kProbe);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);
  }
  co_return TokenGrant{reply.token, reply.flags, reply.covered_block_count >= token_count};
}

Task<> TokenSource::run_round() {
  IntrusiveList<AutoUnlinkHook> requests;
  BlockRange range = static_cast<Request&>(waiting_requests_.front()).range;  // Covers all requests.
  for (size_t size = 0; size < kMaxRoundSize && !waiting_requests_.empty(); ++size) {
    auto& candidate = static_cast<Request&>(waiting_requests_.front());
    const bool has_overlap = std::ranges::any_of(requests, [&](const AutoUnlinkHook& member) {
      return is_overlapping(static_cast<const Request&>(member).range, candidate.range);
    });
    if (has_overlap || candidate.range.segment != range.segment) break;
    range = merge_ranges(range, candidate.range);
    candidate.unlink();
    requests.push_back(candidate);
  }

  const IoContext io(io_state_.requester, io_state_.clock,
                     io_state_.clock.observe_time() + io_state_.io_timeout);
  while (!requests.empty()) {
    const EpochContext context(io, group_, io_state_.layer_view.get_layers().get_layer(range.segment));
    const Result<TokenGrant> token = co_await request_token(context, range, requests.size());
    if (token.get_code() == ErrorCode::kStaleEpoch) continue;
    for (uint64_t index = 0; !requests.empty(); requests.pop_front(), ++index) {
      auto& request = static_cast<Request&>(requests.front());
      request.result = token;
      if (token.is_ok() && token->is_unique && index > 0)
        request.result = TokenGrant{token->token - index, 0, true};
      request.completion.notify_one();
    }
  }
}

}  // namespace twinblock
