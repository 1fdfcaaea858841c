// The file of `volume apply`, and its difference from the cluster.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "protocol/admin.pb.h"

namespace twinblock {

// An absent setting has its default in a new volume, and is left unchanged in an existing one.
struct VolumeDeclaration {
  pb::UpdateVolume settings;  // Has the name and the size. Its allowed nodes and labels are sorted.
  bool has_labels = false;
  std::optional<uint32_t> stripe_width;
  std::optional<std::string> affinity;
};

struct VolumeChange {
  std::string volume_name;
  pb::AdminRequest request;              // create_volume or update_volume.
  std::vector<std::string> differences;  // Such as "copies: 2 -> 3". Empty if the volume matches.
  bool needs_confirmation = false;       // Its settings match, but the drives may lack them.
};

// Quotes the entries with a comma or a quotation mark, so that different lists give different texts.
// Precondition: `separator` starts with a comma.
std::string format_list(const google::protobuf::RepeatedPtrField<std::string>& list,
                        std::string_view separator);

Result<std::vector<VolumeDeclaration>> load_volume_declarations(const std::string& path);
VolumeChange plan_creation(const VolumeDeclaration& declaration);
// Fails if a manager of an earlier release has ignored a setting.
Status check_created_volume(const pb::CreateVolume& expected, const pb::VolumeRecord& volume);
// Fails if the volume would have to shrink, or to change its placement.
Result<VolumeChange> plan_update(const VolumeDeclaration& declaration, const pb::VolumeSummary& volume);

}  // namespace twinblock
