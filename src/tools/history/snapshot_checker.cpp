#include "tools/history/snapshot_checker.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "base/check.h"

namespace twinblock::history {
namespace {

struct SnapshotBlock {
  SnapshotRead read;
  std::vector<Operation> operations;
};

using SnapshotBlocks =
    std::map<std::pair<uint64_t, uint64_t>, SnapshotBlock>;  // By volume id and block index.

bool is_data_write(const Operation& operation) {
  return operation.kind == OperationKind::kWrite || operation.kind == OperationKind::kCompareAndWrite;
}

bool has_effect_in(const BlockValue& value, const Operation& operation) {
  return is_data_write(operation) && std::ranges::count(value, operation.write_id) > 0;
}

// Whether the sector certainly held data at some time during `operation`.
bool proves_data(const Operation& operation, size_t sector) {
  if (operation.outcome != Outcome::kOk || !has_sector(operation.sector_mask, sector)) return false;
  return is_data_write(operation) ||
         (operation.kind == OperationKind::kRead && operation.value[sector] != kZeroValue);
}

// Zeros name no write. If the sector has had data before `cut_ns`, returns when the first discard was issued
// that can have followed that data. Otherwise, and if there is none, returns `cut_ns`.
int64_t find_discard_time(const SnapshotBlock& block, size_t sector, int64_t cut_ns) {
  std::optional<int64_t> data_ns;
  for (const Operation& operation : block.operations) {
    if (operation.response_ns < cut_ns && proves_data(operation, sector))
      data_ns = std::max(data_ns.value_or(operation.invoke_ns), operation.invoke_ns);
  }
  int64_t discard_ns = kNever;
  for (const Operation& operation : block.operations) {
    if (data_ns && operation.kind == OperationKind::kDiscard && has_sector(operation.sector_mask, sector) &&
        (is_indeterminate(operation.outcome) || operation.response_ns >= *data_ns))
      discard_ns = std::min(discard_ns, operation.invoke_ns);
  }
  return discard_ns == kNever ? cut_ns : discard_ns;
}

// The earliest time at which the cut can have happened.
int64_t find_cut_time(const SnapshotBlocks& blocks, int64_t invoke_ns) {
  int64_t cut_ns = invoke_ns;
  for (const auto& [address, block] : blocks) {
    for (const Operation& operation : block.operations) {
      if (has_effect_in(block.read.value, operation)) cut_ns = std::max(cut_ns, operation.invoke_ns);
    }
  }
  for (int64_t previous_ns = kNever; std::exchange(previous_ns, cut_ns) != cut_ns;) {
    for (const auto& [address, block] : blocks) {
      for (size_t sector = 0; sector < kSectorCount; ++sector) {
        if (block.read.value[sector] == kZeroValue)
          cut_ns = std::max(cut_ns, find_discard_time(block, sector, cut_ns));
      }
    }
  }
  return cut_ns;
}

// F5: gives each resent write that `read` shows a first effect of its own. Returns whether there is one.
bool separate_first_effects(std::vector<Operation>& operations, Operation& read,
                            const std::set<uint64_t>& resent_write_ids) {
  uint64_t last_write_id = 0;
  for (const Operation& operation : operations) last_write_id = std::max(last_write_id, operation.write_id);
  const size_t operation_count = operations.size();
  for (size_t index = 0; index < operation_count; ++index) {
    Operation first_effect = operations[index];
    if (!resent_write_ids.contains(first_effect.write_id) || !has_effect_in(read.value, first_effect))
      continue;
    std::ranges::replace(read.value, first_effect.write_id, ++last_write_id);
    first_effect.write_id = last_write_id;
    operations.push_back(first_effect);
  }
  return operations.size() > operation_count;
}

// `history` supplies the attaches and fences.
std::vector<Finding> check_with_read(History& history, std::vector<Operation> operations,
                                     const Operation& read) {
  history.operations = std::move(operations);
  history.operations.push_back(read);
  return check_history(history).findings;
}

}  // namespace

std::vector<Finding> check_snapshot(const History& history, const ObservedSnapshot& snapshot) {
  TWINBLOCK_CHECK(snapshot.invoke_ns < snapshot.response_ns);
  std::vector<Finding> findings;
  SnapshotBlocks blocks;
  for (const SnapshotRead& read : snapshot.reads) {
    const SnapshotRead& first =
        blocks.try_emplace({read.volume_id, read.block_index}, SnapshotBlock{read, {}}).first->second.read;
    if (read.value == first.value) continue;
    findings.push_back(
        {Verdict::kViolation, read.volume_id, read.block_index,
         fmt::format("the snapshot has {:x} in {}, but {:x} in {}", fmt::join(first.value, " "), first.source,
                     fmt::join(read.value, " "), read.source)});
  }
  for (const Operation& operation : history.operations) {
    const auto block = blocks.find({operation.volume_id, operation.block_index});
    if (block != blocks.end()) block->second.operations.push_back(operation);
  }
  const int64_t cut_ns = std::min(find_cut_time(blocks, snapshot.invoke_ns), snapshot.response_ns - 1);
  History block_history{{}, history.attaches, history.fences};
  for (auto& [address, block] : blocks) {
    Operation read{.volume_id = address.first,
                   .block_index = address.second,
                   .invoke_ns = cut_ns,
                   .response_ns = snapshot.response_ns,
                   .value = block.read.value,
                   .outcome = Outcome::kOk};
    std::vector<Finding> block_findings = check_with_read(block_history, block.operations, read);
    if (!block_findings.empty() && separate_first_effects(block.operations, read, snapshot.resent_write_ids))
      block_findings = check_with_read(block_history, block.operations, read);
    for (Finding& finding : block_findings) {
      finding.description.insert(0, "the read of attachment 0 is the snapshot: ");
      findings.push_back(std::move(finding));
    }
  }
  return findings;
}

}  // namespace twinblock::history
