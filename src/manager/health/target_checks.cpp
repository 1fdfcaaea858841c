#include "manager/health/target_checks.h"

#include "base/quoted_text.h"
#include "manager/health/probe_coordinator.h"
#include "protocol/names.h"

namespace twinblock::manager {
namespace {

constexpr int kWindowsPerPhase = 5;
constexpr uint64_t kMaxRateDeficitFactor = 4;

// The bursts of the second phase would raise the latencies of the first.
enum class TestPhase : uint8_t { kLatency, kRate };

// Valid until the caller suspends.
struct TestParticipants {
  const Target* target = nullptr;
  // Of the two peers. The same drive if the cluster has one other usable target, which gives no link
  // baseline.
  const Drive* first_peer = nullptr;
  const Drive* second_peer = nullptr;

  bool has_link_baseline() const { return first_peer != second_peer; }
};

std::vector<std::string> choose_peer_uuids(const ClusterState& state, const std::string& target_name) {
  std::set<std::string_view> used_names{target_name};
  std::vector<std::string> uuids;
  for (const auto& [key, drive] : state.placeable_drives) {
    if (uuids.size() < 2 && used_names.insert(drive->target->get_name()).second)
      uuids.push_back(drive->get_uuid());
  }
  return uuids;
}

Result<TestParticipants> find_participants(ClusterState& state, const std::string& target_name,
                                           const std::vector<std::string>& peer_uuids) {
  const auto target = state.targets.find(target_name);
  if (target == state.targets.end())
    return make_error(ErrorCode::kNotFound, "target {} does not exist", target_name);
  if (target->second.shards.empty())
    return make_error(ErrorCode::kUnavailable, "target {} is down", target_name);
  if (peer_uuids.empty())
    return make_error(ErrorCode::kUnavailable, "no other target is in service to compare {} with",
                      target_name);
  const TestParticipants participants{&target->second, state.find_drive(peer_uuids.front()),
                                      state.find_drive(peer_uuids.back())};
  for (const Drive* peer : {participants.first_peer, participants.second_peer}) {
    if (peer == nullptr || !peer->is_reachable())
      return make_error(ErrorCode::kUnavailable, "another target has failed during the test of {}; repeat it",
                        target_name);
  }
  return participants;
}

// The links form a ring, so each direction of each target carries the probes of one. The shards of a target
// share its link, so the first one measures the rate.
void request_test_probes(Outbox& outbox, const TestParticipants& participants, TestPhase phase) {
  const auto request_probe = [&](Shard& prober, const Shard& subject) {
    request_link_probe(outbox, prober, subject).set_measures_rate(phase == TestPhase::kRate);
  };
  Shard& first_peer = *participants.first_peer->shard;
  Shard& second_peer = *participants.second_peer->shard;
  if (participants.has_link_baseline()) request_probe(second_peer, first_peer);
  for (const auto& [index, shard] : participants.target->shards) {
    request_probe(first_peer, *shard);
    request_probe(*shard, second_peer);
    if (phase == TestPhase::kRate) return;
    for (const Drive* drive : shard->drives) request_drive_probe(outbox, *drive);
  }
  for (const Drive* peer : {participants.first_peer, participants.second_peer})
    request_drive_probe(outbox, *peer);
}

pb::TargetCheck& add_check(pb::AdminReply& reply, const char* kind, const std::string& subject) {
  pb::TargetCheck& check = *reply.add_target_checks();
  check.set_kind(kind);
  check.set_subject(subject);
  return check;
}

bool has_answer(const pb::ProbeResult* result) { return result != nullptr && !result->is_unanswered(); }

void check_latency(const ClusterState& state, const pb::ProbeResult* result, const pb::ProbeResult* baseline,
                   pb::TargetCheck& check) {
  if (!has_answer(result)) return check.set_failure("the probes get no answer");
  check.set_latency_us(result->mean_latency_us());
  if (!has_answer(baseline)) return;
  check.set_peer_latency_us(baseline->mean_latency_us());
  if (is_far_slower(result->mean_latency_us() * 1us, baseline->mean_latency_us() * 1us,
                    state.options.min_slow_delay))
    check.set_failure("its latency is over 4 times that of other targets");
}

void check_drives(const ClusterState& state, const TestParticipants& participants, pb::AdminReply& reply) {
  const auto find_result = [](const Drive& drive) {
    return find_probe_result(*drive.shard, drive.get_uuid());
  };
  const pb::ProbeResult* baseline = std::max(
      find_result(*participants.first_peer), find_result(*participants.second_peer),
      [](const pb::ProbeResult* left, const pb::ProbeResult* right) {
        return has_answer(right) && (!has_answer(left) || left->mean_latency_us() < right->mean_latency_us());
      });
  for (const auto& [uuid, drive] : participants.target->drives) {
    pb::TargetCheck& check = add_check(reply, "drive", drive->stored->path());
    if (drive->is_reachable()) {
      check_latency(state, find_result(*drive), baseline, check);
    } else {
      check.set_failure("it is missing, hung or failed");
    }
  }
  for (const auto& [index, shard] : participants.target->shards) {
    for (const pb::DriveStatus& drive : shard->rejected_drives)
      add_check(reply, "drive", drive.path()).set_failure("its state is " + drive.state());
  }
}

const pb::ProbeResult* find_link_result(const Shard& prober, const Shard& subject, TestPhase phase) {
  return find_probe_result(prober, subject.address, phase == TestPhase::kRate);
}

void check_rate(const pb::ProbeResult* result, const pb::ProbeResult* baseline, pb::TargetCheck& check) {
  if (result == nullptr) return;  // Release 1.3.0 measures none.
  check.set_bytes_per_second(result->bytes_per_second());
  if (baseline == nullptr) return;
  check.set_peer_bytes_per_second(baseline->bytes_per_second());
  if (check.failure().empty() &&
      kMaxRateDeficitFactor * result->bytes_per_second() < baseline->bytes_per_second())
    check.set_failure("its rate is under a quarter of that between other targets");
}

pb::TargetCheck& find_or_add_check(pb::AdminReply& reply, const char* kind, const std::string& subject) {
  for (pb::TargetCheck& check : *reply.mutable_target_checks()) {
    if (check.kind() == kind && check.subject() == subject) return check;
  }
  return add_check(reply, kind, subject);
}

void check_links(const ClusterState& state, const TestParticipants& participants, TestPhase phase,
                 pb::AdminReply& reply) {
  const Shard& first_peer = *participants.first_peer->shard;
  const Shard& second_peer = *participants.second_peer->shard;
  const pb::ProbeResult* baseline =
      participants.has_link_baseline() ? find_link_result(second_peer, first_peer, phase) : nullptr;
  for (const auto& [index, shard] : participants.target->shards) {
    for (const auto& [kind, result] :
         {std::pair("incoming link", find_link_result(first_peer, *shard, phase)),
          std::pair("outgoing link", find_link_result(*shard, second_peer, phase))}) {
      pb::TargetCheck& check = find_or_add_check(reply, kind, shard->address);
      phase == TestPhase::kRate ? check_rate(result, baseline, check)
                                : check_latency(state, result, baseline, check);
    }
  }
}

std::string summarize_checks(const std::string& target_name, const pb::AdminReply& reply) {
  const auto has_failed = [](const pb::TargetCheck& check) { return !check.failure().empty(); };
  const auto failed_check = std::ranges::find_if(reply.target_checks(), has_failed);
  if (failed_check == reply.target_checks().end())
    return fmt::format("target {} has passed {} checks", target_name, reply.target_checks_size());
  return fmt::format("target {} has failed {} of {} checks, such as that of {} {}: {}", target_name,
                     std::ranges::count_if(reply.target_checks(), has_failed), reply.target_checks_size(),
                     failed_check->kind(), quote_text(failed_check->subject()), failed_check->failure());
}

}  // namespace

Task<Result<pb::AdminReply>> test_target(ClusterState& state, Outbox& outbox, pb::ChangeTarget request) {
  const std::string& target_name = request.target_name();
  TWINBLOCK_CO_RETURN_IF_ERROR(validate_name("target", target_name));
  if (!request.drive().empty() || !request.additional_target_names().empty())
    co_return Status(ErrorCode::kInvalidArgument, "a test takes one whole target, and no drive");
  const std::vector<std::string> peer_uuids = choose_peer_uuids(state, target_name);
  pb::AdminReply reply;
  Result<TestParticipants> participants = find_participants(state, target_name, peer_uuids);
  for (const TestPhase phase : {TestPhase::kLatency, TestPhase::kRate}) {
    for (int window = 0; window < kWindowsPerPhase && participants.is_ok(); ++window) {
      request_test_probes(outbox, *participants, phase);
      co_await sleep_for(state.environment, kLatencyWindow);
      participants = find_participants(state, target_name, peer_uuids);
    }
    if (!participants.is_ok()) co_return participants.get_status();
    if (phase == TestPhase::kLatency) check_drives(state, *participants, reply);
    check_links(state, *participants, phase, reply);
  }
  reply.set_message(summarize_checks(target_name, reply));
  co_return reply;
}

}  // namespace twinblock::manager
