// An encrypted drive is a LUKS2 device without key slots, so nothing on it can recover its key. The target
// lists its mapping, /dev/mapper/twinblock-NAME, and treats that as any other block device. The key and the
// UUID of the LUKS2 header are in keys/twinblock-NAME beside the target's credential. That UUID identifies
// the key and its drive. The name does not: devices are renumbered, and every server can have the same names.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "config/process_config.h"

namespace twinblock {

struct LuksHeader {
  std::string uuid;
  uint64_t payload_offset_bytes = 0;
  uint32_t sector_bytes = 0;
  bool has_key_slots = false;
};

// Returns nothing if `device_path` has no readable LUKS2 header. Writes nothing.
std::optional<LuksHeader> read_luks_header(const std::string& device_path);

class DriveKeys {
 public:
  // A device that has the drive's UUID, but not the hardware ids that its key has recorded.
  enum class OtherDevice : uint8_t { kRefuse, kAccept };

  explicit DriveKeys(const TargetConfig& config);

  bool has_key(const std::string& mapped_path) const;
  Result<std::string> read_key(const std::string& mapped_path) const;
  Result<std::string> read_luks_uuid(const std::string& mapped_path) const;
  // The UUID of each key that is here, by its mapping.
  std::map<std::string, std::string> list_luks_uuids() const;
  // The mapping whose key has this UUID, if that key is here.
  std::optional<std::string> find_mapped_path(const std::string& luks_uuid) const;
  bool has_destroyed_key(const std::string& luks_uuid) const;

  // The mapping of `device_path` if its key is here, and otherwise one that neither exists nor has a key.
  std::string select_mapped_path(const std::string& device_path) const;
  // Fails unless `device_path` is a block device, and neither `mapped_path` nor a key for that exists.
  Status check_can_encrypt(const std::string& device_path, const std::string& mapped_path) const;
  // Stores a new key durably, overwrites the start of the device with a header, and creates the mapping.
  Status encrypt_device(const std::string& device_path, const std::string& mapped_path,
                        uint32_t physical_sector_bytes) const;
  // Creates the mapping, or replaces one whose device has returned under another device number. Fails with
  // kTimeout if the device is hung. Not thread-safe, as libcryptsetup is not.
  Status unlock_drive(const std::string& mapped_path, OtherDevice other_device) const;
  // Blocks until the device is readable, or its key is destroyed.
  void wait_for_device(const std::string& mapped_path) const;
  // Destroys the key, records that with `reason` in keys/audit.log, and removes the mapping.
  Status destroy_key(const std::string& mapped_path, const std::string& reason) const;

 private:
  std::filesystem::path get_key_directory(const std::string& mapped_path) const;
  Status record_device(const std::string& mapped_path, const std::string& device_path) const;
  // True if the key has no record, and for any two devices without hardware ids.
  bool may_be_recorded_medium(const std::string& mapped_path, const std::string& device_path) const;
  std::optional<std::string> find_recorded_device(const std::string& mapped_path) const;
  Status open_mapping(const std::string& mapped_path, const std::string& device_path,
                      OtherDevice other_device) const;
  // The recorded device, if that is hung or still has the drive's UUID, and otherwise any that has.
  std::string find_device(const std::string& mapped_path, const std::string& luks_uuid,
                          OtherDevice other_device) const;
  bool is_name_used(const std::string& mapped_path) const;

  std::filesystem::path directory_;
};

// Without one, `drive unlock` opens a copy of the device while the original is absent.
Status check_has_hardware_id(const std::string& device_path);

// Overwrites the block device with zeros, except for its first block. A discard may leave its content
// readable.
Status zero_device(const std::string& device_path);

}  // namespace twinblock
