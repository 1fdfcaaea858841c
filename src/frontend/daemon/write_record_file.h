// The write records of an export, in a shared mapping of a file in the state directory. A store to it
// outlives the process without a system call.
#pragma once

#include <filesystem>

#include "frontend/resend/write_table.h"

namespace twinblock {

constexpr const char* kWriteRecordExtension = ".writes";

// Creates an empty file if there is none.
Result<std::unique_ptr<WriteRecordStorage>> open_write_record_file(const std::filesystem::path& path);

}  // namespace twinblock
