// A depth-first search that appends one operation at a time to a linearization. Unique write ids keep it
// close to linear:
//
// - A read that matches the block is appended at once.
// - A sector is live while its value has readers that are not yet appended. No write overwrites it.
// - If the writes appended since some choice have left no live sector, then deleting them from any valid
//   continuation of that choice leaves a valid continuation of the present state. The alternatives of that
//   choice are therefore dropped. This does not hold for writes that an ambiguous observation may need.
// - States from which the search has failed are remembered.
#include "tools/history/order_search.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

namespace twinblock::history {
namespace {

// Older choices are forgotten; a search that needs them is undecided.
constexpr size_t kMaxChoiceCount = 8192;
// A dropped choice is never exhausted, so a search can revisit failed states exponentially often.
constexpr uint64_t kRevisitsPerBacktrack = 16;

struct State {
  StepIndex next_index = 0;          // Steps from here on must follow a step in `available`.
  std::vector<StepIndex> available;  // Ascending. Not yet appended.
  std::array<StepIndex, kSectorCount> sources{};
  std::array<uint32_t, kSectorCount> pending_reader_counts{};
  std::array<uint64_t, kSectorCount> write_depths{};
  uint64_t depth = 0;  // Number of choices made.
};

// For one sector and a set of steps.
struct ZeroBounds {
  int64_t reader_deadline_ns = kNever;  // The earliest among the steps that observe zero.
  int64_t discard_invoke_ns = kNever;   // The earliest among the discards.

  void add_step(const Step& step, size_t sector) {
    if (step.is_discard && has_sector(step.write_mask, sector)) {
      discard_invoke_ns = std::min(discard_invoke_ns, step.invoke_ns);
    } else if (has_sector(step.read_mask, sector) && step.sources[sector] == kZeroSource &&
               !step.is_miscompare && !step.is_optional) {
      reader_deadline_ns = std::min(reader_deadline_ns, step.deadline_ns);
    }
  }
};

struct Choice {
  State state;
  std::vector<StepIndex> alternatives;  // The next one is at the back.
  bool is_retained = false;             // The alternative being explored may affect an ambiguous observation.
};

class OrderSearch {
 public:
  OrderSearch(const BlockConstraints& constraints, const SearchOptions& options)
      : options_(options),
        steps_(constraints.steps),
        has_ambiguous_observations_(constraints.has_ambiguous_observations) {
    state_.sources.fill(kZeroSource);
    if (has_ambiguous_observations_) compute_zero_bounds();
  }

  SearchResult run_search() {
    while (true) {
      append_matching_reads();
      const Step* urgent = find_earliest_deadline();
      if (urgent == nullptr) return {Verdict::kOk};
      if (blocked_ == nullptr || urgent->deadline_ns > blocked_->deadline_ns) {
        blocked_ = urgent;
        backtrack_count_ = revisit_count_ = 0;
      }
      drop_dominated_choices();
      if (!has_failed_before()) {
        choices_.push_back({state_, list_alternatives()});
      } else if (++revisit_count_ % kRevisitsPerBacktrack == 0) {
        ++backtrack_count_;
      }
      if (choices_.size() > kMaxChoiceCount) {
        choices_.pop_front();
        is_exhaustive_ = false;
      }
      if (!take_next_alternative()) {
        return {is_exhaustive_ ? Verdict::kViolation : Verdict::kUndecided, blocked_->operation};
      }
      if (backtrack_count_ > options_.backtrack_limit) return {Verdict::kUndecided, blocked_->operation};
    }
  }

 private:
  void compute_zero_bounds() {
    suffix_zero_bounds_.resize(steps_.size() + 1);
    for (size_t index = steps_.size(); index-- > 0;) {
      suffix_zero_bounds_[index] = suffix_zero_bounds_[index + 1];
      for (size_t sector = 0; sector < kSectorCount; ++sector) {
        suffix_zero_bounds_[index][sector].add_step(steps_[index], sector);
      }
    }
  }

  // Whether `step` overwrites a zero sector that a reader needs before any remaining discard is invoked.
  bool overwrites_required_zeros(const Step& step) const {
    const uint8_t mask =
        has_ambiguous_observations_ && !step.is_discard ? step.write_mask & get_zero_mask() : 0;
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      if (!has_sector(mask, sector)) continue;
      ZeroBounds bounds = suffix_zero_bounds_[state_.next_index][sector];
      for (const StepIndex index : state_.available) {
        if (&steps_[index] != &step) bounds.add_step(steps_[index], sector);
      }
      if (bounds.reader_deadline_ns < bounds.discard_invoke_ns) return true;
    }
    return false;
  }

  // Of two equal discards, the one with the earlier deadline can always go first.
  static bool is_preferred_discard(const Step& other, const Step& step) {
    return step.is_discard && other.is_discard && other.write_mask == step.write_mask &&
           other.deadline_ns < step.deadline_ns;
  }

  bool has_available_failed_write() const {
    return std::ranges::any_of(state_.available, [this](StepIndex index) {
      return steps_[index].is_optional || steps_[index].failure_ns != kNever;
    });
  }

  const Step* find_earliest_deadline() const {
    const Step* earliest = nullptr;
    for (const StepIndex index : state_.available) {
      const Step& step = steps_[index];
      if (!step.is_optional && (earliest == nullptr || step.deadline_ns < earliest->deadline_ns))
        earliest = &step;
    }
    return earliest;
  }

  // Returns whether any step became available.
  bool admit_steps() {
    const Step* urgent = find_earliest_deadline();
    int64_t deadline_ns = urgent == nullptr ? kNever : urgent->deadline_ns;
    const StepIndex first_index = state_.next_index;
    for (; state_.next_index < steps_.size(); ++state_.next_index) {
      const Step& step = steps_[state_.next_index];
      if (step.invoke_ns > deadline_ns) break;
      if ((step.read_mask | step.write_mask) == 0) continue;
      state_.available.push_back(state_.next_index);
      if (!step.is_optional) deadline_ns = std::min(deadline_ns, step.deadline_ns);
    }
    return state_.next_index != first_index;
  }

  void append_matching_reads() {
    do {
      for (size_t position = 0; position < state_.available.size();) {
        const StepIndex index = state_.available[position];
        const Step& step = steps_[index];
        if (step.write_mask == 0 && matches_block(step) && !excludes_optional_write(step)) {
          append_step(index);
        } else {
          ++position;
        }
      }
    } while (admit_steps());
  }

  bool matches_block(const Step& step) const {
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      if (has_sector(step.read_mask, sector) && step.sources[sector] != state_.sources[sector]) {
        return step.is_miscompare;
      }
    }
    return !step.is_miscompare;
  }

  static bool must_precede(const Step& first, const Step& second) {
    return first.deadline_ns < second.invoke_ns ||
           (first.failure_ns < second.invoke_ns && (first.write_mask & second.write_mask) != 0);
  }

  bool excludes_optional_write(const Step& step) const {
    return std::ranges::any_of(state_.available, [&](StepIndex index) {
      return steps_[index].is_optional && must_precede(steps_[index], step);
    });
  }

  uint8_t get_zero_mask() const {
    uint8_t mask = 0;
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      if (state_.sources[sector] == kZeroSource) mask |= 1U << sector;
    }
    return mask;
  }

  bool is_appended(StepIndex index) const {
    return index < state_.next_index && !std::ranges::binary_search(state_.available, index);
  }

  bool overwrites_live_sector(const Step& step) const {
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      const uint32_t own_read_count = has_sector(step.read_mask, sector) && !step.is_optional ? 1 : 0;
      if (has_sector(step.write_mask, sector) && state_.pending_reader_counts[sector] > own_read_count)
        return true;
    }
    return false;
  }

  // Whether `other` could follow neither `step` nor, because of its deadline, the readers of `step`.
  static bool separates_from_readers(const Step& other, const Step& step) {
    if (!step.has_readers) return false;
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      if (has_sector(other.write_mask, sector) && other.deadline_ns < step.last_reader_invoke_ns[sector])
        return true;
    }
    return false;
  }

  bool is_observable(const State& state, size_t sector) const {
    const StepIndex source = state.sources[sector];
    return source == kZeroSource || state.pending_reader_counts[sector] > 0 ||
           steps_[source].is_expected_value;
  }

  // Leaving out an optional write is never worse than one that changes nothing observable.
  bool is_useless_optional_write(const Step& step) const {
    if (!step.is_optional || step.is_expected_value) return false;
    if (step.is_discard) return (step.write_mask & ~get_zero_mask()) == 0;
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      if (has_sector(step.write_mask, sector) && is_observable(state_, sector)) return false;
    }
    return true;
  }

  bool can_append(const Step& step) const {
    if (is_useless_optional_write(step)) return false;
    if (!matches_block(step) || overwrites_live_sector(step)) return false;
    if ((step.required_zero_mask & ~get_zero_mask()) != 0 || overwrites_required_zeros(step)) return false;
    if (!std::ranges::all_of(step.predecessors, [this](StepIndex index) { return is_appended(index); })) {
      return false;
    }
    return std::ranges::none_of(state_.available, [&](StepIndex index) {
      const Step& other = steps_[index];
      return &other != &step && !other.is_optional &&
             (must_precede(other, step) || separates_from_readers(other, step) ||
              (is_preferred_discard(other, step) && !has_available_failed_write()));
    });
  }

  bool affects_ambiguous_observation(const Step& step) const {
    if (options_.is_greedy) return step.is_discard || step.is_optional || excludes_optional_write(step);
    return has_ambiguous_observations_ && (step.is_ambiguous_source || excludes_optional_write(step) ||
                                           (step.write_mask & get_zero_mask()) != 0);
  }

  // Lists the steps that do not overwrite a live sector, with the most promising at the back. A discard is
  // postponed for as long as possible, and then followed by everything that needs zeros.
  std::vector<StepIndex> list_alternatives() const {
    std::vector<StepIndex> alternatives;
    for (const StepIndex index : state_.available) {
      if (matches_block(steps_[index]) && !overwrites_live_sector(steps_[index]))
        alternatives.push_back(index);
    }
    std::ranges::sort(alternatives, std::greater{}, [this](StepIndex index) {
      const Step& step = steps_[index];
      return std::tuple(step.is_optional != options_.tries_failed_writes_first,
                        options_.tries_earliest_deadline_first ? step.deadline_ns : 0, step.is_discard,
                        step.required_zero_mask == 0, step.has_readers || step.is_ambiguous_source,
                        step.deadline_ns);
    });
    return alternatives;
  }

  void append_step(StepIndex index) {
    const Step& step = steps_[index];
    std::erase_if(state_.available, [&](StepIndex other) {
      return other == index || (steps_[other].is_optional && must_precede(steps_[other], step));
    });
    const bool is_counted_reader = !step.is_optional && !step.is_miscompare;
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      if (is_counted_reader && step.sources[sector] != kZeroSource) --state_.pending_reader_counts[sector];
      if (!has_sector(step.write_mask, sector)) continue;
      state_.sources[sector] = step.is_discard ? kZeroSource : index;
      state_.pending_reader_counts[sector] = step.reader_counts[sector];
      state_.write_depths[sector] = state_.depth;
    }
  }

  void drop_dominated_choices() {
    uint64_t live_depth = 0;
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      if (state_.pending_reader_counts[sector] > 0)
        live_depth = std::max(live_depth, state_.write_depths[sector]);
    }
    while (!choices_.empty() && !choices_.back().is_retained && choices_.back().state.depth >= live_depth) {
      choices_.pop_back();
    }
  }

  bool take_next_alternative() {
    for (; !choices_.empty(); choices_.pop_back()) {
      Choice& choice = choices_.back();
      state_ = choice.state;
      while (!choice.alternatives.empty()) {
        const StepIndex index = choice.alternatives.back();
        choice.alternatives.pop_back();
        if (!can_append(steps_[index])) continue;
        choice.is_retained = affects_ambiguous_observation(steps_[index]);
        ++state_.depth;
        append_step(index);
        return true;
      }
      failed_states_[hash_state(state_)].push_back(list_optional_writes());
      ++backtrack_count_;
    }
    return false;
  }

  std::vector<StepIndex> list_optional_writes() const {
    std::vector<StepIndex> indexes;
    std::ranges::copy_if(state_.available, std::back_inserter(indexes),
                         [this](StepIndex index) { return steps_[index].is_optional; });
    return indexes;
  }

  // A state that has failed also fails with fewer optional writes.
  bool has_failed_before() const {
    if (failed_states_.empty()) return false;
    const auto entry = failed_states_.find(hash_state(state_));
    if (entry == failed_states_.end()) return false;
    const std::vector<StepIndex> optional_writes = list_optional_writes();
    return std::ranges::any_of(
        entry->second, [&](const auto& failed) { return std::ranges::includes(failed, optional_writes); });
  }

  // A collision can only hide a valid order; it cannot produce kOk.
  uint64_t hash_state(const State& state) const {
    size_t hash = 0;
    for (const StepIndex index : state.available) {
      if (!steps_[index].is_optional) boost::hash_combine(hash, index);
    }
    boost::hash_combine(hash, state.next_index);
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      boost::hash_combine(hash, is_observable(state, sector) ? state.sources[sector] : kUnknownSource);
    }
    return hash;
  }

  SearchOptions options_;
  const std::vector<Step>& steps_;
  bool has_ambiguous_observations_;
  std::vector<std::array<ZeroBounds, kSectorCount>>
      suffix_zero_bounds_;  // Over the steps from each index on.
  State state_;
  std::deque<Choice> choices_;
  boost::unordered_flat_map<uint64_t, std::vector<std::vector<StepIndex>>>
      failed_states_;  // Their optional writes.
  const Step* blocked_ = nullptr;
  uint64_t backtrack_count_ = 0;
  uint64_t revisit_count_ = 0;
  bool is_exhaustive_ = !options_.is_greedy;
};

}  // namespace

SearchResult search_order(const BlockConstraints& constraints, const SearchOptions& options) {
  return OrderSearch(constraints, options).run_search();
}

}  // namespace twinblock::history
