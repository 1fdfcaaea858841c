#include "target/layers/layer_admission.h"

#include "base/simulation_hooks.h"

namespace twinblock {
namespace {

enum class LayerUse : uint8_t {
  kCleanup,  // Ends what the sender has begun, also in a removed layer.
  kRepair,   // In any listed layer.
  kRead,     // In any listed layer, by a sender with the newest live layer or with none.
  kProbe,    // As a write, if it has a live layer and the sender may write.
  kWrite,    // Only in the live layer.
};

LayerUse get_layer_use(const RequestHeader& header) {
  switch (header.opcode) {
    case Opcode::kSettle:
    case Opcode::kUnlock:
    case Opcode::kReleaseSpace:
      return LayerUse::kCleanup;
    case Opcode::kRepairWrite:
      return LayerUse::kRepair;
    case Opcode::kRead:
      return (header.flags & kRequestCountsAsGrant) != 0 ? LayerUse::kWrite : LayerUse::kRead;
    case Opcode::kDigest:
    case Opcode::kRepairingRead:
      return LayerUse::kRead;
    case Opcode::kProbe:
      return LayerUse::kProbe;
    case Opcode::kToken:
    case Opcode::kWrite:
    case Opcode::kLockedWrite:
    case Opcode::kLock:
    case Opcode::kReserveSpace:
      break;
  }
  return LayerUse::kWrite;
}

}  // namespace

void LayerAdmission::update_layers(const LayerList& recorded_layers) {
  // The record counts also if it is from another history (M6), so only the switch is kept.
  const LayerNumber live_layer = std::exchange(layers_, recorded_layers).get_live_layer();
  if (layers_.get_prepared_layer() == live_layer) layers_.switch_to_prepared_layer();
}

bool LayerAdmission::stores_prepared_layer(const SegmentId& segment, const BlockIo& store) const {
  SegmentId position = layers_.move_to_layer(SegmentId{segment.group_id, 0, segment.namespace_id},
                                             *layers_.get_prepared_layer());
  --position.index;
  const std::optional<SegmentId> next = store.find_next_segment(position);
  return next && next->group_id == segment.group_id && next->namespace_id == segment.namespace_id &&
         layers_.get_layer(*next) == layers_.get_prepared_layer();
}

Status LayerAdmission::admit_request(const RequestHeader& header, bool can_write, const BlockIo& store) {
  const LayerUse use = get_layer_use(header);
  if (use == LayerUse::kCleanup) return {};
  const LayerNumber sender_layer = get_live_layer(header);
  const LayerNumber segment_layer = layers_.get_layer(header.range.segment);
  if (layers_.is_removed(segment_layer)) return ErrorCode::kStaleLayer;
  if (use == LayerUse::kRepair || (use != LayerUse::kWrite && sender_layer == kNoLiveLayer)) return {};
  // The record that prepares it is still on its way.
  if (sender_layer > layers_.get_highest_layer() && sender_layer != kNoLiveLayer) return ErrorCode::kNotReady;
  if (use == LayerUse::kWrite && segment_layer != sender_layer) {
    return make_error(ErrorCode::kInvalidArgument, "opcode {} addresses layer {}, but its live layer is {}",
                      to_integer(header.opcode), to_integer(segment_layer), to_integer(sender_layer));
  }

  const bool is_write = use == LayerUse::kWrite || (use == LayerUse::kProbe && can_write);
  if (layers_.get_prepared_layer()) {
    const bool is_switched_by_request = is_write && sender_layer == layers_.get_prepared_layer() &&
                                        is_rule_enabled(ProtocolRule::kS3SwitchOnRequest);
    if (is_switched_by_request || (is_rule_enabled(ProtocolRule::kS3SwitchOnSegment) &&
                                   stores_prepared_layer(header.range.segment, store)))
      layers_.switch_to_prepared_layer();
  }
  const bool is_checked =
      is_write ? is_rule_enabled(ProtocolRule::kS3RefuseWrite) : is_rule_enabled(ProtocolRule::kS3RefuseRead);
  if (sender_layer >= layers_.get_live_layer() || !is_checked) return {};
  return ErrorCode::kStaleLayer;
}

}  // namespace twinblock
