#pragma once

#include <map>
#include <set>
#include <string>

#include "protocol/frontend.pb.h"

namespace twinblock {

// Decides which export may have which name on the NBD socket (F3). The name is all that a reconnecting client
// sends, so it must not lead the client of an earlier export to another volume, or past a fence.
class NbdNames {
 public:
  // Selects the only export.
  static constexpr const char* kDefaultName = "";
  // No volume's name. Its restriction is that of unknown_clients.h.
  static constexpr const char* kAnyName = "*";
  // At this limit, no new export gets a name that another could have had.
  static constexpr size_t kMaxRestrictionCount = 4096;

  enum class Successor : uint8_t { kSameVolume, kSameVolumeReadOnly };

  // False if the names only exclude later volumes of the same name, and none has come. An ordinary stop then
  // removes its socket file, because scripts take that file as the sign that a daemon is ready.
  bool requires_socket_file() const;
  bool is_allowed(const std::string& name, const pb::ExportRecord& record) const;
  // Whether a client of an earlier export can reconnect to that of `record`.
  bool may_get_earlier_client(const pb::ExportRecord& record) const;
  // Call it at the end of each export. The write records that it leaves include those that it has inherited.
  void record_selection(const pb::ExportRecord& record);
  // Whether a client with write records of that volume may use the empty name.
  bool has_default_name_records(const pb::ExportRecord& record) const {
    return default_name_volume_uuids_.contains(record.volume_uuid());
  }
  void clear_default_name_records(const pb::ExportRecord& record) {
    default_name_volume_uuids_.erase(record.volume_uuid());
  }
  // Null unless there may be clients that no other restriction covers.
  const pb::NbdNameRestriction* find_unknown_clients() const;
  // No other export has had this name.
  static std::string make_unique_name(const pb::ExportRecord& record);
  // Returns the volume's name if it is allowed, else the unique one.
  std::string select_name(const pb::ExportRecord& record);
  // Limits who gets `name` after the export of `record`. A name that two volumes have claimed selects
  // neither.
  void restrict_name(const std::string& name, const pb::ExportRecord& record, Successor successor);
  // The same for each name by which a client may have selected that export, and could select a later one.
  void restrict_selected_names(const pb::ExportRecord& record, Successor successor);
  void add_restriction(const std::string& name, const pb::NbdNameRestriction& addition);

  void save_state(pb::DaemonState& state) const;
  void restore_state(const pb::DaemonState& state);

 private:
  std::map<std::string, pb::NbdNameRestriction> restrictions_;
  std::set<std::string> default_name_volume_uuids_;
  bool has_renamed_export_ = false;
};

}  // namespace twinblock
