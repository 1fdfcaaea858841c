#include "tools/history/history.h"

#include <fmt/format.h>

#include <algorithm>

namespace twinblock::history {
namespace {

std::string format_sector(uint64_t value) {
  return value == kCorruptValue ? "corrupt" : fmt::format("{:x}", value);
}

std::string format_value(const BlockValue& value, uint8_t sector_mask) {
  if (sector_mask == kAllSectors && std::ranges::count(value, value[0]) == kSectorCount) {
    return format_sector(value[0]);
  }
  std::vector<std::string> sectors;
  sectors.reserve(kSectorCount);
  for (size_t sector = 0; sector < kSectorCount; ++sector) {
    sectors.push_back(has_sector(sector_mask, sector) ? format_sector(value[sector]) : "-");
  }
  return fmt::format("[{}]", fmt::join(sectors, " "));
}

std::string format_time(int64_t time_ns) {
  return time_ns == kNever ? "never" : fmt::format("{}.{:09}", time_ns / 1000000000, time_ns % 1000000000);
}

std::string format_request(const Operation& operation) {
  BlockValue written{};
  written.fill(operation.write_id);
  const std::string value = format_value(operation.value, operation.sector_mask);
  switch (operation.kind) {
    case OperationKind::kRead:
      return operation.outcome == Outcome::kOk ? "read " + value : "read";
    case OperationKind::kWrite:
      return "write " + format_value(written, operation.sector_mask);
    case OperationKind::kDiscard:
      return "discard " + format_value(BlockValue{}, operation.sector_mask);
    case OperationKind::kCompareAndWrite:
      return fmt::format("compare {} and write {:x}", value, operation.write_id);
  }
  return "invalid operation";
}

}  // namespace

std::string format_operation(const Operation& operation) {
  constexpr std::array kOutcomeNames = {"pending", "ok", "miscompare", "failed", "fenced"};
  return fmt::format("{} .. {} attachment {}: {}: {}", format_time(operation.invoke_ns),
                     format_time(operation.response_ns), operation.attachment_id, format_request(operation),
                     kOutcomeNames.at(static_cast<size_t>(operation.outcome)));
}

}  // namespace twinblock::history
