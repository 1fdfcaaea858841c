#include "sim/wire_monitor.h"

#include <fmt/format.h>

#include <cstring>

#include "topology/group_record.h"

namespace twinblock::sim {
namespace {

constexpr size_t kMaxSampleCount = 2;

bool is_manager(const Process& process) { return process.get_name().starts_with("manager"); }

bool contains_block_data(ByteSpan bytes) {
  const ByteSpan pattern = get_object_bytes(kFirstWriteId).subspan(2);
  return memmem(bytes.data(), bytes.size(), pattern.data(), pattern.size()) != nullptr;
}

std::string format_token(uint64_t token) {
  return fmt::format("{}:{}", to_integer(get_token_epoch(token)), token & (make_token(Epoch{1}, 0) - 1));
}

template <typename Message>
std::string format_runs(const Message& message) {
  std::string text;
  size_t offset_bytes = 0;
  for (const BlockRun& run : message.runs) {
    text += fmt::format(
        " [{}+{} v({},{}){}{}{}{}{}", run.first_block, run.block_count, format_token(run.version.major),
        format_token(run.version.minor), run.has_flag(kRunZero) ? " zero" : "",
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
  constexpr std::array kNames = {"",      "probe",        "token",        "read",
                                 "write", "locked_write", "repair_write", "settle",
                                 "lock",  "unlock",       "digest",       "repairing_read"};
  const RequestHeader& header = request.header;
  const size_t opcode = to_integer(header.opcode);
  return fmt::format(
      "#{} {} group {} epoch {} attachment {} volume {} blocks {}+{} mode {} lock {} grants {}{}",
      header.request_id, opcode < kNames.size() ? kNames.at(opcode) : "unknown",
      to_integer(header.range.segment.group_id), to_integer(header.epoch), to_integer(header.attachment_id),
      to_integer(header.range.segment.volume_id), header.range.first_block, header.range.block_count,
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

WireMonitor::WireMonitor(RunContext& context, Cluster& cluster) : context_(context), cluster_(cluster) {
  context.simulation.get_fabric().send_observer = std::bind_front(&WireMonitor::observe_bytes, this);
  context.recording.completion_observer = std::bind_front(&WireMonitor::observe_acknowledgement, this);
}

WireMonitor::~WireMonitor() {
  context_.simulation.get_fabric().send_observer = nullptr;
  context_.recording.completion_observer = nullptr;
}

void WireMonitor::observe_bytes(const Process& source, const Process& destination, ByteSpan bytes,
                                bool is_from_initiator) {
  const bool is_tracing = spdlog::should_log(spdlog::level::trace);
  if (!is_manager(source) && !is_manager(destination)) {
    if (is_from_initiator) {
      visit_data_messages<DataRequest>(destination, bytes,
                                       [this](const DataRequest& request) { observe_request(request); });
    } else if (is_tracing) {
      visit_data_messages<DataReply>(destination, bytes, [](const DataReply&) {});
    }
    return;
  }
  if (contains_block_data(bytes)) {
    context_.report_violation(
        "G7", fmt::format("{} sent block data to {}", source.get_name(), destination.get_name()));
  }
  while ((is_manager(source) || is_tracing) && bytes.size() >= sizeof(uint32_t)) {
    const auto size_bytes = load_object<uint32_t>(bytes);
    bytes = bytes.subspan(sizeof(uint32_t));
    pb::ControlMessage message;
    if (size_bytes > bytes.size() || !message.ParseFromArray(bytes.data(), static_cast<int>(size_bytes)))
      return;
    bytes = bytes.subspan(size_bytes);
    if (is_tracing && !message.has_ping())
      spdlog::trace("-> {} {}", destination.get_name(), message.ShortDebugString());
    observe_control_message(message);
  }
}

void WireMonitor::observe_control_message(const pb::ControlMessage& message) {
  if (!message.has_target_update()) return;
  const pb::TargetUpdate& update = message.target_update();
  if (!update.installs().empty()) context_.fire_trigger(Trigger::kInstall);
  if (!update.activations().empty()) context_.fire_trigger(Trigger::kActivation);
  if (!update.volumes().empty() || !update.repairs().empty()) context_.fire_trigger(Trigger::kRevocation);
  for (const pb::GroupRecord& record : update.activations()) observe_active_record(record);
}

void WireMonitor::observe_active_record(const pb::GroupRecord& record) {
  const auto [entry, is_new] = active_records_.try_emplace({record.group_id(), record.epoch()}, record);
  if (is_new) {
    context_.count_event("total.epochs");
  } else if (entry->second.SerializeAsString() != record.SerializeAsString()) {
    context_.report_violation("E1", fmt::format("one epoch has two active records: {} and {}",
                                                entry->second.ShortDebugString(), record.ShortDebugString()));
  }
}

void WireMonitor::observe_request(const DataRequest& request) {
  const RequestHeader& header = request.header;
  if (header.opcode == Opcode::kLock) context_.fire_trigger(Trigger::kLock);
  if (header.opcode == Opcode::kRepairWrite || header.opcode == Opcode::kDigest)
    context_.fire_trigger(Trigger::kRepair);
  if (header.opcode != Opcode::kWrite && header.opcode != Opcode::kLockedWrite) return;
  context_.fire_trigger(Trigger::kWrite);
  if (request.data.size() != kBlockSize || request.runs.size() != 1) return;
  const BlockRun& run = request.runs.front();
  const auto write_id = load_object<uint64_t>(request.data);
  // Only full-block writes are sampled: a partial one carries the sectors, and so the ids, of other writes.
  for (size_t offset_bytes = 0; offset_bytes < kBlockSize; offset_bytes += kSectorSize) {
    if (write_id == history::kZeroValue ||
        write_id != load_object<uint64_t>(request.data.subspan(offset_bytes)))
      return;
  }
  const auto [entry, is_new] = sent_writes_.try_emplace(write_id);
  if (!is_new && entry->second.first.version != run.version) return;
  entry->second = {{{header.range.segment, run.first_block, 1}, run.version, header.epoch},
                   context_.get_elapsed_time()};
}

// Prefers the first write of each epoch. A late acknowledgement is no sample: its replicas may have been
// replaced.
void WireMonitor::observe_acknowledgement(const history::Operation& operation) {
  const auto entry = sent_writes_.find(operation.write_id);
  if (entry == sent_writes_.end() || operation.outcome != history::Outcome::kOk ||
      context_.scenario.damage_scope != DamageScope::kNone) {
    return;
  }
  const auto& [write, send_time] = entry->second;
  if (context_.get_elapsed_time() - send_time > 2 * context_.scenario.get_request_time() ||
      std::exchange(sampled_epochs_[write.range.segment.group_id], write.epoch) == write.epoch) {
    return;
  }
  const size_t index =
      ++candidate_count_ <= kMaxSampleCount ? samples_.size() : context_.random.draw_below(candidate_count_);
  if (index >= kMaxSampleCount) return;
  if (index == samples_.size()) samples_.emplace_back();
  samples_[index] = {write, operation.write_id, context_.get_elapsed_time()};
  for (const TargetNode& target : cluster_.targets) {
    for (const std::shared_ptr<Disk>& disk : target.disks) samples_[index].disks.push_back(disk->clone());
  }
}

Task<> WireMonitor::check_sample(const DurabilitySample& sample) {
  const SentWrite& write = sample.write;
  const pb::GroupRecord& record =
      active_records_[{to_integer(write.range.segment.group_id), to_integer(write.epoch)}];
  std::set<std::string> durable_targets;
  for (const std::shared_ptr<Disk>& disk : sample.disks) {
    disk->lose_power(Disk::PowerLoss::kLoseAll);
    const std::unique_ptr<Drive> drive = disk->open(cluster_.get_administrator());
    const Result<DriveIdentity> identity = co_await read_drive_identity(*drive);
    const pb::Replica* replica = identity.is_ok() ? find_replica(record, identity->drive_uuid) : nullptr;
    if (replica == nullptr) continue;
    const auto store = co_await open_block_store(cluster_.get_administrator(), *drive, {});
    RunBuffer content;
    if (!store.is_ok() || !(co_await (*store)->read(write.range, ReadMode::kData, content)).is_ok() ||
        content.runs.empty()) {
      continue;
    }
    const BlockRun& run = content.runs.front();
    if (!run.has_flag(kRunDamaged) && (run.has_flag(kRunSuspect) || run.version >= write.version)) {
      durable_targets.insert(replica->target_name());
    }
  }
  context_.count_event("check.G1");
  if (durable_targets.size() < std::max<size_t>(2, record.replicas_size())) {
    context_.report_violation(
        "G1", fmt::format("write {:x}, acknowledged at {} ns, was durable only on [{}]; its group was {}",
                          sample.write_id, sample.time.count(), fmt::join(durable_targets, ", "),
                          record.ShortDebugString()));
  }
}

void WireMonitor::check_durability() {
  for (const DurabilitySample& sample : samples_) context_.simulation.run_task(check_sample(sample));
}

}  // namespace twinblock::sim
