#include "protocol/byte_patch.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/checksum.h"

namespace twinblock {
namespace {

constexpr size_t kMinMatchBytes = 32;
constexpr size_t kMaxResultBytes = 64 << 20;

size_t count_common_prefix(std::string_view left, std::string_view right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

size_t count_common_suffix(std::string_view left, std::string_view right) {
  return std::mismatch(left.rbegin(), left.rend(), right.rbegin(), right.rend()).first - left.rbegin();
}

}  // namespace

pb::BytePatch compute_patch(std::string_view base, std::string_view result) {
  boost::unordered_flat_map<std::string_view, size_t> base_offsets(base.size() / kMinMatchBytes);
  for (size_t offset = 0; offset + kMinMatchBytes <= base.size(); offset += kMinMatchBytes)
    base_offsets.emplace(base.substr(offset, kMinMatchBytes), offset);
  pb::BytePatch patch;
  patch.set_result_checksum(compute_crc32c(to_bytes(result)));
  for (size_t offset = 0; !base_offsets.empty() && offset + kMinMatchBytes <= result.size();) {
    const auto match = base_offsets.find(result.substr(offset, kMinMatchBytes));
    if (match == base_offsets.end()) {
      ++offset;
      continue;
    }
    const size_t backward_size = count_common_suffix(base.substr(0, match->second), result.substr(0, offset));
    const size_t forward_size = count_common_prefix(base.substr(match->second), result.substr(offset));
    pb::BytePatchStep& step = *patch.add_steps();
    step.set_literal(std::string(result.substr(0, offset - backward_size)));
    step.set_base_offset(match->second - backward_size);
    step.set_base_size(backward_size + forward_size);
    result.remove_prefix(offset + forward_size);
    offset = 0;
  }
  if (!result.empty()) patch.add_steps()->set_literal(std::string(result));
  return patch;
}

std::optional<std::string> apply_patch(std::string_view base, const pb::BytePatch& patch) {
  std::string result;
  for (const pb::BytePatchStep& step : patch.steps()) {
    if (uint64_t{step.base_offset()} + step.base_size() > base.size()) return std::nullopt;
    result.append(step.literal()).append(base.substr(step.base_offset(), step.base_size()));
    if (result.size() > kMaxResultBytes) return std::nullopt;
  }
  if (compute_crc32c(to_bytes(result)) != patch.result_checksum()) return std::nullopt;
  return result;
}

}  // namespace twinblock
