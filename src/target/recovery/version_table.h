// The versions that some replicas have of a window of blocks, in all their version namespaces (R12).
#pragma once

#include "target/recovery/version_namespaces.h"

namespace twinblock {

using RunWriter = std::function<Task<Status>(BlockRange, RunBuffer)>;

// Access to the version namespaces of one replica.
struct VersionHolder {
  std::function<Task<Result<RunBuffer>>(BlockRange, ReadMode)> read_namespace;
  RunWriter write_namespace;
  bool was_complete = false;  // Otherwise a block that it has never written says nothing.
  // Whether a fence is known to have dropped a run that it has outside its stored namespaces. May be empty.
  std::function<bool(const SegmentId&, const BlockRun&)> is_dropped{};
};

// The holder does not refer to `context`, and may outlast its epoch.
VersionHolder make_local_holder(ReplicaContext& context, std::function<Status()> check_access);
// By replica index.
std::vector<VersionHolder> make_version_holders(ReplicaContext& context, VolumeId volume_id);

class VersionTable {
 public:
  // One namespace of one holder.
  struct Column {
    int holder_index = 0;
    VersionNamespace version_namespace;
    RunList runs;
  };
  // Consecutive blocks that have one state in each column.
  struct Row {
    BlockRun selected_run;
    RunList runs;  // By column.
  };
  struct Candidate {
    BlockRun run;
    size_t column_index = 0;
    bool is_dropped = false;
  };

  // `holders` must outlive the table.
  explicit VersionTable(std::span<const VersionHolder> holders) : holders_(holders) {}

  // Loads the rows of a prefix of `selected_runs`, and removes that prefix. Call it once.
  Task<Status> load_rows(SegmentId segment, RunList& selected_runs);
  const std::vector<Column>& get_columns() const { return columns_; }
  const std::vector<Row>& get_rows() const { return rows_; }
  // The distinct intact versions, highest first.
  std::vector<Candidate> list_candidates(const Row& row) const;
  // Passes `runs` of a column to `write_runs` with their data, in batches with a range of the volume's
  // namespace. Fails with kRetry if one has changed or is damaged.
  Task<Status> transfer_runs(size_t column_index, RunSpan runs, RunWriter write_runs) const;

 private:
  Task<Status> load_columns(int holder_index, VersionKind kind, BlockRange& window);

  std::span<const VersionHolder> holders_;
  SegmentId segment_;
  std::vector<Column> columns_;
  std::vector<Row> rows_;
};

}  // namespace twinblock
