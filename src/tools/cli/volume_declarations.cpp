#include "tools/cli/volume_declarations.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/ids.h"
#include "base/quoted_text.h"
#include "base/size.h"
#include "config/toml_reader.h"
#include "protocol/fence_timeout.h"
#include "protocol/labels.h"
#include "protocol/names.h"
#include "protocol/sector_size.h"
#include "protocol/volume_layout.h"

namespace twinblock {
namespace {

constexpr size_t kMaxFileSizeMib = 256;

using StringList = google::protobuf::RepeatedPtrField<std::string>;

// Returns whether the key is present. Its value must pass `status`.
bool check_key(TomlReader& reader, const std::string& key, const Status& status = {}) {
  if (!status.is_ok()) reader.reject_key(key, status.get_message());
  return reader.has_key(key);
}

void read_geometry(TomlReader& reader, VolumeDeclaration& declaration) {
  pb::UpdateVolume& settings = declaration.settings;
  uint64_t size_bytes = 0;
  reader.read_size("size", size_bytes);
  if (size_bytes == 0 || size_bytes % kBlockSize != 0)
    reader.reject_key("size", "expected a positive multiple of 4 KiB");
  settings.set_size_bytes(size_bytes);
  uint32_t value = 0;
  reader.read_integer("copies", value, 2, 3);
  if (reader.has_key("copies")) settings.set_copy_count(value);
  reader.read_integer("sector_size", value, 0, kBlockSize);
  if (check_key(reader, "sector_size", validate_sector_size(value))) settings.set_sector_size_bytes(value);
  reader.read_integer("stripe_width", value, 1, kMaxStripeWidth);
  if (reader.has_key("stripe_width")) declaration.stripe_width = value;
  std::string affinity;
  reader.read_string("affinity", affinity, std::bind_front(validate_name, "affinity"));
  if (reader.has_key("affinity")) declaration.affinity = affinity;
}

void read_limits(TomlReader& reader, pb::UpdateVolume& settings) {
  uint32_t iops_limit = 0;
  reader.read_integer("iops_limit", iops_limit, 0, UINT32_MAX);
  if (reader.has_key("iops_limit")) settings.set_iops_limit(iops_limit);
  uint64_t bytes_per_second = 0;
  reader.read_size("bandwidth_limit", bytes_per_second);
  if (bytes_per_second != 0 && bytes_per_second < kBlockSize)
    reader.reject_key("bandwidth_limit", "expected 0, or a size per second of at least 4K");
  if (reader.has_key("bandwidth_limit")) settings.set_bytes_per_second_limit(bytes_per_second);
  std::string text;
  reader.read_string("fence_timeout", text);
  const Result<std::chrono::seconds> timeout = parse_duration(text);
  const Status status = timeout.is_ok() ? validate_fence_timeout(timeout->count()) : timeout.get_status();
  if (check_key(reader, "fence_timeout", status) && status.is_ok())
    settings.set_fence_timeout_seconds(timeout->count());
}

std::string get_label_key(const std::string& label) { return label.substr(0, label.find('=')); }

void read_access_and_labels(TomlReader& reader, VolumeDeclaration& declaration) {
  pb::UpdateVolume& settings = declaration.settings;
  bool is_protected = false;
  reader.read_boolean("protect", is_protected);
  if (reader.has_key("protect")) settings.set_is_protected(is_protected);
  std::vector<std::string> node_names;
  reader.read_string_set("allow_nodes", node_names, std::bind_front(validate_name, "node"));
  std::ranges::sort(node_names);
  if (reader.has_key("allow_nodes"))
    settings.mutable_allowed_nodes()->mutable_node_names()->Assign(node_names.begin(), node_names.end());
  std::vector<std::string> texts;
  reader.read_string_set("labels", texts, validate_label);
  for (std::set<std::string> keys; const std::string& text : texts) {
    if (!keys.insert(get_label_key(text)).second)
      reader.reject_key("labels", fmt::format("the key {} has two values", quote_text(get_label_key(text))));
  }
  const Result<Labels> labels = change_labels({}, {texts.begin(), texts.end()});
  declaration.has_labels = check_key(reader, "labels", labels.get_status());
  if (labels.is_ok()) *settings.mutable_labels() = *labels;
}

std::string format_set(StringList list) {
  std::ranges::sort(list);
  list.erase(std::ranges::unique(list).begin(), list.end());
  return fmt::format("[{}]", format_list(list, ", "));
}

Status check_update_is_possible(const VolumeDeclaration& declaration, const pb::VolumeSummary& volume) {
  if (!volume.has_settings())
    return {ErrorCode::kUnsupportedVersion, "the manager lists no settings; upgrade all managers"};
  if (declaration.settings.size_bytes() < volume.size_bytes()) {
    return make_error(ErrorCode::kInvalidArgument, "volume {} cannot shrink from {} to {} bytes",
                      volume.name(), volume.size_bytes(), declaration.settings.size_bytes());
  }
  const pb::VolumeSettings& current = volume.settings();
  if (declaration.stripe_width.value_or(current.stripe_width()) == current.stripe_width() &&
      declaration.affinity.value_or(current.affinity()) == current.affinity())
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "volume {} was created with stripe_width {} and affinity \"{}\", which cannot change",
                    volume.name(), current.stripe_width(), current.affinity());
}

}  // namespace

std::string format_list(const StringList& list, std::string_view separator) {
  std::vector<std::string> texts;
  for (const std::string& text : list)
    texts.push_back(text.find_first_of(",\"") == std::string::npos ? text : quote_text(text));
  return fmt::to_string(fmt::join(texts, separator));
}

Result<std::vector<VolumeDeclaration>> load_volume_declarations(const std::string& path) {
  TomlReader reader(path, kMaxFileSizeMib);
  std::vector<VolumeDeclaration> declarations;
  std::set<std::string> names;
  reader.read_tables("volume", [&] {
    VolumeDeclaration& declaration = declarations.emplace_back();
    reader.require_keys({"name", "size"});
    reader.read_string("name", *declaration.settings.mutable_name(),
                       std::bind_front(validate_name, "volume"));
    if (!names.insert(declaration.settings.name()).second)
      reader.reject_key("name", "this volume is declared twice");
    read_geometry(reader, declaration);
    read_limits(reader, declaration.settings);
    read_access_and_labels(reader, declaration);
  });
  TWINBLOCK_RETURN_IF_ERROR(reader.finish());
  return declarations;
}

VolumeChange plan_creation(const VolumeDeclaration& declaration) {
  const pb::UpdateVolume& settings = declaration.settings;
  VolumeChange change{.volume_name = settings.name(),
                      .differences = {"size: " + format_size(settings.size_bytes())}};
  pb::CreateVolume& creation = *change.request.mutable_create_volume();
  creation.set_name(settings.name());
  creation.set_size_bytes(settings.size_bytes());
  creation.set_copy_count(settings.copy_count());
  creation.set_stripe_width(declaration.stripe_width.value_or(0));
  creation.set_affinity(declaration.affinity.value_or(""));
  creation.set_sector_size_bytes(settings.has_sector_size_bytes() ? settings.sector_size_bytes()
                                                                  : kDefaultSectorSizeBytes);
  creation.set_iops_limit(settings.iops_limit());
  creation.set_bytes_per_second_limit(settings.bytes_per_second_limit());
  creation.set_fence_timeout_seconds(settings.fence_timeout_seconds());
  creation.set_is_protected(settings.is_protected());
  *creation.mutable_allowed_nodes() = settings.allowed_nodes().node_names();
  *creation.mutable_labels() = settings.labels();
  return change;
}

Status check_created_volume(const pb::CreateVolume& expected, const pb::VolumeRecord& volume) {
  if (volume.iops_limit() != expected.iops_limit() ||
      volume.bytes_per_second_limit() != expected.bytes_per_second_limit() ||
      volume.fence_timeout_seconds() != expected.fence_timeout_seconds() ||
      volume.is_protected() != expected.is_protected()) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "volume {} was created without its limits, fence timeout or protection, which an older "
                      "manager ignores; set them with `twinblock volume update`",
                      volume.name());
  }
  if (volume.stripe_width() == expected.stripe_width() && volume.affinity() == expected.affinity()) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "volume {} was created with the default placement; a manager of release 1.1.0 ignores "
                    "--stripe-width and --affinity, so upgrade the cluster first",
                    volume.name());
}

Result<VolumeChange> plan_update(const VolumeDeclaration& declaration, const pb::VolumeSummary& volume) {
  TWINBLOCK_RETURN_IF_ERROR(check_update_is_possible(declaration, volume));
  VolumeChange change{.volume_name = volume.name()};
  pb::UpdateVolume& update = *change.request.mutable_update_volume() = declaration.settings;
  update.set_volume_id(volume.volume_id());
  const auto record_difference = [&](std::string_view key, bool is_declared, const auto& current,
                                     const auto& declared) {
    if (!is_declared || current == declared) return false;
    change.differences.push_back(fmt::format("{}: {} -> {}", key, current, declared));
    return true;
  };
  // An equal value is omitted, because some make the manager wait for the volume's replicas.
  const pb::VolumeSettings& current = volume.settings();
  if (!record_difference("size", true, volume.size_bytes(), update.size_bytes())) update.clear_size_bytes();
  if (!record_difference("copies", update.has_copy_count(), volume.copy_count(), update.copy_count()))
    update.clear_copy_count();
  if (!record_difference("allow_nodes", update.has_allowed_nodes(), format_set(current.allowed_nodes()),
                         format_set(update.allowed_nodes().node_names())))
    update.clear_allowed_nodes();
  record_difference("sector_size", update.has_sector_size_bytes(), current.sector_size_bytes(),
                    update.sector_size_bytes());
  record_difference("iops_limit", update.has_iops_limit(), current.iops_limit(), update.iops_limit());
  record_difference("bandwidth_limit", update.has_bytes_per_second_limit(), current.bytes_per_second_limit(),
                    update.bytes_per_second_limit());
  record_difference("fence_timeout", update.has_fence_timeout_seconds(), current.fence_timeout_seconds(),
                    update.fence_timeout_seconds());
  record_difference("protect", update.has_is_protected(), volume.is_protected(), update.is_protected());
  if (record_difference("labels", declaration.has_labels, format_set(volume.labels()),
                        format_set(update.labels()))) {
    for (const std::string& label : volume.labels()) {
      if (std::ranges::count(update.labels(), get_label_key(label), get_label_key) == 0)
        update.add_removed_label_keys(get_label_key(label));
    }
  }
  if (!change.differences.empty() || volume.is_confirmed()) return change;
  // An update without settings only waits for the drives.
  update.Clear();
  update.set_name(volume.name());
  update.set_volume_id(volume.volume_id());
  change.needs_confirmation = true;
  if (volume.has_is_confirmed())
    change.differences.emplace_back("the drives have not confirmed its last change");
  return change;
}

}  // namespace twinblock
