// What the manager and the command line both say of a removed drive that is not erased.
#pragma once

#include <fmt/format.h>

#include "base/quoted_text.h"

namespace twinblock {

constexpr std::string_view kRemainingDataRemark =
    "the data remains until `twinblock drive erase` runs on its server";

inline std::string describe_omitted_erasure(std::string_view drive_path, std::string_view target_name,
                                            std::string_view cause) {
  return fmt::format("drive {} of target {} is not erased, because {}", quote_text(drive_path), target_name,
                     cause);
}

}  // namespace twinblock
