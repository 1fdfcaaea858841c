#include "sim/run_context.h"

#include <fmt/format.h>

namespace twinblock::sim {

const std::vector<std::string>& list_rule_names() {
  static const std::vector<std::string> kNames = {
#define TWINBLOCK_PROTOCOL_RULE(enumerator, name) name,
#include "base/protocol_rules.inc"
#undef TWINBLOCK_PROTOCOL_RULE
  };
  return kNames;
}

std::string format_flags(const RunOptions& options) {
  std::string flags;
  for (const ProtocolRule rule : options.disabled_rules)
    flags += " --disable-rule " + list_rule_names()[to_integer(rule)];
  if (!options.allowed_faults.empty())
    flags += fmt::format(" --faults {}", fmt::join(options.allowed_faults, ","));
  if (options.uses_queues) flags += " --queues";
  return options.destroys_data ? flags + " --destroy-data" : flags;
}

RunContext::RunContext(uint64_t seed, const RunOptions& run_options)
    : options(run_options),
      simulation(seed),
      random(simulation.get_random()()),
      scenario(draw_scenario(seed, random, options.destroys_data)) {
  simulation_hooks = this;
  if (options.trace_level != spdlog::level::off) simulation.enable_trace(options.trace_level);
  spdlog::info("seed {}: {}", seed, format_scenario(scenario));
}

RunContext::~RunContext() { simulation_hooks = nullptr; }

void RunContext::report_violation(std::string check, std::string description) {
  spdlog::error("VIOLATION {}: {}", check, description);
  if (!violation) violation = Violation{std::move(check), std::move(description)};
}

void RunContext::fire_trigger(Trigger trigger, const Process* destination) {
  ++trigger_counts.at(static_cast<size_t>(trigger));
  trigger_links.at(static_cast<size_t>(trigger)) = {simulation.get_current_process(), destination};
}

void RunContext::count_event(std::string_view name, uint64_t count) {
  auto counter = counters.find(name);
  if (counter == counters.end()) counter = counters.emplace(name, 0).first;
  counter->second += count;
}

void RunContext::count_operator_action(std::string_view action) {
  counters[fmt::format("operator.{}", action)] = counters["operator.any"] = 1;
}

history::History RunContext::copy_history() const {
  return {{operations_.begin(), operations_.end()}, attaches_, fences_};
}

void RunContext::mark_coverage(std::string_view mark) {
  spdlog::debug("coverage: {}", mark);
  if (!counters.contains(mark)) fire_trigger(Trigger::kCoverageMark);
  count_event(mark);
  auto times = last_mark_times_ns_.find(mark);
  if (times == last_mark_times_ns_.end()) times = last_mark_times_ns_.try_emplace(std::string(mark)).first;
  times->second[simulation.get_current_process()] = std::max(last_time_ns_, get_elapsed_time().count());
}

bool RunContext::has_marked_since(const Process& process, std::string_view mark, int64_t start_ns) const {
  const auto times = last_mark_times_ns_.find(mark);
  return times != last_mark_times_ns_.end() && times->second.contains(&process) &&
         times->second.at(&process) >= start_ns;
}

bool RunContext::has_any_marked_since(std::string_view mark, int64_t start_ns) const {
  const auto times = last_mark_times_ns_.find(mark);
  return times != last_mark_times_ns_.end() &&
         std::ranges::any_of(times->second,
                             [start_ns](const auto& entry) { return entry.second >= start_ns; });
}

bool RunContext::should_inject_fault(std::string_view fault_point) {
  if (fault_point == "client_without_reservations") return !scenario.reserves_space;
  const bool lasts_whole_run = fault_point == "target_keeps_refused_writes";
  if (!are_faults_active && !lasts_whole_run) return false;
  auto entry = enabled_fault_points_.find(fault_point);
  if (entry == enabled_fault_points_.end())
    entry = enabled_fault_points_.emplace(fault_point, draw_boolean(random)).first;
  if (lasts_whole_run) return entry->second;
  if (!entry->second || !draw_boolean(random, scenario.fault_point_probability)) return false;
  spdlog::debug("fault point: {}", fault_point);
  count_event(fmt::format("fault_point.{}", fault_point));
  return true;
}

// Strictly increasing, so that the history keeps the order of events within one instant.
int64_t RunContext::get_time_ns() {
  return last_time_ns_ = std::max(last_time_ns_ + 1, get_elapsed_time().count());
}

void RunContext::add_attach(const history::AttachEvent& event) {
  spdlog::info("attached volume {} as attachment {}, {}", event.volume_id, event.attachment_id,
               std::array{"exclusive", "shared", "read-only"}.at(static_cast<size_t>(event.mode)));
  attaches_.push_back(event);
}

void RunContext::add_fence(const history::FenceEvent& event) {
  spdlog::info("fence reported: volume {}, attachment {}, node '{}'", event.volume_id, event.attachment_id,
               event.node);
  fences_.push_back(event);
  // No commit removes an attachment that replaced metadata has forgotten.
  for (auto& [id, attachment] : stored_attachments[event.volume_id]) {
    const bool is_named = id == event.attachment_id || attachment.node_name == event.node;
    if (is_named && attachment.listing_ns < event.invoke_ns && event.end_ns == history::kNever)
      attachment.end_ns = std::min(attachment.end_ns, event.response_ns);
  }
  if (fence_observer) fence_observer(event);
}

}  // namespace twinblock::sim
