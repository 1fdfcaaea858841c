# An encrypted replacement skipped the new drive

**Found by** a tester, which is a model.

**Symptom.** After the kernel had renumbered the drives, `drive replace --encrypt` removed the old drive and reported success, but the new device was still
blank.

**Cause.** A mapping was named after the last component of its device's path. Another drive had that name from an earlier numbering, so the command took itself
for a repetition.

**Fix.** A device has a mapping only if its header has the UUID of that key, and the mapping, if it exists, is on that device. Any other device gets an unused
name, with a numeric suffix if necessary.

**Rejected.** Naming every mapping by its UUID would break configurations that are written before the format.

**Cost.** The name of a new mapping can differ from that of its device. `drive format` prints it.

**Test.** `test_replacement_formats_a_new_device_that_has_the_former_name_of_another_drive` in `tests/guest/test_encrypted_drive_guards.py`.
