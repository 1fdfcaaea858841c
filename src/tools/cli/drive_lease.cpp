#include "tools/cli/drive_lease.h"

#include "base/zero_bytes.h"
#include "platform/uring/admin_environment.h"
#include "server/process/process_support.h"
#include "server/target_process/counter_files.h"
#include "server/target_process/directory_locks.h"
#include "store/block_store.h"
#include "store/medium_nonce.h"
#include "target/lease_holder.h"
#include "target/leased_drive.h"
#include "tools/cli/drive_aliases.h"
#include "tools/cli/drive_payload.h"

namespace twinblock {
namespace {

// The default of libcryptsetup, which `--encrypt` uses.
constexpr uint64_t kDefaultPayloadOffsetBytes = 16 << 20;

// Null unless this server has a key with which the superblock is readable.
std::unique_ptr<Drive> decrypt_payload(UringEnvironment& environment, Drive& device, const LuksHeader& header,
                                       const DriveKeys& keys) {
  const std::optional<std::string> mapped_path = keys.find_mapped_path(header.uuid);
  if (!mapped_path) return nullptr;
  const Result<std::string> key = keys.read_key(*mapped_path);
  if (!key.is_ok()) return nullptr;
  std::unique_ptr<Drive> payload = create_payload_view(device, header, *key);
  return run_task(environment, read_drive_identity(*payload)).is_ok() ? std::move(payload) : nullptr;
}

// An owner overwrites any takeover request, also one that it decrypts to random bytes.
Status check_no_running_owner(UringEnvironment& environment, Drive& ciphertext) {
  TWINBLOCK_RETURN_IF_ERROR(run_task(
      environment, write_nonce(ciphertext, NonceSlot::kTakeoverRequest, environment.get_random()() | 1)));
  return run_task(environment, check_no_lease(environment, ciphertext));
}

// With another nonce, a holder that was only paused fails the drive when it continues.
Status write_release(UringEnvironment& environment, Drive& drive) {
  const uint64_t nonce = environment.get_random()() | 1;
  return run_task(environment, write_nonce(drive, NonceSlot::kTarget, nonce, kReleasedLeaseLabel));
}

Status release_readable_lease(UringEnvironment& environment, Drive& drive) {
  DirectoryLocks no_locks;
  // Any other content is not written.
  if (!run_task(environment, read_lease_holder(drive, no_locks, ""))) return {};
  TWINBLOCK_RETURN_IF_ERROR(run_task(environment, check_no_lease(environment, drive)));
  return write_release(environment, drive);
}

}  // namespace

std::optional<LuksHeader> identify_encrypted_drive(UringEnvironment& environment, Drive& device,
                                                   const TargetConfig& config) {
  if (std::optional<LuksHeader> header = read_luks_header(device.get_path())) return header;
  const DriveKeys keys(config);
  for (const auto& [mapped_path, uuid] : keys.list_luks_uuids()) {
    for (const uint32_t sector_bytes : {uint32_t{kBlockSize}, uint32_t{kSectorSize}}) {
      LuksHeader header{
          .uuid = uuid, .payload_offset_bytes = kDefaultPayloadOffsetBytes, .sector_bytes = sector_bytes};
      if (decrypt_payload(environment, device, header, keys)) return header;
    }
  }
  return std::nullopt;
}

Status check_no_encrypted_owner(UringEnvironment& environment, Drive& device) {
  const std::unique_ptr<Drive> ciphertext =
      create_payload_view(device, {.uuid = {}, .payload_offset_bytes = kDefaultPayloadOffsetBytes}, {});
  Buffer slot(kBlockSize);
  const uint64_t offset_bytes = uint64_t{to_integer(NonceSlot::kTakeoverRequest)} * kBlockSize;
  if (ciphertext->get_size_bytes() < offset_bytes + slot.size()) return {};
  // Zeros are no ciphertext.
  if (run_task(environment, ciphertext->read(offset_bytes, slot)).is_ok() && is_all_zero(slot)) return {};
  return check_no_running_owner(environment, *ciphertext);
}

Status check_lease_ended(UringEnvironment& environment, Drive& drive, const TargetConfig& config) {
  DirectoryLocks host_locks;
  host_locks.open_directory(get_counter_directory());
  const std::optional<LeaseHolder> holder =
      run_task(environment, read_lease_holder(drive, host_locks, config.cluster.credential.identity.name));
  if (holder && !holder->has_exited()) {
    return make_error(ErrorCode::kBusy,
                      "{0} has the lease of {1}, which may still use it through another path; stop that "
                      "target. If it has crashed, or this is a copy of its drive, run `twinblock drive "
                      "release-lease {0}`",
                      drive.get_path(), holder->describe_target());
  }
  return run_task(environment, check_no_lease(environment, drive));
}

Status check_encrypted_lease_ended(UringEnvironment& environment, Drive& device, const LuksHeader& header,
                                   const TargetConfig& config) {
  const DriveKeys keys(config);
  if (const std::unique_ptr<Drive> payload = decrypt_payload(environment, device, header, keys)) {
    TWINBLOCK_RETURN_IF_ERROR(
        run_task(environment, check_no_listed_alias(environment, *payload, config.drive_paths)));
    return check_lease_ended(environment, *payload, config);
  }
  if (header.has_key_slots) return {};  // `--encrypt` has not written this header.
  const std::unique_ptr<Drive> ciphertext = create_payload_view(device, header, {});
  const Result<LabeledNonce> lease =
      run_task(environment, read_labeled_nonce(*ciphertext, NonceSlot::kTarget));
  if (lease.get_code() == ErrorCode::kOutOfRange) return {};  // It has no payload.
  if (!(lease.is_ok() && lease->label == kReleasedLeaseLabel) && !keys.has_destroyed_key(header.uuid)) {
    return make_error(ErrorCode::kBusy,
                      "{0} is an encrypted drive whose lease this server cannot decrypt, so a target may "
                      "still use it through another path; stop that target. If no target uses it, run "
                      "`twinblock drive release-lease {0}`",
                      device.get_path());
  }
  return check_no_running_owner(environment, *ciphertext);
}

Status release_drive_lease(const TargetConfig& config, const std::string& path) {
  const auto environment = create_admin_environment();
  if (!environment.is_ok()) return environment.get_status();
  const auto drive = (*environment)->open_drive(path, {.is_buffered = config.is_buffered});
  if (!drive.is_ok()) return drive.get_status();
  const std::optional<LuksHeader> header = run_task(**environment, read_drive_identity(**drive)).is_ok()
                                               ? std::nullopt
                                               : identify_encrypted_drive(**environment, **drive, config);
  if (!header) return release_readable_lease(**environment, **drive);
  if (const std::unique_ptr<Drive> payload =
          decrypt_payload(**environment, **drive, *header, DriveKeys(config)))
    return release_readable_lease(**environment, *payload);
  if (header->has_key_slots) return {};
  // The release is not encrypted, and the next owner overwrites it with its lease.
  const std::unique_ptr<Drive> ciphertext = create_payload_view(**drive, *header, {});
  TWINBLOCK_RETURN_IF_ERROR(check_no_running_owner(**environment, *ciphertext));
  return write_release(**environment, *ciphertext);
}

}  // namespace twinblock
