#include "sim/wire_monitor.h"

#include <fmt/format.h>

#include <cstring>

namespace twinblock::sim {
namespace {

bool is_manager(const Process& process) { return process.get_name().starts_with("manager"); }

// A sector starts with an issued write id, and its words form an arithmetic progression (fill_sector). A
// random reservation key can equal the id, but a whole sector continues the progression.
bool starts_sector(ByteSpan bytes, uint64_t last_write_id) {
  const auto write_id = load_object<uint64_t>(bytes);
  if (write_id <= kFirstWriteId || write_id > last_write_id) return false;
  using Words = std::array<uint64_t, 3>;
  if (bytes.size() < sizeof(Words)) return true;
  const auto words = load_object<Words>(bytes);
  return words[1] - words[0] == words[2] - words[1];
}

bool contains_block_data(ByteSpan bytes, uint64_t last_write_id) {
  constexpr size_t kCounterSize = 2;  // The low bytes, in which write ids differ.
  const std::string_view prefix = to_text(get_object_bytes(kFirstWriteId).subspan(kCounterSize));
  const std::string_view text = to_text(bytes);
  for (size_t offset = text.find(prefix, kCounterSize); offset != std::string_view::npos;
       offset = text.find(prefix, offset + 1)) {
    if (starts_sector(bytes.subspan(offset - kCounterSize), last_write_id)) return true;
  }
  return false;
}

std::string format_token(Token token) {
  return fmt::format("{}:{}", to_integer(get_token_epoch(token)),
                     to_integer(token) & to_integer(make_token(Epoch{1}, 0) - 1));
}

template <typename Message>
std::string format_runs(const Message& message) {
  std::string text;
  size_t offset_bytes = 0;
  for (const BlockRun& run : message.runs) {
    text += fmt::format(
        " [{}+{} v({},{}){}{}{}{}{}", run.first_block, run.block_count, format_token(run.version.get_token()),
        format_token(Token{run.version.minor}), run.has_flag(kRunZero) ? " zero" : "",
        run.has_flag(kRunUnsettled) ? " unsettled" : "", run.has_flag(kRunSuspect) ? " suspect" : "",
        run.has_flag(kRunDamaged) ? " damaged" : "", run.has_flag(kRunLost) ? " lost" : "");
    if (run.has_data() && offset_bytes + kBlockSize <= message.data.size()) {
      text += fmt::format(" {:x}", load_object<uint64_t>(message.data.subspan(offset_bytes)));
      offset_bytes += kBlockSize;
    }
    text += ']';
  }
  return text;
}

std::string format_message(const DataRequest& request) {
  constexpr std::array kNames = {
      "",       "probe", "token",  "read",   "write",          "locked_write",  "repair_write",
      "settle", "lock",  "unlock", "digest", "repairing_read", "reserve_space", "release_space"};
  const RequestHeader& header = request.header;
  const size_t opcode = to_integer(header.opcode);
  return fmt::format(
      "#{} {} group {} epoch {} attachment {} volume {} blocks {}+{} mode {} lock {} grants {}{}",
      header.request_id, opcode < kNames.size() ? kNames.at(opcode) : "unknown",
      to_integer(header.range.segment.group_id), to_integer(header.epoch), to_integer(header.attachment_id),
      to_integer(header.range.segment.get_volume_id()), header.range.first_block, header.range.block_count,
      to_integer(header.read_mode), to_integer(header.lock_id), header.grant_count, format_runs(request));
}

std::string format_message(const DataReply& reply) {
  const ReplyHeader& header = reply.header;
  return fmt::format("#{} reply {}{} token {} grants {}{}", header.request_id, get_error_name(header.code),
                     (header.flags & kReplySuperseded) != 0 ? " superseded" : "", format_token(header.token),
                     header.grant_count, format_runs(reply));
}

// A flush consists of whole messages, unless the window is full. The rest is then not observed.
template <typename Message, typename Visitor>
void visit_data_messages(const Process& destination, ByteSpan bytes, Visitor visit) {
  Message message;
  for (; !bytes.empty(); bytes = bytes.subspan(message.size_bytes)) {
    const Result<bool> is_complete = parse_message(bytes, message);
    if (!is_complete.is_ok() || !*is_complete) return;
    if (spdlog::should_log(spdlog::level::trace))
      spdlog::trace("-> {} {}", destination.get_name(), format_message(message));
    visit(message);
  }
}

}  // namespace

WireMonitor::WireMonitor(RunContext& context, WriteAudit& audit) : context_(context), audit_(audit) {
  context.simulation.get_fabric().send_observer = std::bind_front(&WireMonitor::observe_bytes, this);
}

WireMonitor::~WireMonitor() { context_.simulation.get_fabric().send_observer = nullptr; }

void WireMonitor::observe_bytes(const Process& source, const Process& destination, ByteSpan bytes,
                                bool is_from_initiator) {
  const bool is_tracing = spdlog::should_log(spdlog::level::trace);
  if (!is_manager(source) && !is_manager(destination)) {
    if (is_from_initiator) {
      visit_data_messages<DataRequest>(
          destination, bytes, [&](const DataRequest& request) { observe_request(destination, request); });
    } else if (is_tracing) {
      visit_data_messages<DataReply>(destination, bytes, [](const DataReply&) {});
    }
    return;
  }
  if (contains_block_data(bytes, context_.recording.last_write_id)) {
    context_.report_violation(
        "G7", fmt::format("{} sent block data to {}", source.get_name(), destination.get_name()));
  }
  const bool should_parse =
      !source.get_name().starts_with("target") || handover_successors_.contains(&source) || is_tracing;
  while (should_parse && bytes.size() >= sizeof(uint32_t)) {
    const auto size_bytes = load_object<uint32_t>(bytes);
    bytes = bytes.subspan(sizeof(uint32_t));
    pb::ControlMessage message;
    if (size_bytes > bytes.size() || !message.ParseFromArray(bytes.data(), static_cast<int>(size_bytes)))
      return;
    bytes = bytes.subspan(size_bytes);
    if (is_tracing && !message.has_ping())
      spdlog::trace("-> {} {}", destination.get_name(), message.ShortDebugString());
    observe_control_message(destination, message);
    const Process& peer = is_manager(source) ? destination : source;
    resume_audit_.observe_control_message(peer, message);
    hold_audit_.observe_control_message(peer, message);
  }
}

void WireMonitor::observe_control_message(const Process& destination, const pb::ControlMessage& message) {
  const pb::TargetUpdate& update = message.target_update();
  if (!update.installs().empty()) context_.fire_trigger(Trigger::kInstall, &destination);
  if (!update.activations().empty()) context_.fire_trigger(Trigger::kActivation, &destination);
  if (!update.volumes().empty() || !update.volume_patches().empty() || !update.repairs().empty())
    context_.fire_trigger(Trigger::kRevocation, &destination);
  for (const pb::RepairRequest& repair : update.repairs())
    context_.fence_repair_epochs[{GroupId{repair.group_id()}, VolumeId{repair.volume_id()}}].insert(
        Epoch{repair.epoch()});
  if (context_.replica_deletion_observer)
    std::ranges::for_each(update.replica_deletions(), context_.replica_deletion_observer);
  if (!update.handovers().empty()) handover_successors_.insert(&destination);
  for (const pb::Handover& handover : message.target_update_result().completed_handovers())
    context_.completed_handovers.emplace(GroupId{handover.group_id()}, Epoch{handover.epoch()});
  const uint32_t history_id = update.metadata_term_id() >> 32;
  if (history_id != 0) context_.target_history_ids[destination.get_name()] = history_id;
  if (!update.installs().empty()) audit_.observe_install(history_id);
  for (const pb::GroupRecord& record : update.activations()) audit_.observe_active_record(record, history_id);
}

void WireMonitor::observe_request(const Process& destination, const DataRequest& request) {
  const Opcode opcode = request.header.opcode;
  resume_audit_.observe_request(request.header);
  if (opcode == Opcode::kToken) audit_.observe_token_request(request.header);
  if (opcode == Opcode::kLock || opcode == Opcode::kUnlock) {
    context_.unlock_times[context_.simulation.get_current_process()]
                         [{request.header.attachment_id, request.header.lock_id}] =
        opcode == Opcode::kLock ? Duration::max() : context_.get_elapsed_time();
  }
  if (opcode == Opcode::kLock) {
    context_.fire_trigger(Trigger::kLock, &destination);
    audit_.observe_lock(request.header);
  }
  if (opcode == Opcode::kLock || (opcode == Opcode::kRead && request.header.read_mode == ReadMode::kData &&
                                  request.header.attachment_id != AttachmentId{}))
    context_.fire_trigger(Trigger::kBaseRead, &destination);
  if (opcode == Opcode::kRepairWrite || opcode == Opcode::kDigest)
    context_.fire_trigger(Trigger::kRepair, &destination);
  if (opcode != Opcode::kProbe && opcode != Opcode::kSettle && context_.request_observer &&
      context_.simulation.get_current_process() != nullptr) {
    context_.request_observer(*context_.simulation.get_current_process(), destination);
  }
  if (opcode != Opcode::kWrite && opcode != Opcode::kLockedWrite) return;
  context_.fire_trigger(Trigger::kWrite, &destination);
  audit_.observe_write(request);
  hold_audit_.observe_write(request.header);
}

}  // namespace twinblock::sim
