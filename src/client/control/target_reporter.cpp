#include "client/control/target_reporter.h"

#include "protocol/slowness.h"

namespace twinblock {
namespace {

constexpr Duration kReportInterval = 900ms;  // The manager keeps a report for 1.5 s.
// A cut of this node that is too short for the manager to notice can silence a connection until TCP's
// retransmission at 1.6 s. Unless a ping has ruled that out, the first report follows 2 s of silence.
constexpr int kMinUnreachableTickCount = 4;
constexpr Duration kMaxPingDuration = 150ms;  // Below TCP's first retransmission.
constexpr Duration kMinReportedLinkDelay = 500ms;
constexpr uint64_t kTicksFromPingToReport =
    TargetConnection::kUnreachableTickCount - TargetConnection::kProbeTickCount;

}  // namespace

std::vector<pb::ControlMessage> TargetReporter::run_tick(TimePoint now) {
  std::vector<pb::ControlMessage> messages;
  ++tick_count_;
  report_unreachable_targets(now, messages);
  pb::NodeReport report;
  connections_.report_dialed_shards(report);
  if (tick_count_ % (kLatencyWindow / PauseClock::kTickInterval) == 0) {
    slow_replicas_.add_slow_replicas(groups_, now, report);
    const Duration link_delay = connections_.get_link_scheduler().take_min_delay();
    if (link_delay >= kMinReportedLinkDelay) report.set_link_delay_ms(link_delay / 1ms);
  }
  if (report.ByteSizeLong() > 0) *messages.emplace_back().mutable_node_report() = std::move(report);
  return messages;
}

bool TargetReporter::check_own_network(TimePoint now, TimePoint manager_contact_time) {
  if (ping_tick_ == tick_count_ - 1)
    was_ping_prompt_ =
        manager_contact_time > ping_time_ && manager_contact_time <= ping_time_ + kMaxPingDuration;
  if ((ping_tick_ && tick_count_ < *ping_tick_ + kTicksFromPingToReport) ||
      !connections_.has_newly_silent_connection())
    return false;
  ping_tick_ = tick_count_;
  ping_time_ = now;
  return true;
}

// Returns the sorted names of the targets that have been unreachable for kMinUnreachableTickCount.
std::vector<std::string> TargetReporter::update_unreachable_targets() {
  std::map<std::string, int> previous_counts = std::exchange(unreachable_tick_counts_, {});
  const bool is_own_network_proven = was_ping_prompt_ && ping_tick_ == tick_count_ - kTicksFromPingToReport;
  std::vector<std::string> targets;
  for (const std::string& name : connections_.list_unreachable_targets()) {
    const int tick_count = unreachable_tick_counts_[name] =
        is_own_network_proven ? kMinUnreachableTickCount : previous_counts[name] + 1;
    if (tick_count >= kMinUnreachableTickCount) targets.push_back(name);
  }
  return targets;
}

void TargetReporter::report_unreachable_targets(TimePoint now, std::vector<pb::ControlMessage>& messages) {
  const std::vector<std::string> targets = update_unreachable_targets();
  const bool has_new_target = !std::ranges::includes(reported_targets_, targets);
  reported_targets_ = targets;
  if (targets.empty() || (!has_new_target && now < next_report_time_)) return;
  next_report_time_ = now + kReportInterval;
  pb::ControlMessage& message = messages.emplace_back();
  message.mutable_node_report()->mutable_unreachable_targets()->Add(targets.begin(), targets.end());
  connections_.add_link_failures(*message.mutable_peer_report());
}

}  // namespace twinblock
