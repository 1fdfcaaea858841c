#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"

namespace twinblock {

// Fails with kInvalidArgument if the file is larger than `max_size_mib`.
Result<std::string> read_small_file(const std::filesystem::path& path, size_t max_size_mib = 1);
// Replaces the file atomically and durably, and keeps its owner and mode. It follows a symbolic link.
Status write_file(const std::filesystem::path& given_path, std::string_view content);
// Replaces `path` atomically and durably with a file that has mode 0600 from its creation.
Status write_private_file(const std::filesystem::path& path, std::string_view content);
// Appends with O_DSYNC. A new file has mode 0600.
Status append_to_file(const std::filesystem::path& path, std::string_view content);
// Makes the creation or renaming of `path` durable, which an fsync of the file does not.
Status sync_parent_directory(const std::filesystem::path& path);
// Creates missing parents too. A new directory has mode 0700.
Status create_private_directory(const std::filesystem::path& path);
// False on any error.
bool is_existing_path(const std::filesystem::path& path);

}  // namespace twinblock
