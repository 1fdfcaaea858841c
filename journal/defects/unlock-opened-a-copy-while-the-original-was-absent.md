# `drive unlock` opened a copy while the original was absent or hung

**Found by** a developer, which is a model, as the remainder of [the preference for the original](unlock-opened-a-copy-of-an-encrypted-drive.md).

**Symptom.** The mapping was created on an attached backup, which the target would then overwrite.

**Cause.** Without the recorded device, any device with the LUKS UUID was accepted, so that a drive could move.

**Fix.** The key also records the device's medium id: its WWID, serial number or device-mapper UUID. Those move with the drive. Another id is refused until
`drive unlock --accept-new-device MAPPING`. A recorded device that is hung is awaited. An older key gets the record at its next unlock.

**Rejected.** Comparing the name in `/dev/disk/by-id`: an upgrade of udev can change those on all servers at once.

**What remains.** Two devices without any id, such as virtual disks without a serial number. In one history a reboot has renumbered the original, which must open without an operator.
In the other it is absent, and a copy has the new number. Their content and sysfs attributes are equal, and no wait ends that. An expected failure keeps this extent.

**Cost.** A drive that is copied to other hardware on purpose, or whose enclosure reports another id, needs that command once. So does a disk that gets its first id, as a tester, which is a model,
has shown: it equals a copy with an id.

**Tests.** `tests/guest/test_encrypted_drive_copies.py`. `test_copies_of_both_mirrors_wait_for_a_confirmation` now accepts its copies first.
