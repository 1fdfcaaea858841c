#include "frontend/daemon/nbd_names.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/simulation_hooks.h"

namespace twinblock {

bool NbdNames::is_allowed(const std::string& name, const pb::ExportRecord& record) const {
  const auto found = restrictions_.find(name);
  if (found == restrictions_.end()) return restrictions_.size() < kMaxRestrictionCount;
  const bool keeps_name = name == kDefaultName && record.keeps_default_name() && record.failure().empty();
  return found->second.volume_uuid() == record.volume_uuid() &&
         (found->second.allows_writes() || keeps_name || record.mode() == pb::ATTACHMENT_MODE_READ_ONLY);
}

bool NbdNames::requires_socket_file() const {
  return std::ranges::any_of(restrictions_, [this](const auto& entry) {
    return has_renamed_export_ || entry.first == kDefaultName || !entry.second.allows_writes();
  });
}

bool NbdNames::may_get_earlier_client(const pb::ExportRecord& record) const {
  return is_allowed(record.volume_name(), record) ||
         (has_default_name_records(record) && is_allowed(kDefaultName, record));
}

void NbdNames::record_selection(const pb::ExportRecord& record) {
  if (record.was_selected_as_default()) default_name_volume_uuids_.insert(record.volume_uuid());
}

std::string NbdNames::select_name(const pb::ExportRecord& record) {
  if (is_allowed(record.volume_name(), record)) return record.volume_name();
  has_renamed_export_ = true;
  mark_coverage("f3_new_export_name");
  return make_unique_name(record);
}

std::string NbdNames::make_unique_name(const pb::ExportRecord& record) {
  return fmt::format("{}~{:012x}", record.volume_name(), record.instance_id());
}

const pb::NbdNameRestriction* NbdNames::find_unknown_clients() const {
  const auto found = restrictions_.find(kAnyName);
  return found == restrictions_.end() ? nullptr : &found->second;
}

void NbdNames::restrict_name(const std::string& name, const pb::ExportRecord& record, Successor successor) {
  pb::NbdNameRestriction restriction;
  restriction.set_volume_uuid(record.volume_uuid());
  // The mode of `record` is irrelevant: a client of an earlier export may have reconnected with its writes.
  restriction.set_allows_writes(successor == Successor::kSameVolume);
  restriction.set_has_only_local_clients(record.has_only_local_clients());
  add_restriction(name, restriction);
}

void NbdNames::add_restriction(const std::string& name, const pb::NbdNameRestriction& addition) {
  if (!is_rule_enabled(ProtocolRule::kF3ExportName)) return;
  if (restrictions_.size() >= kMaxRestrictionCount && !restrictions_.contains(name)) return;
  pb::NbdNameRestriction& restriction = restrictions_.try_emplace(name, addition).first->second;
  restriction.set_allows_writes(restriction.allows_writes() && addition.allows_writes());
  restriction.set_has_only_local_clients(restriction.has_only_local_clients() &&
                                         addition.has_only_local_clients());
  restriction.set_is_adopted(restriction.is_adopted() || addition.is_adopted());
  if (restriction.volume_uuid() != addition.volume_uuid()) restriction.clear_volume_uuid();
  // An addition with a boot id is from the current boot.
  if (addition.boot_id().empty()) return;
  if (restriction.boot_id() != addition.boot_id()) restriction.clear_boot_time_ticks();
  restriction.set_boot_id(addition.boot_id());
  restriction.set_boot_time_ticks(std::max(restriction.boot_time_ticks(), addition.boot_time_ticks()));
}

void NbdNames::restrict_selected_names(const pb::ExportRecord& record, Successor successor) {
  if (record.nbd_export_name().empty()) return;
  if (record.nbd_export_name() == record.volume_name())
    restrict_name(record.volume_name(), record, successor);
  if (record.was_selected_as_default()) restrict_name(kDefaultName, record, successor);
}

void NbdNames::save_state(pb::DaemonState& state) const {
  state.mutable_nbd_name_restrictions()->insert(restrictions_.begin(), restrictions_.end());
  state.set_tracks_default_name_records(true);
  state.mutable_default_name_volume_uuids()->Assign(default_name_volume_uuids_.begin(),
                                                    default_name_volume_uuids_.end());
}

void NbdNames::restore_state(const pb::DaemonState& state) {
  default_name_volume_uuids_ = {state.default_name_volume_uuids().begin(),
                                state.default_name_volume_uuids().end()};
  restrictions_ = {state.nbd_name_restrictions().begin(), state.nbd_name_restrictions().end()};
  // A client that has lost a connection by the empty name has left a restriction of it.
  if (!state.tracks_default_name_records() && restrictions_.contains(kDefaultName))
    default_name_volume_uuids_.insert(restrictions_.at(kDefaultName).volume_uuid());
}

}  // namespace twinblock
