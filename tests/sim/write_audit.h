#pragma once

#include "protocol/data_message.h"
#include "sim/damage_log.h"

namespace twinblock::sim {

// Checks what a history cannot show, from the versions on the wire and the content of the disks. A sample is
// a copy of all disks at one instant; the production store recovers it as after a power loss.
//
// - G1: at an acknowledgement, every replica has the write, or a newer one, durably.
// - G2: an acknowledged write has a higher version than those acknowledged before it began.
// - G3: at the report of a fence, no write of the attachment is on some in_sync replicas only.
// - E1: an epoch has one active record.
class WriteAudit {
 public:
  WriteAudit(RunContext& context, Cluster& cluster, ActiveRecords& active_records, DamageLog& damage);
  ~WriteAudit();

  void observe_install(uint32_t history_id);
  void observe_active_record(const pb::GroupRecord& record, uint32_t history_id);
  void observe_write(const DataRequest& request);
  void observe_lock(const RequestHeader& header);
  void observe_token_request(const RequestHeader& header);
  void check_samples();

  std::function<void()> epoch_observer;  // Called after each new active record.

 private:
  // The first block of a write, with the version of its first attempt.
  struct SentWrite {
    uint64_t write_id = 0;
    AttachmentId attachment_id{};
    BlockRange range;
    Version version;
    Epoch first_epoch{};
    Epoch last_epoch{};
    Duration last_request_time{};
    bool is_acknowledged = false;
    bool may_have_unsent_version = false;
  };
  struct Sample {
    SentWrite write;
    pb::GroupRecord record;
    Duration time{};
    std::multimap<std::string, std::shared_ptr<Disk>> disks;  // By target name.
    std::set<std::string> damaged_targets;  // A fault has changed the content of their replicas' drives.
    std::set<std::string>
        reverted_targets;              // Those of them from which it may have taken a version of the block.
    bool was_block_corrupted = false;  // On any drive.
  };
  // A uniform selection, because recovering a disk costs as much as many requests.
  struct SampleSet {
    std::vector<Sample> samples;
    size_t candidate_count = 0;
  };
  struct RecoveredBlock {
    std::vector<std::pair<const pb::Replica*, BlockRun>> runs;
    std::set<std::string> skipped_targets;  // An injected fault has made their copies unreadable or older.
  };

  void observe_completion(const history::Operation& operation);
  void observe_fence(const history::FenceEvent& fence);
  void add_sample(SampleSet& set, const SentWrite& write, const pb::GroupRecord& record);
  Task<RecoveredBlock> recover_block(const Sample& sample);
  void check_durability(const Sample& sample);
  void check_fenced_write(const Sample& sample);

  RunContext& context_;
  Cluster& cluster_;
  ActiveRecords& active_records_;
  DamageLog& damage_;
  std::optional<uint32_t> first_history_id_;
  std::map<uint32_t, ActiveRecords> later_history_records_;  // By history id. They reuse group ids.
  std::map<uint64_t, SentWrite> sent_writes_;
  std::map<BlockRange, std::vector<std::pair<int64_t, Version>>>
      acknowledgements_;  // Response time and version.
  std::map<GroupId, Epoch> sampled_epochs_;
  std::map<std::pair<AttachmentId, BlockRange>, uint64_t> locked_write_ids_;  // The last one.
  SampleSet acknowledged_samples_;  // The first write of each epoch.
  SampleSet resent_samples_;        // Writes that were acknowledged in a later epoch than they began in.
  SampleSet fenced_samples_;
};

}  // namespace twinblock::sim
