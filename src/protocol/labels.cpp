#include "protocol/labels.h"

#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <map>

#include "base/quoted_text.h"

namespace twinblock {
namespace {

constexpr size_t kMaxLabelBytes = 256;
constexpr size_t kMaxLabelCount = 32;

}  // namespace

Status validate_label(const std::string& label) {
  const size_t separator_index = label.find('=');
  if (separator_index != 0 && separator_index != std::string::npos && label.size() <= kMaxLabelBytes &&
      google::protobuf::internal::IsStructurallyValidUTF8(label) &&
      std::ranges::none_of(label, [](unsigned char character) { return character < ' '; }))
    return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid label {}: expected KEY=VALUE, in at most {} bytes of UTF-8 without control characters",
      quote_text(label.substr(0, kMaxLabelBytes)), kMaxLabelBytes);
}

Result<Labels> change_labels(const Labels& labels, const Labels& added_labels, const Labels& removed_keys) {
  std::map<std::string, std::string> labels_by_key;
  for (const std::string& label : labels) labels_by_key[label.substr(0, label.find('='))] = label;
  for (const std::string& key : removed_keys) labels_by_key.erase(key);
  for (const std::string& label : added_labels) {
    TWINBLOCK_RETURN_IF_ERROR(validate_label(label));
    labels_by_key[label.substr(0, label.find('='))] = label;
  }
  if (labels_by_key.size() > kMaxLabelCount)
    return make_error(ErrorCode::kInvalidArgument, "{} labels exceed the limit of {}", labels_by_key.size(),
                      kMaxLabelCount);
  Labels result;
  for (auto& [key, label] : labels_by_key) result.Add(std::move(label));
  return result;
}

}  // namespace twinblock
