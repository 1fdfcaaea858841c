# The key of a serving drive was destroyed

**Found by** three testers, which are models.

**Symptom.** `drive destroy-key` and `drive remove` reported a destroyed key while its drive was `up` with replicas. The health stayed `ok`, and the drive was
lost at the next restart. It took two targets with one `keys` directory, or a drive that was listed by a link in `/dev/disk/by-id`.

**Cause.** Both guards compared paths, and looked at one target. `std::filesystem::equivalent` fails for two block devices, so a link never matched. The
deferred removal of the mapping hid that it was open.

**Fix.** The LUKS UUID identifies a key and its drive. A target reports it from `dm/uuid`, the manager stores it, and no command destroys a key while any target
has a drive with it. A drive whose UUID is unreported counts if its path may be the mapping. Paths are resolved to the mapping's name, also for a locked drive,
which `drive unlock` now opens through a link too. `destroy-key` refuses a mapping that is claimed, with any flag. A removal finds the key by UUID, and keeps it
if the mapping now has another drive's superblock.

**Rejected.** An exclusive open alone misses a stopped target, and a removal cannot use it, because the IO of a hung drive keeps the mapping open. A drive UUID
beside the key is outdated once the mapping is formatted again.

**Cost.** One field in a registration, the metadata and the status. A drive that an earlier release reports at the same path on another server keeps a key until
that target is upgraded. A removal can wait 5 s for the superblock of a hung drive.

**Test.** `test_key_is_kept_while_any_target_has_its_drive` and `test_removal_keeps_the_key_of_a_drive_that_was_formatted_for_another_target` in
`tests/guest/test_encrypted_drive_guards.py`.
