#include "client/layers/layer_reader.h"

#include "base/simulation_hooks.h"
#include "client/layers/layer_overlay.h"
#include "client/mirror/replica_fan_out.h"

namespace twinblock {
namespace {

bool must_start_again(const Status& status) {
  return status.get_code() == ErrorCode::kStaleEpoch || status.get_code() == ErrorCode::kStaleLayer;
}

bool may_be_nonzero(const BlockRun& run) { return run.get_state_flags() != kRunZero; }

}  // namespace

Task<Status> LayerReader::read_content(const IoContext& io, BlockRange range, ReadKind kind,
                                       RunBuffer& result) {
  for (;;) {
    if (!rollback_guard_.admits_io())
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await rollback_guard_.verify_replicas(io));
    const LayerNumber live_layer = view_.get_live_layer();
    const EpochContext context(io, group_, live_layer);
    const BlockRange live_range = view_.get_layers().move_to_layer(range, live_layer);
    Status status = co_await read_blocks(context, live_range, kind, result);
    if (status.is_ok())
      status = rollback_guard_.record_read(context, live_range.segment, to_span(result.runs));
    if (live_layer != LayerNumber{0} && status.is_ok())
      status = co_await add_inherited_blocks(context, range, kind, result);
    if (!must_start_again(status)) co_return status;
  }
}

Task<Status> LayerReader::add_inherited_blocks(const EpochContext& context, BlockRange range, ReadKind kind,
                                               RunBuffer& content) {
  TWINBLOCK_CHECK(context.live_layer.has_value());
  // A partial write must not build on a version that a later repair of its layer replaces (C6).
  const bool is_exact = kind != ReadKind::kProbed && is_rule_enabled(ProtocolRule::kS2ExactBase);
  for (std::optional<LayerNumber> layer = context.live_layer;;) {
    // The list may change between two steps, but a layer is removed only once it is empty.
    layer = view_.get_layers().find_lower_layer(*layer);
    const BlockRange gaps =
        is_rule_enabled(ProtocolRule::kS2TopDown) ? find_unwritten_range(range, content) : range;
    if (!layer || gaps.block_count == 0) co_return Status();
    const BlockRange lower_range = view_.get_layers().move_to_layer(gaps, *layer);
    RunBuffer lower;
    TWINBLOCK_CO_RETURN_IF_ERROR(
        co_await read_blocks(context, lower_range, is_exact ? ReadKind::kExact : ReadKind::kProbed, lower));
    TWINBLOCK_CO_RETURN_IF_ERROR(
        rollback_guard_.record_read(context, lower_range.segment, to_span(lower.runs)));
    if (!is_rule_enabled(ProtocolRule::kS2TopDown)) std::swap(content, lower);
    overlay_layers(range, content, std::move(lower));
  }
}

Task<Status> LayerReader::read_nonzero_runs(const IoContext& io, BlockRange range, RunBuffer& result) {
  for (;;) {
    if (!rollback_guard_.admits_io())
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await rollback_guard_.verify_replicas(io));
    const EpochContext context(io, group_, view_.get_live_layer());
    const Status status = co_await scan_layers(context, range, result);
    if (!must_start_again(status)) co_return status;
  }
}

Task<Status> LayerReader::scan_layers(const EpochContext& context, BlockRange range, RunBuffer& result) {
  result = {};
  RunList zero_runs;  // Of the higher layers. They hide the lower ones.
  for (std::optional<LayerNumber> layer = context.live_layer; layer;
       layer = view_.get_layers().find_lower_layer(*layer)) {
    const BlockRange layer_range = view_.get_layers().move_to_layer(range, *layer);
    if (!context.members.is_serving) co_return co_await wait_for_next_epoch(context, layer_range);
    ReplicaViews views;
    ReplicaFanOut fan_out(context, layer_range, &views);
    fan_out.send(context.members.all, Opcode::kRead, ReadMode::kMetadata);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);
    TWINBLOCK_CO_RETURN_IF_ERROR(rollback_guard_.record_read(context, layer_range.segment, {}));
    range = clip_to_coverage(range, views, context.members);

    RunList nonzero_runs;
    for (const ReplicaView& view : views)
      std::ranges::copy_if(view.content.runs, std::back_inserter(nonzero_runs), may_be_nonzero);
    std::ranges::copy(subtract_runs(nonzero_runs, zero_runs), std::back_inserter(result.runs));
    // A syncing replica may still have zeros that a compaction has since removed.
    for (ReplicaMask rest = context.members.in_sync; rest != 0 && layer != LayerNumber{0}; rest &= rest - 1) {
      std::ranges::copy_if(views[std::countr_zero(rest)].content.runs, std::back_inserter(zero_runs),
                           [](const BlockRun& run) { return !may_be_nonzero(run) && !is_unwritten(run); });
    }
  }
  result.covered_block_count = range.block_count;
  co_return Status();
}

}  // namespace twinblock
