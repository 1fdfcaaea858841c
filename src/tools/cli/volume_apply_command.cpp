#include <fmt/format.h>

#include <map>
#include <span>

#include "io/task_scope.h"
#include "tools/cli/admin_session.h"
#include "tools/cli/output.h"
#include "tools/cli/volume_declarations.h"

namespace twinblock {
namespace {

constexpr int kConcurrentRequestCount = 64;

struct ApplyOptions {
  std::string path;
  bool is_dry_run = false;
};

// Reports every volume that cannot match its declaration.
Result<std::vector<VolumeChange>> plan_changes(AdminSession& session,
                                               const std::vector<VolumeDeclaration>& declarations) {
  pb::AdminRequest request;
  request.mutable_list_volumes()->set_settings(true);
  const Result<pb::AdminReply> reply = session.send_request(request, kLongAdminTimeout);
  if (!reply.is_ok()) return reply.get_status();
  std::map<std::string_view, const pb::VolumeSummary*> volumes;
  for (const pb::VolumeSummary& volume : reply->volumes()) volumes.emplace(volume.name(), &volume);
  std::vector<VolumeChange> changes;
  size_t conflict_count = 0;
  for (const VolumeDeclaration& declaration : declarations) {
    const auto entry = volumes.find(declaration.settings.name());
    Result<VolumeChange> change =
        entry == volumes.end() ? plan_creation(declaration) : plan_update(declaration, *entry->second);
    if (!change.is_ok()) {
      fmt::print(stderr, "{}\n", change.get_status());
      ++conflict_count;
    } else if (!change->differences.empty() || change->needs_confirmation) {
      changes.push_back(std::move(*change));
    }
  }
  if (conflict_count == 0) return changes;
  return make_error(ErrorCode::kInvalidArgument, "{} volumes cannot match the file, so nothing was changed",
                    conflict_count);
}

class ChangeSender {
 public:
  ChangeSender(AdminSession& session, std::span<const VolumeChange> changes)
      : session_(session), changes_(changes) {}

  // Returns the result of each change.
  Task<std::vector<Status>> send_changes() {
    TaskScope senders(session_.get_environment());
    for (int count = 0; count < kConcurrentRequestCount; ++count) senders.spawn(send_remaining_changes());
    co_await senders.wait_for_all();
    co_return std::move(results_);
  }

 private:
  Task<> send_remaining_changes() {
    // Without a leader, each remaining change would wait for its own timeout.
    while (next_index_ < changes_.size() &&
           session_.get_environment().get_time() < last_success_time_ + kLongAdminTimeout) {
      const size_t index = next_index_++;
      const Result<pb::AdminReply> reply = co_await session_.get_connection().call_admin(
          changes_[index].request, session_.get_environment().get_time() + kLongAdminTimeout);
      const pb::AdminRequest& request = changes_[index].request;
      results_[index] = reply.is_ok() && request.has_create_volume()
                            ? check_created_volume(request.create_volume(), reply->volume().volume())
                            : reply.get_status();
      if (reply.is_ok()) last_success_time_ = session_.get_environment().get_time();
      progress_.update_progress(static_cast<double>(index) / static_cast<double>(changes_.size()),
                                fmt::format("{} volumes remain", changes_.size() - next_index_));
    }
  }

  AdminSession& session_;
  std::span<const VolumeChange> changes_;
  std::vector<Status> results_{changes_.size(), Status(ErrorCode::kTimeout, "not attempted")};
  size_t next_index_ = 0;
  TimePoint last_success_time_ = session_.get_environment().get_time();
  ProgressBar progress_{"applying"};
};

void print_changes(const GlobalOptions& global, const std::vector<VolumeChange>& changes,
                   const std::vector<Status>& results, size_t unchanged_count) {
  auto entries = nlohmann::ordered_json::array();
  for (size_t index = 0; index < changes.size(); ++index) {
    const VolumeChange& change = changes[index];
    if (change.differences.empty() && results[index].is_ok()) {
      ++unchanged_count;
      continue;
    }
    const std::string action = change.request.has_create_volume() ? "create" : "update";
    entries.push_back(
        {{"name", change.volume_name}, {"action", action}, {"differences", change.differences}});
    std::string line =
        fmt::format("{} {} ({})", action, change.volume_name, fmt::join(change.differences, "; "));
    if (!results[index].is_ok()) {
      entries.back()["error"] = results[index].get_message();
      line += fmt::format(" failed: {}", results[index]);
    }
    if (!global.is_json) print_line(escape_control_characters(line));
  }
  global.is_json ? print_json({{"changes", entries}, {"unchanged_count", unchanged_count}})
                 : print_line(fmt::format("{} volumes already match", unchanged_count));
}

Status apply_declarations(const ApplyOptions& options, AdminSession& session, const GlobalOptions& global) {
  const auto declarations = load_volume_declarations(options.path);
  if (!declarations.is_ok()) return declarations.get_status();
  const Result<std::vector<VolumeChange>> changes = plan_changes(session, *declarations);
  if (!changes.is_ok()) return changes.get_status();
  std::vector<Status> results(changes->size());
  if (!options.is_dry_run)
    results = run_task(session.get_environment(), ChangeSender(session, *changes).send_changes());
  print_changes(global, *changes, results, declarations->size() - changes->size());
  const auto failure_count = std::ranges::count(results, false, &Status::is_ok);
  if (failure_count == 0) return {};
  return make_error(std::ranges::find(results, false, &Status::is_ok)->get_code(),
                    "{} of {} changes have failed; the command can be repeated", failure_count,
                    results.size());
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  auto options = std::make_shared<ApplyOptions>();
  CLI::App& command = add_admin_command(command_line, "volume apply",
                                        "Create and update volumes to match a file; deletes and shrinks none",
                                        [options](AdminSession& session, const GlobalOptions& global) {
                                          return apply_declarations(*options, session, global);
                                        });
  command.add_option("-f,--file", options->path, "TOML file with a [[volume]] table for each volume")
      ->type_name("FILE")
      ->required()
      ->check(make_nonempty_validator());
  command.add_flag("--dry-run", options->is_dry_run, "Only show the difference");
});

}  // namespace
}  // namespace twinblock
