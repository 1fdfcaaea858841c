#include "client/control/target_reporter.h"

#include "protocol/slowness.h"

namespace twinblock {
namespace {

constexpr Duration kReportInterval = 900ms;  // The manager keeps a report for 1.5 s.

}  // namespace

std::vector<pb::ControlMessage> TargetReporter::run_tick(TimePoint now) {
  std::vector<pb::ControlMessage> messages;
  report_unreachable_targets(now, messages);
  if (++tick_count_ % (kLatencyWindow / PauseClock::kTickInterval) != 0) return messages;
  pb::ControlMessage message;
  slow_replicas_.add_slow_replicas(groups_, now, *message.mutable_node_report());
  if (message.node_report().slow_replicas_size() > 0) messages.push_back(std::move(message));
  return messages;
}

void TargetReporter::report_unreachable_targets(TimePoint now, std::vector<pb::ControlMessage>& messages) {
  const std::vector<std::string> targets = connections_.list_unreachable_targets();
  const bool has_new_target = !std::ranges::includes(reported_targets_, targets);
  reported_targets_ = targets;
  if (targets.empty() || (!has_new_target && now < next_report_time_)) return;
  next_report_time_ = now + kReportInterval;
  pb::ControlMessage& message = messages.emplace_back();
  message.mutable_node_report()->mutable_unreachable_targets()->Add(targets.begin(), targets.end());
  connections_.add_link_failures(*message.mutable_peer_report());
}

}  // namespace twinblock
