# An encrypted replacement refused equal paths

**Found by** two testers, which are models.

**Symptom.** After a swap, `drive replace --encrypt` refused the new disk because the old key had its name, and both remedies that it advised failed. It also
refused to replace a plain drive at the same path.

**Cause.** The mapping's name came from the path alone, and the old key lives until the end of the command. For a plain drive, its own entry in `drives` counted
as a use of the device.

**Fix.** The new mapping gets an unused name. The entry of the replaced drive may name the new device.

**Rejected.** Renaming the old key would lock a listed drive after an interruption.

**Cost.** The name gets a suffix, such as `-2`.

**Test.** `test_disk_is_replaced_at_its_path` in `tests/guest/test_encrypted_drive_faults.py`.
