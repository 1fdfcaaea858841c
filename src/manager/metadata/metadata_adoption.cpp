#include "manager/metadata/metadata_adoption.h"

#include <spdlog/spdlog.h>

#include "io/synchronization.h"
#include "protocol/problem.h"

namespace twinblock::manager {
namespace {

// After the targets' time to register, the term lasts this much longer. It must end, because the election may
// be that of another cluster.
constexpr Duration kRefusalTime = 2s;
constexpr size_t kMaxHeldRequestCount = 1024;

constexpr std::string_view kRemedy =
    "start the targets; if they are running, configure another `database`, etcd or `etcd.prefix`";

class MetadataAdoption final : public TermHandler {
 public:
  MetadataAdoption(const TermContext& context, std::set<std::string> drive_uuids)
      : context_(context), drive_uuids_(std::move(drive_uuids)) {}

  Task<Status> run() override {
    if (!has_evidence_) co_await evidence_.wait(context_.environment.get_time() + context_.startup_timeout);
    if (!has_evidence_) {
      is_refusing_ = true;
      for (const auto& [callback, is_status] : std::exchange(held_requests_, {}))
        callback(make_reply(is_status));
      co_await evidence_.wait(context_.environment.get_time() + kRefusalTime);
    }
    if (!has_evidence_) co_return make_refusal();
    is_refusing_ = false;
    spdlog::info("adopting the metadata for cluster {}", context_.options.cluster_id);
    co_return co_await commit_metadata_owner(context_);
  }

  bool is_leading() const override { return false; }
  // The revocations may be those of another cluster, and nothing is granted in this term.
  bool is_revoked(const PeerIdentity& /*peer*/) const override { return false; }

  Status handle_message(SessionId /*id*/, const PeerIdentity& /*peer*/, pb::ControlMessage& message,
                        ReplyCallback callback) override {
    // A target opens only drives whose superblock has the cluster id of its credential.
    for (const pb::DriveInventory& drive : message.register_shard().drives()) {
      has_evidence_ |= drive.report().health() == pb::DRIVE_HEALTH_OK &&
                       drive.report().capacity_bytes() != 0 &&
                       drive_uuids_.contains(drive.report().drive_uuid());
    }
    if (has_evidence_) evidence_.notify_all();
    if (message.request_id() != 0) refuse_request(std::move(callback), false);
    return {};
  }

  void handle_admin_request(const PeerIdentity& /*peer*/, pb::AdminRequest request,
                            ReplyCallback callback) override {
    refuse_request(std::move(callback), request.has_get_status());
  }

  void handle_close(SessionId /*id*/, bool /*is_closed_by_peer*/) override {}
  void collect_metrics(MetricsSink& /*sink*/) const override {}

 private:
  // An upgrade fails no request: the peers resend the unanswered ones in the next term.
  void refuse_request(ReplyCallback callback, bool is_status) {
    if (is_refusing_) return callback(make_reply(is_status));
    if (held_requests_.size() < kMaxHeldRequestCount)
      held_requests_.emplace_back(std::move(callback), is_status);
  }

  std::string describe_refusal() const {
    return fmt::format(
        "the metadata has no cluster id, and no running target of cluster {} has any of its {} drives, so it "
        "may "
        "belong to another cluster",
        context_.options.cluster_id, drive_uuids_.size());
  }

  Status make_refusal() const {
    return make_error(ErrorCode::kUnavailable, "{}; {}", describe_refusal(), kRemedy);
  }

  pb::ControlMessage make_reply(bool is_status) const {
    if (!is_status) return make_error_reply(make_refusal());
    pb::ControlMessage reply;
    pb::ClusterStatus& status = *reply.mutable_admin_reply()->mutable_status();
    status.set_health("unavailable");
    *status.add_problems() =
        make_problem(pb::PROBLEM_CAUSE_METADATA_UNUSABLE, describe_refusal(), std::string(kRemedy));
    summarize_problems(status);
    return reply;
  }

  TermContext context_;
  std::set<std::string> drive_uuids_;
  bool has_evidence_ = false;
  bool is_refusing_ = false;
  std::vector<std::pair<ReplyCallback, bool>> held_requests_;  // With whether each asks for the status.
  WaitQueue evidence_{context_.environment};
};

}  // namespace

std::unique_ptr<TermHandler> create_metadata_adoption(const TermContext& context,
                                                      const MetadataSnapshot& snapshot) {
  std::set<std::string> drive_uuids = decode_drive_uuids(snapshot);
  if (drive_uuids.empty()) return nullptr;
  return std::make_unique<MetadataAdoption>(context, std::move(drive_uuids));
}

Task<Status> commit_metadata_owner(const TermContext& context) {
  return context.store.commit({{kMetadataOwnerKey, context.options.cluster_id}});
}

}  // namespace twinblock::manager
