#include "manager/health/node_probes.h"

namespace twinblock::manager {
namespace {

constexpr size_t kMaxProbingNodeCount = 4;

}  // namespace

void request_node_probes(ClusterState& state, Outbox& outbox) {
  for (const auto& [name, target] : state.targets) {
    if (!target.is_suspected) continue;
    std::set<std::string_view> prober_names;
    for (auto& [id, node] : state.nodes) {
      if (node.attachments.empty() || !target.unreachable_reports.contains(node.name)) continue;
      for (const auto& [index, shard] : target.shards) {
        if (!shard->is_unresponsive) node.probed_shards.insert(shard->id);
      }
      outbox.send_delta(node);
      prober_names.insert(node.name);
      if (prober_names.size() == kMaxProbingNodeCount) break;
    }
  }
}

}  // namespace twinblock::manager
