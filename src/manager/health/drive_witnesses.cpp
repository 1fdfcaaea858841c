#include "manager/health/drive_witnesses.h"

#include <algorithm>
#include <optional>

#include "base/simulation_hooks.h"

namespace twinblock::manager {
namespace {

std::optional<int> find_start(const pb::IncarnationHistory& history, uint64_t incarnation) {
  const auto start = std::ranges::find(history.starts(), incarnation, &pb::IncarnationStart::incarnation);
  if (incarnation == 0 || start == history.starts().end()) return std::nullopt;
  return static_cast<int>(start - history.starts().begin());
}

const pb::CommitWitness& get_witness(const Drive& drive, uint64_t incarnation) {
  const auto& witnesses = drive.stored->witnesses();
  const auto witness = std::ranges::find(witnesses, incarnation, &pb::CommitWitness::incarnation);
  return witness == witnesses.end() ? pb::CommitWitness::default_instance() : *witness;
}

}  // namespace

pb::IncarnationHistory get_history(const pb::DriveInventory& inventory, uint64_t incarnation) {
  pb::IncarnationHistory history = inventory.history();
  if (history.starts().empty()) {
    pb::IncarnationStart& start = *history.add_starts();
    start.set_incarnation(incarnation);
    start.set_opened_commit_sequence(inventory.opened_commit_sequence());
  }
  return history;
}

uint64_t get_retained_sequence(const pb::IncarnationHistory& history, uint64_t incarnation) {
  const int last_index = history.starts_size() - 1;
  const std::optional<int> index = find_start(history, incarnation);
  if (history.starts().empty() || index == last_index) return UINT64_MAX;
  // The commits of later incarnations can raise a restored drive's sequence past that of the witness.
  const bool uses_successor = index && is_rule_enabled(ProtocolRule::kE6OpenedSequence);
  return history.starts(uses_successor ? *index + 1 : last_index).opened_commit_sequence();
}

bool is_in_history(const Drive& drive, uint64_t incarnation) {
  return find_start(drive.history, incarnation).has_value();
}

uint64_t count_missing_commits(const Drive& drive, uint64_t incarnation) {
  const uint64_t witnessed_sequence = get_witness(drive, incarnation).commit_sequence();
  return witnessed_sequence - std::min(witnessed_sequence, get_retained_sequence(drive.history, incarnation));
}

bool is_witnessed(const Drive& drive, uint64_t incarnation) {
  if (!is_in_history(drive, incarnation)) return false;
  return incarnation == drive.stored->incarnation() ||
         (has_final_witness(drive, incarnation) && count_missing_commits(drive, incarnation) == 0);
}

bool is_confirmed(const Drive& drive, uint64_t incarnation) {
  const std::optional<int> confirmed_index = find_start(drive.history, drive.stored->confirmed_incarnation());
  return confirmed_index && find_start(drive.history, incarnation).value_or(-1) < *confirmed_index;
}

bool has_changed_since(const Drive& drive, const pb::HardwareId& id, uint64_t incarnation) {
  const std::optional<int> index = find_start(drive.history, incarnation);
  return (index ? drive.history.starts(*index).opened_commit_sequence() : 0) < id.change_commit_sequence() &&
         is_rule_enabled(ProtocolRule::kE7);
}

bool has_dropped_interrupted_commit(const Drive& drive, uint64_t incarnation) {
  const std::optional<int> index = find_start(drive.history, incarnation);
  return index && *index + 1 < drive.history.starts_size() &&
         drive.history.starts(*index + 1).has_watermark();
}

bool has_final_witness(const Drive& drive, uint64_t incarnation) {
  return get_witness(drive, incarnation).is_final();
}

void store_witness(ClusterState& state, Drive& drive, const pb::CommitWitness& witness) {
  const pb::CommitWitness& known = get_witness(drive, witness.incarnation());
  if (known.commit_sequence() >= witness.commit_sequence() && (known.is_final() || !witness.is_final()))
    return;
  auto& witnesses = *state.edit_drive(drive).mutable_witnesses();
  const auto entry = std::ranges::find(witnesses, witness.incarnation(), &pb::CommitWitness::incarnation);
  pb::CommitWitness& stored = entry == witnesses.end() ? *witnesses.Add() : *entry;
  stored.set_incarnation(witness.incarnation());
  stored.set_commit_sequence(std::max(stored.commit_sequence(), witness.commit_sequence()));
  stored.set_is_final(stored.is_final() || witness.is_final());
}

}  // namespace twinblock::manager
