#pragma once

#include <unistd.h>

#include <cstdlib>
#include <filesystem>

namespace twinblock {

// For the files of a node that must outlast a reboot. It may not exist yet.
inline std::filesystem::path get_persistent_directory() {
  if (const char* directory = std::getenv("TWINBLOCK_PERSISTENT_DIRECTORY")) return directory;
  const char* home_directory = std::getenv("HOME");
  if (geteuid() == 0 || home_directory == nullptr) return "/var/lib/twinblock-node";
  return std::filesystem::path(home_directory) / ".local/state/twinblock";
}

}  // namespace twinblock
