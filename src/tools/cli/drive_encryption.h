// An encrypted drive is a LUKS2 device without key slots, so nothing on it can recover its key. The target
// lists its mapping, /dev/mapper/twinblock-NAME, and treats that as any other block device. The key and the
// UUID of the LUKS2 header are in keys/twinblock-NAME beside the target's credential.
#pragma once

#include <filesystem>
#include <optional>

#include "config/process_config.h"

namespace twinblock {

std::string get_mapped_path(const std::string& device_path);

class DriveKeys {
 public:
  explicit DriveKeys(const TargetConfig& config);

  bool has_key(const std::string& mapped_path) const;
  // The mapping of `device_path`, if that has a LUKS2 header whose key is here.
  std::optional<std::string> find_mapped_path(const std::string& device_path) const;

  // Fails unless `device_path` is a block device, and neither its mapping nor a key for that exists.
  Status check_can_encrypt(const std::string& device_path) const;
  // Stores a new key durably, overwrites the start of the device with a header, and creates the mapping.
  Status encrypt_device(const std::string& device_path, uint32_t sector_bytes) const;
  // Creates the mapping, unless it exists.
  Status unlock_drive(const std::string& mapped_path) const;
  // Removes the mapping, destroys the key, and records that with `reason` in keys/audit.log.
  Status destroy_key(const std::string& mapped_path, const std::string& reason) const;

 private:
  std::filesystem::path get_key_directory(const std::string& mapped_path) const;

  std::filesystem::path directory_;
};

}  // namespace twinblock
