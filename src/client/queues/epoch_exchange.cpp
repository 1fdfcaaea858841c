#include "client/queues/epoch_exchange.h"

namespace twinblock {

bool EpochExchange::publish_record(const MirrorGroup& group) {
  const std::lock_guard lock(mutex_);
  if (group.get_membership().epoch <= record_epoch_) return false;
  record_epoch_ = group.get_membership().epoch;
  serialized_record_ = *group.get_serialized_record();
  return true;
}

void EpochExchange::adopt_newest_record(MirrorGroup& group) {
  std::unique_lock lock(mutex_);
  if (record_epoch_ <= group.get_membership().epoch) return;
  const std::string serialized_record = serialized_record_;
  lock.unlock();
  pb::GroupRecord record;
  const bool is_parsed = record.ParseFromString(serialized_record);
  TWINBLOCK_CHECK(is_parsed);
  group.update(record);
}

bool EpochExchange::is_admitted(const MirrorGroup& group) {
  const std::lock_guard lock(mutex_);
  return admitted_epoch_ == group.get_membership().epoch;
}

bool EpochExchange::set_admitted_epoch(std::optional<Epoch> epoch) {
  const std::lock_guard lock(mutex_);
  return std::exchange(admitted_epoch_, epoch) != epoch;
}

uint64_t EpochExchange::add_check_request() {
  const std::lock_guard lock(mutex_);
  return ++last_request_id_;
}

Status EpochExchange::get_check_error(uint64_t request_id) {
  const std::lock_guard lock(mutex_);
  return request_id <= failed_request_id_ ? check_error_ : Status();
}

uint64_t EpochExchange::get_last_request_id() {
  const std::lock_guard lock(mutex_);
  return last_request_id_;
}

void EpochExchange::publish_check_error(uint64_t last_request_id, Status error) {
  const std::lock_guard lock(mutex_);
  failed_request_id_ = last_request_id;
  check_error_ = std::move(error);
}

bool EpochExchange::add_observations(MirrorGroup& group, VolumeId volume_id, const ObservedBlocks& blocks) {
  const std::lock_guard lock(mutex_);
  if (admitted_epoch_ != group.get_membership().epoch) return false;
  if (blocks.newest_write.version != Version{}) blocks_.newest_write = blocks.newest_write;
  if (blocks.newest_read.version > blocks_.newest_read.version) blocks_.newest_read = blocks.newest_read;
  for (int index = 0; index < group.get_membership().get_replica_count(); ++index) {
    uint64_t& sequence = commit_sequences_[{index, volume_id}];
    sequence = std::max(sequence, group.get_replica(index).commit_sequences[volume_id]);
  }
  return true;
}

ObservedBlocks EpochExchange::take_observations(MirrorGroup& group) {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, observed_sequence] : commit_sequences_) {
    uint64_t& sequence = group.get_replica(key.first).commit_sequences[key.second];
    sequence = std::max(sequence, observed_sequence);
  }
  commit_sequences_.clear();
  return std::exchange(blocks_, {});
}

void EpochExchange::drop_newest_write() {
  const std::lock_guard lock(mutex_);
  blocks_.newest_write = {};
}

}  // namespace twinblock
