#include "tools/history/checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

namespace twinblock::history {
namespace {

constexpr size_t kContextOperationCount = 16;
// A backtrack costs more as failed states accumulate, so every order first runs with a low limit.
constexpr std::array<uint64_t, 3> kQuickBacktrackLimits{200, 2000, 20'000};
constexpr std::array<SearchOptions, 5> kQuickSearchOrders{{
    {.tries_earliest_deadline_first = true},
    {},
    {.tries_failed_writes_first = true},
    {.is_greedy = true},
    {.tries_failed_writes_first = true, .is_greedy = true},
}};

struct FenceInterval {
  int64_t report_ns = 0;
  int64_t end_ns = kNever;
};
using FenceTimes = std::multimap<uint64_t, FenceInterval>;  // By attachment id.

// Bounds each recorded time on the clock of `exact_host`, or without one on the clock that is furthest ahead.
struct ClockView {
  int64_t tolerance_ns = 0;
  std::optional<HostIndex> exact_host;

  int64_t get_earliest_ns(int64_t time_ns, HostIndex host) const {
    return !exact_host || host == exact_host ? time_ns : time_ns - tolerance_ns;
  }
  int64_t get_latest_ns(int64_t time_ns, HostIndex host) const {
    return time_ns == kNever || host == exact_host ? time_ns : time_ns + tolerance_ns;
  }
  template <typename Later>
  bool is_before(const AttachEvent& earlier, const Later& later) const {
    return earlier.response_ns + (earlier.host == later.host ? 0 : tolerance_ns) < later.invoke_ns;
  }
};

bool do_modes_conflict(AccessMode earlier, AccessMode later) {
  if (earlier == AccessMode::kReadOnly || later == AccessMode::kReadOnly) return false;
  return earlier == AccessMode::kExclusive || later == AccessMode::kExclusive;
}

FenceTimes compute_fence_times(const History& history, const ClockView& view) {
  FenceTimes fence_times;
  const auto record_fence = [&](uint64_t attachment_id, const auto& report, int64_t end_ns = kNever) {
    fence_times.emplace(attachment_id,
                        FenceInterval{view.get_latest_ns(report.response_ns, report.host), end_ns});
  };
  std::map<uint64_t, std::vector<const AttachEvent*>> attaches_by_volume;
  for (const AttachEvent& attach : history.attaches) attaches_by_volume[attach.volume_id].push_back(&attach);

  for (const FenceEvent& fence : history.fences) {
    if (fence.attachment_id != 0) {
      record_fence(fence.attachment_id, fence, fence.end_ns);
      continue;
    }
    for (const AttachEvent* attach : attaches_by_volume[fence.volume_id]) {
      if (attach->node == fence.node && view.is_before(*attach, fence)) {
        record_fence(attach->attachment_id, fence, fence.end_ns);
      }
    }
  }
  for (const AttachEvent& later : history.attaches) {
    for (const AttachEvent* earlier : attaches_by_volume[later.volume_id]) {
      if (do_modes_conflict(earlier->mode, later.mode) && earlier->attachment_id != later.attachment_id &&
          view.is_before(*earlier, later)) {
        record_fence(earlier->attachment_id, later);
      }
    }
  }
  return fence_times;
}

TimedOperation compute_interval(const Operation& operation, const FenceTimes& fence_times,
                                const ClockView& view) {
  TimedOperation timed{&operation, view.get_earliest_ns(operation.invoke_ns, operation.host)};
  if (operation.outcome == Outcome::kFailed) {
    timed.failure_ns = view.get_latest_ns(operation.response_ns, operation.host);
  } else if (operation.outcome != Outcome::kPending) {
    timed.deadline_ns = view.get_latest_ns(operation.response_ns, operation.host);
  }
  if (operation.kind == OperationKind::kRead || operation.outcome == Outcome::kMiscompare) return timed;
  for (auto [fence, end] = fence_times.equal_range(operation.attachment_id); fence != end; ++fence) {
    if (view.get_latest_ns(operation.invoke_ns, operation.host) < fence->second.end_ns) {
      timed.deadline_ns = std::min(timed.deadline_ns, fence->second.report_ns);
    }
  }
  return timed;
}

// Lists the operations invoked around `subject`, and the writes and readers of the values that it involves.
std::string describe_anomaly(const Anomaly& anomaly, std::span<const TimedOperation> operations) {
  const Operation& subject = *anomaly.operation;
  const auto subject_index = static_cast<size_t>(
      std::ranges::find(operations, &subject, &TimedOperation::operation) - operations.begin());
  std::string description = anomaly.reason;
  size_t reader_count = 0;
  for (size_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = *operations[index].operation;
    const auto observes = [](const Operation& reader, const Operation& writer) {
      return writer.write_id != kZeroValue && std::ranges::count(reader.value, writer.write_id) > 0;
    };
    const bool is_near =
        index + kContextOperationCount >= subject_index && index <= subject_index + kContextOperationCount;
    if (!is_near && !observes(subject, operation) &&
        !(observes(operation, subject) && ++reader_count <= kContextOperationCount)) {
      continue;
    }
    description += fmt::format("\n{} {}", index == subject_index ? '>' : ' ', format_operation(operation));
    if (operations[index].deadline_ns != kNever &&
        (operation.outcome == Outcome::kFailed || operations[index].deadline_ns < operation.response_ns)) {
      description +=
          fmt::format(" (fenced at {:.9f})", static_cast<double>(operations[index].deadline_ns) / 1e9);
    }
  }
  return description;
}

std::pair<Verdict, Anomaly> check_constraints(std::span<const TimedOperation> operations,
                                              AmbiguousObservations mode, const SearchOptions& options) {
  const BlockConstraints constraints = build_constraints(operations, mode);
  if (constraints.anomaly) return {Verdict::kViolation, *constraints.anomaly};
  const SearchResult result = search_order(constraints, options);
  if (result.verdict == Verdict::kOk) return {};
  return {result.verdict,
          {result.verdict == Verdict::kViolation ? "no linearization includes the marked operation"
                                                 : "the search reached its limit at the marked operation",
           result.blocked_operation}};
}

// Operations that waited for the end of an outage all overlap, but took effect just before their responses.
// A later invocation only adds constraints, so an order for shorter intervals is valid for `operations`.
bool has_order_with_later_invocations(std::span<const TimedOperation> operations) {
  const auto is_complete = [](const TimedOperation& timed) {
    return !is_indeterminate(timed.operation->outcome) && timed.deadline_ns != kNever;
  };
  std::vector<TimedOperation> shortened(operations.begin(), operations.end());
  int64_t max_duration_ns = 0;
  for (const TimedOperation& timed : operations) {
    if (is_complete(timed)) max_duration_ns = std::max(max_duration_ns, timed.deadline_ns - timed.invoke_ns);
  }
  while ((max_duration_ns /= 2) > 0) {
    for (TimedOperation& timed : shortened) {
      if (is_complete(timed))
        timed.invoke_ns = std::max(timed.invoke_ns, timed.deadline_ns - max_duration_ns);
    }
    std::ranges::sort(shortened, {}, &TimedOperation::invoke_ns);
    const SearchOptions options{.backtrack_limit = kQuickBacktrackLimits.back(),
                                .tries_earliest_deadline_first = true};
    const Verdict verdict = check_constraints(shortened, AmbiguousObservations::kInclude, options).first;
    if (verdict != Verdict::kUndecided) return verdict == Verdict::kOk;
  }
  return false;
}

// The cost of a search depends heavily on its order, so several short ones precede the long one.
std::pair<Verdict, Anomaly> decide_block(std::span<const TimedOperation> operations,
                                         const CheckOptions& options) {
  for (const uint64_t backtrack_limit : kQuickBacktrackLimits) {
    for (SearchOptions search_options : kQuickSearchOrders) {
      search_options.backtrack_limit = backtrack_limit;
      auto result = check_constraints(operations, AmbiguousObservations::kInclude, search_options);
      if (result.first != Verdict::kUndecided) return result;
    }
  }
  auto relaxed = check_constraints(operations, AmbiguousObservations::kIgnore, {options.backtrack_limit});
  if (relaxed.first == Verdict::kViolation) return relaxed;
  if (has_order_with_later_invocations(operations)) return {};
  return check_constraints(operations, AmbiguousObservations::kInclude, {options.backtrack_limit});
}

class BlockChecker {
 public:
  BlockChecker(const History& history, const CheckOptions& options) : history_(history), options_(options) {}

  const FenceTimes& get_fence_times(std::optional<HostIndex> exact_host) {
    const auto [entry, is_new] = fence_times_.try_emplace(exact_host);
    if (is_new) entry->second = compute_fence_times(history_, {options_.clock_tolerance_ns, exact_host});
    return entry->second;
  }

  // With a tolerance, the block must also be valid on the clock of each host that used it.
  void check_block(std::span<const Operation* const> operations, CheckReport& report) {
    ++report.block_count;
    std::set<std::optional<HostIndex>> exact_hosts;
    if (options_.clock_tolerance_ns != 0) {
      for (const Operation* operation : operations) exact_hosts.insert(operation->host);
    }
    if (exact_hosts.size() != 1) exact_hosts.insert(std::nullopt);
    Finding worst{.verdict = Verdict::kOk};
    for (const std::optional<HostIndex> exact_host : exact_hosts) {
      Finding finding = check_view(operations, {options_.clock_tolerance_ns, exact_host});
      if (finding.verdict > worst.verdict) worst = std::move(finding);
      if (worst.verdict == Verdict::kViolation) break;
    }
    if (worst.verdict == Verdict::kOk) return;
    ++(worst.verdict == Verdict::kViolation ? report.violating_block_count : report.undecided_block_count);
    report.verdict = std::max(report.verdict, worst.verdict);
    if (report.findings.size() < options_.max_finding_count) report.findings.push_back(std::move(worst));
  }

 private:
  Finding check_view(std::span<const Operation* const> operations, const ClockView& view) {
    const FenceTimes& fence_times = get_fence_times(view.exact_host);
    intervals_.clear();
    for (const Operation* operation : operations)
      intervals_.push_back(compute_interval(*operation, fence_times, view));
    if (view.exact_host) std::ranges::sort(intervals_, {}, &TimedOperation::invoke_ns);
    const auto [verdict, anomaly] = decide_block(intervals_, options_);
    if (verdict == Verdict::kOk) return {verdict};
    return {verdict, anomaly.operation->volume_id, anomaly.operation->block_index,
            describe_anomaly(anomaly, intervals_)};
  }

  const History& history_;
  const CheckOptions& options_;
  std::map<std::optional<HostIndex>, FenceTimes> fence_times_;
  std::vector<TimedOperation> intervals_;
};

}  // namespace

CheckReport check_history(const History& history, const CheckOptions& options) {
  BlockChecker checker(history, options);
  const FenceTimes& fence_times = checker.get_fence_times(std::nullopt);
  struct SortEntry {
    std::pair<uint64_t, uint64_t> block;
    int64_t invoke_ns;
    const Operation* operation;
    auto operator<=>(const SortEntry&) const = default;
  };
  std::vector<SortEntry> entries;
  entries.reserve(history.operations.size());
  for (const Operation& operation : history.operations) {
    entries.push_back({{operation.volume_id, operation.block_index}, operation.invoke_ns, &operation});
  }
  std::sort(entries.begin(), entries.end());

  CheckReport report{.operation_count = entries.size()};
  for (auto fence = fence_times.begin(); fence != fence_times.end();
       fence = fence_times.upper_bound(fence->first)) {
    ++report.fenced_attachment_count;
  }
  std::vector<const Operation*> block_operations;
  for (size_t index = 0; index < entries.size(); ++index) {
    block_operations.push_back(entries[index].operation);
    if (index + 1 < entries.size() && entries[index + 1].block == entries[index].block) continue;
    checker.check_block(block_operations, report);
    block_operations.clear();
  }
  return report;
}

const char* get_verdict_name(Verdict verdict) {
  return std::array{"ok", "undecided", "violation"}.at(static_cast<size_t>(verdict));
}

std::string format_finding(const Finding& finding) {
  return fmt::format("{}: volume {} block {}: {}", get_verdict_name(finding.verdict), finding.volume_id,
                     finding.block_index, finding.description);
}

}  // namespace twinblock::history
