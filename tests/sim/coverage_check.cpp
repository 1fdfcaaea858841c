#include "sim/coverage_check.h"

#include <fstream>
#include <regex>

namespace twinblock::sim {
namespace {

constexpr uint64_t kBatchSeedCount = 256;
constexpr uint64_t kMaxSeedCount = 100'000;

constexpr auto kUnreachableMarks = std::to_array<std::string_view>({
    // Only the excluded case reaches it.
    "copy_found_settled_excess",
    // The store accepts records on a full drive.
    "metadata_change_without_space",
});

// For a mark that all faults together reach in under one seed of about a thousand.
RunOptions get_search_options(const std::string& mark) {
  static const std::map<std::string, RunOptions> kOptions = {
      {"copy_of_deleted_volume", {.allowed_faults = {"drain", "target_pause", "volume_change"}}},
      {"drive_opened_late", {.allowed_faults = {"clock", "slow_drive", "target_crash"}}},
      {"l4_rewrite", {.allowed_faults = {"last_commit_rot"}, .destroys_data = true}},
      {"l9_write_disproved", {.allowed_faults = {"counter_load"}}},
      {"l9_write_stored", {.allowed_faults = {"counter_load"}}},
      {"manager_automatic_salvage", {.allowed_faults = {"eviction_and_failure"}}},
      {"manager_command_joined", {.allowed_faults = {"fence", "manager_pause", "target_pause"}}},
      {"manager_copy_pause", {.allowed_faults = {"paused_copy"}}},
      {"manager_map_repair", {.allowed_faults = {"transient_map_rot"}, .destroys_data = true}},
      {"manager_unrecovered_volume", {.destroys_data = true}},
      {"refused_write_disproved", {.allowed_faults = {"half_write_rejoin"}, .destroys_data = true}},
      {"retained_block_restored", {.allowed_faults = {"outage_rot"}, .destroys_data = true}},
      {"salvage_disproved_own_write", {.allowed_faults = {"eviction_and_failure"}, .destroys_data = true}},
      {"suspect_blocks_lost", {.allowed_faults = {"transient_map_rot"}, .destroys_data = true}},
      {"torn_block_accepted", {.allowed_faults = {"torn_commit"}}},
  };
  // Seeds of scenario version 1 get this fault only on request.
  if (mark.starts_with("s7_") || mark.starts_with("s8_")) return {.allowed_faults = {"write_hold"}};
  const auto entry = kOptions.find(mark);
  return entry == kOptions.end() ? RunOptions() : entry->second;
}

std::vector<std::string> find_matches(const std::string& text, const std::regex& pattern) {
  return {std::sregex_token_iterator(text.begin(), text.end(), pattern, 1), std::sregex_token_iterator()};
}

std::set<std::string> list_marks(const std::filesystem::path& source_directory) {
  const std::regex call_pattern(R"(mark_coverage\(([^;{]*)\);)");
  const std::regex literal_pattern(R"re("(\w+)")re");
  std::set<std::string> marks;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(source_directory)) {
    if (!entry.is_regular_file()) continue;
    std::ifstream file(entry.path());
    const std::string source(std::istreambuf_iterator<char>(file), {});
    for (const std::string& argument : find_matches(source, call_pattern)) {
      for (const std::string& mark : find_matches(argument, literal_pattern)) marks.insert(mark);
    }
  }
  return marks;
}

// Returns false if a seed fails.
bool search_for_mark(const std::string& mark, RunnerOptions options, Counters& counters) {
  const RunOptions run_options = get_search_options(mark);
  const uint64_t end_seed = options.first_seed + kMaxSeedCount;
  options.seed_count = kBatchSeedCount;
  options.duration_seconds = 0;
  for (; !counters.contains(mark) && options.first_seed < end_seed; options.first_seed += kBatchSeedCount) {
    RunnerReport report = run_seeds(options, run_options);
    if (!report.failures.empty()) {
      fmt::print("to replay it, run scripts/simulate --seed {}{}\n", report.failures.begin()->first,
                 format_flags(run_options));
      return false;
    }
    counters.merge(report.counters);
  }
  return true;
}

}  // namespace

bool check_coverage(const std::filesystem::path& source_directory, Counters counters, RunnerOptions options) {
  std::set<std::string> marks = list_marks(source_directory);
  bool is_complete = true;
  for (const std::string_view mark : kUnreachableMarks) {
    if (marks.erase(std::string(mark)) > 0) continue;
    fmt::print("kUnreachableMarks lists {}, which {} does not contain\n", mark, source_directory.string());
    is_complete = false;
  }
  for (const std::string& mark : marks) {
    if (!search_for_mark(mark, options, counters)) return false;
    if (counters.contains(mark)) continue;
    fmt::print("no seed of {} reaches the coverage mark {}\n", kMaxSeedCount, mark);
    is_complete = false;
  }
  if (is_complete) fmt::print("all {} required coverage marks were reached\n", marks.size());
  return is_complete;
}

}  // namespace twinblock::sim
