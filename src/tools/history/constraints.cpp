#include "tools/history/constraints.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

namespace twinblock::history {
namespace {

constexpr int64_t kBeginningOfTime = std::numeric_limits<int64_t>::min();

// Answers "what is the highest value among the entries whose key is below a limit?".
class PrefixMaximum {
 public:
  void add_entry(int64_t key, int64_t value) { entries_.emplace_back(key, value); }

  void build_index() {
    std::ranges::sort(entries_);
    for (size_t index = 1; index < entries_.size(); ++index) {
      entries_[index].second = std::max(entries_[index].second, entries_[index - 1].second);
    }
  }

  std::optional<int64_t> find_maximum_below(int64_t key_limit) const {
    const auto end = std::ranges::lower_bound(entries_, std::pair(key_limit, kBeginningOfTime));
    return end == entries_.begin() ? std::nullopt : std::optional(std::prev(end)->second);
  }

 private:
  std::vector<std::pair<int64_t, int64_t>> entries_;
};

class ConstraintBuilder {
 public:
  explicit ConstraintBuilder(AmbiguousObservations mode) : mode_(mode) {}

  BlockConstraints build_constraints(std::span<const TimedOperation> operations) && {
    create_steps(operations);
    resolve_sources();
    require_observed_writes();
    for (Step& step : steps_) {
      // It was invoked after the report of its fence, so it cannot explain any observation.
      if (step.is_optional && step.deadline_ns < step.invoke_ns) disable_step(step);
    }
    if (!result_.anomaly) link_readers();
    if (!result_.anomaly) analyze_ambiguous_observations();
    for (Step& step : steps_) {
      // Only an ambiguous observation can need an optional write.
      if (step.is_optional && !step.is_ambiguous_source) disable_step(step);
      if (!step.is_optional && step.deadline_ns < step.invoke_ns) {
        report_anomaly(step, "a write took effect after its attachment was reported as fenced");
      }
    }
    result_.steps = std::move(steps_);
    return std::move(result_);
  }

 private:
  static void disable_step(Step& step) {
    step.read_mask = step.write_mask = 0;
    step.is_miscompare = false;
  }

  void report_anomaly(const Step& step, std::string reason) {
    if (!result_.anomaly) result_.anomaly = Anomaly{std::move(reason), step.operation};
  }

  void create_steps(std::span<const TimedOperation> operations) {
    steps_.reserve(operations.size());
    for (const TimedOperation& timed : operations) {
      const Operation& operation = *timed.operation;
      const bool is_read = operation.kind == OperationKind::kRead;
      if (is_read && operation.outcome != Outcome::kOk) continue;
      Step& step = steps_.emplace_back(Step{timed});
      step.is_discard = operation.kind == OperationKind::kDiscard;
      step.is_miscompare = operation.outcome == Outcome::kMiscompare;
      step.is_optional = is_indeterminate(operation.outcome);
      step.last_reader_invoke_ns.fill(kBeginningOfTime);
      if (is_read || operation.kind == OperationKind::kCompareAndWrite)
        step.read_mask = operation.sector_mask;
      if (!is_read && !step.is_miscompare) step.write_mask = operation.sector_mask;
      has_partial_discards_ |= step.is_discard && step.write_mask != kAllSectors;
      if (step.write_mask != 0 && !step.is_discard &&
          !writers_.emplace(operation.write_id, static_cast<StepIndex>(steps_.size() - 1)).second) {
        report_anomaly(step, "two writes have the same id; a history file may be listed twice");
      }
    }
  }

  void resolve_sources() {
    for (Step& step : steps_) {
      for (size_t sector = 0; sector < kSectorCount; ++sector) {
        const uint64_t value = step.operation->value[sector];
        step.sources[sector] = kZeroSource;
        if (!has_sector(step.read_mask, sector) || value == kZeroValue) continue;
        const auto writer = writers_.find(value);
        const bool is_known =
            writer != writers_.end() && has_sector(steps_[writer->second].write_mask, sector);
        step.sources[sector] = is_known ? writer->second : kUnknownSource;
      }
    }
  }

  // A failed write took effect if an operation that took effect has observed it.
  void require_observed_writes() {
    std::vector<StepIndex> observers;
    for (StepIndex index = 0; index < steps_.size(); ++index) {
      if (!steps_[index].is_optional && !steps_[index].is_miscompare) observers.push_back(index);
    }
    while (!observers.empty()) {
      const Step& observer = steps_[observers.back()];
      observers.pop_back();
      for (const StepIndex source : observer.sources) {
        if (source == kUnknownSource)
          report_anomaly(observer, "a sector has a value that no client wrote to it");
        if (source < kUnknownSource && std::exchange(steps_[source].is_optional, false)) {
          observers.push_back(source);
        }
      }
    }
  }

  void link_readers() {
    for (Step& reader : steps_) {
      if (reader.is_optional || reader.is_miscompare) continue;
      for (size_t sector = 0; sector < kSectorCount; ++sector) {
        if (reader.sources[sector] == kZeroSource) continue;
        Step& writer = steps_[reader.sources[sector]];
        if (reader.deadline_ns < writer.invoke_ns) {
          report_anomaly(reader, "a value was observed before its write was invoked");
        }
        writer.has_readers = true;
        ++writer.reader_counts[sector];
        writer.deadline_ns = std::min(writer.deadline_ns, reader.deadline_ns);
        writer.last_reader_invoke_ns[sector] =
            std::max(writer.last_reader_invoke_ns[sector], reader.invoke_ns);
        if (writer.write_mask != kAllSectors) add_predecessors(reader, sector);
      }
    }
  }

  void add_predecessors(const Step& reader, size_t sector) {
    Step& writer = steps_[reader.sources[sector]];
    for (size_t other_sector = 0; other_sector < kSectorCount; ++other_sector) {
      const StepIndex other = reader.sources[other_sector];
      if (!has_sector(reader.read_mask, other_sector) || other == reader.sources[sector]) continue;
      if (other == kZeroSource) {
        if (!has_partial_discards_ && mode_ == AmbiguousObservations::kInclude) {
          writer.required_zero_mask |= 1U << other_sector;
        }
      } else if (has_sector(steps_[other].write_mask, sector) &&
                 std::ranges::find(writer.predecessors, other) == writer.predecessors.end()) {
        writer.predecessors.push_back(other);
      }
    }
  }

  void index_writes() {
    for (const Step& step : steps_) {
      for (size_t sector = 0; sector < kSectorCount; ++sector) {
        if (!has_sector(step.write_mask, sector)) continue;
        if (step.is_discard) {
          discard_deadlines_[sector].add_entry(step.invoke_ns - 1, step.deadline_ns);
        } else if (!step.is_optional) {
          write_invokes_[sector].add_entry(step.deadline_ns, step.invoke_ns);
        }
      }
    }
    for (PrefixMaximum& index : discard_deadlines_) index.build_index();
    for (PrefixMaximum& index : write_invokes_) index.build_index();
  }

  static uint8_t get_zero_mask(const Step& step) {
    uint8_t mask = 0;
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      if (step.sources[sector] == kZeroSource) mask |= 1U << sector;
    }
    return mask & step.read_mask;
  }

  void analyze_ambiguous_observations() {
    const auto is_ambiguous = [](const Step& step) { return step.is_miscompare || get_zero_mask(step) != 0; };
    if (std::ranges::none_of(steps_, is_ambiguous)) return;
    result_.has_ambiguous_observations = mode_ == AmbiguousObservations::kInclude;
    if (mode_ == AmbiguousObservations::kIgnore) {
      for (Step& step : steps_) {
        step.read_mask &= ~get_zero_mask(step);
        if (step.is_miscompare) disable_step(step);
      }
      return;
    }
    index_writes();
    // Both hold negated times, so that a prefix maximum is the minimum over the observers that end later.
    PrefixMaximum zero_readers;
    PrefixMaximum miscompares;
    for (Step& step : steps_) {
      if (step.is_miscompare && is_miscompare_certain(step)) disable_step(step);
      if (!is_ambiguous(step)) continue;
      if (!step.is_miscompare && !step.is_optional) check_zero_sources(step);
      (step.is_miscompare ? miscompares : zero_readers)
          .add_entry(-step.deadline_ns, -find_earliest_source_ns(step));
    }
    zero_readers.build_index();
    miscompares.build_index();
    for (Step& step : steps_) {
      const auto overlaps = [&step](const PrefixMaximum& observers) {
        const auto negated_start_ns = observers.find_maximum_below(-step.invoke_ns + 1);
        return negated_start_ns && -*negated_start_ns <= step.deadline_ns;
      };
      if (step.write_mask != 0) {
        step.is_ambiguous_source |= overlaps(miscompares) || (step.is_discard && overlaps(zero_readers));
      }
      if (!step.is_miscompare && !(step.is_optional && step.is_ambiguous_source)) continue;
      for (const StepIndex source : step.sources) {
        if (source >= kUnknownSource) continue;
        steps_[source].is_expected_value = true;
        steps_[source].is_ambiguous_source |= step.is_optional;
      }
    }
  }

  // Whether some expected sector is overwritten before the deadline of `miscompare` in every order.
  bool is_miscompare_certain(const Step& miscompare) const {
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      const StepIndex source = miscompare.sources[sector];
      if (source == kZeroSource) continue;
      if (source == kUnknownSource) return true;
      const auto invoke_ns = write_invokes_[sector].find_maximum_below(miscompare.deadline_ns);
      if (invoke_ns && *invoke_ns > steps_[source].deadline_ns) return true;
    }
    return false;
  }

  // No write with an earlier deadline than the result can affect the ambiguous observation of `observer`.
  int64_t find_earliest_source_ns(const Step& observer) const {
    int64_t earliest_ns = kNever;
    const uint8_t mask = observer.is_miscompare ? observer.read_mask : get_zero_mask(observer);
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      if (!has_sector(mask, sector)) continue;
      const auto invoke_ns = write_invokes_[sector].find_maximum_below(observer.invoke_ns);
      earliest_ns = std::min(earliest_ns, invoke_ns.value_or(-kNever));
    }
    return earliest_ns;
  }

  void check_zero_sources(const Step& reader) {
    const uint8_t zero_mask = get_zero_mask(reader);
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      if (!has_sector(zero_mask, sector)) continue;
      const auto write_invoke_ns = write_invokes_[sector].find_maximum_below(reader.invoke_ns);
      const auto discard_deadline_ns = discard_deadlines_[sector].find_maximum_below(reader.deadline_ns);
      if (write_invoke_ns > discard_deadline_ns) {
        report_anomaly(reader,
                       fmt::format("sector {} is zero after a write that no discard follows", sector));
      }
    }
  }

  AmbiguousObservations mode_;
  BlockConstraints result_;
  std::vector<Step> steps_;
  boost::unordered_flat_map<uint64_t, StepIndex> writers_;
  bool has_partial_discards_ = false;
  std::array<PrefixMaximum, kSectorCount> write_invokes_;      // Keyed by deadline.
  std::array<PrefixMaximum, kSectorCount> discard_deadlines_;  // Keyed by invocation.
};

}  // namespace

BlockConstraints build_constraints(std::span<const TimedOperation> operations, AmbiguousObservations mode) {
  return ConstraintBuilder(mode).build_constraints(operations);
}

}  // namespace twinblock::history
