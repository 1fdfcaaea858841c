#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/byte_range.h"
#include "base/bytes.h"
#include "base/status.h"
#include "io/environment.h"

namespace twinblock {

class ExportSession;

// A write whose reply the client is not known to have received. An array of these is part of the daemon's
// saved state.
struct WriteRecord {
  enum class Kind : uint8_t { kUnused, kData, kZeroes, kCompareAndWrite };
  // With Kind::kUnused, kSavedProcess marks a WriteTable::SavedProcess in `checksum` and `attach_count`.
  enum class Protocol : uint8_t { kNbd, kNvme, kUblk, kSavedProcess };
  enum Flag : uint8_t {
    kObserved = 1,       // A read may have returned its data to someone who lacks its reply.
    kOverwritten = 2,    // Another write may have changed a part of its range afterwards.
    kReplaced = 4,       // A later write has changed all of it.
    kMatchedInside = 8,  // As kMatched, but only for larger writes.
    kAborted = 16,       // A reservation failed it, so its resend fails even if the access has returned.
    kInvisible = 32,     // It never started, or a repeat replaced it unread. Only an abort fails its resend.
    kMatched = 64,       // An equal write has arrived, so a resend window may limit it.
    kAnyData = 128,      // Its data is unknown, so every checksum matches.
  };
  // The checksums of Kind::kZeroes. Earlier releases saved only the first.
  enum ZeroesChecksum : uint8_t { kUnknownZeroes, kDiscardedZeroes, kAllocatedZeroes };
  static constexpr ByteRange kUnknownRange{};

  ByteRange range;
  uint32_t checksum = 0;      // Of the data.
  uint32_t attach_count = 0;  // pb::VolumeState::attach_count, as known when the write started.
  Kind kind = Kind::kUnused;
  uint8_t flags = 0;
  Protocol protocol : 4 = Protocol::kNbd;
  uint8_t has_resend_timeout : 1 = 0;  // 1 if its client is known to stop resending, as Linux does.
  uint8_t precedes_queue : 1 =
      0;  // 1 if a relay has read its reply, and a full queue of later ones was sent.
  uint8_t is_from_device : 1 = 0;  // 1 if its client is the export's own kernel device.
  uint8_t reserved_bits : 1 = 0;
  uint8_t ends_with_export : 1 = 0;   // 1 if its client cannot reach a later export.
  uint8_t was_delivered : 1 = 0;      // 1 if a direct client has read its reply, or a relay a queue ago.
  uint8_t has_resend_window : 1 = 0;  // 1 if its client is known to resend within a resend window.
  uint8_t process_slot : 5 = 0;       // Of the saved process that it ends with, or 0.
  uint32_t access_generation = 0;

  bool matches_any_data() const { return (flags & kAnyData) != 0 || range == kUnknownRange; }
  bool operator==(const WriteRecord& other) const = default;
};
static_assert(sizeof(WriteRecord) == 32);

// With both, applying the write again could show A, B, A.
constexpr uint8_t kConflictFlags = WriteRecord::kObserved | WriteRecord::kOverwritten;

// Memory that the next daemon process finds as this one left it.
class WriteRecordStorage {
 public:
  virtual ~WriteRecordStorage() = default;
  virtual std::span<WriteRecord> get_records() = 0;
  // Appends unused records. Invalidates the result of get_records() if it succeeds.
  virtual Status grow_to(size_t record_count) = 0;
};

// For an export that does not resume after a crash.
class VolatileWriteRecordStorage final : public WriteRecordStorage {
 public:
  explicit VolatileWriteRecordStorage(ByteSpan saved_records = {})
      : records_(saved_records.size() / sizeof(WriteRecord)) {
    const MutableByteSpan bytes = std::as_writable_bytes(std::span(records_));
    std::ranges::copy(saved_records.first(bytes.size()), bytes.begin());
  }

  std::span<WriteRecord> get_records() override { return records_; }
  Status grow_to(size_t record_count) override {
    records_.resize(record_count);
    return {};
  }

 private:
  std::vector<WriteRecord> records_;
};

// Allocates and indexes the WriteRecords of one export. The rules are in resend_detector.h.
class WriteTable {
  template <int kTag>
  using Hook = boost::intrusive::set_base_hook<boost::intrusive::tag<std::integral_constant<int, kTag>>,
                                               boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using OverlapHook = Hook<0>;
  using ResendHook = Hook<1>;  // For content_index_, then for abandoned_index_.

 public:
  static constexpr size_t kInitialRecordCount = 1024;
  // Beyond it, the export fails, because a resend of a forgotten write could replace newer data.
  // The deallocations in the full queues of one NVMe controller have half as many ranges.
  static constexpr size_t kMaxAbandonedCount = 1 << 20;
  // Beyond it, the export removes the records that no resend needs.
  static constexpr size_t kEvictionCount = 1 << 16;
  static constexpr uint64_t kNever = UINT64_MAX;

  // It is in the list of its request, then in that of its session, and abandoned if that session ends.
  struct Entry : AutoUnlinkHook, OverlapHook, ResendHook {
    uint32_t index = 0;
    ByteRange range;
    uint32_t checksum = 0;
    ExportSession* session = nullptr;   // Null once abandoned.
    uint64_t opened_session_count = 0;  // Of the export, when the command arrived.
    uint32_t client_id = 0;
    bool is_observed_only_by_session = false;
    bool has_extended_window = false;
    int process_id = 0;                 // Of the client, if nobody can resend the write after its exit.
    uint64_t reply_number = kNever;     // Counts the replies of `session`.
    uint64_t reply_end_bytes = kNever;  // In the output of `session`.
    // On the scale of Export's operation sequence:
    uint64_t end_sequence = kNever;
    uint64_t replacement_sequence = kNever;
  };
  using EntryList = IntrusiveList<Entry>;
  using Entries = boost::container::small_vector<Entry*, 8>;
  struct SavedProcess {
    int id = 0;
    uint32_t namespace_id = 0;
  };

  // The records that `storage` already has become abandoned writes.
  explicit WriteTable(std::unique_ptr<WriteRecordStorage> storage);

  std::span<const WriteRecord> get_records() const { return records_.first(entries_.size()); }
  // Valid until the next add_entry().
  WriteRecord& get_record(const Entry& entry) { return records_[entry.index]; }
  const EntryList& get_abandoned_entries() const { return abandoned_entries_; }
  size_t get_abandoned_count() const { return abandoned_count_; }
  // Increases with every call of abandon_entry().
  uint64_t get_abandon_sequence() const { return abandon_sequence_; }
  bool has_abandoned_entries() const { return abandoned_count_ > 0; }

  Result<Entry*> add_entry(const WriteRecord& record);
  void remove_entry(Entry& entry);
  // Precondition: the write is not executing.
  void abandon_entry(Entry& entry);
  // Undoes abandon_entry(). Returns null if the record at `index` is not an abandoned write.
  Entry* adopt_entry(uint32_t index);
  void remove_abandoned_entries(const std::function<bool(const Entry&)>& is_obsolete);
  // For an export without an NBD name: no later export inherits the records that are added from now on.
  void disable_inheritance() { is_inheritance_disabled_ = true; }
  // Takes over the abandoned writes of an earlier export, for the attachment that made `attach_count`.
  void inherit_entries(uint32_t attach_count);

  // Lets Entry::process_id outlast this table. Does nothing if the slots or the storage are full.
  void save_process(const SavedProcess& process);
  std::vector<SavedProcess> list_saved_processes() const;
  // Its writes then belong to no process. Precondition: all of them are abandoned.
  void remove_process(int process_id);
  void set_process(Entry& entry, int process_id);
  // The writes of `session` then belong to no process.
  void clear_process(const ExportSession& session);

  // Omits the writes that were replaced before `oldest_sequence`, which must never decrease.
  Entries find_overlapping_entries(const ByteRange& range, uint64_t oldest_sequence);
  // Makes a write visible to the next two functions for as long as it has its session.
  void index_content(Entry& entry) { content_index_.insert(entry); }
  Entries find_equal_entries(uint64_t offset_bytes, uint32_t checksum);
  // Returns the writes that lie within `range`.
  Entries find_session_entries(const ByteRange& range);
  // Returns the abandoned writes that lie within `range` or have kUnknownRange, by offset.
  Entries find_abandoned_entries(const ByteRange& range);

 private:
  // Entries of similar size are adjacent, so that a large one does not lengthen the search among small ones.
  struct SizeClassAndOffset {
    using type = std::pair<int, uint64_t>;  // NOLINT(readability-identifier-naming): Boost requires it.
    type operator()(const Entry& entry) const;
  };
  struct Offset {
    using type = uint64_t;  // NOLINT(readability-identifier-naming): Boost requires it.
    type operator()(const Entry& entry) const { return entry.range.offset_bytes; }
  };
  struct OffsetAndChecksum {
    using type = std::pair<uint64_t, uint32_t>;  // NOLINT(readability-identifier-naming): Boost requires it.
    type operator()(const Entry& entry) const { return {entry.range.offset_bytes, entry.checksum}; }
  };
  template <typename IndexHook, typename Key>
  using Index = boost::intrusive::multiset<Entry, boost::intrusive::base_hook<IndexHook>,
                                           boost::intrusive::key_of_value<Key>,
                                           boost::intrusive::constant_time_size<false>>;

  Entry& append_entry();
  // Makes sure that unused_entries_ is not empty.
  Status reserve_entry();
  void index_entry(Entry& entry);

  std::unique_ptr<WriteRecordStorage> storage_;
  std::span<WriteRecord> records_;
  std::deque<Entry> entries_;  // Parallel to the start of records_.
  EntryList unused_entries_;
  EntryList abandoned_entries_;            // Oldest first.
  std::map<int, Entry*> saved_processes_;  // By process id. These entries are in no list.
  size_t abandoned_count_ = 0;
  uint64_t abandon_sequence_ = 0;
  bool is_inheritance_disabled_ = false;
  Index<OverlapHook, SizeClassAndOffset> overlap_index_;
  Index<ResendHook, OffsetAndChecksum> content_index_;
  Index<ResendHook, Offset> abandoned_index_;
  uint32_t used_size_classes_ = 0;  // A bit mask.
};

}  // namespace twinblock
