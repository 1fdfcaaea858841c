// S7 and S8: the leader holds and releases the writers of the run's volumes, while they write and while a
// fault hits one step of the attempt. HoldAudit checks the writers that the leader has named. This file
// checks that it has named all: after an accepted release, no other node has a write of an earlier attachment
// acknowledged.
#include "manager/snapshots/cut_service.h"
#include "protocol/hold_times.h"
#include "sim/extension.h"
#include "sim/fault_injector.h"
#include "sim/hold_disturbance.h"

namespace twinblock::sim {
namespace {

class WriteHolds final : public Extension {
 public:
  explicit WriteHolds(const RunComponents& components) : run_(components) {}

  void inject_hold() {
    if (draw_boolean(random_, 0.15)) start_slow_fence();
    const auto leader = std::ranges::find_if(run_.cluster.managers, &ManagerNode::is_leader);
    if (leader == run_.cluster.managers.end()) return;
    const Duration drain_timeout = kMinDrainTimeout * choose_value(random_, {1, 1, 2, 4, 8});
    manager::CutService& cuts = leader->get_cut_service();
    cuts.spawn_task(hold_writes(leader->get_process(), cuts, drain_timeout));
    // The fault phase lasts until a hold without a release has expired.
    run_.injector.schedule_end(2 * drain_timeout + kHoldExpiryDelay, [] {});
    disturb_hold(
        run_, drain_timeout, [this] { run_.injector.start_bursts(); }, run_.injector.choose_client());
  }

  void check_history() override {
    for (const Release& release : releases_) {
      context_.count_event("check.S7_writers");
      for (const history::Operation& operation : context_.get_operations()) {
        if (operation.volume_id != release.volume_id || operation.invoke_ns < release.end_ns ||
            operation.kind == history::OperationKind::kRead || operation.outcome != history::Outcome::kOk ||
            operation.attachment_id > release.last_attachment_id ||
            release.held_node_names.contains(get_node_name(release.volume_id, operation.attachment_id)))
          continue;
        return context_.report_violation(
            "S7", fmt::format("the hold that ended at {:.6f} s omitted this writer: {}",
                              to_seconds(Duration(release.end_ns)), format_operation(operation)));
      }
    }
  }

 private:
  // Of one volume, if all nodes have accepted it.
  struct Release {
    uint64_t volume_id = 0;
    int64_t end_ns = 0;
    uint64_t last_attachment_id = 0;
    // A host's operations keep the attachment id from before a restart of its daemon, so these are nodes.
    std::set<std::string> held_node_names;
  };

  // Empty for an attachment of another volume.
  std::string get_node_name(uint64_t volume_id, uint64_t attachment_id) const {
    const auto& attachments = context_.stored_attachments[volume_id];
    const auto attachment = attachments.find(attachment_id);
    return attachment == attachments.end() ? "" : attachment->second.node_name;
  }

  // A client keeps writing, because neither it nor a target learns of its fence.
  void start_slow_fence() {
    ClientMachine& client = run_.injector.choose_client();
    const Duration duration = draw_duration(random_, 100ms, 700ms);
    std::vector<Process*> destinations = {&client.get_process()};
    for (TargetNode* target : run_.injector.choose_targets()) destinations.push_back(&target->get_process());
    std::vector<Process*> managers;
    managers.reserve(run_.cluster.managers.size());
    for (ManagerNode& manager : run_.cluster.managers) managers.push_back(&manager.get_process());
    run_.injector.block_links(managers, destinations, true, duration);
    run_.injector.spawn_admin_task(
        run_.injector.fence_node(choose_element(random_, context_.scenario.volumes), client.get_name()));
    run_.injector.run_for(context_.scenario.get_request_time());
  }

  Task<> hold_writes(Process& leader, manager::CutService& cuts, Duration drain_timeout) {
    co_await sleep_for(leader, 0s);
    std::vector<std::string> names;
    for (const VolumeScenario& volume : context_.scenario.volumes) {
      if (names.empty() || draw_boolean(random_, 0.8)) names.push_back(volume.name);
    }
    const Result<manager::HoldResult> result = co_await cuts.hold_writes(names, drain_timeout);
    const Status& status = result.is_ok() ? result->status : result.get_status();
    spdlog::info("ADMIN hold of {} volumes for {} ms: {}", names.size(), drain_timeout / 1ms, status);
    if (!status.is_ok()) co_return;
    context_.count_event("total.released_holds");
    if (result->adopted_volumes.size() < names.size())
      context_.report_violation("S7", "a writer has attached during a hold");
    for (const auto& volume : result->adopted_volumes) {
      Release& release = releases_.emplace_back(Release{to_integer(volume->get_id()), context_.get_time_ns(),
                                                        volume->get_state().last_attachment_id()});
      for (const AttachmentId id : result->writer_ids) {
        const std::string node_name = get_node_name(release.volume_id, to_integer(id));
        if (!node_name.empty()) release.held_node_names.insert(node_name);
      }
    }
  }

  RunComponents run_;
  RunContext& context_ = run_.context;
  Random& random_ = context_.random;
  std::vector<Release> releases_;
};

const ExtensionRegistration kWriteHoldRegistration({
    .name = "write_holds",
    .create = create_extension<WriteHolds>,
    .faults = {{"write_hold", call_method<&WriteHolds::inject_hold>, 4, 2}},
});

}  // namespace
}  // namespace twinblock::sim
