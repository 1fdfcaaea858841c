#include "sim/seed_runner.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>

#include "sim/seed_execution.h"

namespace twinblock::sim {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kReplayPeriod = 101;  // One seed in so many runs twice, to check determinism.
// Of CPU time, so that a slow or suspended machine reports no livelock.
constexpr itimerval kSeedTimeout{.it_value = {.tv_sec = 120}};
constexpr size_t kMaxJobCount = 1024;

struct NamedValue {
  std::array<char, 88> name{};
  uint64_t value = 0;
};

template <size_t Capacity>
struct NamedValueList {
  std::atomic<size_t> size = 0;
  std::array<NamedValue, Capacity> entries;

  NamedValue& add_entry(std::string_view name, uint64_t value) {
    NamedValue& entry = entries.at(size++);
    name.copy(entry.name.data(), entry.name.size() - 1);
    entry.value = value;
    return entry;
  }
  std::span<const NamedValue> get_entries() const { return std::span(entries).first(size); }
};

// Shared by all processes. Zero pages are a valid initial state.
struct SharedState {
  struct Job {
    uint64_t current_seed;
    NamedValueList<1024> counters;
  };
  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> completed_count;
  NamedValueList<1 << 16> failures;
  std::array<Job, kMaxJobCount> jobs;
};

class SeedRunner {
 public:
  SeedRunner(const RunnerOptions& options, const RunOptions& run_options)
      : options_(options), run_options_(run_options) {
    void* memory =
        mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    TWINBLOCK_CHECK(memory != MAP_FAILED);
    shared_ = static_cast<SharedState*>(memory);
  }
  ~SeedRunner() { munmap(shared_, sizeof(SharedState)); }

  RunnerReport run_jobs() {
    for (size_t index = 0; index < options_.job_count; ++index) start_job(index);
    while (!job_indexes_.empty()) {
      int status = 0;
      const size_t index = job_indexes_.extract(wait(&status)).mapped();
      if (status == 0) continue;
      const bool is_timeout = WIFSIGNALED(status) && WTERMSIG(status) == SIGPROF;
      record_failure(shared_->jobs.at(index).current_seed,
                     {is_timeout ? "livelock" : "crash",
                      WIFSIGNALED(status) ? strsignal(WTERMSIG(status))
                                          : fmt::format("exit status {}", WEXITSTATUS(status))});
      ++shared_->completed_count;
      start_job(index);
    }
    RunnerReport report{shared_->completed_count, get_elapsed_seconds()};
    for (const NamedValue& failure : shared_->failures.get_entries())
      report.failures[failure.value] = failure.name.data();
    for (size_t index = 0; index < options_.job_count; ++index) {
      for (const NamedValue& counter : shared_->jobs.at(index).counters.get_entries()) {
        report.counters[counter.name.data()] += counter.value;
      }
    }
    return report;
  }

 private:
  double get_elapsed_seconds() const {
    return std::chrono::duration<double>(Clock::now() - start_time_).count();
  }

  void start_job(size_t index) {
    std::fflush(stdout);
    const pid_t process_id = fork();
    TWINBLOCK_CHECK(process_id >= 0);
    if (process_id == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      run_job(shared_->jobs.at(index));
      _exit(0);
    }
    job_indexes_[process_id] = index;
  }

  void run_job(SharedState::Job& job) {
    std::map<std::string, NamedValue*> counters;
    while (shared_->failures.size < options_.max_failure_count &&
           (options_.duration_seconds == 0 || get_elapsed_seconds() < options_.duration_seconds)) {
      const uint64_t offset = shared_->started_count++;
      if (offset >= options_.seed_count) return;
      const uint64_t seed = job.current_seed = options_.first_seed + offset;
      setitimer(ITIMER_PROF, &kSeedTimeout, nullptr);
      const RunResult result = run_seed(seed, run_options_);
      if (result.violation) {
        record_failure(seed, *result.violation);
      } else if (seed % kReplayPeriod == 0 &&
                 run_seed(seed, run_options_).execution_hash != result.execution_hash) {
        record_failure(seed, {"determinism", "a second run of the seed took a different course"});
      }
      for (const auto& [name, count] : result.counters) {
        NamedValue*& counter = counters[name];
        if (counter == nullptr) counter = find_counter(job, name);
        counter->value += count;
      }
      ++shared_->completed_count;
    }
  }

  // A job that crashed has left its counters.
  static NamedValue* find_counter(SharedState::Job& job, std::string_view name) {
    for (size_t index = 0; index < job.counters.size; ++index) {
      if (name == job.counters.entries[index].name.data()) return &job.counters.entries[index];
    }
    return &job.counters.add_entry(name, 0);
  }

  void record_failure(uint64_t seed, const Violation& violation) {
    shared_->failures.add_entry(violation.check, seed);
    if (!options_.prints_failures) return;
    const std::string_view description = violation.description;
    fmt::print("seed {} failed {}: {}\n", seed, violation.check,
               options_.max_failure_count == 1
                   ? description
                   : description.substr(0, std::min<size_t>(description.find('\n'), 240)));
    std::fflush(stdout);
  }

  const RunnerOptions& options_;
  const RunOptions& run_options_;
  Clock::time_point start_time_ = Clock::now();
  SharedState* shared_;
  std::map<pid_t, size_t> job_indexes_;
};

}  // namespace

RunnerReport run_seeds(const RunnerOptions& runner_options, const RunOptions& run_options) {
  return SeedRunner(runner_options, run_options).run_jobs();
}

}  // namespace twinblock::sim
