# A device without a hardware id was encrypted, although `drive unlock` cannot tell it from a copy

**Found by** an expected failure. A reviewer, which is a model, proposed the fix.

**Symptom.** While the original was absent, `drive unlock` opened its copy, and the target wrote to that.

**Cause.** A copy has the same LUKS UUID. Only a WWID, serial number or device-mapper UUID differs, and some virtual disks have none.

**Fix.** `--encrypt` refuses such a device, unless the command has `--allow-missing-hardware-id`.

**Rejected.** A match by path fails for a copy in the original's slot. A refusal in `drive unlock` would lock out existing drives at an upgrade.

**What remains.** Drives that were encrypted earlier or with the option. `test_unlock_refuses_a_copy_without_hardware_ids` stays an expected failure for them.

**Test.** `test_encryption_needs_a_hardware_id` in `tests/cluster/operations/test_unforced_format.py`, and `HardwareIdsTest.PartitionNumberAndEmptySerialAreNoDeviceId`.
