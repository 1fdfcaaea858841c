#include "client/layers/write_layer.h"

#include "base/simulation_hooks.h"
#include "client/mirror/replica_fan_out.h"

namespace twinblock {

Task<Status> probe_all_replicas(const EpochContext& context, SegmentId segment) {
  if (!context.members.is_serving) co_return co_await wait_for_next_epoch(context, {.segment = segment});
  ReplicaFanOut fan_out(context, {.segment = segment});
  fan_out.send(context.members.all, Opcode::kProbe);
  co_return co_await fan_out;
}

Status make_closed_layer_error() {
  return {ErrorCode::kIoError,
          "the outcome of the write is unknown: a snapshot closed its layer after it was sent"};
}

Task<Status> WriteLayer::confirm_layer(const EpochContext& context) {
  TWINBLOCK_CHECK(context.live_layer == number_);
  // The adopted list no longer has the prepared layer.
  if (view_.get_live_layer() > number_)
    co_return is_rule_enabled(ProtocolRule::kS4AdoptedLayer) ? ErrorCode::kStaleLayer : ErrorCode::kOk;
  if (confirmed_epoch_ == context.members.epoch || !is_rule_enabled(ProtocolRule::kS4AcceptedRound))
    co_return Status();
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await probe_all_replicas(context, range_.segment));
  record_round(context.members.epoch);
  co_return Status();
}

Status WriteLayer::restart_write() {
  // A read may have returned the write, and another write may have replaced it since.
  if (is_sent_ && is_rule_enabled(ProtocolRule::kS5UnknownOutcome)) return make_closed_layer_error();
  confirmed_epoch_ = {};
  move_to_live_layer();
  return {};
}

void WriteLayer::move_to_live_layer() {
  const LayerList& layers = view_.get_layers();
  number_ = layers.get_live_layer();
  range_ = layers.move_to_layer(range_, number_);
}

}  // namespace twinblock
