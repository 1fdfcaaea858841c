#include "store/record_reader.h"

#include "base/simulation_hooks.h"
#include "store/partial_read.h"

namespace twinblock::store {

Task<Status> RecordReader::load_zone(uint32_t zone) {
  if (zone == loaded_zone_) co_return Status();
  loaded_zone_ = zone;
  zone_bytes_.resize(geometry_.zone_size_bytes);
  auto offsets = co_await read_intact_sectors(drive_, geometry_.get_zone_offset(zone), zone_bytes_);
  if (offsets.is_ok()) unreadable_offsets_ = std::move(*offsets);
  if (const size_t size_bytes = unreadable_offsets_.size() * drive_.get_alignment_bytes();
      size_bytes > kMaxUnreadableBytes) {
    large_area_error_ = make_error(ErrorCode::kIoError, "drive {}: {} bytes of log zone {} are unreadable",
                                   drive_.get_path(), size_bytes, zone);
  }
  co_return offsets.get_status();
}

Task<std::optional<LogRecord>> RecordReader::read_summary(LogPosition position) {
  Buffer bytes(geometry_.get_summary_size_bytes());
  const uint64_t offset_bytes = geometry_.get_zone_offset(position.next_zone + 1) - bytes.size();
  if (bytes.empty() || !(co_await drive_.read_uncached(offset_bytes, bytes)).is_ok()) co_return std::nullopt;
  std::optional<LogRecord> summary = decode_summary(offset_bytes, bytes);
  if (!summary || summary->entries.empty() || summary->header.record_sequence < position.record_sequence ||
      summary->entries.front().extent.version.major != position.record_sequence) {
    co_return std::nullopt;
  }
  mark_coverage("store_zone_summary");
  summary->entries.erase(summary->entries.begin());
  summary->zone = position.next_zone;
  summary->offset_bytes = 0;
  summary->size_bytes = geometry_.zone_size_bytes;
  summary->is_summary = true;
  co_return summary;
}

Status RecordReader::make_gap_error(uint64_t missing_sequence, uint64_t later_sequence) const {
  mark_coverage("store_log_damaged");
  return make_error(ErrorCode::kDataLoss, "drive {}: log record {} is damaged, and record {} follows it",
                    drive_.get_path(), missing_sequence, later_sequence);
}

}  // namespace twinblock::store
