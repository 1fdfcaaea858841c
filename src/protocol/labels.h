#pragma once

#include <google/protobuf/repeated_field.h>

#include <string>

#include "base/status.h"

namespace twinblock {

// Each is "KEY=VALUE". They are sorted by key, and no key is repeated.
using Labels = google::protobuf::RepeatedPtrField<std::string>;

Status validate_label(const std::string& label);
// A label in `added_labels` replaces the one with its key.
Result<Labels> change_labels(const Labels& labels, const Labels& added_labels,
                             const Labels& removed_keys = {});

}  // namespace twinblock
