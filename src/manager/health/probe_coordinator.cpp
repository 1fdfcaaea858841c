#include "manager/health/probe_coordinator.h"

#include "protocol/slowness.h"

namespace twinblock::manager {
namespace {

constexpr size_t kProberCount = 2;

Duration get_latency(const pb::ProbeResult* result) {
  return result == nullptr || result->is_unanswered() ? 0us : result->mean_latency_us() * 1us;
}

}  // namespace

pb::ProbedShard& request_link_probe(Outbox& outbox, Shard& prober, const Shard& subject) {
  pb::ProbedShard& entry = *outbox.get_update(prober).mutable_probe_request()->add_shards();
  entry.set_target_name(subject.target->get_name());
  entry.set_address(subject.address);
  return entry;
}

void request_drive_probe(Outbox& outbox, const Drive& drive) {
  outbox.get_update(*drive.shard).mutable_probe_request()->add_drive_uuids(drive.get_uuid());
}

const pb::ProbeResult* find_probe_result(const Shard& prober, const std::string& subject,
                                         bool measures_rate) {
  const auto& results = prober.heartbeat.probe_results();
  const auto result = std::ranges::find_if(results, [&](const pb::ProbeResult& candidate) {
    return candidate.subject() == subject && candidate.has_bytes_per_second() == measures_rate;
  });
  return result == results.end() ? nullptr : &*result;
}

bool is_link_unanswered(const Shard& prober, const Shard& subject) {
  const pb::ProbeResult* result = find_probe_result(prober, subject.address);
  return result != nullptr && result->is_unanswered();
}

DriveList ProbeCoordinator::list_probers() const {
  DriveList probers;
  for (const std::string& uuid : prober_uuids_) {
    Drive* drive = state_.find_drive(uuid);
    if (drive != nullptr && drive->is_placeable()) probers.push_back(drive);
  }
  return probers;
}

bool ProbeCoordinator::is_complete() const { return list_probers().size() == kProberCount; }

void ProbeCoordinator::choose_probers(const DriveList& suspects) {
  DriveList candidates;
  for (const auto& [key, drive] : state_.placeable_drives) candidates.push_back(drive);
  // One bad node can make every target a suspect, so the least suspected ones may have to probe.
  boost::container::flat_map<const Target*, size_t> suspicion_ranks;
  for (size_t index = 0; index < suspects.size(); ++index)
    suspicion_ranks.emplace(suspects[index]->target, suspects.size() - index);
  std::ranges::sort(candidates, {}, [&](const Drive* drive) {
    const size_t rank = suspicion_ranks.contains(drive->target) ? suspicion_ranks.at(drive->target) : 0;
    return std::tuple(rank, std::ranges::count(prober_uuids_, drive->get_uuid()) == 0, drive->load_key);
  });
  boost::container::flat_set<const Target*> unusable_targets{suspects.front()->target};
  prober_uuids_.clear();
  for (const Drive* drive : candidates) {
    if (prober_uuids_.size() == kProberCount) break;
    if (unusable_targets.insert(drive->target).second) prober_uuids_.push_back(drive->get_uuid());
  }
}

void ProbeCoordinator::request_probes(const DriveList& suspects) {
  if (suspects.empty()) return prober_uuids_.clear();
  choose_probers(suspects);
  const DriveList probers = list_probers();
  std::map<SessionId, Shard*> shards;
  for (const DriveList* drives : {&suspects, &probers}) {
    for (const Drive* drive : *drives) {
      request_drive_probe(outbox_, *drive);
      shards[drive->shard->id] = drive->shard;
    }
  }
  for (const Drive* prober : probers) {
    for (const auto& [id, shard] : shards) {
      if (shard == prober->shard) continue;
      request_link_probe(outbox_, *prober->shard, *shard);
      request_link_probe(outbox_, *shard, *prober->shard);
    }
  }
}

ProbeVerdict ProbeCoordinator::evaluate_result(const pb::ProbeResult* result, Duration baseline) const {
  if (result == nullptr) return ProbeVerdict::kInconclusive;
  if (result->is_unanswered()) return ProbeVerdict::kUnanswered;
  return is_far_slower(get_latency(result), baseline, state_.options.min_slow_delay) ? ProbeVerdict::kSlow
                                                                                     : ProbeVerdict::kHealthy;
}

ProbeVerdict ProbeCoordinator::evaluate_link(const Shard& prober, const Shard& subject,
                                             Duration baseline) const {
  if (is_link_unanswered(subject, prober)) return ProbeVerdict::kUnanswered;
  return evaluate_result(find_probe_result(prober, subject.address), baseline);
}

ProbeVerdict ProbeCoordinator::get_link_verdict(const Drive& drive) const {
  const DriveList probers = list_probers();
  if (probers.empty()) return ProbeVerdict::kInconclusive;
  const Drive& first = *probers.front();
  const Drive& second = *probers.back();
  const Duration baseline = std::max(get_latency(find_probe_result(*first.shard, second.shard->address)),
                                     get_latency(find_probe_result(*second.shard, first.shard->address)));
  const auto [best, worst] = std::minmax({evaluate_link(*first.shard, *drive.shard, baseline),
                                          evaluate_link(*second.shard, *drive.shard, baseline)});
  // One prober has no baseline, so it can only tell whether the shard answers.
  if (probers.size() == 1 && best == ProbeVerdict::kSlow) return ProbeVerdict::kInconclusive;
  return best == ProbeVerdict::kHealthy && worst != best ? ProbeVerdict::kInconclusive : best;
}

ProbeVerdict ProbeCoordinator::get_drive_verdict(const Drive& drive) const {
  Duration baseline{};
  for (const Drive* prober : list_probers())
    baseline = std::max(baseline, get_latency(find_probe_result(*prober->shard, prober->get_uuid())));
  if (baseline == 0s) return ProbeVerdict::kInconclusive;
  return evaluate_result(find_probe_result(*drive.shard, drive.get_uuid()), baseline);
}

}  // namespace twinblock::manager
