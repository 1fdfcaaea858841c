#include "target/revision_counters.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/simulation_hooks.h"

namespace twinblock {

// A drive that moves to another target of the host says nothing about that target's votes.
std::string RevisionCounters::make_key(const TargetDrive& drive) const {
  return fmt::format("revision-{:08x}-{}", compute_crc32c(to_bytes(options_.target_name)),
                     drive.get_store().get_identity().drive_uuid);
}

std::optional<MetadataRevision> RevisionCounters::load_revision() const {
  if (options_.commit_counters == nullptr || !is_rule_enabled(ProtocolRule::kM2Counter)) return std::nullopt;
  MetadataRevision newest;
  for (const auto& drive : drives_) {
    if (!drive->is_open()) continue;
    for (const auto& [term_id, number] : options_.commit_counters->read_counters(make_key(*drive))) {
      newest.merge({number, term_id});
    }
  }
  return newest.number == 0 ? std::nullopt : std::optional(newest);
}

// Each term has its own counter, with the term id in place of an incarnation.
void RevisionCounters::store_revision(MetadataRevision revision) {
  if (options_.commit_counters == nullptr) return;
  for (const auto& drive : drives_) {
    if (!drive->is_open()) continue;
    auto& [term_id, counter] = counters_[drive->get_index()];
    if (std::exchange(term_id, revision.term_id) != revision.term_id) {
      auto created = options_.commit_counters->create_counter(make_key(*drive), drive->get_path(), term_id);
      counter = created.is_ok() ? std::move(*created) : nullptr;
      // The counters of earlier terms would claim to be the newest.
      if (counter == nullptr) options_.commit_counters->erase_counters(make_key(*drive));
    }
    if (counter != nullptr) counter->store_sequence(revision.number);
  }
}

}  // namespace twinblock
