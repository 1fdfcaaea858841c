#include "client/mirror/mirror_client.h"

#include "client/mirror/read_repair.h"
#include "client/mirror/replica_fan_out.h"

namespace twinblock {
namespace {

class AgentMirrorClient final : public MirrorClient {
 public:
  AgentMirrorClient(Environment& environment, Network& network)
      : connections_(environment, network, DialPolicy::kOnDemand),
        clock_(environment, [this] { connections_.run_tick(); }) {}

  void update_group(const pb::GroupRecord& record) override {
    const GroupId id{record.group_id()};
    if (record.replicas_size() > kMaxReplicaCount) return split_group(record);
    split_groups_.erase(id);
    std::shared_ptr<MirrorGroup>& group = groups_[id];
    if (!group) group = std::make_shared<MirrorGroup>(connections_, id);
    group->update(record);
  }

  void remove_group(GroupId group_id) override {
    // An epoch without replicas ends the calls in progress and releases the connections.
    pb::GroupRecord record;
    record.set_group_id(to_integer(group_id));
    record.set_epoch(std::numeric_limits<uint32_t>::max());
    if (const auto entry = groups_.extract(group_id)) entry.mapped()->update(record);
    split_groups_.erase(group_id);
  }

  std::vector<std::string> list_unreachable_targets() const override {
    return connections_.list_unreachable_targets();
  }
  void add_link_failures(pb::PeerReport& report) const override { connections_.add_link_failures(report); }

  Task<Result<ReplicaReply>> call_replica(int replica_index, RequestHeader header,
                                          TimePoint deadline) override {
    auto group = find_group(header.range, header.epoch);
    if (const auto parts = split_groups_.find(header.range.segment.group_id); parts != split_groups_.end()) {
      group = parts->second.at(std::exchange(replica_index, 0));
      if ((*group)->get_membership().epoch != header.epoch) co_return ErrorCode::kStaleEpoch;
    }
    if (!group.is_ok()) co_return group.get_status();
    const IoContext io(requester_, clock_, deadline);
    const EpochContext context(io, **group);
    TWINBLOCK_CHECK(replica_index >= 0 && replica_index < context.members.get_replica_count());
    ReplicaViews views;
    ReplicaFanOut fan_out(context, header.range, &views);
    fan_out.get_header() = header;
    fan_out.send(to_mask(replica_index), header.opcode, header.read_mode);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);
    if (fan_out.get_refused_mask() != 0) co_return Status(fan_out.get_reply(replica_index).code);
    co_return ReplicaReply{fan_out.get_reply(replica_index), std::move(views[replica_index].content)};
  }

  Task<Status> write_replica(int replica_index, BlockRange range, Epoch epoch, RunSpan runs, ByteSpan data,
                             TimePoint deadline) override {
    const auto group = find_group(range, epoch);
    if (!group.is_ok()) co_return group.get_status();
    const IoContext io(requester_, clock_, deadline);
    const EpochContext context(io, **group);
    ReplicaFanOut fan_out(context, range);
    fan_out.set_payload(runs, data);
    fan_out.send(to_mask(replica_index), Opcode::kRepairWrite);
    co_return co_await fan_out;
  }

  Task<Status> read_range(BlockRange range, Epoch epoch, RunBuffer& result, TimePoint deadline) override {
    TWINBLOCK_CHECK(range.block_count <= kMaxDataBlockCount);
    const auto group = find_group(range, epoch);
    if (!group.is_ok()) co_return group.get_status();
    const IoContext io(requester_, clock_, deadline);
    const EpochContext context(io, **group);
    co_return co_await read_blocks(context, range, ReadKind::kProbed, result);
  }

  Task<Status> repair_range(BlockRange range, Epoch epoch, bool verify_data, TimePoint deadline) override {
    const auto group = find_group(range, epoch);
    if (!group.is_ok()) co_return group.get_status();
    const IoContext io(requester_, clock_, deadline, verify_data ? kRequestBackground : 0);
    const EpochContext context(io, **group);
    const Status status = co_await repair_blocks(context, range, verify_data);
    connections_.flush_settles();
    co_return status;
  }

  Task<Status> read_all_replicas(BlockRange range, ReplicaSnapshot& snapshot, TimePoint deadline) override {
    const auto entry = groups_.find(range.segment.group_id);
    const std::shared_ptr<MirrorGroup> group = entry != groups_.end() ? entry->second : nullptr;
    const IoContext io(requester_, clock_, deadline, kRequestBackground);
    while (group && group->get_membership().all != 0) {
      const EpochContext context(io, *group);
      snapshot.target_names.clear();
      for (int index = 0; index < context.members.get_replica_count(); ++index) {
        snapshot.target_names.push_back(group->get_replica(index).connection->get_target_name());
      }
      ReplicaFanOut fan_out(context, range, &snapshot.views);
      fan_out.send(context.members.all, Opcode::kRead, ReadMode::kData);
      const Status status = co_await fan_out;
      if (status.get_code() == ErrorCode::kStaleEpoch) continue;
      snapshot.members = context.members;
      snapshot.range = clip_to_coverage(range, snapshot.views, context.members);
      co_return status;
    }
    co_return make_error(ErrorCode::kUnavailable, "group {} has no replica",
                         to_integer(range.segment.group_id));
  }

 private:
  // R5: a salvage can have more sources than one MirrorGroup holds, and calls them only one at a time.
  void split_group(const pb::GroupRecord& record) {
    const GroupId id{record.group_id()};
    std::vector<std::shared_ptr<MirrorGroup>>& parts = split_groups_[id] = {};
    pb::GroupRecord part = record;
    for (const pb::Replica& replica : record.replicas()) {
      part.clear_replicas();
      *part.add_replicas() = replica;
      parts.emplace_back(std::make_shared<MirrorGroup>(connections_, id))->update(part);
    }
  }

  Result<std::shared_ptr<MirrorGroup>> find_group(const BlockRange& range, Epoch epoch) const {
    const auto entry = groups_.find(range.segment.group_id);
    if (entry == groups_.end() || entry->second->get_membership().epoch != epoch)
      return ErrorCode::kStaleEpoch;
    return entry->second;
  }

  ConnectionPool connections_;
  PauseClock clock_;
  Requester requester_;
  std::map<GroupId, std::shared_ptr<MirrorGroup>> groups_;
  std::map<GroupId, std::vector<std::shared_ptr<MirrorGroup>>> split_groups_;
};

}  // namespace

std::unique_ptr<MirrorClient> create_mirror_client(Environment& environment, Network& data_network) {
  return std::make_unique<AgentMirrorClient>(environment, data_network);
}

}  // namespace twinblock
